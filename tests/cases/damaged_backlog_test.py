"""A backlog in which one batch cannot be read."""

import os

from channel import insist
from known_bug import known_bug
from nodes import Node
from plain_mesh import STOPPABLE, CaseTest
from waiting import awaited


def flip_a_bit(gateway: Node, content: bytes) -> None:
    holders = [file for file in gateway.data.glob("store/data-*") if content in file.read_bytes()]
    assert holders, "no file holds the batch"
    for file in holders:
        with open(file, "r+b") as segment:
            segment.seek(segment.read().find(content))
            segment.write(bytes([content[0] ^ 1]))


class DamagedBacklogTest(CaseTest):
    @known_bug("the mending loaded the backlog")
    def test_one_bad_bit_does_not_load_the_backlog_behind_it(self) -> None:
        self.use_two_processors()
        mesh = self.mesh().start()
        a, to_b, report = mesh["a"], mesh["a"].channel("b"), os.urandom(5000)
        to_b.deliver("first")
        mesh["b"].stop()
        to_b.submit("report", report)
        for thousand in range(600):
            to_b.submit_many((f"pay-{thousand}-{number}", b"x", {}) for number in range(1000))
        a.stop()
        flip_a_bit(a, report)
        a.start()
        before = a.memory_mib()
        mesh["b"].start()
        awaited(lambda: to_b.state() == "forked" or to_b.look_up("report").status == 200, "the report had its turn")
        self.assertLess(a.memory_mib("VmHWM") - before, 150, "the backlog was loaded into memory")
        to_b.submit("report", report)
        self.assertLess(a.memory_mib("VmHWM") - before, 150, "the mending loaded the backlog")

    def test_a_resolution_does_not_say_that_it_resends_a_stopped_payment(self) -> None:
        mesh = self.mesh(terms=STOPPABLE).start()
        a, pay, report = mesh["a"], mesh["a"].channel("b", "pay"), os.urandom(5000)
        pay.deliver("first")
        mesh["b"].stop()
        pay.submit("report", report)
        pay.submit("debit")
        pay.submit("credit", headers={"After": "debit"})
        insist(lambda: pay.withdraw("debit"), 202)
        a.stop()
        flip_a_bit(a, report)
        a.start()
        mesh["b"].start()
        awaited(lambda: bool(pay.request("GET", "forks/b").json().get("forked")), "the report had its turn")
        printed = a.command("fork", "resolve", "b", "--channel", "pay", "--resend-all", check=True).stdout
        self.assertEqual(pay.outcome("debit").status, 410)
        self.assertNotIn("resending  debit", printed, "it says that it resends a withdrawn payment")
        self.assertEqual(pay.outcome("credit").status, 410)
        self.assertNotIn("resending  credit", printed, "it says that it resends one that follows that payment")
