"""The consortium's whole shape in one sitting, since hundreds of machines are dear. A bystander times its requests throughout."""

import json
import os
import random
import shutil
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path

from harness.bystander import Bystander
from harness.cluster import Cluster, Result
from harness.control import ControlWatch, memory_bytes
from harness.faults import AT_THE_LAST_MAPS, AT_THE_START, Fault, leader_dies, one_starves, two_die
from harness.jobs import disk_seconds, time_job
from harness.machines import Machines
from harness.shell import run
from scenarios import mixed, nights
from scenarios.analysts import AT_THE_PEAK, IDLE_SECONDS, FollowUps, rest
from scenarios.cohort import Cohort
from scenarios.other_jobs import OtherJobs
from scenarios.overhead import REFERENCE_DISK_SECONDS, read_everywhere

IMPORT_SOURCE = Path("/dev/shm/roost-bench-import")
IMPORT_FILES_PER_MACHINE, IMPORT_MEAN_BYTES, IMPORT_SIGMA, IMPORT_FILES_COMPARED = 150, 2_000_000, 1.0, 3
CROWD_FILES_PER_MACHINE, CROWD_BYTES_PER_MACHINE = 15_000, 100_000_000
SLOWEST_CALL_SECONDS = 10
STEPS = ("load", "nights", "follow-ups", "others", "again", "mixed", "reference", "import", "deaths", "decode", "late-death", "leader", "early-leader", "starved",
         "later-starved", "crowd", "small-buffer")
SMALL_BUFFER = "--shuffle-memory=32m"


def full(cluster: Cluster) -> Iterator[Result]:
    """on separate machines: erase, load, nights with and without deaths, a hot reference, an import, and a crowd of loaders"""
    if not isinstance(cluster, Machines) or not cluster.options.meta:
        raise SystemExit("full needs separate machines, and --meta")
    if "load" in cluster.options.steps:
        cluster.erase()
    cluster.start(nights.REPAIR_DELAY)
    sitting = Sitting(cluster)
    try:
        for step in sitting.steps():
            sitting.measure(step)
            yield from sitting.checked(all_of_them=False)
    finally:
        yield from sitting.checked(all_of_them=True)
    if sitting.others:
        yield {"run": "the other jobs", "right": sitting.others.stop()}
    if sitting.bystander:
        yield {"run": "the bystander's files", "right": sitting.bystander.close()}


class Sitting:
    """The driver checks answers beside the next step, so that the other machines don't wait for it."""

    def __init__(self, cluster: Machines):
        self.cluster, self.cohort = cluster, Cohort(cluster)
        self.bystander = Bystander(cluster) if cluster.is_driver else None
        self.follow_ups: FollowUps | None = None
        self.others: OtherJobs | None = None
        self.checker = ThreadPoolExecutor(1)
        self.results: list[Future[Result]] = []
        self.large_job_flags, cluster.options.job_flags = cluster.options.job_flags, []

    def steps(self) -> Iterator[Callable[[], Result]]:
        """What lies between them is not timed."""
        cohort, options = self.cohort, self.cluster.options
        if "load" in options.steps:
            yield self.load
            cohort.deliver_next()
        cohort.warm_up()
        for name in options.steps:
            yield from self.runs_of(name)

    def runs_of(self, step: str) -> Iterator[Callable[[], Result]]:
        options = self.cluster.options
        match step:
            case "nights":
                yield lambda: self.night("first night")
                yield lambda: self.cohort.advance() | self.night("later night")
            case "follow-ups":
                self.start_follow_ups()
                yield lambda: rest("idle", IDLE_SECONDS)
            case "others":
                self.others = OtherJobs(self.cluster) if self.cluster.is_driver else None
                yield lambda: rest("ten other jobs", IDLE_SECONDS)
            case "again":
                yield lambda: self.night("later night, nothing new")
            case "mixed":
                yield from mixed.MixedNight(self.cohort).runs(*self.large_job_flags)
            case "reference":
                yield lambda: self.reference(1000)
                yield lambda: self.reference(int(REFERENCE_DISK_SECONDS * options.disk_mib_s * 2**20 / options.workers_per_machine))
            case "import":
                sizes = make_import_source(self.cluster)
                yield lambda: self.import_tree(sizes)
                shutil.rmtree(IMPORT_SOURCE)
            case "deaths":
                yield lambda: self.night("later night, two deaths at the start", Fault(two_die, AT_THE_START))
            case "decode":
                yield lambda: self.night("first night, again", None, "--no-reuse")
            case "late-death":
                yield lambda: self.night("first night, a death at the end", Fault(one_in_a_further_rack_dies, AT_THE_LAST_MAPS), "--no-reuse")
            case "leader":
                yield lambda: self.night("later night, the leader dies", Fault(leader_dies, AT_THE_LAST_MAPS))
            case "early-leader":
                yield lambda: self.night("first night, the leader dies", Fault(leader_dies, AT_THE_PEAK), "--no-reuse")
            case "starved":
                yield lambda: self.night("first night, a machine starves", Fault(one_starves, AT_THE_PEAK), "--no-reuse")
                self.cluster.slowness.close()
            case "later-starved":
                yield lambda: self.night("later night, a machine starves", Fault(one_starves, AT_THE_START))
                self.cluster.slowness.close()
            case "crowd":
                yield self.crowd
            case "small-buffer":
                self.restart_workers(SMALL_BUFFER)
                yield lambda: self.night("first night, a small buffer")

    def restart_workers(self, flag: str) -> None:
        """Without what they have kept."""
        if self.cluster.is_worker:
            self.cluster.forget_kept_input()
        self.cluster.team.gather()
        self.cluster.options.worker_flags = [*self.cluster.options.worker_flags, flag]
        self.cluster.start(nights.REPAIR_DELAY)
        self.cohort.warm_up()

    def measure(self, step: Callable[[], Result]) -> None:
        nodes = self.cluster.nodes
        watches = [ControlWatch(node.pid) for name, node in nodes.items() if name.startswith("meta")]
        start = time.time()
        result = step()
        end = time.time()
        workers = [memory_bytes(Path(f"/proc/{node.pid}"), "VmRSS") for name, node in nodes.items() if name.startswith("worker")]
        heard = self.cluster.team.gather({"metas": [watch.stop() for watch in watches], "workers": workers})
        if self.cluster.is_driver:
            result["busiest_metadata_node"] = max((meta for each in heard for meta in each["metas"]), key=lambda meta: meta["bytes_sent"])
            result["largest_worker_bytes"] = max(size for each in heard for size in each["workers"])
            self.results.append(self.checker.submit(self.check, result, start, end))

    def check(self, result: Result, start: float, end: float) -> Result:
        assert self.bystander
        if output := result.pop("output", None):
            result |= {"right": False} if "failure" in result else self.cohort.check(result["night"], output)
        time.sleep(max(0, end + SLOWEST_CALL_SECONDS - time.time()))
        if self.follow_ups and not self.follow_ups.are_right():
            result |= {"right": False, "follow_ups": "wrong"}
        if self.others:
            result["other_jobs"] = self.others.figures(start, end)
        return result | {"bystander": self.bystander.figures(start, end)}

    def checked(self, all_of_them: bool) -> Iterator[Result]:
        while self.results and (all_of_them or self.results[0].done()):
            yield self.results.pop(0).result()

    def load(self) -> Result:
        return {"run": "load"} | self.cohort.load_running()

    def start_follow_ups(self) -> None:
        """They go on beside all later steps, and must have the rows of the last night."""
        night = self.cohort.night()
        if self.bystander:
            wait(self.results)
            self.follow_ups = FollowUps(self.cohort, night)
            self.follow_ups.choose_genes()
            self.bystander.start_jobs(self.follow_ups.run)
        self.cluster.team.gather()

    def night(self, name: str, fault: Fault | None = None, *flags: str) -> Result:
        return nights.scan(self.cohort, name, fault, *self.large_job_flags, *flags)

    def reference(self, size: int) -> Result:
        return read_everywhere(self.cluster, size, declared=True) | {"run": "reference"}

    def import_tree(self, sizes: dict[str, int]) -> Result:
        cluster = self.cluster
        result = {"run": "import", "files": len(sizes), "input_bytes": sum(sizes.values()), "three_writes_seconds": disk_seconds(cluster, 3 * sum(sizes.values()))}
        result |= time_job(cluster, ["import", IMPORT_SOURCE, "/imported"])
        if cluster.is_driver:
            entries = map(json.loads, cluster.roost("ls", "-R", "/imported", "--json").splitlines())
            stored = {entry["path"].removeprefix("/imported/"): entry["size"] for entry in entries if entry["type"] == "file"}
            result["right"] = stored == sizes and all(self.is_copied(name) for name in random.sample(list(sizes), IMPORT_FILES_COMPARED))
        return result

    def is_copied(self, name: str) -> bool:
        copy = self.cluster.options.dir / "copy"
        copy.unlink(missing_ok=True)
        self.cluster.roost("get", f"/imported/{name}", copy)
        return copy.read_bytes() == (IMPORT_SOURCE / name).read_bytes()

    def crowd(self) -> Result:
        """Every machine loads small files at once, each spreading its own over all workers."""
        cluster, machines = self.cluster, len(self.cluster.hosts)
        start = time.monotonic()
        if cluster.part and cluster.nodes:
            run(cluster.options.generator, "generate", cluster.options.dir / "crowd", "--shape=full", f"--files={CROWD_FILES_PER_MACHINE * machines}",
                f"--bytes={CROWD_BYTES_PER_MACHINE * machines}", "--part", cluster.part, "--put=/crowd", env=cluster.env)
        cluster.team.gather()
        return {"run": "crowd", "seconds": round(time.monotonic() - start, 1)} | (self.cohort.size("/crowd") if cluster.is_driver else {})


def one_in_a_further_rack_dies(cluster: Cluster) -> None:
    cluster.silence([cluster.machines // 4])


def make_import_source(cluster: Machines) -> dict[str, int]:
    """The same sparse tree on every machine stands in for shared storage. Each file begins with its name."""
    draw = random.Random(cluster.options.seed)
    shutil.rmtree(IMPORT_SOURCE, ignore_errors=True)
    sizes = {f"batch{number // 1000}/file{number}": 100 + round(IMPORT_MEAN_BYTES * draw.lognormvariate(-IMPORT_SIGMA**2 / 2, IMPORT_SIGMA))
             for number in range(IMPORT_FILES_PER_MACHINE * len(cluster.hosts))}
    for name, size in sizes.items():
        file = IMPORT_SOURCE / name
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(name)
        os.truncate(file, size)
        os.utime(file, (0, 0))
    return sizes


SCENARIOS = [full]
