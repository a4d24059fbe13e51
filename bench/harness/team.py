"""Keeps machines that run the same scenario in step. They exchange values, never commands."""

import json
import socket
import time
from typing import Any, TextIO

JOIN_SECONDS = 180


class Team:
    """The first host is the driver. A team of one opens no socket."""

    def __init__(self, hosts: list[str], me: str, port: int):
        self.hosts, self.is_driver = hosts, me == hosts[0]
        self.lines: list[TextIO] = []
        if not self.is_driver:
            self.lines = [join(hosts[0], port)]
            send(self.lines[0], me)
        elif len(hosts) > 1:
            with socket.create_server((me, port), backlog=len(hosts)) as server:
                server.settimeout(JOIN_SECONDS)
                joined = [server.accept()[0].makefile("rw") for _ in hosts[1:]]
            by_host = {receive(line): line for line in joined}
            self.lines = [by_host[host] for host in hosts[1:]]

    def gather(self, value: Any = None) -> list[Any]:
        """Waits for everyone. The driver gets all values in the hosts' order, and the others none."""
        if not self.is_driver:
            send(self.lines[0], value)
            self.announce()
            return []
        values = [value, *map(receive, self.lines)]
        self.announce()
        return values

    def announce(self, value: Any = None) -> Any:
        """Returns the driver's value, once the driver has come here."""
        if not self.is_driver:
            return receive(self.lines[0])
        for line in self.lines:
            send(line, value)
        return value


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
