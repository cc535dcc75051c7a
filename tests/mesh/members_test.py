"""Banks of three members each, on real processes and a real etcd."""

from fixture import MeshTest, parallel_paths, relaymesh


class MembersTest(MeshTest):
    def test_any_member_answers_for_its_bank(self) -> None:
        lab = self.start(parallel_paths(3), "--members", 3)
        self.assertNotIn("a", lab.nodes())
        for number in (1, 2, 3):
            receipt = lab.gateway(f"a.{number}").send("b", f"batch-{number}", b"x" * number)
            self.assertEqual(lab.gateway(f"b.{4 - number}").read("a", receipt["seq"]), b"x" * number)
        self.assertEqual(lab.fault("pause", "b"), ["b.1", "b.2", "b.3"])
        self.assertIn("unknown target", relaymesh("lab", "fault", "--dir", lab.dir, "kill", "a.4", check=False).stderr)

    def test_no_fault_of_one_member_loses_a_batch(self) -> None:
        workload = parallel_paths(3)
        spells = [("kill", "start"), ("wipe", "start"), ("pause", "resume"), ("cut", "heal")]
        for number, (action, ending) in enumerate(spells):
            for bank in "ab":
                member, at_ms = f"{bank}.{number % 3 + 1}", 1000 + number * 7000
                workload.faults += [(at_ms, action, member, ""), (at_ms + 2500, ending, member, "")]
        workload.trace = [(at_ms, *pair, 50_000) for at_ms in range(0, 27_000, 100) for pair in ("ab", "ba")]
        report = self.replay(workload, "--members", 3)
        self.assertEqual(report["batches"]["acknowledged"], len(workload.trace))
        self.assertEqual(set(report["resume_ms"]), {action for action, _ in spells})
        self.assertGreater(report["batches"]["retried"], 0)
