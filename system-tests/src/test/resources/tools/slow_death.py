"""Kills a mount's process, and holds its device a little longer, as a busy kernel does."""

import ctypes
import os
import select
import signal
import sys
import time
from pathlib import Path

PIDFD_GETFD = 438


def main(pid: int) -> None:
    process = os.pidfd_open(pid)
    device = next(link for link in Path(f"/proc/{pid}/fd").glob("*") if os.path.realpath(link) == "/dev/fuse")
    if ctypes.CDLL(None).syscall(PIDFD_GETFD, process, int(device.name), 0) < 0:
        print("This account may not borrow a descriptor.")
        sys.exit(1)
    os.kill(pid, signal.SIGKILL)
    select.select([process], [], [])
    time.sleep(1)
    print("killed")


main(int(sys.argv[1]))
