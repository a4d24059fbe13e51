"""Reads when and where a job's attempts ran, from the cluster's web page."""

import json
import urllib.request
from collections import Counter, defaultdict
from typing import Any

PAGE_PORT_OFFSET = 10_000
Mark = dict[str, Any]


def read_marks(meta_address: str, token: str, job: object) -> list[Mark]:
    host, port = meta_address.split(":")
    marks: list[Mark] = []
    page = {"more": True, "next": 0}
    while page.get("more"):
        request = urllib.request.Request(f"http://{host}:{int(port) + PAGE_PORT_OFFSET}/api/timeline?id={job}&from={page['next']}",
                                         headers={"Authorization": f"Bearer {token}"})
        page = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request))
        marks += page["marks"]
    return marks


def phases(marks: list[Mark]) -> dict[str, dict[str, float]]:
    """For each phase of each stage, in seconds: when it ran, how long its attempts took together, the longest, and the busiest worker's."""
    started, spans = {}, defaultdict(list)
    for mark in marks:
        attempt = tuple(mark.get(key) for key in ("stage", "phase", "task", "epoch", "number"))
        if mark["kind"] == "STARTED":
            started[attempt] = mark["worker"], int(mark["millis"]) / 1000
        elif attempt in started:
            spans[f"{mark['stage'] + 1} {mark['phase'].lower()}"].append((*started[attempt], int(mark["millis"]) / 1000))
    return {name: summed(each) for name, each in spans.items()}


def summed(spans: list[tuple[str, float, float]]) -> dict[str, float]:
    busy: Counter[str] = Counter()
    for worker, start, end in spans:
        busy[worker] += end - start
    return {"from": min(start for _, start, _ in spans), "to": max(end for _, _, end in spans), "attempts": len(spans), "workers": len(busy),
            "busy": round(busy.total(), 1), "longest": round(max(end - start for _, start, end in spans), 1), "busiest": round(max(busy.values()), 1)}
