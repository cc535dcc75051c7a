"""docs/banks/groups.md: a bank's programs notice neither the founding of a group nor a change of owner."""

import time
from concurrent.futures import ThreadPoolExecutor

from channel import expiring_in
from member_group import Group
from plain_mesh import CaseTest
from waiting import awaited, sleep_until


class GroupChangesTest(CaseTest):
    def test_a_new_group_takes_an_expiry_before_its_other_members_start(self) -> None:
        """The manual creates the group on the running gateway first."""
        mesh = self.mesh(terms={"channels": "pay cards", "stoppable": "pay cards"})
        a = mesh.start()["a"]
        a.channel("b", "cards").deliver("before", headers=expiring_in(600))
        group = Group(mesh)
        a.restart()
        mesh.start()
        a.command("group", "create", *group.listing, check=True)
        awaited(lambda: a.api.request("GET", "/v1/group").status == 200, "the gateway was a member")
        group.roles()
        self.assertEqual(a.channel("b", "pay").decide("payment", headers=expiring_in(600)).status, 200,
                         "the new group refuses an expiry")
        self.assertIn("accepted_at", a.channel("b").deliver("plain"))

    def test_a_deposed_owner_ends_no_poll_with_nothing_newer(self) -> None:
        """The owner is paused until the poll's wait is over, and the batch gets its receipt meanwhile.

        The pause must begin while the poll waits, and the failover end before the wait does, so there are rounds.
        """
        wait_s = 6
        mesh = self.mesh()
        group = Group(mesh).start()
        for seq in range(1, 7):
            owner, began = group.roles()[0], time.time()
            with ThreadPoolExecutor() as pool:
                polls = [pool.submit(owner.channel("b").request, method, f"inbox/b/{seq}", wait=wait_s)
                         for method in ("GET", "HEAD")]
                time.sleep(1)
                owner.pause()
                mesh["b"].channel("a").deliver(f"batch-{seq}")
                is_in_time = time.time() < began + wait_s - 0.5
                sleep_until(began + wait_s + 1)
                owner.resume()
                for poll in polls:
                    self.assertFalse(is_in_time and poll.result().status == 204, "the poll says that nothing came")
            group.await_rest()
