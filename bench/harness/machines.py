"""A cluster on separate machines: the driver runs the clients, and the metadata nodes unless they have their own."""

import argparse
import base64
import signal
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path

from harness.cluster import Cluster
from harness.devices import Counts, Watch, drop_page_cache
from harness.firewall import Firewall
from harness.links import capped
from harness.shell import signal_family, wait_until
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
        self.disks, self.workers, self.racks = len(self.hosts), len(self.hosts) * options.workers_per_machine, len(options.rack)
        self.part = f"{self.hosts.index(self.host) + 1}/{len(self.hosts)}" if self.is_worker else None
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        near = [host for host in self.hosts if host != self.host and self.rack_of[host] == self.rack_of.get(self.host)]
        self.far = [host for host in self.hosts if host not in (self.host, *near)]
        self.firewall = Firewall(near, self.far)
        self.folder.mkdir(exist_ok=True)
        self.share_keys()

    def share_keys(self) -> None:
        if self.is_driver and not self.keys.exists():
            self.roost("init", self.keys, "--meta", ",".join(f"{host}:{port}" for port, host in enumerate(self.metas, FIRST_META_PORT)))
        names = ("admin.conf", "node/node.conf", "node/node.p12") if self.is_driver else ()
        files = self.team.announce({name: base64.b64encode((self.keys / name).read_bytes()).decode() for name in names})
        (self.keys / "node").mkdir(mode=0o700, parents=True, exist_ok=True)
        for name, content in files.items():
            (self.keys / name).touch(mode=0o600)
            (self.keys / name).write_bytes(base64.b64decode(content))

    def start(self, *meta_flags: str) -> None:
        self.firewall.heal()
        for name in (f"meta{number}" for number, host in enumerate(self.metas, 1) if host == self.host):
            self.launch(name, "meta", f"--name={name}", *meta_flags)
        for port, folder in enumerate(self.worker_folders(), FIRST_WORKER_PORT):
            self.launch(folder.name, "worker", f"--name={self.host}{folder.name.removeprefix('worker')}", f"--rack={self.rack_of[self.host]}",
                        f"--address={self.host}:{port}", *self.options.worker_flags)
        if self.is_driver:
            wait_until(self.serves, "the nodes to start")
        self.team.gather()

    def launch(self, name: str, *args: str) -> None:
        if name not in self.nodes:
            with (self.options.logs / f"{name}.log").open("a") as log:
                self.nodes[name] = subprocess.Popen(
                    [self.options.roost, *args, f"--conf={self.keys}/node/node.conf", f"--dir={self.folder / name}"],
                    stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def serves(self) -> bool:
        status = self.attempt("status")
        ready = [line for line in status.stdout.splitlines() if "ready" in line.split() and not line.startswith("meta")]
        return status.returncode == 0 and len(ready) == self.workers

    def stop(self) -> None:
        while self.nodes:
            node = self.nodes.popitem()[1]
            signal_family(node.pid, signal.SIGKILL)
            node.wait()

    def close(self) -> None:
        self.stop()
        self.firewall.close()

    def worker_folders(self) -> list[Path]:
        return [self.folder / f"worker{-number or ''}" for number in range(self.options.workers_per_machine) if self.is_worker]

    def silence(self, machines: int) -> None:
        if self.host in self.hosts[-machines:]:
            self.firewall.cut(f"{FIRST_META_PORT}-{TEAM_PORT - 1}")
            self.stop()

    @contextmanager
    def watching(self) -> Iterator[list[list[Counts]]]:
        counts: list[list[Counts]] = []
        if self.is_worker:
            drop_page_cache()
        rate = self.is_worker and self.options.link_mib_s
        with capped([*self.far, *{self.options.driver, *self.metas}], rate) if rate else nullcontext():
            self.team.gather()
            watch = Watch(self.options.dir, self.firewall) if self.is_worker else None
            yield counts
            self.team.announce()
        counts += filter(None, self.team.gather(watch and watch.stop()))
        exited = self.team.gather([f"{name} on {self.host}" for name, node in self.nodes.items() if node.poll() is not None])
        if any(exited):
            raise SystemExit(f"The run is void, since nodes exited by themselves: {sum(exited, [])}. See their logs.")
