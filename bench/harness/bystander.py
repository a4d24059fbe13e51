"""Another user of a busy cluster, who lists, writes, reads, closes and runs small jobs, and times each."""

import subprocess
import threading
import time
from pathlib import Path

from harness.cluster import Cluster, Result

KINDS = "ls", "write", "read", "close", "job"
JOB_GAP_SECONDS = 2


class Bystander:
    def __init__(self, cluster: Cluster):
        self.cluster, self.log = cluster, cluster.options.dir / "bystander"
        self.jobs: list[tuple[str, float, float]] = []
        self.stopping = threading.Event()
        program = cluster.java(Path(__file__).parents[1] / "scenarios/Bystander.java")
        with self.log.open("w") as out:
            self.probe = subprocess.Popen(list(map(str, program)), stdin=subprocess.PIPE, stdout=out)

    def start_jobs(self, *scan: object) -> None:
        """Runs this scan again and again, from now on."""
        threading.Thread(target=self.repeat, args=scan, daemon=True).start()

    def repeat(self, *scan: object) -> None:
        while not self.stopping.wait(JOB_GAP_SECONDS):
            start = time.time()
            failed = self.cluster.attempt(*scan, f"--output=/bystander/3/{time.time_ns()}").returncode
            self.jobs.append(("failed" if failed else "job", start, time.time() - start))

    def figures(self, start: float, end: float) -> Result:
        """Of the calls that began between these times of day, and have ended."""
        rows = [line.split() for line in self.log.read_text().split("\n")[:-1]]
        timed = [(kind, float(began), float(took)) for kind, began, took in rows] + self.jobs
        calls = [(kind, began - start, took) for kind, began, took in timed if start <= began <= end]
        result: Result = {"failed_calls": sum(kind == "failed" for kind, _, _ in calls)}
        for wanted in KINDS:
            if millis := sorted(round(1000 * took) for kind, _, took in calls if kind == wanted):
                result[f"{wanted}_ms"] = {"calls": len(millis), "p50": millis[len(millis) // 2], "p99": millis[len(millis) * 99 // 100], "worst": millis[-1]}
        return result | {"first_map_done": round(began, 1) for kind, began, _ in reversed(calls) if kind == "first-map"}

    def close(self) -> None:
        self.stopping.set()
        self.probe.communicate()
