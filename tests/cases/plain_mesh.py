"""A mesh of the product's own programs, with no lab, so that each may have its own release, clock and limits.

    class MyTest(CaseTest):
        def test_it(self) -> None:
            mesh = self.mesh(terms=STOPPABLE).start()
            mesh["a"].channel("b", "pay").deliver("first")

Each test has network and mount namespaces of its own, so it needs root, and its ports are fixed.
"""

import csv
import ctypes
import os
import random
import subprocess
import sys
import unittest
from collections.abc import Iterable, Mapping
from pathlib import Path

from firewall import Firewall
from fixture import PROGRAM, MeshTest, Row, Workload
from nodes import TOKEN, Done, Node, run
from waiting import awaited

STOPPABLE = {"channels": "pay", "stoppable": "pay"}
INSTANT = STOPPABLE | {"instant": "pay"}
CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000


def star(banks: str = "ab", relays: int = 3, link_mbps: float = 1000, session_mbps: float = 100) -> Workload:
    """Each bank is linked to each of the relays r1, r2 and so on, and has a session to each other, with z = 1."""
    network = Workload(nodes=[(bank, "site", "", bank, 100_000) for bank in banks])
    network.sessions = [(one, other, session_mbps, 1) for one in banks for other in banks if one != other]
    for number in range(1, relays + 1):
        network.nodes.append((f"r{number}", "relay", f"carrier{number}", f"city{number}", 100_000))
        for bank in banks:
            network.connect(bank, f"r{number}", 0.01, link_mbps)
    return network


def write_table(path: Path, header: str, rows: Iterable[Row]) -> Path:
    with open(path, "w", newline="") as file:
        csv.writer(file).writerows([header.split(","), *rows])
    return path


def write_network(folder: Path, network: Workload, terms: Mapping[str, object]) -> Path:
    """The terms are further columns, the same for every session."""
    network.write(folder)
    rows = [[*row[:4], *terms.values()] for row in network.sessions]
    write_table(folder / "sessions.csv", ",".join(["from,to,mbps,z", *terms]), rows)
    return folder


class Mesh:
    def __init__(self, test: unittest.TestCase, folder: Path, network: Workload, terms: Mapping[str, object]) -> None:
        self.test, self.folder, self.network, self._terms = test, folder, network, terms
        self.map, self.operator_key = folder / "map", folder / "operator.pub"
        self.operator_key.write_text(run("key", "new", folder / "operator.key", check=True).stdout)
        self.firewall = Firewall()
        self.nodes: dict[str, Node] = {}
        self.coordinator = self._add("coordinator", "coordinator")
        # Each node's address, public keys and revoked keys.
        self.enrolments: dict[str, list[str]] = {}
        for name, kind in ((str(row[0]), row[1]) for row in network.nodes):
            node = self.add_node(name, "relay" if kind == "relay" else "gateway", name)
            key = run("key", "new", node.key, check=True).stdout.strip()
            self.enrolments[name] = [f"127.0.0.1:{node.link_port}", key, ""]
        # What `start` starts, and whose sessions it waits for.
        self.starters = list(self.nodes.values())

    def __getitem__(self, name: str) -> Node:
        return self.nodes[name]

    def add_node(self, name: str, role: str, name_in_map: str) -> Node:
        node = self._add(name, role)
        node.configure(name=name_in_map, key_file="key", listen=f"127.0.0.1:{node.link_port}")
        node.configure("api", token=TOKEN)
        node.configure("coordinator", url=self.coordinator.api.url)
        if role == "gateway":
            self.firewall.watch(node)
        return node

    def _add(self, name: str, role: str) -> Node:
        node = self.nodes[name] = Node(self.folder / name, role, len(self.nodes))
        self.test.addCleanup(node.kill)
        return node

    def sign(self, output: Path | None = None, environment: Mapping[str, str] | None = None,
             program: str | Path = PROGRAM) -> Path:
        """The network as it now is, as the successor of the mesh's map if there is one, and by default in its place."""
        source = write_network(self.folder / "network", self.network, self._terms)
        enrolled = [(row[0], *self.enrolments[str(row[0])]) for row in self.network.nodes]
        write_table(source / "enrolments.csv", "id,address,public_keys,revoked_keys", enrolled)
        previous = ["--previous", self.map] if self.map.exists() else []
        run("map", "sign", source, *previous, "--key", self.folder / "operator.key", "-o", output or self.map,
            environment=environment, check=True, program=program)
        return output or self.map

    def publish(self, signed: Path | None = None) -> None:
        """By default the network as it now is. Returns once every node that runs has it."""
        self.operate("map", "publish", signed or self.sign(), check=True)
        version = self.coordinator.metric("map_version")
        for node in self.nodes.values():
            awaited(lambda: not node.is_running() or node.metric("map_version") == version, f"{node.name} had the map")

    def start(self, *absent: str) -> "Mesh":
        """Starts all that neither runs nor is named, and returns once each session among them can take batches."""
        if not self.map.exists():
            self.sign()
        nodes = [node for node in self.starters if node.name not in absent]
        for node in nodes:
            if not node.is_running():
                node.launch()
        for node in nodes:
            node.await_answer()
        gateways = {node.settings[""]["name"]: node for node in nodes if node.role == "gateway"}
        for sender, receiver in (row[:2] for row in self.network.sessions):
            if sender in gateways and receiver in gateways:
                for channel in ("", *str(self._terms.get("channels", "")).split()):
                    gateways[sender].channel(str(receiver), channel).await_comparison()
        return self

    def operate(self, *words: object, environment: Mapping[str, str] | None = None, check: bool = False) -> Done:
        """Runs one of the operator's commands."""
        access = {"RELAYMESH_COORDINATOR": self.coordinator.api.url,
                  "RELAYMESH_OPERATOR_KEY_FILE": str(self.operator_key)}
        return run(*words, environment={**(environment or {}), **access}, check=check)


class CaseTest(MeshTest):
    def setUp(self) -> None:
        """The namespaces are those of this thread, and of all that it starts from now on."""
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET | CLONE_NEWNS) != 0:
            print(f"Skipped: this user cannot make namespaces: {os.strerror(ctypes.get_errno())}", file=sys.stderr)
            os._exit(77)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

    def use_two_processors(self) -> None:
        """For all that the test starts from now on, so that it has as many threads on any machine."""
        allowed = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, random.sample(allowed, min(2, len(allowed))))
        self.addCleanup(os.sched_setaffinity, 0, allowed)

    def mount_small_disk(self, folder: Path, mib: int) -> None:
        folder.mkdir()
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m,mode=700", "tmpfs", folder], check=True)
        self.addCleanup(subprocess.check_call, ["umount", "--lazy", folder])

    def mesh(self, network: Workload | None = None, terms: Mapping[str, object] | None = None) -> Mesh:
        """It has yet to be started. The terms are further columns of its sessions."""
        return Mesh(self, self.folder(), network or star(), terms or {})
