"""Reads when and where a job's attempts ran, from the cluster's web page."""

import json
import re
import ssl
import urllib.request
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

PAGE_PORT_OFFSET = 10_000
LAST_WORKERS, CAUSES = 3, 8
Mark = dict[str, Any]


@dataclass
class Attempt:
    phase: str
    worker: str
    start: float
    end: float
    outcome: str
    reason: str


def read_marks(meta_address: str, token: str, job: object, certificate: Path | None = None) -> list[Mark]:
    """The page has a certificate unless it is on loopback."""
    host, port = meta_address.split(":")
    trust = ssl.create_default_context(cafile=certificate)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust))
    marks: list[Mark] = []
    page = {"more": True, "next": 0}
    while page.get("more"):
        address = f"http{'s' * bool(certificate)}://{host}:{int(port) + PAGE_PORT_OFFSET}/api/timeline?id={job}&from={page['next']}"
        page = json.load(opener.open(urllib.request.Request(address, headers={"Authorization": f"Bearer {token}"})))
        marks += page["marks"]
    return marks


def attempts(marks: list[Mark]) -> list[Attempt]:
    started, ended = {}, []
    for mark in marks:
        key, seconds = tuple(mark.get(key) for key in ("stage", "phase", "task", "epoch", "number")), int(mark["millis"]) / 1000
        if mark["kind"] == "STARTED":
            started.setdefault(key, (mark["worker"], seconds))
        elif key in started:
            ended.append(Attempt(f"{mark['stage'] + 1} {mark['phase'].lower()}", *started[key], seconds, mark["kind"].lower(), mark.get("reason", "")))
    return ended


def phases(marks: list[Mark]) -> dict[str, dict[str, Any]]:
    """For each phase of each stage."""
    by_phase = defaultdict(list)
    for attempt in attempts(marks):
        by_phase[attempt.phase].append(attempt)
    return {name: summed(each) for name, each in by_phase.items()}


def summed(ran: list[Attempt]) -> dict[str, Any]:
    """In seconds: when half, nine in ten and all of the workers had done their last attempt, and how long attempts kept them busy."""
    by_worker = defaultdict(list)
    for attempt in ran:
        by_worker[attempt.worker].append(attempt)
    workers = sorted((work_of(name, each) for name, each in by_worker.items()), key=lambda worker: worker["done"])
    busy = [worker["busy"] for worker in workers]
    return {"from": min(attempt.start for attempt in ran), "half": workers[(len(workers) - 1) // 2]["done"],
            "ninety": workers[(9 * len(workers) - 1) // 10]["done"], "to": workers[-1]["done"], "workers": len(workers),
            "attempts": dict(Counter(attempt.outcome for attempt in ran)), "busy": round(sum(busy), 1), "median_busy": round(median(busy), 1), "busiest": max(busy),
            "median_attempt": round(median(attempt.end - attempt.start for attempt in ran), 2),
            "longest": round(max(attempt.end - attempt.start for attempt in ran), 1), "last_workers": workers[-LAST_WORKERS:]}


def work_of(worker: str, ran: list[Attempt]) -> dict[str, Any]:
    last = max(ran, key=lambda attempt: attempt.end)
    return {"worker": worker, "done": last.end, "last_began": last.start, "last_outcome": last.outcome, "attempts": len(ran),
            "busy": round(sum(attempt.end - attempt.start for attempt in ran), 1)}


def causes(marks: list[Mark]) -> dict[str, int]:
    """Of the attempts that failed or were lost, without the numbers in their reasons."""
    failed = (attempt for attempt in attempts(marks) if attempt.outcome in ("failed", "lost"))
    return dict(Counter(f"{attempt.outcome}: {re.sub(r'[0-9]+', 'N', attempt.reason)[:160]}" for attempt in failed).most_common(CAUSES))
