"""A cluster on this machine, from `roost cluster start`."""

import argparse
import json
import os
import re
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.cluster import Cluster, Result
from harness.devices import Counts
from harness.shell import signal_family
from harness.team import Team

NOTHING_MOVED = "written=0 logged=0 read=0 in_rack=0 cross_rack=0"


class Local(Cluster):
    def __init__(self, options: argparse.Namespace):
        super().__init__(options, Team(["here"], "here", 0), options.dir / "roost/client.conf")
        self.racks, self.workers, self.part = options.racks, options.racks * options.workers_per_rack, "1/1"
        self.disks = self.workers
        self.silent: list[int] = []
        self.started: list[Result] = []
        self.log_sizes: dict[Path, int] = {}

    def start(self, *meta_flags: str) -> None:
        self.kill_silent()
        self.log_sizes = {log: log.stat().st_size for log in self.folder.glob("logs/*.0.log")}
        self.roost("cluster", "start", "--dir", self.folder, f"--racks={self.racks}", f"--workers-per-rack={self.workers // self.racks}",
                   *self.options.worker_flags, *meta_flags)
        self.started = self.nodes("worker")

    def stop(self) -> None:
        self.kill_silent()
        if (self.folder / "cluster.json").exists():
            self.roost("cluster", "stop", "--dir", self.folder)

    def nodes(self, role: str) -> list[Result]:
        nodes = json.loads(self.roost("cluster", "status", "--dir", self.folder, "--json"))["nodes"]
        return [node for node in nodes if node["role"] == role]

    def worker_folders(self) -> list[Path]:
        return sorted(self.folder.glob("r*w*"))

    def silence(self, machines: int) -> None:
        victims = self.options.victims
        self.freeze([node for node in self.started if node["name"] in victims] if victims else self.started[-machines:])

    @contextmanager
    def watching(self) -> Iterator[list[list[Counts]]]:
        """One step, by the workers' own counts. It ends when they have saved what they keep."""
        counts: list[list[Counts]] = []
        before = self.totals()
        yield counts
        after = self.totals()
        while True:
            time.sleep(0.7)
            earlier, after = after, self.totals()
            if [each["written"] for each in earlier] == [each["written"] for each in after]:
                break
        counts += [[{key: new[key] - old[key] for key in new}] for old, new in zip(before, after)]

    def totals(self) -> list[Counts]:
        return [self.totals_of(node) for node in self.started]

    def totals_of(self, node: Result) -> Counts:
        log = self.folder / "logs" / f"{node['name']}.0.log"
        since_start = log.read_bytes()[self.log_sizes.get(log, 0):].decode()
        moved = [NOTHING_MOVED, *re.findall(r"Shuffle moved: (.*)", since_start)][-1]
        ticks = Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split()[11:13]
        return {key: int(value) for key, value in re.findall(r"(\w+)=(\d+)", moved)} | {
            "cpu_seconds": sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")}

    def freeze(self, nodes: list[Result]) -> None:
        for node in nodes:
            signal_family(node["pid"], signal.SIGSTOP)
            self.silent.append(node["pid"])

    def kill_silent(self) -> None:
        while self.silent:
            signal_family(self.silent.pop(), signal.SIGKILL)
