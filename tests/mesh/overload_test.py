"""More traffic than the processors can carry, and no attacker."""

import os
import random

from fixture import ROOT, MeshTest, Workload


class StarvedTest(MeshTest):
    def test_on_one_core_all_arrives_with_its_surplus_and_no_relay_is_named(self) -> None:
        cores = os.sched_getaffinity(0)
        self.addCleanup(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, {max(cores)})
        workload = Workload.network_in(ROOT / "examples" / "small")
        chance = random.Random(1)
        pairs = [row[:2] for row in workload.sessions]
        workload.trace = [(at_ms, *chance.choice(pairs), chance.choice([3_000, 90_000, 1_500_000]))
                          for at_ms in range(1000)]
        report = self.replay(workload, "--patience", 400, passes=None)
        # A relay that gets no processor for 3 s is a paused one to its neighbours, and two of those must bring a 503.
        doubted = report["violations"]["wrongly_refused"]
        allowed = [f"promise 4 broke: {doubted} wrongly refused"] if doubted else []
        self.assertEqual(report["failures"], allowed, report["examples"])
        self.assertEqual(report["wrongly_infeasible"], 0)
        self.assertLess(doubted, len(workload.trace) / 10)
        self.assertEqual(report["batches"]["acknowledged"], len(workload.trace))
        self.assertGreater(report["generations"]["checked_for_surplus"], 0)
        self.assertEqual(report["violations"]["thin_surplus"], 0)
        self.assertEqual(report["honest_relays_named"], 0)
