"""A worker machine's disk, links and cores, as its kernel counts them, and its page cache."""

import os
import threading
import time
from collections import defaultdict, deque
from contextlib import suppress
from pathlib import Path

from harness.firewall import Firewall
from harness.limits import device_of

Counts = dict[str, float]
STEP_SECONDS = 2
SECTOR_BYTES = 512
LOOP_STEPS = 5_000_000
EVICTIONS = 3
"""The first starts the write-back, and a later one drops the pages."""


class Watch:
    """From its making until `stop`, samples the counters and keeps newly written scratch files out of the page cache."""

    def __init__(self, disks: list[Path], firewall: Firewall):
        self.disks, self.firewall = disks, firewall
        self.sizes: dict[Path, deque[int]] = defaultdict(lambda: deque([0], EVICTIONS))
        self.samples = [self.read()]
        self.stopping = threading.Event()
        self.thread = threading.Thread(target=self.follow, daemon=True)
        self.thread.start()

    def read(self) -> Counts:
        seconds = [int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in Path("/proc/stat").read_text().split()[1:9]]
        user, nice, system, _, _, irq, soft, stolen = seconds
        cores = {"cpu_seconds": user + nice + system + irq + soft, "stolen_seconds": stolen, "core_seconds": os.cpu_count() * time.monotonic()}
        return disk_counts(self.disks) | cores | self.firewall.counts()

    def follow(self) -> None:
        start = os.times().elapsed
        while not self.stopping.wait(start + STEP_SECONDS * len(self.samples) - os.times().elapsed):
            self.samples.append(self.read())
            self.evict()

    def evict(self) -> None:
        """Only what was just written, so that a reader's read-ahead is left alone."""
        for file in (file for disk in self.disks for file in scratch_files(disk)):
            with suppress(OSError), file.open("rb") as opened:
                size, earlier = os.fstat(opened.fileno()).st_size, self.sizes[file]
                if size > earlier[0]:
                    os.posix_fadvise(opened.fileno(), earlier[0], 0, os.POSIX_FADV_DONTNEED)
                earlier.append(size)

    def stop(self) -> list[Counts]:
        """What each step added. The last includes the writes that were still owed."""
        self.stopping.set()
        self.thread.join()
        os.sync()
        self.samples.append(self.read())
        return [{key: after[key] - before[key] for key in after} for before, after in zip(self.samples, self.samples[1:])]


def disk_counts(folders: list[Path]) -> Counts:
    disks = [Path(f"/sys/dev/block/{device_of(folder)}/stat").read_text().split() for folder in folders]
    total = [sum(map(int, column)) for column in zip(*disks)]
    return {"read": total[2] * SECTOR_BYTES, "written": total[6] * SECTOR_BYTES, "operations": total[0] + total[4]}


def loop_seconds() -> float:
    """How long this machine takes over a fixed piece of computing."""
    start = time.monotonic()
    sum(number * number for number in range(LOOP_STEPS))
    return time.monotonic() - start


def scratch_files(folder: Path) -> list[Path]:
    files = []
    for parent, folders, names in os.walk(folder):
        folders[:] = [name for name in folders if name != "blocks"]
        files += [Path(parent, name) for name in names if Path(parent, name).is_file()]
    return files


def drop_page_cache() -> None:
    os.sync()
    Path("/proc/sys/vm/drop_caches").write_text("1")
