"""The main job on real processes: the bill, recoding, and what happens within z and beyond it."""

import os
import time

from fixture import OCEAN, MeshTest, Row, Workload, eventually, parallel_paths

MB = 1_000_000


def steady_trace(sender: str, receiver: str, batches: int, size: int = MB, every_ms: int = 100) -> list[Row]:
    return [(number * every_ms, sender, receiver, size) for number in range(batches)]


class BillTest(MeshTest):
    def test_a_quiet_run_recodes_near_the_optimum_and_below_stripes(self) -> None:
        workload = Workload.network_in(OCEAN)
        workload.trace = steady_trace("london", "newyork", 30, 2 * MB, 200)
        recoded = self.replay(workload)
        self.assertTrue(recoded["steady_state"])
        self.assertEqual(recoded["skipped"], [])
        self.assertEqual(recoded["batches"]["acknowledged"], 30)
        self.assertGreater(recoded["relay_bytes"]["recoded"], recoded["payload_bytes"])
        self.assertGreater(recoded["generations"]["checked_for_surplus"], 0)
        self.assertAlmostEqual(recoded["kernel"]["meters_over_kernel"], 1, delta=0.02)
        self.assertAlmostEqual(recoded["bill_parts"]["dollars"]["total"] / recoded["dollars"]["billed"], 1, delta=0.03)

        stripes = self.replay(workload, "--no-recoding")
        self.assertEqual(stripes["relay_bytes"]["recoded"], 0)
        self.assertLess(recoded["dollars"]["billed"], stripes["dollars"]["optimum"])

    def test_lost_packets_are_repaired_and_paid_for(self) -> None:
        workload = parallel_paths(3, mbps=200, latency_ms=10)
        workload.trace = steady_trace("a", "b", 20, MB // 2)
        large = self.replay(workload, "--mtu", 65535)["on_the_wire"]["of_optimum"]
        self.assertAlmostEqual(self.replay(workload)["on_the_wire"]["of_optimum"], large, delta=0.01)
        mishaps = ("--loss-percent", 2, "--loss-burst", 2, "--jitter-ms", 2, "--reorder-percent", 1)
        lossy = self.replay(workload, *mishaps)
        self.assertEqual(lossy["batches"]["acknowledged"], 20)
        self.assertGreater(lossy["on_the_wire"]["of_optimum"], large + 0.01)
        self.assertLess(lossy["on_the_wire"]["of_optimum"], 1.15)

    def test_copies_and_standby_bill_what_their_baselines_say(self) -> None:
        workload = parallel_paths(4)
        workload.trace = steady_trace("a", "b", 5)
        for options, baseline in (
            (("--copies", "3"), "three_copies"),
            (("--copies", "z+1"), "z_plus_1_copies"),
            (("--surplus", "standby"), "one_path"),
        ):
            with self.subTest(baseline):
                dollars = self.replay(workload, *options)["dollars"]
                self.assertAlmostEqual(dollars["billed"] / dollars[baseline], 1, delta=0.05)

    def test_xml_bills_far_less_than_its_size(self) -> None:
        workload = parallel_paths(3)
        workload.trace = steady_trace("a", "b", 5)
        report = self.replay(workload, "--payload", "xml-indented")
        self.assertGreater(report["compression"]["payload_over_stream"], 5)
        self.assertLess(report["dollars"]["billed"], report["dollars"]["optimum"] / 4)
        self.assertGreater(report["compression"]["of_optimum"], 1)
        report = self.replay(workload, "--payload", "xml-indented", "--compression")
        self.assertGreater(report["compression"]["payload_over_stream"], 6)
        self.assertLess(report["dollars"]["billed"], report["dollars"]["optimum"] / 4)


class AttackTest(MeshTest):
    def test_no_one_relay_of_a_recoded_plan_can_cause_a_resend(self) -> None:
        lab = self.start(Workload.network_in(OCEAN), "--no-replanning")
        sender, receiver = lab.gateway("london"), lab.gateway("newyork")
        self.assertEqual(sender.session("newyork")["plan"]["kind"], "recoded")
        for relay in sender.plan_relays("newyork"):
            with self.subTest(relay):
                # A bad tag closes its link for the plan, so each relay gets a sender, and a plan, that is fresh.
                lab.fault("kill", "london")
                lab.fault("start", "london")
                eventually(lambda: sender.session("newyork")["plan"]["kind"] == "recoded", "the advice came back")
                eventually(lambda: not sender.session("newyork")["catching_up"], "the sender caught up")
                lab.fault("misbehave", relay, "flip")
                batch = os.urandom(3 * MB)
                self.assertEqual(receiver.read("london", sender.send("newyork", relay, batch)["seq"]), batch)
                lab.fault("behave", relay)
                session = sender.session("newyork")
                self.assertGreater(session["recoded_generations"], 0)
                self.assertEqual(session["resent_generations"], 0)
        metrics = b"".join(lab.gateway(node).request("GET", "/metrics").body for node in lab.nodes())
        self.assertRegex(metrics, rb'reason="bad_tag"} [1-9]', "no rewritten symbol was ever seen")

    def test_beyond_z_nothing_wrong_is_released_and_the_receiver_reports(self) -> None:
        lab = self.start(parallel_paths(4), "--no-replanning")
        sender, receiver = lab.gateway("a"), lab.gateway("b")
        rewriters = sender.plan_relays("b")[:2]
        for relay in rewriters:
            lab.fault("misbehave", relay, "flip")
        batch = os.urandom(3 * MB)
        self.assertEqual(sender.put("b", "held", batch, wait=0).status, 202)
        eventually(lambda: receiver.inbound("a")["undecodable"] > 0, "the receiver reported a generation")
        for relay in rewriters:
            lab.fault("behave", relay)
        self.assertEqual(receiver.read("a", 1), batch)

    def test_too_few_paths_are_refused_and_nothing_crosses(self) -> None:
        lab = self.start(parallel_paths(2, z=2))
        before = lab.meters()
        answer = lab.gateway("a").put("b", "refused", os.urandom(MB))
        self.assertEqual((answer.status, answer.json()["error"]), (422, "infeasible"))
        self.assertEqual(sorted(answer.json()["cut"]), ["r1", "r2"])
        time.sleep(1)
        after = lab.meters()
        self.assertLess(after["total"]["bytes"] - before["total"]["bytes"], MB / 50)
        self.assertEqual(lab.gateway("a").session("b")["generations"], 0)

    def test_a_batch_that_comes_while_a_broken_cut_is_being_proved_is_refused(self) -> None:
        lab = self.start(parallel_paths(3))
        sender = lab.gateway("a")
        sender.send("b", "before", b"x")
        for relay in ("r1", "r2"):
            lab.fault("misbehave", relay, "drop")
        sender.put("b", "finds-out", b"x", wait=0)
        eventually(lambda: sender.session("b")["held_by"] == "cut", "the session held its batches")
        self.assertEqual(sender.put("b", "after", b"x").status, 422)

    def test_a_whole_carrier_that_rewrites_causes_no_resend(self) -> None:
        network = Workload.network_in(OCEAN)
        network.sessions = [("london", "newyork", 100, 1, "carrier")]
        for carrier in ("alder", "birch", "cedar"):
            with self.subTest(carrier):
                network.trace = steady_trace("london", "newyork", 4, 2 * MB, 200)
                network.faults = [(0, "misbehave", f"carrier:{carrier}", "flip")]
                report = self.replay(network, "--no-replanning")
                self.assertEqual(report["batches"]["acknowledged"], 4)
                self.assertEqual(report["generations"]["resent"], 0)

    def test_every_fault_on_every_kind_of_target_costs_only_time(self) -> None:
        workload = parallel_paths(5)
        workload.trace = steady_trace("a", "b", 120, 100_000) + steady_trace("b", "a", 120, 2_000)
        spells = [
            ("misbehave", "behave", "thinnest-cut:a>b", "forge"),
            ("misbehave", "behave", "a>r2", "flip"),
            ("cut", "heal", "r3>b", ""),
            ("wipe", "start", "carrier:carrier4", ""),
            ("pause", "resume", "r5", ""),
            ("cut", "heal", "coordinator", ""),
            ("kill", "start", "a", ""),
            ("wipe", "start", "b", ""),
            ("wipe", "start", "coordinator", ""),
        ]
        for number, (action, ending, target, argument) in enumerate(spells):
            workload.faults += [(number * 1300, action, target, argument), (number * 1300 + 800, ending, target, "")]
        report = self.replay(workload)
        self.assertEqual(report["batches"]["acknowledged"], 240)
        self.assertGreater(report["batches"]["retried"], 0)
        self.assertEqual(report["honest_relays_named"], 0)
