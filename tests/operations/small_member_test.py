"""A group whose members' disks differ in size."""

from fixture import PROGRAM, eventually, is_running, relaymesh
from group_site import GroupSite
from known_bug import known_bug
from operator_tools import samples


class SmallMemberTest(GroupSite):
    def kill(self, name: str) -> None:
        pid = self.lab.nodes()[name]["pid"]
        self.lab.fault("kill", name)
        eventually(lambda: not is_running(pid), "the gateway ends")

    @known_bug("inbox_full")
    def test_one_that_joins_does_not_stop_a_batch_that_is_already_pending(self) -> None:
        peer = self.lab.gateway("b")
        peer.send("a", "first", b"pay 100")
        self.assertEqual(self.lab.gateway("a").collect("b", 1).status, 204)
        self.kill("a")
        self.assertEqual(peer.put("a", "large", bytes(200_000_000), wait=0).status, 202)
        self.kill("b")

        relaymesh("group", "create", self.settings_of(1), *self.first_members)
        for number in (1, 2):
            self.spawn(PROGRAM, "gateway", self.settings_of(number))
        small = self.lone.with_name("data-3")
        small.mkdir()
        on_a_small_disk = 'mount -t tmpfs -o size=260m none "$0" && exec "$1" gateway "$2"'
        self.spawn("unshare", "--map-root-user", "--mount", "sh", "-c", on_a_small_disk, small, PROGRAM,
                   self.settings_of(3))
        self.await_members(1, 2, 3)

        def is_counted() -> bool:
            free = [room for number in (1, 2, 3) for room in samples(self.apis[number], "disk_free_bytes").values()]
            return bool(free) and max(free) < 300e6

        eventually(is_counted, "the small disk was counted")
        self.spawn(PROGRAM, "gateway", self.lab.nodes()["b"]["settings"])

        def has_an_outcome() -> bool:
            try:
                return peer.request("GET", "/v1/outbox/a/large").status == 200 or "inbox_full" in problem()
            except ConnectionError:
                return False

        def problem() -> str:
            return str(peer.session("a")["problem"])

        eventually(has_an_outcome, "the batch had a receipt, or the peer had no room")
        self.assertNotIn("inbox_full", problem())
