"""A group whose members' disks are small."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from fixture import PROGRAM, eventually, is_running, relaymesh
from group_site import GroupSite
from operator_tools import samples


class SmallMemberTest(GroupSite):
    def kill(self, name: str) -> None:
        pid = self.lab.nodes()[name]["pid"]
        self.lab.fault("kill", name)
        eventually(lambda: not is_running(pid), "the gateway ends")

    def start_on_a_disk_of(self, mib: int, number: int) -> None:
        folder = self.lone.with_name(f"data-{number}" if number > 1 else "data")
        folder.mkdir(exist_ok=True)
        script = f'cd "$0" && mount -t tmpfs -o size={mib}m none "$0" && cp -a . "$0" && exec "$1" gateway "$2"'
        self.spawn("unshare", "--map-root-user", "--mount", "sh", "-c", script, folder, PROGRAM,
                   self.settings_of(number))

    def leave_pending(self, size: int, peers: str) -> None:
        """Each peer takes a batch for the lone gateway, and stops. The gateway then becomes a group."""
        for peer in peers:
            self.lab.gateway(peer).send("a", "first", b"pay 100")
            self.assertEqual(self.lab.gateway("a").collect(peer, 1).status, 204)
        self.kill("a")
        for peer in peers:
            self.assertEqual(self.lab.gateway(peer).put("a", "large", bytes(size), wait=0).status, 202)
            self.kill(peer)
        relaymesh("group", "create", self.settings_of(1), *self.first_members)

    def await_small_disk(self, most_bytes: float) -> None:
        def is_counted() -> bool:
            free = [room for number in (1, 2, 3) for room in samples(self.apis[number], "disk_free_bytes").values()]
            return bool(free) and max(free) < most_bytes

        eventually(is_counted, "the small disk was counted")

    def has_its_receipt(self, peer: str) -> bool:
        with suppress(ConnectionError):
            return self.lab.gateway(peer).request("GET", "/v1/outbox/a/large").status == 200
        return False

    def test_two_owners_do_not_both_take_a_batch_where_only_one_fits(self) -> None:
        self.leave_pending(250_000_000, "bc")
        for number in (1, 2, 3):
            self.start_on_a_disk_of(500, number)
        self.await_members(1, 2, 3)

        def have_two_owners() -> bool:
            shards = self.apis[1].request("GET", "/v1/group").json()["shards"]
            return len({shard["owner"] for shard in shards if shard["peers"]}) == 2

        eventually(have_two_owners, "the peers had an owner each")
        self.await_small_disk(500e6)

        def deliver(peer: str) -> None:
            self.spawn(PROGRAM, "gateway", self.lab.nodes()[peer]["settings"])
            eventually(lambda: self.has_its_receipt(peer), f"{peer} had its receipt")
            self.assertEqual(self.apis[1].collect(peer, 2).status, 204)

        with ThreadPoolExecutor() as pool:
            list(pool.map(deliver, "bc"))

    def test_one_that_joins_does_not_stop_a_batch_that_is_already_pending(self) -> None:
        self.leave_pending(200_000_000, "b")
        for number in (1, 2):
            self.spawn(PROGRAM, "gateway", self.settings_of(number))
        self.start_on_a_disk_of(260, 3)
        self.await_members(1, 2, 3)
        self.await_small_disk(300e6)
        self.spawn(PROGRAM, "gateway", self.lab.nodes()["b"]["settings"])
        eventually(lambda: self.has_its_receipt("b"), "the batch came")
