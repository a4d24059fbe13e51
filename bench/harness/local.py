"""A cluster on this machine, from `roost cluster start`."""

import argparse
import json
import signal
from pathlib import Path

from harness.cluster import Cluster, Result
from harness.shell import signal_family
from harness.team import Team


class Local(Cluster):
    def __init__(self, options: argparse.Namespace):
        super().__init__(options, Team(["here"], "here", 0), options.dir / "roost/client.conf")
        self.racks, self.workers, self.part = options.racks, options.racks * options.workers_per_rack, "1/1"
        self.machines = self.disks = self.workers
        self.silent: list[int] = []

    def start(self, *meta_flags: str) -> None:
        self.kill_silent()
        self.roost("cluster", "start", "--dir", self.folder, f"--racks={self.racks}", f"--workers-per-rack={self.workers // self.racks}",
                   *self.options.worker_flags, *self.options.meta_flags, *meta_flags)

    def stop(self) -> None:
        self.kill_silent()
        if (self.folder / "cluster.json").exists():
            self.roost("cluster", "stop", "--dir", self.folder)

    def nodes(self, role: str) -> list[Result]:
        nodes = json.loads(self.roost("cluster", "status", "--dir", self.folder, "--json"))["nodes"]
        return [node for node in nodes if node["role"] == role]

    def worker_folders(self) -> list[Path]:
        return sorted(self.folder.glob("r*w*"))

    def silence(self, machines: list[int]) -> None:
        workers = self.nodes("worker")
        self.freeze([workers[machine] for machine in machines])

    def silence_meta(self, name: str) -> None:
        self.freeze([node for node in self.nodes("meta") if node["name"] == name])

    def freeze(self, nodes: list[Result]) -> None:
        for node in nodes:
            signal_family(node["pid"], signal.SIGSTOP)
            self.silent.append(node["pid"])

    def kill_silent(self) -> None:
        while self.silent:
            signal_family(self.silent.pop(), signal.SIGKILL)
