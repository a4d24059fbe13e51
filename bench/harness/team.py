"""Keeps machines that run the same scenario in step. They exchange values, never commands."""

import json
import socket
import time
from collections.abc import Callable
from typing import Any, TextIO

JOIN_SECONDS, PROBE_SECONDS, LOST_SECONDS = 180, 5, 60


class Team:
    """The first host is the driver. A team of one opens no socket. The team goes on without a machine that vanishes."""

    def __init__(self, hosts: list[str], me: str, port: int):
        self.hosts, self.is_driver = hosts, me == hosts[0]
        self.lines: dict[str, TextIO] = {}
        self.lost: list[str] = []
        if not self.is_driver:
            self.to_driver = join(hosts[0], port)
            send(self.to_driver, me)
        elif len(hosts) > 1:
            with socket.create_server((me, port), backlog=len(hosts)) as server:
                server.settimeout(JOIN_SECONDS)
                joined = [probed(server.accept()[0]).makefile("rw") for _ in hosts[1:]]
            by_host = {receive(line): line for line in joined}
            self.lines = {host: by_host[host] for host in hosts[1:]}

    def gather(self, value: Any = None) -> list[Any]:
        """Waits for everyone. The driver gets the values in the hosts' order, without those of lost machines, and the others none."""
        if not self.is_driver:
            send(self.to_driver, value)
            self.announce()
            return []
        values = [value, *self.on_each_line(receive)]
        self.announce()
        return values

    def announce(self, value: Any = None) -> Any:
        """Returns the driver's value, once the driver has come here."""
        if not self.is_driver:
            return receive(self.to_driver)
        self.on_each_line(lambda line: send(line, value))
        return value

    def on_each_line(self, use: Callable[[TextIO], Any]) -> list[Any]:
        values = []
        for host, line in list(self.lines.items()):
            try:
                values.append(use(line))
            except OSError:
                del self.lines[host]
                self.lost.append(host)
        return values


def probed(line: socket.socket) -> socket.socket:
    """A machine that vanishes closes nothing, so the kernel has to ask."""
    line.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    line.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, PROBE_SECONDS)
    line.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, PROBE_SECONDS)
    line.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, LOST_SECONDS * 1000)
    return line


def join(host: str, port: int) -> TextIO:
    deadline = time.monotonic() + JOIN_SECONDS
    while True:
        try:
            return socket.create_connection((host, port)).makefile("rw")
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def send(line: TextIO, value: Any) -> None:
    print(json.dumps(value), file=line, flush=True)


def receive(line: TextIO) -> Any:
    text = line.readline()
    if not text:
        raise SystemExit("Another machine has left the scenario. Its output says why.")
    return json.loads(text)
