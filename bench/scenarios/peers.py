"""The same work by Spark and Hadoop, from `peers/peers`. Their kernel reads only plain VCF, without covariates: use --shape small."""

import os
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.cluster import Cluster, Result
from harness.jobs import disk_seconds, summary
from harness.machines import Machines
from harness.shell import run
from scenarios.cohort import Cohort
from scenarios.sort import RECORD_BYTES, records

PEERS = Path(__file__).parents[1] / "peers/peers"
MASTER_PORT = 12000


def peers(cluster: Cluster, *args: object) -> str:
    # HDFS's own default, which puts repair after the job.
    return run(PEERS, *args, "--dir", cluster.options.dir / "peers", env=dict(os.environ, PEERS_RECHECK_MS="300000"))


@contextmanager
def running(cluster: Cluster, erase: bool = False) -> Iterator[None]:
    cluster.stop()
    if erase:
        cluster.erase()
        shutil.rmtree(cluster.options.dir / "peers", ignore_errors=True)
    try:
        if isinstance(cluster, Machines):
            topology = cluster.options.dir / "topology"
            topology.write_text("".join(f"{host} /{rack}\n{socket.gethostbyname(host)} /{rack}\n" for host, rack in cluster.rack_of.items()))
            slots = cluster.team.announce(max(cluster.team.gather(os.cpu_count())[1:], default=0))
            peers(cluster, "master" if cluster.is_driver else "worker", "--master", cluster.options.driver, "--topology", topology,
                  "--bind", socket.gethostbyname(cluster.host), "--slots", slots, "--master-port", MASTER_PORT,
                  "--base-port", MASTER_PORT if cluster.is_driver else MASTER_PORT + 50)
            if cluster.is_driver:
                peers(cluster, "wait", "--nodes", cluster.workers)
        else:
            peers(cluster, "start", "--racks", cluster.racks, "--nodes-per-rack", cluster.workers // cluster.racks)
        cluster.team.gather()
        yield
        cluster.team.gather()
    finally:
        peers(cluster, "stop")


def timed(cluster: Cluster, *args: object) -> Result:
    """By the peers' own clock, which stops at the commit."""
    with cluster.watching() as counts:
        said = peers(cluster, *args, *cluster.options.job_flags) if cluster.is_driver else "0"
    return {"seconds": float(said.split()[-1]), "said": said} | summary(counts)


def spark_load(cluster: Cluster) -> list[Result]:
    """erase both systems, and load the cohort into HDFS with sync"""
    cohort = Cohort(cluster)
    cohort.generate_part(cohort.files)
    with running(cluster, erase=True):
        start = time.monotonic()
        if cluster.part:
            peers(cluster, "load", "--from", cohort.files / "vcf", "--to", "/data/vcf", "--sync", 1, "--threads", max(8, 64 // len(cluster.team.hosts)))
        cluster.team.gather()
        seconds = round(time.monotonic() - start, 2)
        if cluster.is_driver:
            cohort.generate(cohort.table_folder(1), "--part=0/1")
            peers(cluster, "fs", "-put", cohort.table_folder(1) / "pheno.tsv", "/data/pheno.tsv")
    return [{"seconds": seconds}]


def spark(cluster: Cluster) -> list[Result]:
    """Spark's scan of that cohort"""
    with running(cluster):
        result = timed(cluster, "scan-spark")
        if not cluster.is_driver:
            return []
        size = int(peers(cluster, "fs", "-du", "-s", "/data/vcf").split()[0])
        return [result | {"input_bytes": size, "one_read_seconds": disk_seconds(cluster, size), "right": is_right(cluster)}]


def is_right(cluster: Cluster) -> bool:
    """The peers' parts each have a header and are not sorted, so they are first made into one table."""
    rows = cluster.options.dir / "rows"
    shutil.rmtree(rows, ignore_errors=True)
    rows.mkdir()
    lines = peers(cluster, "fs", "-cat", "/out/spark/part-*").splitlines(keepends=True)
    body = sorted((line for line in lines if line[0] != "#"), key=lambda line: list(map(int, line.split("\t")[:2])))
    (rows / "part-0").write_text("".join([lines[0], *body]))
    return subprocess.run([cluster.options.generator, "verify", Cohort(cluster).table_folder(1), rows, "--rows=100"], stdout=subprocess.DEVNULL).returncode == 0


def terasort_load(cluster: Cluster) -> list[Result]:
    """erase both systems, and have Hadoop generate records to sort"""
    with running(cluster, erase=True):
        return [timed(cluster, "teragen", "--rows", records(cluster))]


def terasort(cluster: Cluster) -> list[Result]:
    """Hadoop's sort of those records, validated"""
    with running(cluster):
        result = timed(cluster, "terasort", "--rows", records(cluster))
        if cluster.is_driver:
            peers(cluster, "teravalidate")
    return [result | {"input_bytes": records(cluster) * RECORD_BYTES, "right": True}]


SCENARIOS = [spark_load, spark, terasort_load, terasort]
