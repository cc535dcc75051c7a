"""docs/promises.md: a sender on an old or empty disk catches up first, and then goes on."""

import shutil

from channel import expiring_in
from fixture import eventually
from plain_mesh import STOPPABLE, CaseTest
from waiting import within


class RestoredSenderTest(CaseTest):
    def test_a_restored_sender_goes_on_though_its_peer_has_forgotten_a_void_batch(self) -> None:
        """The backup has that batch as pending, and the peer keeps no vault."""
        mesh = self.mesh(terms=STOPPABLE)
        for bank in "ab":
            mesh[bank].configure("batches", retention_seconds=1, name_retention_seconds=3, receipt_retention_seconds=0)
        a, backup = mesh.start()["a"], self.folder() / "store"
        pay, inbox = a.channel("b", "pay"), mesh["b"].channel("a", "pay")
        pay.deliver("first")
        mesh["b"].stop()
        for number in range(4):
            pay.submit(f"payment-{number}", headers=expiring_in(-1 if number == 1 else 3600))
        a.stop()
        shutil.copytree(a.data / "store", backup)
        mesh.start()
        inbox.collect(pay.outcome("payment-3").json())
        eventually(lambda: inbox.own_receipt(3).json().get("error") == "expired", "the peer forgot the void one")

        a.stop()
        shutil.rmtree(a.data / "store")
        shutil.copytree(backup, a.data / "store")
        a.start()
        self.assertTrue(within(25, lambda: pay.put("next", wait=1).status == 200), "the restored sender takes no batch")

    def test_a_sender_that_cannot_catch_up_denies_no_delivered_batch(self) -> None:
        """It has lost its disk, its relays are down, and the bank repeats a request whose answer it missed."""
        mesh = self.mesh().start()
        to_b = mesh["a"].channel("b")
        to_b.deliver("payment")
        for relay in ("r1", "r2", "r3"):
            mesh[relay].kill()
        mesh["a"].wipe()
        mesh["a"].start()
        to_b.await_state("infeasible")
        self.assertFalse(within(5, lambda: to_b.put("payment").status == 422), "it says that nothing was sent")
        self.assertIn(to_b.put("payment").status, (200, 503))
