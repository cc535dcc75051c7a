"""docs/limits.md: a busy gateway's memory is bounded."""

import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException

from plain_mesh import CaseTest, star


class MemoryTest(CaseTest):
    def test_names_do_not_pile_up_in_memory_behind_slow_syncs(self) -> None:
        """Only the newest 65,536 should be whole in memory. Each has 1 KiB of properties, and a sync takes 0.1 s."""
        most_mib, thousands = 400, 400
        mesh = self.mesh()
        a, to_b = mesh["a"], mesh["a"].channel("b")
        a.allow_slow_syncs()
        mesh.start()
        to_b.deliver("first")
        mesh["b"].stop()
        a.slow_syncs(100)
        properties, end = {"Batch-Properties": "p=" + "v" * 1024}, time.monotonic() + 60

        def submit(thousand: int) -> None:
            if a.memory_mib("VmHWM") <= most_mib and time.monotonic() < end:
                to_b.submit_many((f"batch-{thousand}-{number}", b"x", properties) for number in range(1000))

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(submit, range(thousands)))
        self.assertLessEqual(a.memory_mib("VmHWM"), most_mib, "the gateway has grown to over 400 MiB")

    def test_a_backlog_of_names_does_not_pile_up_at_a_receiver_with_slow_syncs(self) -> None:
        """They all have the same 4 kB of properties, so they cross in a moment."""
        mesh = self.mesh()
        b, to_b = mesh["b"], mesh["a"].channel("b")
        b.allow_slow_syncs()
        mesh.start()
        to_b.deliver("first")
        b.stop()
        properties = {"Batch-Properties": "p=" + "v" * 4000}
        for request in range(75):
            to_b.submit_many((f"batch-{request}-{number}", b"x", properties) for number in range(800))
        b.slow_syncs(20)
        b.start()
        to_b.deliver("last")
        self.assertLessEqual(b.memory_mib("VmHWM"), 400)

    def test_a_gateway_runs_under_a_data_limit_of_several_times_its_memory(self) -> None:
        """The limit counts what is mapped, used or not. Workers map it at once, as threads for HTTP do under load."""
        self.use_two_processors()
        mesh = self.mesh(star("abcde"))
        a = mesh["a"]
        a.configure(workers=4)
        a.wrapper = ["prlimit", "--data=500000000", "--core=0"]
        try:
            mesh.start()
            for thousand in range(100):
                a.channel("bcde"[thousand % 4]).submit_many(
                    (f"batch-{thousand}-{number}", bytes(100), {}) for number in range(1000))
        except (OSError, HTTPException) as failure:
            self.fail(f"{failure!r}, and the log ends:\n{a.log()[-500:]}")
