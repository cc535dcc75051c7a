"""docs/operators/upgrading.md: a group goes from 0.6.0, which has no properties, and back, one member at a time."""

from pathlib import Path

from channel import PASSING, expiring_in, insist
from fixture import PROGRAM, Answer, eventually
from member_group import Group
from plain_mesh import STOPPABLE, CaseTest, star
from releases import released_program
from waiting import within


class MixedReleasesTest(CaseTest):
    old: Path

    @classmethod
    def setUpClass(cls) -> None:
        cls.old = released_program("0.6.0")

    def test_an_upgraded_member_drops_no_expiry_on_the_way_to_an_old_owner(self) -> None:
        """The request has `details=required`. Of several peers, some are sure to have an old owner."""
        mesh = self.mesh(star("abcd"), STOPPABLE)
        group = Group(mesh, program=self.old).start()
        upgraded = group.roles()[-1]
        group.change_release(upgraded, PROGRAM)
        for peer in "bcd":
            answer = upgraded.channel(peer, "pay").decide("payment", headers=expiring_in(-1), details="required")
            self.assertNotEqual(answer.status, 200, "the late payment was stored")
            self.assertIn(answer.status, (400, 410))

    def test_an_upgraded_member_drops_nothing_of_a_part_on_the_way_to_an_old_owner(self) -> None:
        """The request lacks `details=required`, and only its second part has the header."""
        mesh = self.mesh(star("abcd"), STOPPABLE)
        group = Group(mesh, program=self.old).start()
        upgraded = group.roles()[-1]
        group.change_release(upgraded, PROGRAM)

        def post(peer: str, batch: str, header: str) -> Answer:
            body = (f"--edge\r\nBatch-Id: before-{batch}\r\n\r\n{'x' * 300_000}\r\n"
                    f"--edge\r\nBatch-Id: {batch}\r\n{header}\r\n\r\nx\r\n--edge--\r\n").encode()
            return insist(lambda: upgraded.channel(peer, "pay").request(
                "POST", f"outbox/{peer}", body, {"Content-Type": "multipart/mixed; boundary=edge"}, wait=5),
                passing=(202, *PASSING))

        for peer in "bcd":
            for header in ("Batch-Expires: 2020-01-01T00:00:00Z", "Batch-Properties: kind=debit"):
                self.assertIn(post(peer, "payment", header).status, (400, 207), "it was stored without its header")
                insist(lambda: upgraded.channel(peer, "pay").look_up("payment"), 404)
            typed = post(peer, "typed", "Content-Type: application/xml")
            self.assertEqual((typed.status, typed.headers["Batch-Properties-Dropped"]), (200, "content-type"))

    def test_peers_learn_that_an_upgraded_group_takes_an_expiry(self) -> None:
        """They send nothing else. A peer whose shard moves at the last restart is told anyway, so there are several."""
        mesh = self.mesh(star("abcd"), STOPPABLE)
        group = Group(mesh, program=self.old).start()
        owner, second, follower = group.roles()
        for member in (owner, second, follower):
            group.change_release(member, PROGRAM)
        for peer in "bcd":
            pay = mesh[peer].channel("a", "pay")
            self.assertTrue(within(15, lambda: pay.decide("payment", headers=expiring_in(600)).status == 200, 1),
                            f"{peer} still refuses an expiry")

    def test_a_group_that_is_on_its_way_back_outlives_one_member(self) -> None:
        """Two members go back while the peer is idle. It then sends a batch with a `Content-Type`."""
        mesh = self.mesh()
        mesh.sign(program=self.old)
        group = Group(mesh).start()
        to_a = mesh["b"].channel("a")
        owner, *others = group.roles()
        owner.channel("b").collect(to_a.deliver("first"))
        eventually(lambda: to_a.request("GET", "outbox/a").json()["batches"][0]["state"] == "collected",
                   "the peer had nothing left to ask")
        for member in others:
            group.change_release(member, self.old)
        to_a.deliver("payment", headers={"Content-Type": "application/xml"})
        group.await_rest()
        owner.kill()
        self.assertTrue(within(20, lambda: to_a.put("next", wait=1).status == 200), "one failure has stopped the group")
