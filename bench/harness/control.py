"""What a step costs the metadata node of this machine, as its kernel counts it."""

import os
import threading
from collections import Counter
from contextlib import suppress
from pathlib import Path

from harness.cluster import Result

STEP_SECONDS = 2
THREADS_SHOWN = 4
NETWORK_COUNTERS = {"Tcp:PassiveOpens": "connections", "TcpExt:ListenDrops": "connections_dropped",
                    "IpExt:OutOctets": "bytes_sent", "IpExt:InOctets": "bytes_received"}


class ControlWatch:
    """From its making until `stop`."""

    def __init__(self, pid: int):
        self.process = Path(f"/proc/{pid}")
        self.first = network()
        self.samples = [self.threads()]
        self.stopping = threading.Event()
        self.thread = threading.Thread(target=self.follow, daemon=True)
        self.thread.start()

    def threads(self) -> dict[tuple[str, str], float]:
        """CPU seconds, by id and name."""
        seconds = {}
        for stat in self.process.glob("task/*/stat"):
            with suppress(OSError):
                name, fields = stat.read_text().split("(", 1)[1].rsplit(")", 1)
                seconds[stat.parent.name, name] = sum(map(int, fields.split()[11:13])) / os.sysconf("SC_CLK_TCK")
        return seconds

    def follow(self) -> None:
        while not self.stopping.wait(STEP_SECONDS):
            self.samples.append(self.threads())

    def stop(self) -> Result:
        self.stopping.set()
        self.thread.join()
        steps = [{key: used - before.get(key, 0) for key, used in after.items()} for before, after in zip(self.samples, self.samples[1:])]
        total: Counter[tuple[str, str]] = Counter()
        for step in steps:
            total.update(step)
        busiest = {f"{key[1]} {key[0]}": {"mean": round(used / len(steps) / STEP_SECONDS, 2),
                                          "peak": round(max(step.get(key, 0) for step in steps) / STEP_SECONDS, 2)}
                   for key, used in total.most_common(THREADS_SHOWN)}
        return {name: count - self.first[name] for name, count in network().items()} | {
            "cpu_seconds": round(total.total()), "threads": busiest, "peak_bytes": memory_bytes(self.process, "VmHWM")}


def network() -> dict[str, int]:
    lines = [line.split() for table in ("snmp", "netstat") for line in Path("/proc/net", table).read_text().splitlines()]
    counters = {names[0] + name: value for names, values in zip(lines[::2], lines[1::2]) for name, value in zip(names, values)}
    return {shown: int(counters[name]) for name, shown in NETWORK_COUNTERS.items()}


def memory_bytes(process: Path, field: str) -> int:
    """0 for a process that has ended."""
    with suppress(OSError, IndexError):
        return 1024 * int((process / "status").read_text().split(f"{field}:")[1].split()[0])
    return 0
