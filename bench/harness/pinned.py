"""A local cluster whose workers have cores of their own, and whose CPU time is counted."""

import argparse
import hashlib
import json
import os
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from harness.shell import family, run
from harness.timeline import phases, read_marks

GIB_PER_CORE = 3


def cpu_seconds(pids: list[int]) -> float:
    """With that of their children that have ended."""
    ticks = 0
    for pid in pids:
        with suppress(FileNotFoundError, ProcessLookupError):
            ticks += sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:15]))
    return ticks / os.sysconf("SC_CLK_TCK")


def is_java(pid: int) -> bool:
    return os.path.realpath(f"/proc/{pid}/exe").endswith("/java")


def core_ticks() -> list[int]:
    """The columns of /proc/stat, over the cores of this process."""
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    return [sum(map(int, column)) for column in zip(*(line[1:9] for line in lines if line[0] in own))]


def core_use(ticks: list[tuple[float, list[int]]], start: float, end: float) -> dict[str, float]:
    """The shares of the cores that were busy, that waited for the disk and that the host took, between two of the seconds."""
    first, last = (min(ticks, key=lambda tick: abs(tick[0] - seconds))[1] for seconds in (start, end))
    spent = [now - before for before, now in zip(first, last)]
    idle, disk, stolen = spent[3], spent[4], spent[7]
    return {name: round(part / max(1, sum(spent)), 2) for name, part in (("cores", sum(spent) - idle - disk - stolen), ("disk", disk), ("stolen", stolen))}


class Pinned:
    def __init__(self, options: argparse.Namespace):
        self.options, self.folder = options, options.dir / "cluster"
        self.env = os.environ | {"ROOST_CONF": str(self.folder / "client.conf")}
        self.metas: list[int] = []
        self.workers: list[int] = []

    def roost(self, *arguments: object) -> str:
        return run(self.options.roost, *arguments, env=self.env)

    def start(self, delete_delay: int = 1) -> None:
        self.metas, self.workers = [], []
        cores, count = sorted(os.sched_getaffinity(0)), self.options.workers
        each = max(1, len(cores) // count)
        memory = self.options.memory or f"{GIB_PER_CORE * each}g"
        os.sched_setaffinity(0, cores[:each * count])  # The cluster shares out slots by the cores that it starts on.
        self.roost("cluster", "start", "--dir", self.folder, f"--racks={count}", "--workers-per-rack=1", f"--delete-delay={delete_delay}", f"--memory={memory}")
        for node in self.nodes():
            if node["role"] != "worker":
                self.metas.append(node["pid"])
                continue
            own = cores[len(self.workers) * each:][:each] or cores
            self.workers.append(node["pid"])
            for pid in family(node["pid"]):
                for thread in Path(f"/proc/{pid}/task").glob("*"):
                    with suppress(ProcessLookupError):
                        os.sched_setaffinity(int(thread.name), own)

    def nodes(self) -> list[dict[str, Any]]:
        return json.loads(self.roost("cluster", "status", "--dir", self.folder, "--json"))["nodes"]

    def stop(self) -> None:
        if self.folder.exists():
            self.roost("cluster", "stop", "--dir", self.folder)

    def runners(self) -> list[int]:
        return [pid for worker in self.workers for pid in family(worker)[:-1] if is_java(pid)]

    def clocks(self) -> dict[str, float]:
        runners = [pid for worker in self.workers for pid in family(worker)[:-1]]
        return {"seconds": time.monotonic(), "runner_cpu_seconds": cpu_seconds(runners), "worker_cpu_seconds": cpu_seconds(self.workers),
                "cpu_seconds": sum(os.times()[2:4]) + cpu_seconds([*self.metas, *self.workers, *runners])}

    def phases(self, job: object) -> dict[str, dict[str, Any]]:
        meta = next(node for node in self.nodes() if node["role"] == "meta")
        return phases(read_marks(meta["address"], self.roost("token").strip(), job))

    def fetch(self, output: str, local: Path) -> str:
        """Returns a hash of all but the summary."""
        self.roost("get", output, local)
        digest = hashlib.sha256()
        for file in sorted(filter(Path.is_file, local.rglob("[!_]*"))):
            digest.update(file.read_bytes())
        return digest.hexdigest()[:16]
