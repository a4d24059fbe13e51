"""What analysts feel: their slowest requests when the cluster is idle, busy, overloaded, or loses a machine."""

import random
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.bystander import Bystander
from harness.cluster import Cluster, Result
from harness.faults import Fault, leader_dies, one_dies
from harness.shell import run
from scenarios import nights
from scenarios.cohort import Cohort
from scenarios.mixed import REGION_BASES, is_inside, rows_of
from scenarios.overhead import fresh

WARM_UP_SECONDS, IDLE_SECONDS, AFTER_A_DEATH_SECONDS = 20, 30, 20
AT_THE_PEAK = 0.3
GENES, CHECKS_AT_ONCE = 1000, 2
LOADED_FILES_PER_WORKER, LOADED_BYTES_PER_WORKER = 25_000, 40_000_000
BEST_CLIENTS, CROWD_FACTOR, CROWD_SECONDS = 64, 10, 20


def analysts(cluster: Cluster) -> Iterator[Result]:
    """reads, listings, closes and follow-ups on a timer: beside nights and a bulk load, and as a worker and the leader die"""
    cohort = nights.prepare(cluster, nights.REPAIR_DELAY, deliver=True)
    sitting = Sitting(cluster)
    sitting.measure(lambda: nights.scan(cohort, "first night, with no follow-ups"))
    sitting.check_nights(cohort)
    cohort.advance()
    follow_ups = FollowUps(cohort, cohort.night())
    if sitting.bystander:
        follow_ups.choose_genes()
        sitting.bystander.start_jobs(follow_ups.run)
    sitting.measure(lambda: nights.scan(cohort, "later night"))
    sitting.measure(lambda: rest("idle", IDLE_SECONDS))
    sitting.measure(lambda: nights.scan(cohort, "first night", None, *cluster.no_reuse))
    sitting.measure(lambda: bulk_load(cluster))
    for name, strike in ("a worker", one_dies), ("the leader", leader_dies):
        title = f"first night, {name} dies"
        sitting.measure(lambda: nights.scan(cohort, title, Fault(strike, AT_THE_PEAK), *cluster.no_reuse) | rest(title, AFTER_A_DEATH_SECONDS))
    results = sitting.end()
    sitting.check_nights(cohort)
    follow_ups.read_rows()
    right = follow_ups.are_right()
    return (result | {"right": result["right"] and right} for result in results)


def overload(cluster: Cluster) -> Iterator[Result]:
    """erase the cluster. One analyst closes small files from 64 clients, and from ten times as many, while others make a few calls"""
    fresh(cluster)
    sitting = Sitting(cluster)
    if cluster.is_driver:
        program = cluster.java(Path(__file__).with_name("Closes.java"), cluster.analyst("heavy"))
        for clients in BEST_CLIENTS, BEST_CLIENTS * CROWD_FACTOR, BEST_CLIENTS:
            sitting.measure(lambda: crowd_closes(cluster, program, clients))
    return sitting.end()


class Sitting:
    """Steps, one after another, with the same analysts beside them."""

    def __init__(self, cluster: Cluster):
        self.bystander = Bystander(cluster) if cluster.is_driver else None
        self.steps: list[tuple[Result, float, float]] = []
        time.sleep(WARM_UP_SECONDS)

    def measure(self, step: Callable[[], Result]) -> None:
        start = time.time()
        self.steps.append((step(), start, time.time()))

    def check_nights(self, cohort: Cohort) -> None:
        nights.checked(cohort, *(result for result, _, _ in self.steps if "output" in result))

    def end(self) -> Iterator[Result]:
        bystander = self.bystander
        if not bystander:
            return iter([])
        right = bystander.close()
        return (result | {"analysts": bystander.figures(start, end), "right": result.get("right", True) and right} for result, start, end in self.steps)


class FollowUps:
    """Scans of 30 kb, of which a few are asked for far more often than the rest. Their rows must be those of the last checked night."""

    def __init__(self, cohort: Cohort, night: int):
        self.cohort, self.night = cohort, night
        self.draw = random.Random(cohort.options.seed)
        self.genes: list[tuple[str, int]] = []
        self.rows: dict[tuple[str, int], list[str]] = defaultdict(list)
        self.done: deque[tuple[str, str, int]] = deque()

    def read_rows(self) -> list[str]:
        """Keeps them by contig and stretch."""
        rows = rows_of("".join(part.read_text() for part in sorted((self.cohort.options.dir / "rows").glob("part-*"))))
        self.rows.clear()
        for row in rows:
            contig, position, _ = row.split("\t", 2)
            self.rows[contig, int(position) // REGION_BASES].append(row)
        return rows

    def choose_genes(self) -> None:
        places = (row.split("\t")[:2] for row in self.draw.choices(self.read_rows(), k=GENES))
        self.genes = [(contig, max(1, int(position) - REGION_BASES // 2)) for contig, position in places]

    def run(self, output: str) -> bool:
        contig, first = self.genes[int((GENES + 1) ** self.draw.random()) - 1]
        if self.cohort.cluster.attempt(*self.cohort.scan(self.night, output), f"--region={contig}:{first}-{first + REGION_BASES - 1}").returncode:
            return False
        self.done.append((output, contig, first))
        return True

    def are_right(self) -> bool:
        """Those that have ended since the last call."""
        with ThreadPoolExecutor(CHECKS_AT_ONCE) as pool:
            return all(list(pool.map(lambda done: self.is_right(*done), [self.done.popleft() for _ in range(len(self.done))])))

    def is_right(self, output: str, contig: str, first: int) -> bool:
        near = self.rows[contig, first // REGION_BASES] + self.rows[contig, first // REGION_BASES + 1]
        return rows_of(self.cohort.cluster.roost("cat", output)) == [row for row in near if is_inside(row, contig, first)]


def rest(name: str, seconds: float) -> Result:
    time.sleep(seconds)
    return {"run": name}


def bulk_load(cluster: Cluster) -> Result:
    """Every machine loads its part."""
    start, path = time.monotonic(), cluster.team.announce(f"/loaded/{time.time_ns()}")
    if cluster.part:
        run(cluster.options.generator, "generate", cluster.options.dir / "loaded" / Path(path).name, "--shape=full", "--part", cluster.part, "--put", path,
            f"--files={LOADED_FILES_PER_WORKER * cluster.workers}", f"--bytes={LOADED_BYTES_PER_WORKER * cluster.workers}", env=cluster.env)
    cluster.team.gather()
    return {"run": "bulk load", "seconds": round(time.monotonic() - start, 1)}


def crowd_closes(cluster: Cluster, program: list[object], clients: int) -> Result:
    leader = cluster.leader()["name"]
    figures = run(*program, "write", f"/bystander/crowd{time.time_ns()}", clients, clients, CROWD_SECONDS).splitlines()[-1]
    return {"run": f"{clients} clients", "figures": figures, "same_leader": cluster.leader()["name"] == leader}


SCENARIOS = [analysts, overload]
