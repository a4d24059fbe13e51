"""The nightly scan: first and later nights, clean and with deaths."""

import time
from collections.abc import Iterator

from harness.cluster import Cluster, Result
from harness.faults import AT_THE_LAST_MAPS, AT_THE_START, Fault, leader_dies, one_dies, one_slows, rack_dies, two_die
from harness.jobs import disk_seconds, summary, time_job
from harness.shell import wait_until
from scenarios.cohort import INPUT, Cohort

REPAIR_DELAY = "--repair-delay=5"


def load(cluster: Cluster) -> list[Result]:
    """erase the cluster, and generate and load a cohort, each machine its part"""
    cohort = Cohort(cluster)
    loaded = cohort.load()
    # Now, since capped disks take minutes over many small files.
    cohort.deliver_next()
    return [loaded]


def first(cluster: Cluster) -> list[Result]:
    """a first night"""
    cohort = prepare(cluster)
    return checked(cohort, scan(cohort, "first night"))


def nights(cluster: Cluster) -> list[Result]:
    """a first night, and at once a later one with 2% new, 1% withdrawn and a new phenotype"""
    cohort = prepare(cluster, deliver=True)
    return checked(cohort, scan(cohort, "first night"), next_night(cohort, "later night"))


def later(cluster: Cluster) -> list[Result]:
    """one more night, on whatever the workers have kept"""
    cohort = Cohort(cluster)
    cluster.start()
    cohort.warm_up()
    cohort.deliver_next()
    return checked(cohort, next_night(cohort, "further night"))


def month(cluster: Cluster) -> Iterator[Result]:
    """a first night, and later ones up to --nights, with no restart and no idle time"""
    cohort = prepare(cluster)
    yield from checked(cohort, scan(cohort, "first night"))
    for _ in range(cluster.options.nights - 1):
        before = cluster.written_bytes()
        cohort.deliver_next()
        between = {"written_between_nights": cluster.written_bytes() - before}
        yield from checked(cohort, next_night(cohort, "night of a month") | between)


def death(cluster: Cluster) -> list[Result]:
    """a first night on which a machine dies silently as the last maps run, with repair 5 s later"""
    return faulty_night(cluster, "death at the end", Fault(one_dies, AT_THE_LAST_MAPS))


def early_death(cluster: Cluster) -> list[Result]:
    """the same at the start, so that repair runs beside the whole scan"""
    return faulty_night(cluster, "death at the start", Fault(one_dies, AT_THE_START))


def two_deaths(cluster: Cluster) -> list[Result]:
    """the same as the last maps run, with two machines of different racks"""
    return faulty_night(cluster, "two deaths", Fault(two_die, AT_THE_LAST_MAPS))


def rack_outage(cluster: Cluster) -> list[Result]:
    """the same with a whole rack"""
    return faulty_night(cluster, "a rack's outage", Fault(rack_dies, AT_THE_LAST_MAPS))


def lost_leader(cluster: Cluster) -> list[Result]:
    """the same with the metadata leader, and so the scheduler"""
    return faulty_night(cluster, "a lost leader", Fault(leader_dies, AT_THE_LAST_MAPS))


def slow_worker(cluster: Cluster) -> list[Result]:
    """a first night on which one machine has a fifth of its disk and cores"""
    return faulty_night(cluster, "a slow worker", Fault(one_slows, AT_THE_START))


def later_death(cluster: Cluster) -> list[Result]:
    """a first night, at once a later one, and another at whose start a machine dies silently, with repair 5 s later"""
    cohort = prepare(cluster, REPAIR_DELAY, deliver=True)
    clean = checked(cohort, scan(cohort, "first night"), next_night(cohort, "later night"))
    cohort.deliver_next()
    faulty = next_night(cohort, "later night, death at the start", Fault(one_dies, AT_THE_START))
    cluster.start(REPAIR_DELAY)
    return clean + checked(cohort, faulty)


def repair(cluster: Cluster) -> list[Result]:
    """a machine of an idle cluster dies silently; the time from the first copy until every block has three again"""
    settle(cluster)
    result: Result = {}
    with cluster.watching() as counts:
        start = time.monotonic()
        one_dies(cluster)
        if cluster.is_driver:
            wait_until(lambda: "repair" in cluster.leader()["remark"], "repair to begin")
            began = time.monotonic()
            wait_until(lambda: cluster.attempt("fsck").returncode == 0, "repair", cluster.options.limit)
            result = {"began_at": round(began - start, 1), "seconds": round(time.monotonic() - began, 1)}
    return [result | summary(counts)]


def settle(cluster: Cluster) -> None:
    """Starts the nodes with a short repair delay, and lets them even out their data."""
    cluster.stop()
    cluster.team.gather()
    cluster.start(REPAIR_DELAY)
    if cluster.is_driver:
        wait_until(lambda: cluster.attempt("fsck").returncode == 0 and "rebalancing" not in cluster.leader()["remark"], "rebalancing", cluster.options.limit)
    cluster.team.gather()


def faulty_night(cluster: Cluster, name: str, fault: Fault) -> list[Result]:
    cohort = prepare(cluster, REPAIR_DELAY)
    result = scan(cohort, f"first night, {name}", fault)
    # At once, or repair would leave the next scenario an uneven cluster.
    cluster.start(REPAIR_DELAY)
    return checked(cohort, result)


def prepare(cluster: Cluster, *meta_flags: str, deliver: bool = False) -> Cohort:
    cohort = Cohort(cluster)
    cluster.forget_kept_input()
    cluster.team.gather()
    cluster.start(*meta_flags)
    if deliver:
        cohort.deliver_next()
    cohort.warm_up()
    return cohort


def next_night(cohort: Cohort, name: str, fault: Fault | None = None) -> Result:
    return cohort.advance() | scan(cohort, name, fault)


def scan(cohort: Cohort, name: str, fault: Fault | None = None, *flags: str) -> Result:
    cluster, night = cohort.cluster, cohort.night()
    output = f"/out/{time.time_ns()}"
    size = cohort.size(INPUT) if cluster.is_driver else {"input_bytes": 0}
    result = {"run": name, "night": night, "output": output, "one_read_seconds": disk_seconds(cluster, size["input_bytes"])} | size
    return result | time_job(cluster, [*cohort.scan(night, output), *flags], fault) | {"kept_bytes": cluster.kept_bytes()}


def checked(cohort: Cohort, *scans: Result) -> list[Result]:
    for each in scans:
        output = each.pop("output")
        if cohort.cluster.is_driver:
            each |= {"right": False} if "failure" in each else cohort.check(each["night"], output)
    return list(scans)


SCENARIOS = [load, first, nights, later, month, death, early_death, two_deaths, rack_outage, lost_leader, slow_worker, later_death, repair]
