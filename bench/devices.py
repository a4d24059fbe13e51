"""Reads the throttles of a local cluster: what each disk and uplink has carried. Budget.java gives the layout."""

import contextlib
import mmap
import re
import struct
import time
from dataclasses import astuple, dataclass
from pathlib import Path

BUDGET_BYTES = 128
FIRST_DISK = 2 * BUDGET_BYTES
FREE_AT = 24
WANTED_UNTIL = 32
TOTALS = 64


@dataclass(frozen=True)
class Totals:
    """Counted when an access is booked, which may be a little before it happens. Scrubbing counts as repair."""

    bytes: int = 0
    nanos: int = 0
    repair_bytes: int = 0
    repair_nanos: int = 0
    seeks: int = 0

    def __add__(self, other: "Totals") -> "Totals":
        return Totals(*(a + b for a, b in zip(astuple(self), astuple(other))))

    def __sub__(self, other: "Totals") -> "Totals":
        return Totals(*(a - b for a, b in zip(astuple(self), astuple(other))))


class Device:
    def __init__(self, file: Path, offset: int = 0):
        with file.open("r+b") as opened:
            self.slots = mmap.mmap(opened.fileno(), 0)
        self.offset = offset

    def totals(self) -> Totals:
        return Totals(*struct.unpack_from("5q", self.slots, self.offset + TOTALS))

    def queued_seconds(self) -> float:
        return max(0, struct.unpack_from("q", self.slots, self.offset + FREE_AT)[0] - time.monotonic_ns()) / 1e9

    def is_wanted(self) -> bool:
        return struct.unpack_from("q", self.slots, self.offset + WANTED_UNTIL)[0] > time.monotonic_ns()

    def slow_down(self, factor: int) -> None:
        nanos_per_byte, seek_nanos = struct.unpack_from("dq", self.slots, self.offset)
        struct.pack_into("dq", self.slots, self.offset, nanos_per_byte * factor, seek_nanos * factor)


@dataclass(frozen=True)
class Reading:
    """Totals by worker for disks, and by rack for each direction of the uplinks."""

    seconds: float
    disks: dict[str, Totals]
    outbound: dict[str, Totals]
    inbound: dict[str, Totals]

    def __sub__(self, earlier: "Reading") -> "Reading":
        pairs = (self.disks, earlier.disks), (self.outbound, earlier.outbound), (self.inbound, earlier.inbound)
        return Reading(self.seconds - earlier.seconds, *({name: now[name] - then[name] for name in now} for now, then in pairs))


def total(devices: dict[str, Totals]) -> Totals:
    return sum(devices.values(), Totals())


def disks_in_memory(cluster_folder: Path) -> dict[str, Device]:
    """The running workers' disks: the first under its worker's name, and the others as NAME.2 and so on."""
    disks = {}
    for pid_file in sorted(cluster_folder.glob("run/*.pid")):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            maps = Path("/proc", pid_file.read_text().strip(), "maps").read_text()
            for file in map(Path, set(re.findall(r"/dev/shm/roost-(?:budgets|devices)-\S+", maps))):
                # Up to 0058348 a disk had only its budget there.
                disk_bytes = BUDGET_BYTES if "budgets" in file.name else 3 * BUDGET_BYTES
                for number, offset in enumerate(range(FIRST_DISK, file.stat().st_size, disk_bytes), 1):
                    disks[pid_file.stem if number == 1 else f"{pid_file.stem}.{number}"] = Device(file, offset)
    return disks


class Devices:
    def __init__(self, cluster_folder: Path):
        uplinks = sorted(cluster_folder.glob("run/*.uplink"))
        # Commits up to 422ed2b, which some benchmarks compare with, keep the budget in the worker's folder.
        self.disks = disks_in_memory(cluster_folder) or {file.parent.name: Device(file) for file in sorted(cluster_folder.glob("*/disk.budget"))}
        self.outbound = {file.stem: Device(file) for file in uplinks}
        self.inbound = {file.stem: Device(file, BUDGET_BYTES) for file in uplinks}

    def read(self) -> Reading:
        kinds = self.disks, self.outbound, self.inbound
        return Reading(time.monotonic(), *({name: device.totals() for name, device in kind.items()} for kind in kinds))
