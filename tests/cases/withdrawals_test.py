"""docs/banks/stopping.md: what a withdrawal stops, and what it leaves alone."""

import os
import time

from channel import expiring_in, insist
from known_bug import known_bug
from plain_mesh import INSTANT, STOPPABLE, CaseTest, star
from waiting import awaited, moment_of


class WithdrawalsTest(CaseTest):
    def test_a_refused_withdrawal_changes_nothing(self) -> None:
        """It is asked of a sender that has restarted while its peer is away."""
        mesh = self.mesh(terms=STOPPABLE).start()
        pay = mesh["a"].channel("b", "pay")
        pay.deliver("first")
        mesh["b"].stop()
        pay.submit("payment")
        mesh["a"].restart()
        answer = pay.withdraw("payment", wait=1)
        mesh["b"].start()
        outcome = pay.outcome("payment")
        if answer.status not in (202, 410, 504, 507):
            self.assertEqual(outcome.status, 200, f"a refused withdrawal stopped the payment: {answer.body!r}")

    def test_a_withdrawal_stops_a_batch_that_never_left_though_the_peer_returns_at_once(self) -> None:
        """The peer must return within a second, so there are several rounds."""
        mesh = self.mesh(terms=STOPPABLE).start()
        pay = mesh["a"].channel("b", "pay")
        for number in range(4):
            pay.deliver(f"before-{number}")
            mesh["b"].pause()
            pay.await_state("peer_down")
            pay.submit(f"payment-{number}")
            self.assertEqual(pay.look_up(f"payment-{number}", wait=1).status, 202)
            insist(lambda: pay.withdraw(f"payment-{number}"), 202)
            mesh["b"].resume()
            self.assertEqual(pay.outcome(f"payment-{number}").status, 410, "it left after its withdrawal")

    @known_bug("were stored seconds after their withdrawal")
    def test_batches_that_were_withdrawn_during_a_cut_are_not_sent_when_it_heals(self) -> None:
        """The channel is busy as all that the sender sends begins to be dropped."""
        mesh = self.mesh(star(link_mbps=10, session_mbps=10), STOPPABLE).start()
        pay, inbox = mesh["a"].channel("b", "pay"), mesh["b"].channel("a", "pay")
        pay.deliver("first")
        batches = [f"file-{number}" for number in range(1500)]
        for first in range(0, len(batches), 150):
            pay.submit_many((batch, os.urandom(20_000), {}) for batch in batches[first:first + 150])
        pay.outcome(batches[50])
        mesh.firewall.mute(mesh["a"])
        awaited(lambda: pay.state() != "protected", "the sender noticed the cut")
        withdrawn = [batch for batch in batches if pay.withdraw(batch).status == 202]
        self.assertGreater(len(withdrawn), 100)
        # A batch that is on its way may still arrive for a second.
        time.sleep(3)
        healed_at = time.time()
        mesh.firewall.heal()
        pay.deliver("last")
        stored = [answer.json()["seq"] for answer in map(pay.outcome, withdrawn) if answer.status == 200]
        late = sum(moment_of(inbox.own_receipt(seq).json()["stored_at"]) > healed_at for seq in stored)
        # A few may lie in the links' own queues, where no gateway can reach them.
        self.assertLessEqual(late, 10, f"{late} were stored seconds after their withdrawal")

    def test_withdrawals_hold_up_no_later_payment(self) -> None:
        """Time after time, a large file is withdrawn on its way, and a payment with 5 s to live follows it."""
        mesh = self.mesh(star(link_mbps=10, session_mbps=10), INSTANT).start()
        pay = mesh["a"].channel("b", "pay")
        pay.deliver("first")
        large = os.urandom(30_000_000)
        for number in range(7):
            before = mesh["a"].metric("link_sent_bytes_total")
            pay.submit(f"wrong-{number}", large)
            awaited(lambda: mesh["a"].metric("link_sent_bytes_total") > before + 200_000, "the file was on its way")
            insist(lambda: pay.withdraw(f"wrong-{number}"), 202, 410)
            payment = pay.decide(f"payment-{number}", headers=expiring_in(5))
            self.assertNotEqual(payment.status, 410, f"payment {number} expired on a sound channel")
            self.assertEqual((payment.status, pay.outcome(f"wrong-{number}").status), (200, 410))
