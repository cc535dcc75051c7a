"""docs/banks/disks.md: an inbox takes the disk that the manual says, and goes on while a batch fits."""

import os
import shutil

from known_bug import known_bug
from member_group import Group
from plain_mesh import CaseTest, star
from waiting import awaited, within

MIB = 1 << 20
# What an inbox leaves free of its disk.
RESERVE = 128 * MIB


class RoomTest(CaseTest):
    def test_an_inbox_at_its_limit_of_names_keeps_small_receipts(self) -> None:
        """The manual gives 680 bytes for a receipt that travels alone, and 60 for one in a stream."""
        mesh, batches = self.mesh(), 30_000
        b = mesh["b"]
        b.configure("batches", retention_seconds=1, max_names=2000)
        to_b = mesh.start()["a"].channel("b")
        for first in range(0, batches, 1000):
            to_b.submit_many((f"batch-{number}", b"x", {}) for number in range(first, first + 1000))
            b.channel("a").collect(to_b.outcome(f"batch-{first + 999}").json())
        b.stop()
        each = sum(file.stat().st_blocks * 512 for file in b.data.glob("store/data-*")) // batches
        self.assertLessEqual(each, 680, f"the disk has {each} bytes for each receipt")

    def test_two_half_received_batches_are_delivered_on_a_disk_that_has_room_for_either(self) -> None:
        """Each sender dies with two thirds of its batch across. Another program then takes some of the disk."""
        size = 60 * MIB
        network = star("abc", link_mbps=30, session_mbps=30)
        network.sessions = [(sender, "b", 30, 1) for sender in "ac"]
        mesh = self.mesh(network)
        b = mesh["b"]
        self.mount_small_disk(b.data, 300)
        mesh.start()

        def free() -> int:
            return shutil.disk_usage(b.data).free

        for sender in "ac":
            b.channel(sender).collect(mesh[sender].channel("b").deliver("first"))
            before = free()
            mesh[sender].channel("b").submit("large", os.urandom(size))
            awaited(lambda: before - free() > 0.65 * size, "two thirds had crossed", 0.01)
            mesh[sender].kill()
        b.stop()
        with open(b.data / "another-programs-file", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, free() - RESERVE - 2 * MIB)
        mesh.start()

        def collects(sender: str) -> bool:
            receipt = mesh[sender].channel("b").look_up("large")
            if receipt.status == 200:
                b.channel(sender).collect(receipt.json())
            return receipt.status == 200

        self.assertTrue(within(40, lambda: all([collects(sender) for sender in "ac"])),
                        "the two parts keep each other out")

    @known_bug("the two parts keep each other out")
    def test_two_half_received_batches_are_delivered_to_a_group_that_has_room_for_either(self) -> None:
        """As for a lone gateway, but two members own the two senders' shards."""
        size = 60 * MIB
        network = star("abc", link_mbps=60, session_mbps=30)
        network.sessions = [(sender, "b", 30, 1) for sender in "ac"]
        mesh = self.mesh(network)
        group = Group(mesh, "b")
        for member in group.members:
            self.mount_small_disk(member.data, 500)
        group.start()
        b = group.members[0]
        for sender in "ac":
            b.channel(sender).collect(mesh[sender].channel("b").deliver("first"))
            before = shutil.disk_usage(b.data).free
            mesh[sender].channel("b").submit("large", os.urandom(size))
            awaited(lambda: before - shutil.disk_usage(b.data).free > 0.7 * size, "most had crossed", 0.01)
            mesh[sender].kill()
        for member in group.members:
            member.stop()
        for member in group.members:
            member.start()
        group.await_rest()
        self.assertIsNot(group.roles("a")[0], group.roles("c")[0])
        for member in group.members:
            with open(member.data / "another-programs-file", "wb") as file:
                # A running gateway holds 60 MiB of its reserve in a file.
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(member.data).free - RESERVE + 56 * MIB)
        for sender in "ac":
            mesh[sender].start()
        self.assertTrue(within(20, lambda: any(mesh[one].channel("b").look_up("large").status == 200 for one in "ac")),
                        "the two parts keep each other out")
