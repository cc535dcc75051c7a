"""docs/operators/operating.md: `history` and `map publish --wait` say what happened."""

import re
import time
from concurrent.futures import ThreadPoolExecutor, wait

from channel import insist
from known_bug import known_bug
from member_group import Group
from nodes import WallClock
from plain_mesh import CaseTest, Mesh, star
from waiting import awaited, sleep_until, within, written


def history(mesh: Mesh, *options: str) -> str:
    return mesh.operate("history", *options, check=True).stdout


class HistoryTest(CaseTest):
    def test_the_history_has_an_outage_that_follows_a_correction_of_the_clock(self) -> None:
        """The coordinator's clock is set back, so the outage falls in a time that it has already recorded."""
        mesh = self.mesh()
        clock, to_b = WallClock(mesh.folder / "clock"), mesh["a"].channel("b")
        mesh.coordinator.environment = clock.environment
        mesh.start()
        awaited(lambda: mesh.operate("may-stop", "r1").returncode == 0, "the coordinator had heard every node", 0.3)
        start = int(time.time()) + 2
        period = ("--from", written(start, "%FT%TZ"), "--to", written(start + 15, "%FT%TZ"))
        sleep_until(start + 17)
        mesh["r3"].stop()
        awaited(lambda: "r3" in history(mesh), "the coordinator had written a line after the period", 0.3)
        mesh["r3"].start()
        before = history(mesh, *period).splitlines()[1:]

        clock.set(start)
        for relay in ("r1", "r2"):
            mesh[relay].kill()
        insist(lambda: to_b.put(str(time.time())), 422, passing=(200, 202, 503))
        self.assertTrue(within(15, lambda: history(mesh, *period).splitlines()[1:] != before, 0.5),
                        "the history denies the outage")

    def test_the_history_ends_no_failure_of_a_members_link_that_lasts(self) -> None:
        """After 30 s the member calls the link down. The relay never does, since it hears the other members."""
        mesh = self.mesh()
        owner = Group(mesh).start().roles()[0]
        mesh.firewall.cut(owner, mesh["r3"])

        def rows() -> list[str]:
            owner.channel("b").deliver(str(time.time()))
            return [row for row in history(mesh).splitlines() if "link" in row and "r3" in row]

        awaited(rows, "the history had the failure", 0.5)
        has_ended = within(60, lambda: not any(" over " in row for row in rows()), 0.5)
        self.assertFalse(has_ended, "the history says that the link has returned")

    def test_publish_waits_for_a_dead_member_whose_replacement_has_yet_to_join(self) -> None:
        """It matters which machine reported last. The replacement keeps restarting, and reports each time."""
        mesh = self.mesh()
        group = Group(mesh).start()
        group.members[2].kill()
        awaited(lambda: mesh.operate("map", "publish", mesh.sign(), "--wait", "--timeout", 3).returncode != 0,
                "the dead member was missed")
        replacement = group.add_machine(4)
        replacement.start()
        for _ in range(5):
            with ThreadPoolExecutor() as pool:
                publishing = pool.submit(mesh.operate, "map", "publish", mesh.sign(), "--wait", "--timeout", 10)
                while not wait([publishing], 0.3).done:
                    replacement.restart()
            done = publishing.result()
            self.assertTrue(done.stdout.startswith("Published"), done.stderr)
            self.assertNotEqual(done.returncode, 0, "every node is said to have it")

    @known_bug("a bank that runs is called down")
    def test_the_history_does_not_call_a_bank_down_that_runs_and_reports(self) -> None:
        """The relays reach b and not a, as for a moment when they wake from a pause. Here that lasts."""
        mesh = self.mesh().start()
        awaited(lambda: mesh.operate("may-stop", "r1").returncode == 0, "the coordinator had heard every node", 0.3)
        mesh.firewall.mute(mesh["a"])
        for relay in ("r1", "r2", "r3"):
            mesh[relay].restart()
        rows = awaited(lambda: re.findall(r"(?:down|cut off): a\b", history(mesh)), "the history named the bank", 0.3)
        self.assertNotIn("down: a", rows, "a bank that runs is called down")

    @known_bug("it is shown as up")
    def test_a_member_of_a_bank_that_only_receives_is_not_shown_as_up_without_its_relays(self) -> None:
        network = star()
        network.sessions = [row for row in network.sessions if row[0] == "b"]
        mesh = self.mesh(network)
        group = Group(mesh).start()
        owner = group.roles()[0]

        def is_shown_as_up() -> bool:
            mesh["b"].channel("a").put(str(time.time()))
            members = mesh.coordinator.api.request("GET", "/v1/nodes/a").json().get("members", [])
            return len(members) == 3 and members[group.members.index(owner)]["state"] == "up"

        awaited(is_shown_as_up, "the member had reported")
        mesh.firewall.cut(owner, mesh["r1"], mesh["r2"], mesh["r3"])
        mesh["b"].channel("a").deliver("through-another-member")
        within(10, lambda: not is_shown_as_up(), 0.5)
        self.assertFalse(within(10, is_shown_as_up, 0.5), "it is shown as up")
