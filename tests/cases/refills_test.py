"""docs/contributors/storage.md: a sender that has lost its disk soon has its names and its bytes back."""

import os

from channel import expiring_in, insist
from plain_mesh import STOPPABLE, CaseTest, star
from waiting import within


class RefillsTest(CaseTest):
    def test_several_workers_fetch_a_file_for_many_peers_back_once(self) -> None:
        """The spool has room for two copies of it, and there are four workers."""
        peers = "bcde"
        network = star("a" + peers)
        network.sessions = [("a", peer, 100, 1) for peer in peers]
        mesh, report = self.mesh(network), self.folder() / "report"
        a = mesh["a"]
        a.configure(workers=4)
        a.configure("batches", max_spool_bytes=10_000_000)
        mesh.start()
        for peer in peers:
            a.channel(peer).deliver("first")
        report.write_bytes(os.urandom(4_000_000))
        a.command("send", "--all", report, check=True)
        a.wipe()
        mesh.start()

        def to_fetch() -> list[int]:
            return [each["catching_up"] or each["batches_to_fetch"] for each in map(a.api.session, peers)]

        self.assertTrue(within(30, lambda: not any(to_fetch())), f"the file is not made good: {to_fetch()}")

    def test_a_void_batch_does_not_slow_the_refill(self) -> None:
        """With a session the other way, these 100 MB should come back in a second or so."""
        mesh = self.mesh(terms=STOPPABLE).start()
        a, pay = mesh["a"], mesh["a"].channel("b", "pay")
        for number in range(10):
            pay.deliver(f"file-{number}", os.urandom(10_000_000))
        insist(lambda: pay.decide("late", headers=expiring_in(-1)), 410)
        pay.deliver("next")
        a.wipe()
        mesh.start()
        pay.deliver("last")
        self.assertTrue(within(15, lambda: a.metric("outbox_one_copy_batches") == 0), "the refill crawls")
