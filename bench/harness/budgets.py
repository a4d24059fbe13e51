"""What a local worker's throttled disk has done, from the running totals that `roost.throttle.Budget` keeps in shared memory."""

import os
import struct
from contextlib import suppress
from pathlib import Path

FIRST_DISK_TOTALS = 256 + 64
TOTALS = struct.Struct("5q")


def disk_totals(pid: int) -> dict[str, float]:
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if "roost-devices" in os.readlink(link):
                moved, nanos, _, _, seeks = TOTALS.unpack_from(link.read_bytes(), FIRST_DISK_TOTALS)
                return {"bytes": moved, "busy_seconds": nanos / 1e9, "seeks": seeks}
    raise SystemExit(f"Process {pid} has no disk budget")
