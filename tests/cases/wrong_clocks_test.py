"""docs/promises.md: a wrong clock at a bank holds up no batch."""

import time

from channel import Channel
from known_bug import known_bug
from member_group import Group
from nodes import Node, WallClock, clock_out_by
from plain_mesh import CaseTest
from waiting import awaited, within

HOUR_S = 3600


def take_over(survivor: Node, *lost: Node) -> None:
    numbers = [member.settings["group"]["member"] for member in lost]
    awaited(lambda: survivor.command("group", "take-over", "--stopped-member", *numbers).returncode == 0,
            f"{survivor.name} took over")


def is_delivered_soon(channel: Channel, batch: str) -> bool:
    return within(15, lambda: channel.put(batch, wait=1).status == 200)


class WrongClocksTest(CaseTest):
    def take_over_twice(self, restarts_alone: bool) -> tuple[Node, Node]:
        """A member with a fast clock takes over and is lost. Gives the one that then takes over from it, and that."""
        group = Group(self.mesh())
        first, second, fast = group.members
        fast.environment |= clock_out_by(HOUR_S)
        group.start()
        first.channel("b").deliver("before")
        first.kill()
        second.kill()
        if restarts_alone:
            fast.kill()
            fast.start()
        take_over(fast, first, second)
        taken_over_at = int(time.time())
        fast.channel("b").deliver("between")
        fast.kill()
        first.start()
        second.start()
        # Right clocks too order takeovers only to the second.
        awaited(lambda: int(time.time()) > taken_over_at, "the next second began")
        take_over(first, fast)
        return first, fast

    def test_a_fast_clock_at_one_takeover_does_not_block_the_next(self) -> None:
        first, _ = self.take_over_twice(restarts_alone=False)
        self.assertTrue(is_delivered_soon(first.channel("b"), "after"), "the peer refuses the second takeover")

    def test_a_takeover_that_is_repeated_outranks_the_one_that_a_peer_names(self) -> None:
        """The member that restarts has heard no other clock."""
        first, fast = self.take_over_twice(restarts_alone=True)
        take_over(first, fast)
        self.assertTrue(is_delivered_soon(first.channel("b"), "after"), "the peer refuses the third takeover")

    @known_bug("the peer refuses the second takeover")
    def test_fast_clocks_of_the_lost_members_do_not_block_the_next_takeover(self) -> None:
        group = Group(self.mesh())
        *lost, right = group.members
        true_clock = dict(lost[0].environment)
        for member in lost:
            member.environment |= clock_out_by(HOUR_S)
        group.start()
        lost[0].channel("b").deliver("before")
        for member in lost:
            member.kill()
        take_over(right, *lost)
        taken_over_at = int(time.time())
        right.channel("b").deliver("between")
        right.kill()
        for member in lost:
            member.environment = dict(true_clock)
            member.start()
        awaited(lambda: int(time.time()) > taken_over_at, "the next second began")
        take_over(lost[0], right)
        self.assertTrue(is_delivered_soon(lost[0].channel("b"), "after"), "the peer refuses the second takeover")

    def test_a_clock_that_has_stepped_often_can_be_set_back(self) -> None:
        """Each step begins a new boot, of which other nodes remember 1,024. A batch makes the receiver notice it."""
        mesh = self.mesh()
        clock, to_b = WallClock(mesh.folder / "clock"), mesh["a"].channel("b")
        mesh["b"].environment |= clock.environment
        mesh.start()
        for step in range(1300):
            clock.set(time.time() + 10 * (step % 2))
            time.sleep(0.01)
            to_b.deliver(f"step-{step}")
        clock.set(time.time() - HOUR_S)
        mesh["b"].restart()
        self.assertTrue(is_delivered_soon(to_b, "payment"), "the receiver is no longer heard")
