"""docs/contributors/storage.md: a backlog waits on the disk, not in memory."""

import os

from known_bug import known_bug
from plain_mesh import STOPPABLE, CaseTest


class StoppableBacklogTest(CaseTest):
    @known_bug("the backlog stays in memory")
    def test_the_properties_of_a_stoppable_backlog_do_not_stay_in_memory(self) -> None:
        """The first half of the backlog fills the gateway's caches."""
        mesh = self.mesh(terms=STOPPABLE).start()
        a, pay = mesh["a"], mesh["a"].channel("b", "pay")
        pay.deliver("first")
        mesh["b"].stop()
        properties = {"Batch-Properties": "p=" + os.urandom(1900).hex()}

        def submit_72_mib(half: int) -> int:
            for request in range(40):
                pay.submit_many((f"batch-{half}-{request}-{number}", b"x", properties) for number in range(500))
            return a.memory_mib()

        before = submit_72_mib(1)
        growth_mib = submit_72_mib(2) - before
        self.assertLess(growth_mib, 300, "memory has grown by several times the backlog")
        self.assertLess(growth_mib, 30, "the backlog stays in memory")
