"""docs/banks/stopping.md holds for a group as for a lone gateway. The peer is down while a payment is withdrawn."""

import os
from concurrent.futures import ThreadPoolExecutor

from channel import insist
from fixture import eventually
from member_group import Group
from nodes import Node
from plain_mesh import STOPPABLE, CaseTest


def has_on_disk(member: Node, content: bytes) -> bool:
    try:
        return any(content in file.read_bytes() for file in member.data.rglob("*") if file.is_file())
    except FileNotFoundError:
        return False


class GroupWithdrawalsTest(CaseTest):
    def setUp(self) -> None:
        super().setUp()
        mesh = self.mesh(terms=STOPPABLE)
        self.group, self.b, self.firewall = Group(mesh).start(), mesh["b"], mesh.firewall

    def test_a_batch_that_is_spooled_after_a_change_of_owner_can_be_withdrawn(self) -> None:
        """It is its channel's first."""
        owner, second, _ = self.group.roles()
        owner.channel("b").deliver("in-another-channel")
        self.b.stop()
        owner.stop()
        pay = second.channel("b", "pay")
        pay.submit("payment")
        self.assertEqual(insist(lambda: pay.withdraw("payment")).status, 202, "the batch cannot be withdrawn")
        self.b.start()
        self.assertEqual(pay.outcome("payment").status, 410)

    def test_a_member_that_is_cut_off_refuses_no_withdrawal_that_it_has_passed_on(self) -> None:
        """The request is waiting at the owner when the cut begins."""
        owner, second, asked = self.group.roles()
        pay = owner.channel("b", "pay")
        pay.deliver("first")
        self.b.stop()
        pay.submit("payment")
        with ThreadPoolExecutor() as pool:
            withdrawal = pool.submit(asked.channel("b", "pay").withdraw, "payment", wait=60)
            eventually(lambda: pay.look_up("payment").json().get("withdrawn"), "the owner had the withdrawal")
            self.firewall.part(asked, owner, second)
            answer = withdrawal.result()
        self.firewall.heal()
        self.b.start()
        outcome = pay.outcome("payment")
        if answer.status not in (202, 410, 504, 507):
            self.assertEqual(outcome.status, 200, f"a refused withdrawal stopped the payment: {answer.body!r}")

    def test_a_withdrawal_that_a_takeover_left_behind_is_passed_on_or_listed(self) -> None:
        """The two members that stored it return with sound disks, before the peer does."""
        owner, second, survivor = self.group.roles()
        pay, content = owner.channel("b", "pay"), os.urandom(32)
        pay.deliver("first")
        self.b.stop()
        pay.submit("payment", content)
        eventually(lambda: has_on_disk(survivor, content), "the follower had the payment")
        self.firewall.part(survivor, owner, second)
        insist(lambda: pay.withdraw("payment"), 202)
        lost = (owner, second)
        for member in lost:
            member.kill()
        numbers = [member.settings["group"]["member"] for member in lost]
        eventually(lambda: survivor.command("group", "take-over", "--stopped-member", *numbers).returncode == 0,
                   "the survivor took over")
        self.group.roles()
        self.firewall.heal()
        for member in lost:
            member.start()
        self.group.await_rest()

        self.b.start()
        if survivor.channel("b", "pay").outcome("payment").status == 200:
            listed = "".join(member.command("leftovers", "list", "--data-dir", member.data).stdout for member in lost)
            self.assertIn("payment", listed, "the withdrawn payment was delivered, and no leftover says so")
