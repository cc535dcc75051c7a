"""docs/banks/stopping.md: a late payment is void, and a void one holds up no other."""

import os
import re
import time

from channel import expiring_at, expiring_in, insist
from known_bug import known_bug
from nodes import clock_out_by
from plain_mesh import INSTANT, STOPPABLE, CaseTest, star
from waiting import awaited, moment_of, sleep_until, within


class ExpiryTest(CaseTest):
    def test_sent_before_counts_on_the_repeat_of_a_payment_that_has_not_left(self) -> None:
        """The peer may have read it on a lost disk, so its expiry leaves it in doubt. The receiver is paused."""
        mesh = self.mesh(terms=STOPPABLE).start()
        pay = mesh["a"].channel("b", "pay")
        pay.deliver("first")
        mesh["b"].pause()
        pay.await_state("peer_down")
        expiry = time.time() + 6
        pay.submit("payment", headers=expiring_at(expiry))
        self.assertEqual(pay.look_up("payment", wait=1).status, 202)
        repeat = insist(lambda: pay.put("payment", headers=expiring_at(expiry) | {"Batch-Sent-Before": "true"}))
        sleep_until(expiry + 0.5)
        mesh["b"].resume()
        outcome = pay.outcome("payment")
        self.assertEqual(outcome.status, 410)
        if repeat.status == 202:
            self.assertNotEqual(outcome.json()["error"], "void", "it is signed void")

    def test_sent_before_counts_for_the_payments_that_are_pending_before_it(self) -> None:
        mesh = self.mesh(terms=STOPPABLE).start()
        pay = mesh["a"].channel("b", "pay")
        pay.deliver("first")
        mesh["b"].pause()
        pay.await_state("peer_down")
        expiry = time.time() + 6
        pay.submit("earlier", headers=expiring_at(expiry))
        self.assertEqual(pay.look_up("earlier", wait=1).status, 202)
        pay.submit("later", headers={"Batch-Sent-Before": "true"})
        sleep_until(expiry + 0.5)
        mesh["b"].resume()
        self.assertEqual(pay.outcome("earlier").json().get("error"), "stopped_in_doubt")

    def test_a_payment_that_expires_at_the_sender_is_void_though_the_receivers_clock_is_behind(self) -> None:
        """A payment is late if either clock says so. The receiver is paused until the sender's does."""
        mesh = self.mesh(terms=STOPPABLE)
        mesh["b"].environment = clock_out_by(-60)
        pay = mesh.start()["a"].channel("b", "pay")
        pay.deliver("first")
        mesh["b"].pause()
        pay.await_state("peer_down")
        expiry = time.time() + 5
        pay.submit("payment", headers=expiring_at(expiry))
        sleep_until(expiry + 1)
        mesh["b"].resume()
        outcome = pay.outcome("payment")
        if outcome.status == 200:
            self.assertLessEqual(moment_of(outcome.json()["sent_at"]), expiry,
                                 "it left after its expiry, and was stored")

    def test_no_receipt_says_that_a_payment_was_stored_after_its_expiry(self) -> None:
        """For 2.5 s at a time the way back is lost, while payments with 0.5 s to live go on arriving."""
        mesh = self.mesh(terms=INSTANT).start()
        pay = mesh["a"].channel("b", "pay")
        for number in range(5):
            pay.deliver(f"before-{number}")
            mesh.firewall.mute(mesh["b"])
            accepted, end = [], time.monotonic() + 2.5
            while time.monotonic() < end:
                batch = os.urandom(8).hex()
                if pay.put(batch, headers=expiring_in(0.5)).status in (200, 202):
                    accepted.append(batch)
                time.sleep(0.05)
            mesh.firewall.heal()
            for receipt in (answer.json() for answer in map(pay.outcome, accepted) if answer.status == 200):
                self.assertLess(moment_of(receipt["stored_at"]) - moment_of(receipt["expires_at"]), 0.25,
                                "the sender's receipt is dated after the expiry")

    def test_a_payment_after_a_void_one_is_void_however_long_it_waits(self) -> None:
        """A full inbox holds it up for longer than names are kept."""
        mesh = self.mesh(star(link_mbps=20, session_mbps=20), STOPPABLE)
        for bank in "ab":
            mesh[bank].configure("batches", retention_seconds=1, name_retention_seconds=3)
        mesh["b"].configure("batches", max_inbox_bytes=20_000_000)
        pay, inbox = mesh.start()["a"].channel("b", "pay"), mesh["b"].channel("a", "pay")
        pay.deliver("first")
        mesh["b"].stop()
        pay.submit("cover", headers=expiring_in(-1))
        pay.submit("other")
        for batch in ("fills", "waits"):
            pay.submit(batch, os.urandom(12_000_000))
        pay.submit("payment", headers={"After": "cover"})
        mesh["b"].start()
        cover, other, fills = map(pay.outcome, ("cover", "other", "fills"))
        self.assertEqual(cover.status, 410)
        inbox.collect(other.json())
        within(40, lambda: (pay.look_up("cover").status, inbox.request("GET", "inbox/a", id="cover").json()["batches"])
               == (404, []))
        inbox.collect(fills.json())
        self.assertEqual(pay.outcome("payment").status, 410, "the payment after a void one was stored")

    def test_a_file_that_expires_on_its_way_holds_up_no_later_payment(self) -> None:
        """The file would need over a minute to cross."""
        mesh = self.mesh(star(link_mbps=2, session_mbps=2), STOPPABLE).start()
        pay = mesh["a"].channel("b", "pay")
        pay.deliver("first")
        report, expiry = os.urandom(40_000_000), time.time() + 6
        pay.submit("report", report, expiring_at(expiry))
        awaited(lambda: mesh["a"].metric("link_sent_bytes_total") > 200_000, "the file was on its way")
        sleep_until(expiry + 1)
        pay.submit("payment")
        self.assertEqual(pay.look_up("payment", wait=15).status, 200,
                         "the payment waits behind a file that has expired")

    def test_status_counts_no_void_payment_as_a_receipt(self) -> None:
        """Or it speaks of them, so that a channel which delivers nothing does not look well."""
        a = self.mesh(terms=STOPPABLE).start()["a"]
        for number in range(3):
            insist(lambda: a.channel("b", "pay").decide(f"late-{number}", headers=expiring_in(-1)), 410)
        status = a.command("status", "b", "--channel", "pay", check=True).stdout
        titles, row = re.findall(r"(?m)^(TO .*)\n(b@pay .*)", status)[0]
        if "RECEIPTS" in titles and not re.search("(?i)void|stopped", status):
            self.assertEqual(row[titles.index("RECEIPTS"):].split()[0], "0", "void payments count as receipts")

    @known_bug("the late payments crowd out the others")
    def test_an_overloaded_channel_stores_a_share_of_its_expiring_payments(self) -> None:
        """They expire over four times as fast as the links carry them, like a steady load with short lives."""
        pay = self.mesh(star(link_mbps=2, session_mbps=2), STOPPABLE).start()["a"].channel("b", "pay")
        pay.deliver("first")
        count, per_second, start = 800, 200, time.time() + 2
        for first in range(0, count, 400):
            pay.submit_many((f"payment-{number}", os.urandom(10_000), expiring_at(start + number / per_second))
                            for number in range(first, first + 400))
        later = [pay.outcome(f"payment-{number}").status for number in range(count - 300, count)]
        self.assertGreater(later.count(200), len(later) // 10, "the late payments crowd out the others")
