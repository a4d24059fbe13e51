"""Short jobs and small files, where fixed costs are all the time. They are meant for one machine without throttles."""

import random
import shutil
import time
import zlib
from pathlib import Path

from harness.cluster import Cluster, Result
from harness.jobs import time_job
from harness.shell import run
from scenarios.cohort import INPUT, Cohort

RESCANS, ONE_FILE_RUNS, TINY_FILES = 6, 5, 300_000
REFERENCE_DISK_SECONDS = 10
ONE_FILE = "--shape=small", "--files=1", "--samples=100", "--bytes=1m"


def rescan(cluster: Cluster) -> list[Result]:
    """scan the loaded cohort six times, with --no-reuse and whatever the page cache holds"""
    cohort = Cohort(cluster)
    cluster.start()
    night = cohort.night()
    if not cluster.is_driver:
        return []
    size = cohort.size(INPUT)
    return [size | {"seconds": cluster.timed(*cohort.scan(night, "/rescan"), *cluster.no_reuse)} | cohort.check(night, "/rescan")
            for _ in range(RESCANS)]


def one_file(cluster: Cluster) -> list[Result]:
    """erase the cluster, and from its first job on scan one file of 1 MB five times"""
    scratch = fresh(cluster)
    if not cluster.is_driver:
        return []
    flags = run(cluster.options.generator, "generate", scratch / "cohort", *ONE_FILE).split()
    results = []
    for name in (f"run{number}" for number in range(ONE_FILE_RUNS)):
        cluster.roost("put", scratch / "cohort", f"/{name}")
        seconds = cluster.timed("scan", f"--input=/{name}/vcf", f"--pheno=/{name}/pheno.tsv", f"--output=/{name}/out", *flags)
        cluster.roost("get", f"/{name}/out", scratch / name)
        run(cluster.options.generator, "verify", scratch / "cohort", scratch / name)
        results.append({"seconds": seconds, "right": True})
    return results


def tiny_files(cluster: Cluster) -> list[Result]:
    """erase the cluster, and put and get 300,000 files of up to 200 bytes"""
    scratch, draw = fresh(cluster), random.Random(cluster.options.seed)
    if not cluster.is_driver:
        return []
    for number in range(TINY_FILES):
        folder = scratch / f"tree/{number // 1000}"
        folder.mkdir(parents=True, exist_ok=True)
        (folder / str(number)).write_bytes(draw.randbytes(draw.randint(1, 200)))
    put, get = cluster.timed("put", scratch / "tree", "/tree"), cluster.timed("get", "/tree", scratch / "copy")
    run("diff", "-rq", scratch / "tree", scratch / "copy")
    shutil.rmtree(scratch)
    return [{"files": TINY_FILES, "seconds": put, "get_seconds": get, "right": True}]


def closes(cluster: Cluster) -> list[Result]:
    """erase the cluster, and write files of 4 KiB one by one from 64 threads: of one client, and of 64"""
    fresh(cluster)
    if not cluster.is_driver:
        return []
    calls = ("write", "/closes/one", 1), ("write", "/closes/many", 64), ("read", "/closes", 64)
    return [{"run": verb, "clients": clients, "right": True,
             "figures": run(*cluster.java(Path(__file__).with_name("Closes.java")), verb, folder, 64, clients, 3).splitlines()[-1]}
            for verb, folder, clients in calls]


def reference(cluster: Cluster) -> list[Result]:
    """two maps for each worker read a new file that takes a disk 10 s (needs --disk-mib-s): a tiny one, a declared one, an undeclared one"""
    cluster.start()
    size = int(REFERENCE_DISK_SECONDS * cluster.options.disk_mib_s * 2**20)
    return [read_everywhere(cluster, *each) for each in ((1000, True), (1000, True), (size, True), (size, False))][1:]


def read_everywhere(cluster: Cluster, size: int, declared: bool) -> Result:
    path, maps, file = f"/reference/{time.time_ns()}", 2 * cluster.workers, cluster.options.source / "reference"
    if cluster.is_driver:
        file.write_bytes(random.randbytes(size))
        cluster.roost("put", file, f"{path}/file")
    result = time_job(cluster, [*cluster.example("ReadEverywhere"), "--maps", maps, f"--output={path}/out",
                                *[f"--ref={path}/file"] * declared, "--", f"{path}/file"])
    if cluster.is_driver:
        result["right"] = result["report"]["counters"].get("checksums") == maps * zlib.crc32(file.read_bytes())
        cluster.roost(*cluster.purge, path)
    return {"run": "declared" if declared else "undeclared", "reference_bytes": size} | result


def fresh(cluster: Cluster) -> Path:
    """Returns an empty local folder."""
    cluster.erase()
    cluster.start()
    shutil.rmtree(cluster.options.source / "scratch", ignore_errors=True)
    return cluster.options.source / "scratch"


SCENARIOS = [rescan, one_file, tiny_files, closes, reference]
