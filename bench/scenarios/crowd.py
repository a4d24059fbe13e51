"""The night and a small job among many analysts' jobs. They are meant for one machine without throttles."""

import json
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from harness.cluster import Cluster, Result
from harness.shell import run
from scenarios.overhead import fresh

CROWD, ALONE, SUBMITTERS, MOST_SECONDS = 64, 6, 16, 30
SMALL = "--bytes=1m", "--files=10", "--samples=200"
MEDIUM = "--shape=small", "--bytes=400m", "--files=2000"
HOG = "stream", "--maps=1000", "--reduces=0", "--input=/medium/vcf", "--mapper=sleep 500"


def crowd(cluster: Cluster) -> Iterator[Result]:
    """erase the cluster, and time a small scan: alone, and beside 64 scans or sleepers. Then time a high job's wait for slots"""
    scratch = fresh(cluster)
    if not cluster.is_driver:
        return
    for name, flags in ("small", SMALL), ("medium", MEDIUM):
        run(cluster.options.generator, "generate", scratch / name, *flags)
        cluster.roost("put", scratch / name, f"/{name}")
    yield {"run": "alone"} | judged(cluster, scratch, [small_scan(cluster) for _ in range(ALONE)])
    yield {"run": f"beside {CROWD} scans"} | beside(cluster, scratch, (*scan("medium"), "--no-reuse"))
    yield {"run": f"beside {CROWD} jobs of long tasks"} | beside(cluster, scratch, HOG)
    if "--priority" in cluster.roost("scan", "--help"):
        yield {"run": "a high job's wait for all slots"} | high_beside_a_hog(cluster)


def new_path() -> str:
    return f"/out/{time.time_ns()}"


def scan(cohort: str) -> tuple[str, ...]:
    return "scan", f"--input=/{cohort}/vcf", f"--pheno=/{cohort}/pheno.tsv", "--pheno-name=PHENO1"


def start(cluster: Cluster, *command: str) -> str:
    return cluster.roost(*command, f"--output={new_path()}", "--detach").strip()


def running(cluster: Cluster) -> list[str]:
    jobs = map(json.loads, cluster.roost("job", "list", "--json").splitlines())
    return [job["id"] for job in jobs if job["state"] == "running"]


def small_scan(cluster: Cluster) -> Result:
    job = start(cluster, *scan("small"), "--no-reuse")
    with suppress(subprocess.TimeoutExpired):
        subprocess.run([cluster.options.roost, "job", "wait", job], env=cluster.env, capture_output=True, timeout=MOST_SECONDS)
    return cluster.report("job", "status", job)


def judged(cluster: Cluster, scratch: Path, reports: list[Result]) -> Result:
    """The times run from submission to commit, and leave out the command's own start."""
    answers = {cluster.attempt("cat", report["output"]).stdout for report in reports}
    known = scratch / "answer"
    if not known.exists():
        known.write_text(min(answers))
    return {"seconds": [report["seconds"] for report in reports], "right": answers == {known.read_text()}}


def beside(cluster: Cluster, scratch: Path, command: tuple[str, ...]) -> Result:
    with ThreadPoolExecutor(SUBMITTERS) as pool:
        list(pool.map(lambda _: start(cluster, *command), range(CROWD)))
        reports, others = [], []
        while len(reports) < ALONE and (still := len(running(cluster))):
            others.append(still)
            reports.append(small_scan(cluster))
            if reports[-1]["state"] == "running":
                break
        list(pool.map(lambda job: cluster.attempt("job", "cancel", job), running(cluster)))
    return {"others": others} | judged(cluster, scratch, reports)


def high_beside_a_hog(cluster: Cluster) -> Result:
    def attempts(job: str) -> Result:
        return cluster.report("job", "status", job)

    hog = start(cluster, *HOG)
    time.sleep(2)
    slots = attempts(hog)["attempts_running"]
    high = start(cluster, *HOG, "--priority=high")
    while (status := attempts(high))["attempts_running"] < slots and status["seconds"] < MOST_SECONDS:
        pass
    failed = attempts(hog)["attempts_failed"]
    for job in hog, high:
        cluster.roost("job", "cancel", job)
    return {"slots": slots, "seconds": status["seconds"], "right": failed == 0 and status["attempts_running"] >= slots}


SCENARIOS = [crowd]
