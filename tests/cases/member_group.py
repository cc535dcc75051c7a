"""A bank of a plain mesh as a group of three, with an etcd of its own."""

import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from fixture import PROGRAM, Api
from nodes import Node, run
from plain_mesh import Mesh
from waiting import awaited

ETCD, ETCD_PEERS = "http://127.0.0.1:2379", "http://127.0.0.1:2380"


class Group:
    """The bank's own node becomes member 1. The others are BANK.2 and so on."""

    def __init__(self, mesh: Mesh, bank: str = "a", program: str | Path = PROGRAM) -> None:
        self._mesh, self._bank = mesh, bank
        self.members = [self._enlist(mesh[bank], 1), self.add_machine(2), self.add_machine(3)]
        for member in self.members:
            member.program = program
        self.listing = [f"--member={number}=127.0.0.1:{member.member_port}"
                        for number, member in enumerate(self.members, 1)]
        self._start_etcd()

    def add_machine(self, number: int) -> Node:
        node = self._mesh.add_node(f"{self._bank}.{number}", "gateway", self._bank)
        shutil.copy(self._mesh[self._bank].key, node.key)
        return self._enlist(node, number)

    @staticmethod
    def _enlist(node: Node, number: int) -> Node:
        node.configure("group", member=number, listen=f"127.0.0.1:{node.member_port}", etcd=[ETCD])
        return node

    def _start_etcd(self) -> None:
        def is_healthy() -> bool:
            with suppress(OSError):
                return Api(ETCD, "").request("GET", "/health").status == 200
            return False

        process = self._mesh.test.enterContext(subprocess.Popen(
            ["etcd", "--data-dir", self._mesh.folder / "etcd", "--listen-client-urls", ETCD, "--advertise-client-urls",
             ETCD, "--listen-peer-urls", ETCD_PEERS, "--initial-advertise-peer-urls", ETCD_PEERS, "--initial-cluster",
             f"default={ETCD_PEERS}", "--heartbeat-interval", "25", "--election-timeout", "250"],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        self._mesh.test.addCleanup(process.kill)
        awaited(is_healthy, "etcd was healthy")

    def start(self) -> "Group":
        """Founds the group on empty disks, and starts the whole mesh."""
        if not self._mesh.map.exists():
            self._mesh.sign()
        first = self.members[0]
        run("group", "create", first.write_settings(), *self.listing, program=first.program, check=True)
        self._mesh.starters += self.members[1:]
        self._mesh.start()
        self.await_rest()
        return self

    def change_release(self, member: Node, program: str | Path) -> None:
        member.program = program
        member.restart()
        self.await_rest()

    def roles(self, peer: str = "b") -> list[Node]:
        """The owner, the second holder and the follower of that peer's shard, once it is served."""
        def served() -> Any:
            asked = next(member for member in self.members if member.is_running())
            return next((each for each in self._shards(asked) if peer in each["peers"] and each["served"]), None)

        shard: Any = awaited(served, f"the shard of {peer} was served")
        holders = [self.members[shard[role] - 1] for role in ("owner", "second")]
        return holders + [member for member in self.members if member not in holders]

    def await_rest(self) -> None:
        """Returns once each member sees three copies of every shard, and none has moved for a while."""
        def is_at_rest() -> bool:
            before = [self._shards(member) for member in self.members]
            if not all(shards and all(each["served"] and each["copies"] == 3 for each in shards) for shards in before):
                return False
            # Shards move back to a member that has returned, and nothing says that they are about to.
            time.sleep(2.5)
            return before == [self._shards(member) for member in self.members]

        awaited(is_at_rest, "the group was whole and at rest")

    @staticmethod
    def _shards(member: Node) -> Any:
        answer = member.api.request("GET", "/v1/group")
        return answer.json()["shards"] if answer.status == 200 else []
