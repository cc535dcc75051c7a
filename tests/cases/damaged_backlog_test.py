"""docs/limits.md: a backlog takes a few bytes of memory for each batch."""

import os

from known_bug import known_bug
from nodes import Node
from plain_mesh import CaseTest
from waiting import awaited


def flip_a_bit(gateway: Node, content: bytes) -> None:
    holders = [file for file in gateway.data.glob("store/data-*") if content in file.read_bytes()]
    assert holders, "no file holds the batch"
    for file in holders:
        with open(file, "r+b") as segment:
            segment.seek(segment.read().find(content))
            segment.write(bytes([content[0] ^ 1]))


class DamagedBacklogTest(CaseTest):
    @known_bug("the backlog was loaded into memory")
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
