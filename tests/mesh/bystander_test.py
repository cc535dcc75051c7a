"""A bad bank, or a relay with a long memory, beside banks that have done nothing to it."""

import re
import time

from fixture import Api, MeshTest, Workload, parallel_paths

BANK_TACTICS = ("forge-history", "exhaust", "hog", "pester")
SPELL_MS = 2500


def with_a_third_bank(length_ms: int) -> Workload:
    """It has sessions with both banks, and twice their capacity at each of their relays."""
    workload = parallel_paths(3, mbps=50, latency_ms=5)
    workload.nodes.append(("rogue", "site", "", "rogue", 100_000))
    for relay in ("r1", "r2", "r3"):
        workload.connect("rogue", relay, mbps=100)
    for bank in "ab":
        workload.sessions += [("rogue", bank, 1, 1), (bank, "rogue", 1, 1)]
        workload.trace += [(0, "rogue", bank, 50_000), (0, bank, "rogue", 50_000)]
    workload.trace += [(at_ms, *pair, 20_000) for at_ms in range(0, length_ms, 100) for pair in ("ab", "ba")]
    return workload


def heap_bytes(node: Api) -> float:
    return float(re.findall(r"(?m)^relaymesh_heap_bytes (.*)", node.request("GET", "/metrics").body.decode())[0])


class BystanderTest(MeshTest):
    def test_a_bad_bank_costs_the_others_nothing(self) -> None:
        workload = with_a_third_bank(1000 + SPELL_MS * len(BANK_TACTICS))
        workload.faults = [(1000 + SPELL_MS * i, "misbehave", "rogue", name) for i, name in enumerate(BANK_TACTICS)]
        workload.faults.append((1000 + SPELL_MS * len(BANK_TACTICS), "behave", "rogue", ""))
        report = self.replay(workload)
        self.assertGreater(report["relay_bytes"]["rejected"], 2 * report["payload_bytes"], "it did little")
        self.assertEqual(report["batches"]["acknowledged"], len(workload.trace))
        self.assertEqual((report["batches"]["retried"], report["honest_relays_named"]), (0, 0))
        parts = report["bill_parts"]["bytes"]
        self.assertLess(parts["total"] - parts["control"], 1.05 * report["relay_bytes"]["optimum"])

    def test_a_bank_that_forges_while_batches_for_it_are_pending_costs_the_others_nothing(self) -> None:
        workload = with_a_third_bank(2000)
        workload.faults = [(0, "misbehave", "rogue", "forge-history"), (SPELL_MS, "behave", "rogue", "")]
        batches = self.replay(workload)["batches"]
        self.assertEqual((batches["acknowledged"], batches["retried"]), (len(workload.trace), 0))

    def test_a_bad_bank_runs_up_no_honest_banks_account_and_fills_no_nodes_memory(self) -> None:
        lab = self.start(with_a_third_bank(0))
        began = time.monotonic()
        batches = 0
        most_heap = dict.fromkeys(("a", "b", "r1", "r2", "r3"), 0.0)
        for tactic in BANK_TACTICS:
            lab.fault("misbehave", "rogue", tactic)
            for _ in range(25):
                batches += 1
                for bank, peer in (("a", "b"), ("b", "a")):
                    lab.gateway(bank).send(peer, str(batches), bytes(20_000))
                most_heap = {name: max(most, heap_bytes(lab.gateway(name))) for name, most in most_heap.items()}
                time.sleep(0.1)
        seconds = time.monotonic() - began
        for bank, peer in (("a", "b"), ("b", "a")):
            own, shared = (lab.gateway(bank).session(to)["bytes"] for to in (peer, "rogue"))
            self.assertLess(own["control"], 3000 * batches + 5000 * seconds, "the honest banks' own session")
            self.assertLess(shared["control"], 300_000 + 15_000 * seconds, "a session that the bank has not used")
        # wire.md allows one bank 32 MiB of records, 8 of plans and 64 of symbols. An idle node takes 5.
        self.assertLess(max(most_heap.values()), 120e6, most_heap)

    def test_a_relay_that_hoards_or_spreads_rumours_stops_no_session(self) -> None:
        workload = with_a_third_bank(6000)
        workload.faults = [(0, "misbehave", "r1", "hoard"), (4500, "misbehave", "r1", "rumour")]
        for at_ms, bank in ((1000, "a"), (2000, "a"), (3000, "b")):
            workload.faults += [(at_ms, "kill", bank, ""), (at_ms + 1, "start", bank, "")]
        report = self.replay(workload)
        self.assertGreater(report["relay_bytes"]["rejected"], 0)
        self.assertEqual(report["batches"]["acknowledged"], len(workload.trace))
