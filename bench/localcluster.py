"""Drives a local Roost cluster through its command line, for the benchmarks."""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

CHECKOUT = Path(__file__).resolve().parent.parent
THROTTLES = ("disk-mib-s", "disk-seek-ms", "uplink-mib-s")


def add_cluster_options(parser: argparse.ArgumentParser, throttles: bool = True) -> None:
    parser.add_argument("--roost", default=CHECKOUT / "bin/roost", help="the launcher of the version to measure")
    parser.add_argument("--reuse", action="store_true", help="let scans keep and reuse their decoded input, as they do by default")
    parser.add_argument("--racks", type=int, default=4)
    parser.add_argument("--workers-per-rack", type=int, default=3)
    for throttle in THROTTLES if throttles else ():
        parser.add_argument(f"--{throttle}", type=float, default=0)


def parse_with_night_throttles(parser: argparse.ArgumentParser) -> argparse.Namespace:
    """Unless told otherwise, disks are slow and seek, and an uplink carries a fifth of what its rack's disks do."""
    parser.set_defaults(disk_mib_s=10, disk_seek_ms=8, uplink_mib_s=None)
    options = parser.parse_args()
    if options.uplink_mib_s is None:
        options.uplink_mib_s = options.workers_per_rack * options.disk_mib_s / 5
    return options


def throttle_flags(options: argparse.Namespace) -> list[str]:
    """The throttles that were asked for, as flags of `cluster start`."""
    values = {name: getattr(options, name.replace("-", "_")) for name in THROTTLES}
    return [f"--{name}={value}" for name, value in values.items() if value]


class Cluster:
    """A context manager: starts unthrottled, and stops the nodes on the way out."""

    def __init__(self, options: argparse.Namespace, folder: Path, *flags: str):
        self.launcher = str(Path(options.roost).resolve())
        self.examples = Path(self.launcher).parents[1] / "build/roost-examples.jar"
        self.folder = folder
        self.flags = [f"--racks={options.racks}", f"--workers-per-rack={options.workers_per_rack}", *flags]
        self.env = dict(os.environ, ROOST_CONF=str(folder / "client.conf"))
        # Every scan is a first night, unless asked otherwise. Early versions know no other kind.
        self.scan_flags: list[str] = []
        if not options.reuse and "--no-reuse" in self.run("scan", "--help"):
            self.scan_flags = ["--no-reuse"]

    def __enter__(self) -> "Cluster":
        try:
            self.start(*self.flags)
        except BaseException:
            self.stop()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def start(self, *flags: str) -> None:
        self.run("cluster", "start", "--dir", self.folder, *flags)

    def stop(self) -> None:
        self.run("cluster", "stop", "--dir", self.folder)

    def restart(self, *flags: str) -> None:
        self.stop()
        self.start(*flags)

    def run(self, *args: object) -> str:
        """Returns the command's output, or exits with its messages."""
        if args[0] == "scan":
            args += tuple(self.scan_flags)
        done = subprocess.run([self.launcher, *map(str, args)], env=self.env, capture_output=True, text=True)
        if done.returncode:
            sys.exit(f"roost {' '.join(map(str, args))} exited with {done.returncode}:\n{done.stderr}")
        return done.stdout

    def timed(self, *args: object) -> tuple[float, str]:
        """The command's wall time, the start of its JVM included, and its output."""
        start = time.monotonic()
        output = self.run(*args)
        return time.monotonic() - start, output

    def healthy(self) -> bool:
        return subprocess.run([self.launcher, "fsck"], env=self.env, capture_output=True).returncode == 0

    def nodes(self) -> list[dict]:
        return json.loads(self.run("cluster", "status", "--dir", self.folder, "--json"))["nodes"]

    def workers(self) -> list[dict]:
        return [node for node in self.nodes() if node["role"] == "worker"]


def wait_until(condition: Callable[[], bool]) -> None:
    while not condition():
        time.sleep(0.2)


def probe_command(launcher: Path, conf: Path) -> list[str]:
    """Runs Probe.java on the launcher's build."""
    home = launcher.parent.parent / "build/current"
    return [str(part) for part in (home / "jdk/bin/java", f"@{home}/jvm/common.options", "-XX:+UseSerialGC", "-cp", f"{home}/lib/*",
                                   Path(__file__).with_name("Probe.java"), conf)]


def machine_pids(pid: int) -> list[int]:
    """All that a node started, and then the node."""
    try:
        tasks = list(Path(f"/proc/{pid}/task").iterdir())
        children = [int(child) for task in tasks for child in (task / "children").read_text().split()]
    except (FileNotFoundError, ProcessLookupError):
        children = []
    return [each for child in children for each in machine_pids(child)] + [pid]


def signal_machine(pid: int, number: signal.Signals) -> None:
    """Signals a node and all that it started, as if that happened to its machine."""
    for each in machine_pids(pid):
        try:
            os.kill(each, number)
        except ProcessLookupError:
            pass
