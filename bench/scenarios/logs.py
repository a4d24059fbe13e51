"""How often sources' disks seek when their logs are read, with the same data on each worker whatever their number."""

import signal
import time
from collections.abc import Iterator

from harness.budgets import disk_totals
from harness.cluster import Cluster, Result
from harness.faults import AT_THE_LAST_MAPS, Fault, one_dies
from harness.local import Local
from harness.shell import signal_family
from scenarios.cohort import Cohort
from scenarios.nights import checked, scan

MIB_PER_WORKER, FILES_PER_WORKER, MAPS_PER_WORKER = 8, 400, 50
DISK_MIB_S, SEEK_MILLIS = 1, 24
PAUSE_SECONDS = 15
AT_THE_FIRST_MAP = 1e-9


def pause_most(pids: list[int]) -> None:
    """Three workers in four. Eight or more, in four racks, are taken as busy and not as dead."""
    paused = [pid for number, pid in enumerate(pids) if number % 4]
    try:
        for pid in paused:
            signal_family(pid, signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
    finally:
        for pid in paused:
            signal_family(pid, signal.SIGCONT)


def late_homes(cluster: Cluster) -> Iterator[Result]:
    """erase the cluster, and count seeks on a clean night, on one where three homes in four pause, and on one with a death"""
    if not isinstance(cluster, Local) or cluster.workers < 12 or cluster.racks < 4:
        raise SystemExit("late-homes needs twelve or more workers in four racks, on one machine")
    options, workers = cluster.options, cluster.workers
    options.cohort_flags[:0] = f"--bytes={MIB_PER_WORKER * workers}m", f"--files={FILES_PER_WORKER * workers}"
    options.worker_flags[:0] = "--memory=1g", "--shuffle-memory=1m"
    cohort = Cohort(cluster)
    cohort.load()
    cluster.stop()
    options.disk_mib_s = DISK_MIB_S
    options.worker_flags += f"--disk-mib-s={DISK_MIB_S}", f"--disk-seek-ms={SEEK_MILLIS}"
    cluster.start()
    pids = [worker["pid"] for worker in cluster.nodes("worker")]
    flags = "--no-reuse", f"--maps={MAPS_PER_WORKER * workers}", f"--reduces={workers * 10 // 3}"
    for name, fault in ("clean", None), ("late homes", Fault(lambda _: pause_most(pids), AT_THE_FIRST_MAP)), ("refill", Fault(one_dies, AT_THE_LAST_MAPS)):
        before = list(map(disk_totals, pids))
        result = scan(cohort, name, fault, *flags)
        added = [{key: after[key] - start[key] for key in start} for start, after in zip(before, map(disk_totals, pids))]
        result["busiest_disk"] = {key: round(max(disk[key] for disk in added), 1) for key in added[0]}
        result["mean_disk"] = {key: round(sum(disk[key] for disk in added) / workers, 1) for key in added[0]}
        yield from checked(cohort, result)


SCENARIOS = [late_homes]
