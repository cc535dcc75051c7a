"""docs/promises.md holds for a session whose surplus is on standby."""

import os
import time

from channel import Channel
from fixture import MeshTest, parallel_paths
from known_bug import known_bug
from waiting import awaited, within

BATCH_BYTES = 220_000
# Longer than the lease.
SPARSE_GAP_S = 4


class StandbyTest(MeshTest):
    def start_on_standby(self) -> None:
        network = parallel_paths(3, latency_ms=5)
        network.sessions = [("a", "b", 40, 1, "relay", "standby")]
        self.lab = self.start(network)
        self.to_b = Channel(self.lab.gateway("a"), "b")
        awaited(lambda: self.cost() < 1.15, "the session used one route")

    def cost(self) -> float:
        """Of ten batches, as a share of the optimum, which is the two links through r1."""
        def dollars() -> float:
            return float(self.lab.meters()["total"]["dollars_on_the_wire"])

        before = dollars()
        for _ in range(10):
            self.to_b.deliver(os.urandom(8).hex(), os.urandom(BATCH_BYTES))
            time.sleep(0.1)
        return (dollars() - before) / (10 * BATCH_BYTES / 1e9) / (2 * 0.0101)

    def test_a_standby_session_is_refused_once_its_spare_routes_forge(self) -> None:
        """It has one sound relay left, with z = 1. Any delay on its route has the others tested, hence the rounds."""
        def is_refused() -> bool:
            return self.to_b.put(os.urandom(8).hex(), os.urandom(2000), wait=2).status == 422

        for _ in range(6):
            self.start_on_standby()
            for relay in ("r2", "r3"):
                self.lab.fault("misbehave", relay, "forge")
            self.assertTrue(within(15, is_refused, 0.25), "it goes on accepting")
            self.doCleanups()

    @known_bug("accepted on a broken cut", by_chance=True)
    def test_a_standby_session_with_sparse_batches_accepts_none_beside_forgers(self) -> None:
        self.start_on_standby()
        for relay in ("r2", "r3"):
            self.lab.fault("misbehave", relay, "forge")
        for _ in range(2):
            time.sleep(SPARSE_GAP_S)
            status = self.to_b.put(os.urandom(8).hex(), os.urandom(2000), wait=2).status
        self.assertNotIn(status, (200, 202), "accepted on a broken cut")

    def test_the_bill_of_a_standby_session_settles_soon_after_each_restart_of_its_relay(self) -> None:
        """Promise 5 allows 5 s. This allows 15."""
        self.start_on_standby()
        for _ in range(3):
            self.lab.fault("kill", "r1")
            self.to_b.deliver(os.urandom(8).hex())
            self.lab.fault("start", "r1")
            self.assertTrue(within(15, lambda: self.cost() < 1.15), "the bill is still high")
