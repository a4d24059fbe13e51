"""Caps from outside Roost, most of them by the kernel's control groups of version 1. Needs root."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.shell import family, run

GROUPS = Path("/sys/fs/cgroup")
DISK_OPERATIONS = 125
CPU_PERIOD_MICROS = 100_000
BUSY_PROCESSES_PER_CORE = 50
LOOP_DISK_BYTES = 16 << 30


def device_of(folder: Path) -> str:
    device = folder.stat().st_dev
    return f"{os.major(device)}:{os.minor(device)}"


@contextmanager
def group(controller: str, pids: list[int], settings: list[tuple[str, object]]) -> Iterator[None]:
    """Holds these processes, and all that they start."""
    folder = GROUPS / controller / "roost-bench"
    folder.mkdir(exist_ok=True)
    for name, value in settings:
        (folder / f"{controller}.{name}").write_text(str(value))
    for pid in pids:
        for each in reversed(family(pid)):
            (folder / "cgroup.procs").write_text(str(each))
    try:
        yield
    finally:
        for each in (folder / "cgroup.procs").read_text().split():
            (folder.parent / "cgroup.procs").write_text(each)
        folder.rmdir()


@contextmanager
def capped_disks(pids: list[int], folders: list[Path], mib_s: float, operations: float = DISK_OPERATIONS) -> Iterator[None]:
    rates = {"bps": mib_s * 2**20, "iops": operations}
    with group("blkio", pids, [(f"throttle.{way}_{unit}_device", f"{device_of(folder)} {round(rate)}")
                               for folder in folders for way in ("read", "write") for unit, rate in rates.items()]):
        yield


@contextmanager
def slowed(pids: list[int], folders: list[Path], mib_s: float, share: float) -> Iterator[None]:
    """Leaves the processes a share of the disks and of the cores."""
    quota = round(share * len(os.sched_getaffinity(0)) * CPU_PERIOD_MICROS)
    with (capped_disks(pids, folders, share * mib_s, share * DISK_OPERATIONS),
          group("cpu", pids, [("cfs_period_us", CPU_PERIOD_MICROS), ("cfs_quota_us", quota)])):
        yield


@contextmanager
def starved() -> Iterator[None]:
    """Fills every core with busy processes."""
    busy = [subprocess.Popen(["sh", "-c", "read -r _; while :; do :; done"], stdin=subprocess.PIPE)
            for _ in range(BUSY_PROCESSES_PER_CORE * len(os.sched_getaffinity(0)))]
    try:
        # Only now, or the first would keep the last from starting.
        for process in busy:
            assert process.stdin
            process.stdin.close()
        yield
    finally:
        for process in busy:
            process.kill()
        for process in busy:
            process.wait()


@contextmanager
def loop_disk(folder: Path) -> Iterator[Path]:
    """Mounts a disk at the folder. Its image lies beside that, and stays."""
    image = folder.with_suffix(".img")
    if not image.exists():
        image.touch()
        os.truncate(image, LOOP_DISK_BYTES)
        run("mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", image)
    folder.mkdir(exist_ok=True)
    device = run("losetup", "--find", "--show", "--direct-io=on", image).strip()
    run("mount", device, folder)
    try:
        yield folder
    finally:
        run("umount", "--lazy", folder)
        run("losetup", "--detach", device)
