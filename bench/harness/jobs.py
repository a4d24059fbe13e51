"""Times one job from a cold cache, and says what the workers' devices did meanwhile."""

import json
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import zip_longest

from harness.cluster import Cluster, Result
from harness.devices import STEP_SECONDS, Counts
from harness.faults import Fault
from harness.spent import spent


def time_job(cluster: Cluster, command: list[object], fault: Fault | None = None) -> Result:
    result: Result = {"background": cluster.leader()["remark"]} if cluster.is_driver else {}
    with cluster.watching() as counts:
        if cluster.is_driver:
            result |= follow(cluster, command, fault)
        elif fault:
            cluster.team.announce()
            fault.strike(cluster)
    if job := result.get("report", {}).get("id"):
        result |= spent(cluster, job, counts)
    return result | summary(counts) | {"machines_lost": list(cluster.team.lost)}


def follow(cluster: Cluster, command: list[object], fault: Fault | None) -> Result:
    result: Result = {"progress": []}
    start = time.monotonic()
    with tempfile.TemporaryFile("w+") as out, tempfile.TemporaryFile("w+") as errors, ThreadPoolExecutor() as pool:
        job = subprocess.Popen([cluster.options.roost, str(command[0]), *cluster.options.job_flags, "--json", *map(str, command[1:])],
                               env=cluster.env, stdout=out, stderr=errors)
        ended = pool.submit(lambda: (job.wait(), time.monotonic())[1])
        running: Result = {}
        while fault or not ended.done():
            if fault and (ended.done() or progress(running) >= fault.progress):
                cluster.team.announce()
                fault.strike(cluster)
                result["fault_at"], fault = round(time.monotonic() - start, 1), None
            time.sleep(0.5)
            running = running_job(cluster)
            if running:
                seconds = round(time.monotonic() - start, 1)
                result["progress"].append([seconds, running["maps_done"], running["reduces_done"]])
                if seconds > cluster.options.limit:
                    result["cancelled_while"] = running.get("waiting")
                    cluster.attempt("job", "cancel", running["id"])
        result["seconds"] = round(ended.result() - start, 2)
        out.seek(0)
        errors.seek(0)
        result["report"] = json.loads(out.read() or "{}")
        if job.returncode:
            result["failure"] = errors.read()[-2000:]
    # At most about 40 points are kept.
    result["progress"] = result["progress"][::1 + len(result["progress"]) // 40]
    return result


def progress(job: Result) -> float:
    """Through its last stage."""
    if job.get("stage") != job.get("stages"):
        return 0
    if job.get("reduce_share"):
        return 1 + job["reduce_share"]
    return job.get("maps_done", 0) / max(1, job.get("maps", 1))


def running_job(cluster: Cluster) -> Result:
    jobs = map(json.loads, cluster.attempt("job", "list", "--json").stdout.splitlines())
    return next((job for job in jobs if job["state"] == "running" and not job["output"].startswith("/bystander/")), {})


def summary(machines: dict[str, list[Counts]]) -> Result:
    """Totals, each worker's, and a timeline in megabytes, operations and CPU seconds for each step."""
    if not (workers := list(machines.values())):
        return {}
    keys = list(workers[0][0])
    totals = [{key: round(sum(step[key] for step in steps)) for key in keys} for steps in workers]
    merged = 1 + max(map(len, workers)) // 60

    def timeline(key: str) -> list[int]:
        sums = [sum(step[key] for step in steps if step) for steps in zip_longest(*workers)]
        unit = 1 if key.endswith(("operations", "seconds")) else 1e6
        return [round(sum(sums[first:first + merged]) / unit) for first in range(0, len(sums), merged)]

    return {"devices": {key: sum(total[key] for total in totals) for key in keys},
            "by_worker": {key: [total[key] for total in totals] for key in keys},
            "timeline": {"step_seconds": STEP_SECONDS * merged} | {key: timeline(key) for key in keys}}


def disk_seconds(cluster: Cluster, size: float) -> float | None:
    """How long all capped disks together need to read this much."""
    rate = cluster.options.disk_mib_s
    return rate and round(size / cluster.disks / rate / 2**20, 1)
