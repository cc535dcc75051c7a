"""Drops packets between nodes. It acts only in the test's own network namespace."""

import subprocess

from nodes import Node


class Firewall:
    def __init__(self) -> None:
        self._add("table ip cuts", "chain ip cuts marks { type filter hook output priority 0; }",
                  "chain ip cuts refusals { type filter hook output priority 1; }",
                  "chain ip cuts drops { type filter hook input priority 0; }")

    def watch(self, node: Node) -> None:
        """Marks its datagrams, and the connections that it opens. Call it before the node starts."""
        self._add(f"rule ip cuts marks meta skgid {node.gid} meta l4proto udp meta mark set {node.gid}",
                  f"rule ip cuts marks meta skgid {node.gid} tcp flags == syn ct mark set {node.gid}")

    def mute(self, gateway: Node) -> None:
        """Drops all the datagrams that it sends."""
        self._add(f"rule ip cuts drops meta mark {gateway.gid} drop")

    def cut(self, gateway: Node, *relays: Node) -> None:
        """Its own machine refuses to send its datagrams to those relays, so it knows that those links are down."""
        self._add(*(f"rule ip cuts refusals meta skgid {gateway.gid} udp dport {relay.link_port} drop"
                    for relay in relays))

    def part(self, member: Node, *others: Node) -> None:
        """Drops all that passes between a member and those of its group."""
        pairs = [pair for other in others for pair in ((member, other), (other, member))]
        self._add(*(f"rule ip cuts drops ct mark {one.gid} meta l4proto tcp ct original proto-dst {other.member_port} "
                    "drop" for one, other in pairs))

    def heal(self) -> None:
        subprocess.run(["nft", "flush chain ip cuts drops; flush chain ip cuts refusals"], check=True)

    @staticmethod
    def _add(*objects: str) -> None:
        subprocess.run(["nft", "-f", "-"], input="".join(f"add {each}\n" for each in objects), text=True, check=True)
