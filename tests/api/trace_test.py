"""For a batch that is held up, `relaymesh trace` names the cause and the next step."""

import random
import re
import subprocess
import unittest
from concurrent.futures import ThreadPoolExecutor

from banks import Bank, TwoBanks
from fixture import PROGRAM, eventually, parallel_paths, wrong_clock


class TraceTest(TwoBanks):
    def await_trace(self, batch_id: str, cause: str, next_step: str) -> None:
        pattern = rf"Cause: .*{cause}.*\n +Next step: .*{next_step}"
        eventually(lambda: re.search(pattern, self.a.command("trace", self.a.peer, batch_id)), f"it said {pattern}")

    def hold(self, batch_id: str) -> None:
        self.b.kill()
        self.assertEqual(self.a.put(batch_id, b"1", wait=0).status, 202)

    def test_a_dead_peer_then_a_broken_cut_then_a_receiver_that_has_not_collected(self) -> None:
        self.assertIn("knows no batch", self.a.command("trace", "bank-b", "x", status=1))
        self.hold("x")
        self.await_trace("x", "bank-b does not answer", "start it")
        for relay in ("relay-1", "relay-2"):
            self.lab.fault("kill", relay)
        self.await_trace("x", "too few routes", "restore relay-1, relay-2")
        self.b.start()
        self.lab.fault("start", "relay-1")
        self.await_trace("x", "has not collected", "collect it")
        self.assertIn("relaymesh receive bank-a", self.b.command("trace", "bank-a", "x"))
        self.assertEqual(self.b.collect(1).status, 204)
        self.await_trace("x", "stored and collected", "")

    def test_a_full_inbox(self) -> None:
        self.b.restart_with(max_inbox_bytes=2_000_000)
        self.await_session()
        self.send("first", bytes(1_200_000))
        self.assertEqual(self.a.put("second", bytes(1_200_000), wait=0).status, 202)
        self.await_trace("second", "inbox at bank-b is full", "collect")
        # Later acknowledgements must not take back what the trace has heard.
        for _ in range(20):
            self.assertIn("is full", self.a.curl("GET", self.a.outbox("second")).json["problem"])

    def test_an_earlier_file_of_that_name_hides_no_hold_up(self) -> None:
        def await_warning(bank: Bank, text: str) -> None:
            eventually(lambda: re.search(f"Warning: .*{text}", bank.command("trace", bank.peer, "EOD.csv")), text)

        self.b.restart_with(max_inbox_bytes=2_000_000)
        self.await_session()
        self.send("EOD.csv", bytes(1_200_000))
        self.assertNotIn("held up", self.a.command("trace", "bank-b", "EOD.csv"))
        self.assertEqual(self.a.put("today", bytes(1_200_000), "--header", "Batch-Name: EOD.csv", wait=0).status, 202)
        await_warning(self.b, "from bank-a may be held up, since the inbox is full")

        outbox = self.files / "bank-a" / "outbox" / "bank-b"
        outbox.mkdir(parents=True)
        (outbox / "EOD.csv").write_bytes(b"with no marker")
        folders = self.serve_folders(self.a)
        await_warning(self.a, "bank-b/EOD.csv waits: ")
        folders.kill()
        await_warning(self.a, "hot folders last reported .* may have stopped")

    def test_an_earlier_file_of_the_same_name_hides_no_broken_cut_that_keeps_the_next_out(self) -> None:
        self.send("EOD.csv", b"yesterday")
        for relay in ("relay-1", "relay-2"):
            self.lab.fault("kill", relay)
        self.await_session("infeasible")
        self.assertRegex(self.a.command("trace", "bank-b", "EOD.csv"), "Warning: .*too few routes.*restore")

    def test_a_large_batch_ahead(self) -> None:
        self.a = Bank(self.start(parallel_paths(2, mbps=2)), "a", "b")
        self.assertEqual(self.a.put("large", random.Random(1).randbytes(60_000_000), wait=0).status, 202)
        pending = self.a.put("small", b"1", wait=0).json
        self.assertEqual((pending["batches_ahead"], pending["sent_bytes"]), (1, 0))
        self.await_trace("small", 'behind 1 earlier.*"large"', "wait")
        eventually(lambda: 0 < self.a.curl("GET", self.a.outbox("large")).json["sent_bytes"] < 60_000_000, "it moved")

    def restart_out_by(self, name: str, role: str, offset: str) -> None:
        self.lab.fault("kill", name)
        process = self.enterContext(subprocess.Popen([PROGRAM, role, self.lab.nodes()[name]["settings"]],
                                                     env=wrong_clock(offset), stderr=subprocess.DEVNULL))
        self.addCleanup(process.kill)

    def test_a_wrong_clock_at_the_receiver_is_named_and_holds_up_nothing(self) -> None:
        self.hold("x")
        self.restart_out_by("bank-b", "gateway", "+2d")
        self.await_trace("x", "has stored it", "collect it")
        self.assertRegex(self.a.command("trace", "bank-b", "x"), "clock at bank-b is 48 hours ahead.*set the wrong")
        self.assertIn("clock at bank-b", self.a.command("trace", "bank-b", "unknown", status=1))
        eventually(lambda: "clock" in self.b.command("status"), "the other bank was told")

    def test_wrong_clocks_at_the_sender_and_the_relays_hold_up_nothing(self) -> None:
        self.hold("x")
        self.restart_out_by("bank-a", "gateway", "-2d")
        for number in range(1, 7):
            self.restart_out_by(f"relay-{number}", "relay", "+2d" if number % 2 else "-2d")
        self.b.start()
        eventually(self.a.is_up, "the sender answered")
        self.await_session()
        self.await_trace("x", "has stored it", "collect it")
        advice = "clock at bank-b is 48 hours ahead.*set this machine's clock right"
        eventually(lambda: re.search(advice, self.a.command("trace", "bank-b", "x")), "it knew its own was wrong")

    def test_a_files_name_is_found_behind_any_number_of_batches(self) -> None:
        last = 2100
        sender = self.lab.gateway("bank-a")
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda n: sender.put("bank-b", f"early-{n}", b""), range(last - 1)))
        self.send("late", b"1", "--header", "Batch-Name: EOD.csv")
        for state in ("receipted", "collected"):
            for bank in (self.a, self.b):
                found = f'^Batch {last} .*"late".*: {state}'
                eventually(lambda: re.search(found, bank.command("trace", bank.peer, "EOD.csv")), f"it was {state}")
            self.assertEqual(self.b.collect(last).status, 204)

    def test_a_files_name_is_found_after_its_bytes_have_expired(self) -> None:
        self.b.restart_with(retention_seconds=1)
        self.send("monday", b"1", "--header", "Batch-Name: EOD.csv")
        self.assertEqual(self.b.collect(1).status, 204)
        eventually(lambda: self.b.read(1).status == 410, "its bytes expired")
        self.assertRegex(self.b.command("trace", self.b.peer, "EOD.csv"), '^Batch 1 .*"monday".*: collected')


if __name__ == "__main__":
    unittest.main()
