"""Caps this machine's traffic with other racks, both ways, by the kernel's traffic control. Needs root and the device ifb0."""

import socket
from collections.abc import Iterator
from contextlib import contextmanager

from harness.shell import run

INCOMING = "ifb0"
QUEUE_BYTES = 1 << 20


@contextmanager
def capped(far: list[str], mib_s: float) -> Iterator[None]:
    """The far hosts share one queue each way. Other traffic is left alone."""
    route = run("ip", "route", "get", socket.gethostbyname(far[0])).split()
    device = route[route.index("dev") + 1]
    commands = []
    for name, side in (device, "dst"), (INCOMING, "src"):
        commands += [f"qdisc add dev {name} root handle 1: htb",
                     f"class add dev {name} parent 1: classid 1:1 htb rate {round(mib_s * (8 << 20))}bit burst 128k cburst 128k quantum 60000",
                     f"qdisc add dev {name} parent 1:1 bfifo limit {QUEUE_BYTES}",
                     *(f"filter add dev {name} parent 1: protocol ip prio 1 u32 match ip {side} {socket.gethostbyname(host)} flowid 1:1" for host in far)]
    commands += [f"qdisc add dev {device} ingress",
                 f"filter add dev {device} ingress protocol ip u32 match u32 0 0 action mirred egress redirect dev {INCOMING}"]
    run("ip", "link", "set", INCOMING, "up")
    run("tc", "-batch", "-", stdin="\n".join(commands) + "\n")
    try:
        yield
    finally:
        for qdisc in f"{device} ingress", f"{device} root", f"{INCOMING} root":
            run("tc", "qdisc", "del", "dev", *qdisc.split())
