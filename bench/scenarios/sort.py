"""Sorts records of 100 bytes."""

import json

from harness.cluster import Cluster, Result
from harness.jobs import time_job

RECORD_BYTES = 100


def records(cluster: Cluster) -> int:
    return int(cluster.options.sort_gb * 1e9 / RECORD_BYTES) * cluster.workers


def sort_load(cluster: Cluster) -> list[Result]:
    """erase the cluster, and generate records to sort"""
    cluster.erase()
    cluster.start()
    if not cluster.is_driver:
        return []
    report = json.loads(cluster.roost(*cluster.example("sort.Generate"), "--maps", 8 * cluster.workers, "--output=/records", "--json",
                                      "--", records(cluster), cluster.options.seed))
    (cluster.folder / "records.json").write_text(json.dumps(report["counters"]))
    return [{"seconds": report["seconds"], "input_bytes": records(cluster) * RECORD_BYTES}]


def sort(cluster: Cluster) -> list[Result]:
    """sort those records, and validate the output"""
    cluster.start()
    result = time_job(cluster, [*cluster.example("sort.Sort"), "--input=/records", "--output=/sorted"])
    if cluster.is_driver:
        expected = json.loads((cluster.folder / "records.json").read_text())
        result |= {"input_bytes": expected["records"] * RECORD_BYTES, "right": "failure" not in result and is_sorted(cluster, expected)}
    return [result]


def is_sorted(cluster: Cluster, expected: Result) -> bool:
    found = cluster.report(*cluster.example("sort.Validate"), "--input=/sorted", "--output=/validated")["counters"]
    for path in "/sorted", "/validated":
        cluster.roost(*cluster.purge, path)
    return all(found[name] == expected[name] for name in ("records", "checksum"))


SCENARIOS = [sort_load, sort]
