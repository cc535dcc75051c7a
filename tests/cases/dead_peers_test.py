"""docs/banks/commands.md: one peer's fault holds up no other's files in `receive --all`."""

import os
import subprocess

from fixture import PROGRAM
from nodes import TOKEN
from plain_mesh import CaseTest, star
from waiting import awaited

DEAD = "cdefg"


class DeadPeersTest(CaseTest):
    def test_a_sound_peers_file_does_not_wait_for_each_dead_peer_in_turn(self) -> None:
        """The first claim of each of their inboxes waits for its sender."""
        network = star("ab" + DEAD, session_mbps=10)
        network.sessions = [row for row in network.sessions if "a" in row[:2]]
        mesh = self.mesh(network).start()
        for bank in "b" + DEAD:
            mesh[bank].channel("a").deliver("first")
        for bank in DEAD:
            mesh[bank].kill()
        folder, log = self.folder(), self.folder() / "log"
        environment = os.environ | {"RELAYMESH_GATEWAY": mesh["a"].api.url, "RELAYMESH_TOKEN": TOKEN}
        with log.open("w") as errors:
            collector = self.enterContext(subprocess.Popen([PROGRAM, "receive", "--all", "--follow", folder],
                                                           env=environment, stdout=subprocess.DEVNULL, stderr=errors))
        self.addCleanup(collector.kill)
        awaited(lambda: list(folder.glob("b/*-first")), "the first file came")
        mesh["b"].channel("a").deliver("second")
        awaited(lambda: list(folder.glob("b/*-second")), "the second file came")
        self.assertNotIn(f"relaymesh: {DEAD[-1]}:", log.read_text(), "it waited for every dead peer")
