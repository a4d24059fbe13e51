"""Millions of tiny files on one machine, while a bystander lists and writes."""

import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from harness.cluster import Cluster, Result
from harness.local import Local
from harness.shell import wait_until
from scenarios.overhead import fresh


def many_files(cluster: Cluster) -> list[Result]:
    """erase the local cluster, load the `full` shape, and time a scan, a failover and a cold restart"""
    if not isinstance(cluster, Local):
        raise SystemExit("many-files runs on one machine")
    cohort, log = fresh(cluster), cluster.options.dir / "bystander"
    generate = "generate", cohort, "--shape=full", "--seed", cluster.options.seed, *cluster.options.cohort_flags, "--put=/full"
    scan = "scan", "--input=/full/vcf", "--pheno=/full/pheno.tsv", "--output=/out", "--pheno-name=PHENO1", "--covar-name=COV1,COV2"

    def fail_over() -> None:
        cluster.freeze([node for node in cluster.nodes("meta") if node["leader"]])
        cluster.kill_silent()
        cluster.roost("mv", "/full", "/moved")

    def restart() -> None:
        cluster.freeze([node for node in cluster.nodes("meta") + cluster.nodes("worker") if node["state"] == "up"])
        cluster.stop()
        cluster.start()
        wait_until(lambda: all(node["caught_up"] for node in cluster.nodes("meta")), "the metadata nodes")

    probe = list(map(str, cluster.java(Path(__file__).with_name("Bystander.java"))))
    with log.open("w") as out, subprocess.Popen(probe, stdin=subprocess.PIPE, stdout=out):
        results = [step("load", log, lambda: cluster.roost(*generate)), step("scan", log, lambda: cluster.roost(*scan))]
        cluster.roost("get", "/out", cohort / "rows")
        results[-1] |= {"right": cluster.attempt("verify", cohort, cohort / "rows", "--rows=10000").returncode == 0,
                        "metadata_peak_bytes": max(peak_bytes(node["pid"]) for node in cluster.nodes("meta"))}
        return [*results, step("failover", log, fail_over), step("cold restart", log, restart)]


def step(name: str, log: Path, work: Callable[[], object]) -> Result:
    start = time.time()
    work()
    end = time.time()
    # The slowest calls are logged last.
    time.sleep(3)
    rows = [line.split() for line in log.read_text().split("\n")[:-1]]
    calls = [(kind, float(began) - start, float(took)) for kind, began, took in rows if start <= float(began) <= end]
    result: Result = {"run": name, "seconds": round(end - start, 1), "failed_calls": sum(kind == "failed" for kind, _, _ in calls)}
    for wanted in "ls", "write":
        if millis := sorted(round(1000 * took) for kind, _, took in calls if kind == wanted):
            result[f"{wanted}_ms"] = {"p99": millis[len(millis) * 99 // 100], "worst": millis[-1]}
    return result | {"first_map_done": round(began, 1) for kind, began, _ in calls if kind == "first-map"}


def peak_bytes(pid: int) -> int:
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])


SCENARIOS = [many_files]
