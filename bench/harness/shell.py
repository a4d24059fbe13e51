"""Runs programs, and signals those that this benchmark started."""

import os
import signal
import subprocess
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path


def run(*command: object, env: Mapping[str, str] | None = None, stdin: str | None = None) -> str:
    """Returns the program's output, or exits with its messages."""
    done = subprocess.run(list(map(str, command)), env=env, input=stdin, capture_output=True, text=True)
    if done.returncode:
        raise SystemExit(f"{' '.join(map(str, command))} exited with {done.returncode}:\n{done.stdout[-1000:]}{done.stderr[-3000:]}")
    return done.stdout


def wait_until(condition: Callable[[], bool], what: str, seconds: float = 300) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"Gave up waiting for {what} after {seconds:.0f} s")
        time.sleep(0.3)


def family(pid: int) -> list[int]:
    """All that a process started, and then the process."""
    children: list[int] = []
    with suppress(FileNotFoundError, ProcessLookupError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                children += map(int, (task / "children").read_text().split())
    return [each for child in children for each in family(child)] + [pid]


def signal_family(pid: int, number: signal.Signals) -> None:
    """Signals a node and all that it started, as if that happened to its machine."""
    for each in family(pid):
        with suppress(ProcessLookupError):
            os.kill(each, number)
