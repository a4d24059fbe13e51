"""Counts this machine's traffic with the other workers, and can drop it, by an nftables table of its own. Needs root."""

import json
import socket

from harness.shell import run

TABLE = "ip roost_bench"


class Firewall:
    def __init__(self, near: list[str], far: list[str]):
        sent = count("daddr", near, "in_rack") + count("daddr", far, "cross_rack")
        nft(f"""table {TABLE}
                delete table {TABLE}
                table {TABLE} {{
                  counter in_rack {{}}
                  counter cross_rack {{}}
                  counter cross_rack_arrived {{}}
                  chain cut_in {{ type filter hook input priority 0; }}
                  chain cut_out {{ type filter hook output priority 0; }}
                  chain count {{ type filter hook output priority 1; {sent} }}
                  chain count_in {{ type filter hook input priority 1; {count("saddr", far, "cross_rack_arrived")} }}
                }}""")

    def counts(self) -> dict[str, int]:
        listed = json.loads(run("nft", "-j", "list", "counters", "table", *TABLE.split()))["nftables"]
        return {item["counter"]["name"]: item["counter"]["bytes"] for item in listed if "counter" in item}

    def cut(self, ports: str) -> None:
        """Drops every packet to or from these ports, so that no connection is reset."""
        nft("\n".join(f"add rule {TABLE} {chain} meta l4proto {{ tcp, udp }} th {end} {ports} drop" for chain in ("cut_in", "cut_out") for end in ("sport", "dport")))

    def heal(self) -> None:
        nft(f"flush chain {TABLE} cut_in\nflush chain {TABLE} cut_out")

    def close(self) -> None:
        nft(f"delete table {TABLE}")


def count(end: str, hosts: list[str], name: str) -> str:
    return f"ip {end} {{ {', '.join(map(socket.gethostbyname, hosts))} }} counter name {name};" if hosts else ""


def nft(script: str) -> None:
    run("nft", "-f", "-", stdin=script + "\n")
