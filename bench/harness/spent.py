"""Where a job's time went: its phases, beside what the machines' kernels counted meanwhile."""

import gzip
import json
import math
from statistics import fmean

from harness.cluster import Cluster, Result
from harness.devices import STEP_SECONDS, Counts
from harness.timeline import causes, phases


def spent(cluster: Cluster, job: object, machines: dict[str, list[Counts]]) -> Result:
    """All that it was worked out from is saved beside the nodes' logs."""
    marks = cluster.marks(job)
    with gzip.open(cluster.options.logs / f"job{job}.json.gz", "wt") as saved:
        json.dump({"marks": marks, "machines": machines, "paces": cluster.paces}, saved)
    found = phases(marks)
    for phase in found.values():
        first, last = int(phase["from"] / STEP_SECONDS), math.ceil(phase["ninety"] / STEP_SECONDS)
        if steps := [use(cluster, step) for steps in machines.values() for step in steps[first:last]]:
            phase["use"] = {name: round(fmean(step[name] for step in steps), 2) for name in steps[0]}
        for worker in phase["last_workers"]:
            worker["pace"] = cluster.paces.get(worker["worker"])
    return {"phases": found, "causes": causes(marks)}


def use(cluster: Cluster, step: Counts) -> Counts:
    """The share of a step for which each of a machine's devices was busy, by its cap. The machine waited for as long as its busiest was not."""
    def of_cap(mib_s: float | None, *ways: str) -> float:
        return min(1, max(step[way] for way in ways) / (mib_s * 2**20 * STEP_SECONDS)) if mib_s else 0

    busy = {"cores": step["cpu_seconds"] / step["core_seconds"], "disk": of_cap(cluster.options.disk_mib_s, "read", "written"),
            "link": of_cap(cluster.options.link_mib_s, "cross_rack", "cross_rack_arrived")}
    return busy | {"waiting": max(0, 1 - max(busy.values())), "stolen": step["stolen_seconds"] / step["core_seconds"]}
