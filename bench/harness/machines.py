"""A cluster on separate machines: the driver runs the clients, and the metadata nodes unless they have their own."""

import argparse
import base64
import json
import shutil
import signal
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from statistics import median

from harness.cluster import Cluster
from harness.devices import Counts, Watch, disk_counts, drop_page_cache, loop_seconds
from harness.firewall import Firewall
from harness.limits import capped_disks, loop_disk, slowed, starved
from harness.links import capped
from harness.pinned import cpu_seconds
from harness.shell import family, signal_family, wait_until
from harness.team import Team

FIRST_META_PORT, FIRST_WORKER_PORT, TEAM_PORT = 7001, 7100, 7200


class Machines(Cluster):
    def __init__(self, options: argparse.Namespace):
        self.host = socket.gethostname()
        self.rack_of = {host: f"r{number}" for number, rack in enumerate(options.rack, 1) for host in rack}
        self.hosts = list(self.rack_of)
        self.keys = options.dir / "keys"
        self.metas: list[str] = options.meta or [options.driver] * 5
        self.is_worker = self.host in self.rack_of
        super().__init__(options, Team([options.driver, *self.hosts, *options.meta], self.host, TEAM_PORT), self.keys / "admin.conf")
        self.machines, self.racks = len(self.hosts), len(options.rack)
        self.disks, self.workers = self.machines * (options.loop_disks or 1), self.machines * options.workers_per_machine
        self.mounts, self.slowness = ExitStack(), ExitStack()
        self.loop_disks = [self.mounts.enter_context(loop_disk(options.dir / f"disk{number}"))
                           for number in range(options.loop_disks) if self.is_worker]
        self.own_disks = self.loop_disks or [options.dir]
        self.part = f"{self.hosts.index(self.host) + 1}/{len(self.hosts)}" if self.is_worker else None
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        near = [host for host in self.hosts if host != self.host and self.rack_of[host] == self.rack_of.get(self.host)]
        self.far = [host for host in self.hosts if host not in (self.host, *near)]
        self.firewall = Firewall(near, self.far)
        self.folder.mkdir(exist_ok=True)
        self.share_keys()
        self.certificate = self.keys / "roost.crt" if options.tls == "on" else None
        self.measure_paces()

    def measure_paces(self) -> None:
        took = dict.fromkeys(map(self.name_of, self.own_workers()), loop_seconds())
        seconds = {worker: each for machine in self.team.gather(took) for worker, each in machine.items()}
        self.paces = {worker: round(median(seconds.values()) / each, 2) for worker, each in seconds.items()}

    def share_keys(self) -> None:
        if self.is_driver and not self.keys.exists():
            self.roost("init", self.keys, "--meta", ",".join(f"{host}:{port}" for port, host in enumerate(self.metas, FIRST_META_PORT)))
            for name in "admin.conf", "node/node.conf":
                self.set_tls(self.keys / name)
        names = ("admin.conf", "node/node.conf", "node/node.p12") if self.is_driver else ()
        files = self.team.announce({name: base64.b64encode((self.keys / name).read_bytes()).decode() for name in names})
        (self.keys / "node").mkdir(mode=0o700, parents=True, exist_ok=True)
        for name, content in files.items():
            (self.keys / name).touch(mode=0o600)
            (self.keys / name).write_bytes(base64.b64decode(content))

    def start(self, *meta_flags: str) -> None:
        self.firewall.heal()
        self.slowness.close()
        for name in (f"meta{number}" for number, host in enumerate(self.metas, 1) if host == self.host):
            self.launch(name, "meta", f"--name={name}", f"--dir={self.folder / name}", *self.options.meta_flags, *meta_flags)
        for port, name in enumerate(self.own_workers(), FIRST_WORKER_PORT):
            self.launch(name, "worker", f"--name={self.name_of(name)}", f"--rack={self.rack_of[self.host]}",
                        f"--address={self.host}:{port}", *(f"--dir={folder}" for folder in self.folders_of(name)), *self.options.worker_flags)
        if self.is_driver:
            wait_until(self.serves, "the nodes to start")
        self.team.gather()

    def launch(self, name: str, *args: str) -> None:
        if name not in self.nodes:
            with (self.options.logs / f"{name}.log").open("a") as log:
                self.nodes[name] = subprocess.Popen(
                    [self.options.roost, *args, f"--conf={self.keys}/node/node.conf"],
                    stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def serves(self) -> bool:
        """A worker with a slow disk serves too, though `status` then fails."""
        states = [json.loads(line)["state"] for line in self.attempt("status", "--json").stdout.splitlines()]
        lost = self.options.workers_per_machine * sum(host in self.rack_of for host in self.team.lost)
        return "leader" in states and states.count("ready") == len(self.metas) - 1 + self.workers - lost

    def stop(self) -> None:
        self.slowness.close()
        for name in list(self.nodes):
            self.kill(name)

    def kill(self, name: str) -> None:
        node = self.nodes.pop(name)
        signal_family(node.pid, signal.SIGKILL)
        node.wait()

    def erase(self) -> None:
        super().erase()
        for folder in self.worker_folders():
            shutil.rmtree(folder, ignore_errors=True)

    def close(self) -> None:
        self.stop()
        self.firewall.close()
        self.mounts.close()

    def own_workers(self) -> list[str]:
        return [f"worker{-number or ''}" for number in range(self.options.workers_per_machine) if self.is_worker]

    def name_of(self, worker: str) -> str:
        return self.host + worker.removeprefix("worker")

    def folders_of(self, worker: str) -> list[Path]:
        return [disk / worker for disk in self.loop_disks or [self.folder]]

    def pids(self) -> list[int]:
        return [node.pid for node in self.nodes.values()]

    def worker_folders(self) -> list[Path]:
        return [folder for worker in self.own_workers() for folder in self.folders_of(worker)]

    def silence(self, machines: list[int]) -> None:
        if self.host in (self.hosts[machine] for machine in machines):
            self.die()

    def die(self) -> None:
        self.firewall.cut(f"{FIRST_META_PORT}-{TEAM_PORT - 1}")
        self.stop()

    def silence_meta(self, name: str) -> None:
        if name in self.nodes:
            self.firewall.cut(str(FIRST_META_PORT - 1 + int(name.removeprefix("meta"))))
            self.kill(name)

    def slow(self, machine: int, share: float) -> None:
        if self.host == self.hosts[machine]:
            self.slowness.enter_context(slowed(self.pids(), self.own_disks, self.options.disk_mib_s, share))

    def starve(self, machine: int) -> None:
        if self.host == self.hosts[machine]:
            self.slowness.enter_context(starved())

    def busiest_machine(self) -> int:
        used = self.is_worker and (cpu_seconds([each for pid in self.pids() for each in family(pid)]), self.hosts.index(self.host))
        return max(filter(None, self.team.gather(used)), default=(0, 0))[1]

    def written_bytes(self) -> int:
        return sum(self.team.gather(disk_counts(self.own_disks)["written"] if self.is_worker else 0))

    @contextmanager
    def watching(self) -> Iterator[dict[str, list[Counts]]]:
        counts: dict[str, list[Counts]] = {}
        if self.is_worker:
            drop_page_cache()
        with ExitStack() as caps:
            if self.is_worker and self.options.link_mib_s:
                caps.enter_context(capped([*self.far, *{self.options.driver, *self.metas}], self.options.link_mib_s))
            if self.loop_disks:
                caps.enter_context(capped_disks(self.pids(), self.loop_disks, self.options.disk_mib_s))
            self.team.gather()
            watch = Watch(self.own_disks, self.firewall) if self.is_worker else None
            yield counts
            self.team.announce()
        counts.update(filter(None, self.team.gather(watch and (self.host, watch.stop()))))
        exited = self.team.gather([f"{name} on {self.host}" for name, node in self.nodes.items() if node.poll() is not None])
        if any(exited):
            raise SystemExit(f"The run is void, since nodes exited by themselves: {sum(exited, [])}. See their logs.")
