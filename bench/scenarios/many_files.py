"""Millions of tiny files on one machine, while a bystander lists and writes."""

import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

from harness.bystander import Bystander
from harness.cluster import Cluster, Result
from harness.control import memory_bytes
from harness.local import Local
from harness.shell import wait_until
from scenarios.overhead import fresh


def many_files(cluster: Cluster) -> list[Result]:
    """erase the local cluster, load the `full` shape, and time a scan, a failover and a cold restart"""
    if not isinstance(cluster, Local):
        raise SystemExit("many-files runs on one machine")
    cohort = fresh(cluster)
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

    with closing(Bystander(cluster)) as bystander:
        results = [step("load", bystander, lambda: cluster.roost(*generate)), step("scan", bystander, lambda: cluster.roost(*scan))]
        cluster.roost("get", "/out", cohort / "rows")
        results[-1] |= {"right": cluster.attempt("verify", cohort, cohort / "rows", "--rows=10000").returncode == 0,
                        "metadata_peak_bytes": max(memory_bytes(Path(f"/proc/{node['pid']}"), "VmHWM") for node in cluster.nodes("meta"))}
        return [*results, step("failover", bystander, fail_over), step("cold restart", bystander, restart)]


def step(name: str, bystander: Bystander, work: Callable[[], object]) -> Result:
    start = time.time()
    work()
    end = time.time()
    # The slowest calls are logged last.
    time.sleep(3)
    return {"run": name, "seconds": round(end - start, 1)} | bystander.figures(start, end)


SCENARIOS = [many_files]
