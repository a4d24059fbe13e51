"""The analysts of a busy cluster, who read, list, close and run small jobs, and time each."""

import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from harness.cluster import Cluster, Result
from harness.shell import wait_until

KINDS = "read", "ls", "close", "job"
FULL_WORKERS, READS, LISTINGS, CLOSES, JOBS = 600, 1000, 200, 200, 1
"""What so many workers are asked in a second. Fewer get their share."""
LEAST_SHARE = 0.05
"""So that a minute has enough calls for a p99."""
ANALYSTS, MINUTE, WINDOW_STEP = 10, 60, 10


class Bystander:
    def __init__(self, cluster: Cluster):
        self.cluster, self.log = cluster, cluster.options.dir / "bystander"
        self.share = min(1, max(LEAST_SHARE, cluster.workers / FULL_WORKERS))
        self.jobs: list[tuple[str, float, float]] = []
        self.running: list[threading.Thread] = []
        self.stopping = threading.Event()
        confs = [cluster.analyst(f"analyst{number}") for number in range(ANALYSTS)]
        cluster.roost("put", Path(__file__), f"/bystander/first{time.time_ns()}")
        cluster.roost("share", "/bystander", "--read=@everyone", "--write=@everyone")
        program = [*cluster.java(Path(__file__).parents[1] / "scenarios/Bystander.java"), *(rate * self.share for rate in (READS, LISTINGS, CLOSES)), *confs]
        with self.log.open("w") as out:
            self.probe = subprocess.Popen(list(map(str, program)), stdin=subprocess.PIPE, stdout=out)
        wait_until(lambda: self.probe.poll() is not None or self.log.stat().st_size > 0, "the bystander's files")

    def start_jobs(self, job: Callable[[str], bool]) -> None:
        """From now on. A job is given its output's path, and returns whether it succeeded."""
        def timed() -> None:
            start = time.time()
            self.jobs.append(("job" if job(f"/bystander/jobs/{time.time_ns()}") else "failed", start, time.time() - start))

        def repeat() -> None:
            while not self.stopping.wait(self.cluster.options.job_gap or 1 / (JOBS * self.share)):
                self.running.append(threading.Thread(target=timed))
                self.running[-1].start()

        threading.Thread(target=repeat, daemon=True).start()

    def calls(self) -> list[tuple[str, float, float]]:
        rows = [line.split() for line in self.log.read_text().split("\n")[1:-1]]
        return [(kind, float(began), float(took)) for kind, began, took in rows] + self.jobs

    def figures(self, start: float, end: float) -> Result:
        """Of the calls that fell due between these times of day, and have ended. The p99 is that of the worst minute."""
        calls = [(kind, began - start, took) for kind, began, took in self.calls() if start <= began <= end]
        result: Result = {f"{outcome}_calls": sum(kind == outcome for kind, _, _ in calls) for outcome in ("failed", "wrong")}
        firsts = range(0, max(0, round(end - start) - MINUTE) + WINDOW_STEP, WINDOW_STEP)
        for wanted in KINDS:
            if timed := [(began, round(1000 * took)) for kind, began, took in calls if kind == wanted]:
                millis = sorted(took for _, took in timed)
                minutes = [sorted(took for began, took in timed if 0 <= began - first <= MINUTE) for first in firsts]
                result[f"{wanted}_ms"] = {"calls": len(millis), "p50": millis[len(millis) // 2],
                                          "p99": max(each[len(each) * 99 // 100] for each in minutes if each), "worst": millis[-1]}
        return result | {"first_map_done": round(began, 1) for kind, began, _ in reversed(calls) if kind == "first-map"}

    def close(self) -> bool:
        """Waits for the last calls, and returns whether all answers were right and all closed files are there."""
        self.stopping.set()
        for job in self.running:
            job.join()
        self.probe.communicate()
        kinds = [kind for kind, _, _ in self.calls()]
        return "check" in kinds and "wrong" not in kinds
