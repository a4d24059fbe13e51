"""Slows or cuts this machine's traffic with named hosts, both ways, by the kernel's traffic control. Needs root and the device ifb0."""

import socket
import subprocess

INCOMING = "ifb0"
QUEUE_BYTES = 512 << 10


def tc(command: str) -> None:
    subprocess.run(["tc", *command.split()], check=True)


class Links:
    """A context manager. The far hosts share one capped queue each way, the near ones have no cap, and other traffic is left alone."""

    def __init__(self, device: str, near: list[str], far: list[str], far_mib_s: float):
        self.device = device
        self.classes = {"1:1": (near, "10gbit"), "1:2": (far, f"{round(far_mib_s * (8 << 20))}bit")}

    def __enter__(self) -> "Links":
        subprocess.run(["ip", "link", "set", INCOMING, "up"], check=True)
        for device, side in (self.device, "dst"), (INCOMING, "src"):
            tc(f"qdisc replace dev {device} root handle 1: htb")
            for name, (hosts, rate) in self.classes.items():
                tc(f"class add dev {device} parent 1: classid {name} htb rate {rate} burst 64k cburst 64k quantum 60000")
                for host in hosts:
                    tc(f"filter add dev {device} parent 1: protocol ip u32 match ip {side} {socket.gethostbyname(host)} flowid {name}")
            tc(f"qdisc add dev {device} parent 1:2 bfifo limit {QUEUE_BYTES}")
        tc(f"qdisc add dev {self.device} ingress")
        tc(f"filter add dev {self.device} ingress protocol ip u32 match u32 0 0 action mirred egress redirect dev {INCOMING}")
        return self

    def cut(self) -> None:
        """Drops every packet to or from all the hosts. No connection is reset."""
        for device in self.device, INCOMING:
            for name in self.classes:
                tc(f"qdisc replace dev {device} parent {name} handle {name[-1]}0: pfifo limit 0")

    def __exit__(self, *_: object) -> None:
        for qdisc in f"{self.device} ingress", f"{self.device} root", f"{INCOMING} root":
            tc(f"qdisc del dev {qdisc}")
