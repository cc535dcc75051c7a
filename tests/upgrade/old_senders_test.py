"""`may-stop` of this release judges the sessions of gateways that run 0.7.0, which do not probe."""

import unittest

from fixture import MeshTest, eventually, parallel_paths
from known_bug import known_bug
from may_stop_test import ask, known
from releases import MixedLab, released_program

RELEASED = released_program("0.7.0")


class OldSendersTest(MeshTest):
    @known_bug("the yes counted on r3", by_chance=True)
    def test_no_yes_counts_on_a_relay_that_drops_everything_of_an_idle_old_sender(self) -> None:
        """On a starved machine, a gateway may report some link and so bring a no."""
        lab = MixedLab(self.folder() / "run")
        lab.up(RELEASED, parallel_paths(3).write(self.folder()))
        self.addCleanup(self._stop, lab)
        lab.fault("kill", "coordinator")
        lab.install("coordinator")
        lab.fault("start", "coordinator")
        eventually(lambda: lab.is_upgraded("coordinator"), "the coordinator ran this release")
        eventually(lambda: ask(lab, "r1").returncode == 0, "r1 could stop", 0.2)
        lab.fault("misbehave", "r3", "drop")
        self.assertNotEqual(known(lab, "r1").returncode, 0, "the yes counted on r3")


if __name__ == "__main__":
    unittest.main()
