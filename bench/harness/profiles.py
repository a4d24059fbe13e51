"""Profiles running JVMs with async-profiler."""

import os
import re
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.cluster import Result
from harness.shell import run

LISTED = 80
OF_THE_JVM = {"CompileBroker": "(compiler)", "VMThread": "(collector)"}


@contextmanager
def profiling(pids: list[int], library: Path | None, folder: Path) -> Iterator[Result]:
    """What it yields is filled in at the end. The stacks stay in the folder."""
    def order(pid: int, words: str) -> None:
        run(Path(os.environ["JAVA_HOME"], "bin/jcmd"), pid, "JVMTI.agent_load", library, f'"{words}"')

    found: Result = {}
    files = {pid: folder / f"runner{number}.collapsed" for number, pid in enumerate(pids if library else [])}
    for pid in files:
        order(pid, "start,event=ctimer,interval=20ms")
    yield found
    for pid, file in files.items():
        order(pid, f"stop,collapsed,file={file}")
    if files:
        found["profile"] = shares([line for file in files.values() for line in file.read_text().splitlines()])


def shares(stacks: list[str]) -> Result:
    """In percent. A method's `own` includes the libraries that it calls, and `within` a class is all that it calls."""
    own, within = Counter[str](), Counter[str]()
    for line in stacks:
        stack, count = line.rsplit(" ", 1)
        methods = [frame.rsplit("/", 1)[1] for frame in stack.split(";") if frame.startswith("roost/") and "$$Lambda" not in frame]
        own[methods[-1] if methods else next((name for mark, name in OF_THE_JVM.items() if mark in stack), "(other)")] += int(count)
        within.update(dict.fromkeys((re.split(r"[.$]", method)[0] for method in methods), int(count)))
    return {name: {key: round(100 * count / own.total(), 1) for key, count in counts.most_common(LISTED)} for name, counts in (("own", own), ("within", within))}
