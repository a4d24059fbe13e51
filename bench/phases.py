"""Reads from a local cluster's logs when each phase of a job ran."""

import os
import re
from collections import defaultdict
from datetime import datetime
from pathlib import Path

EVENT = re.compile(r"^(\S+) .*(Staged|Launched \w+|Ended \w+)", re.MULTILINE)


def log_phases() -> None:
    """Applies to clusters that are made after it."""
    os.environ["JAVA_TOOL_OPTIONS"] = "-Droost.debug=roost.worker.agent.TaskAgent"


def phases(logs: Path, start: float) -> str:
    """Each phase's first launch, and its first and last end, in milliseconds from the start."""
    times = defaultdict(list)
    for log in logs.glob("*.log"):
        for stamp, event in EVENT.findall(log.read_text()):
            if (millis := round((datetime.fromisoformat(stamp).timestamp() - start) * 1000)) > 0:
                times[event].append(millis)
    spans = [f"staged {min(times['Staged'])}-{max(times['Staged'])}"] if times["Staged"] else []
    for phase in "SAMPLE", "MAP", "REDUCE", "FINISH":
        if ends := times[f"Ended {phase}"]:
            spans.append(f"{phase.lower()} {min(times[f'Launched {phase}'])}-{min(ends)}-{max(ends)}")
    return " ".join(spans)
