"""What running nodes use, read from /proc."""

import contextlib
import os
import statistics
from pathlib import Path

from localcluster import machine_pids

FIGURES = ("MB", "threads", "handles", "sockets", "CPU s")


def proc_figure(pid: int, file: str, label: str) -> int:
    return int(Path(f"/proc/{pid}/{file}").read_text().split(label)[1].split()[0])


def user_and_kernel(folder: Path) -> list[float]:
    """The CPU seconds of the process or thread that has this folder in /proc."""
    fields = (folder / "stat").read_text().rpartition(")")[2].split()
    return [int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in fields[11:13]]


def footprint_of(pid: int) -> tuple[float, ...]:
    handles = []
    for handle in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            handles.append(os.readlink(handle))
    return (proc_figure(pid, "smaps_rollup", "Pss:") * 1024 / 1e6, proc_figure(pid, "status", "Threads:"), len(handles),
            sum(handle.startswith("socket:") for handle in handles), sum(user_and_kernel(Path(f"/proc/{pid}"))))


def describe_footprints(nodes: list[int]) -> str:
    """A node counts with its runners. Memory that processes share is shared out among them."""
    sums = [[sum(column) for column in zip(*map(footprint_of, machine_pids(pid)))] for pid in nodes]
    figures = [f"{name} {statistics.median(column):.0f}/{max(column):.0f}" for name, column in zip(FIGURES, zip(*sums))]
    return f"{len(nodes)} nodes, median/most {', '.join(figures)}"
