"""The judge passes a lawful record, and each check catches a record that was doctored for it."""

import hashlib
import tempfile
import unittest
from pathlib import Path
from typing import Any

import chain
from judge import judge
from record import Exchange, Fault, Kind, Label, Record, Recorder, Routes, Session

SESSION = Session("a", "b")


def label_of(batch_id: str, body: bytes = b"pay 100") -> Label:
    return Label(batch_id, len(body), hashlib.sha256(body).hexdigest())


LABELS = {seq: label_of(batch_id) for seq, batch_id in enumerate(["one", "two", "three"], 1)}
ONE, TWO, THREE = LABELS.values()
# Three routes from a to b, of which the first may cross either x or y.
MESH = {"a": ["p", "q", "r"], "p": ["x", "y"], "x": ["b"], "y": ["b"], "q": ["b"], "r": ["b"]}
LINKS = chain.links(SESSION, LABELS.values())


def entry(seq: int, label: Label | None = None) -> dict[str, Any]:
    label = label or LABELS[seq]
    return {"seq": seq, "id": label.id, "bytes": label.size, "sha256": label.sha256}


def batch(seq: int, label: Label | None = None) -> dict[str, Any]:
    return entry(seq, label) | {"chain": LINKS[min(seq, len(LABELS))]}


def receipt(seq: int) -> dict[str, Any]:
    return batch(seq) | {"from": "a", "to": "b", "head_seq": seq, "proof": [{"left": LINKS[seq - 1]}]}


def page(*seqs: int, stored: int = 3, collected: int = 0) -> dict[str, Any]:
    return {"batches": [entry(seq) for seq in seqs], "stored_through": stored, "collected_through": collected}


class JudgeTest(unittest.TestCase):
    """Batch n is pending at time 10n, has its receipt at 40 + n, and is read at 50 + n. All are collected at 70."""

    def setUp(self) -> None:
        self.record = Record()
        self.puts = {seq: self.add(10 * seq, "put", 202, label=label) for seq, label in LABELS.items()}
        self.asks = {seq: self.add(40 + seq, "ask", 200, receipt(seq), label=label) for seq, label in LABELS.items()}
        self.reads = {seq: self.add(50 + seq, "read", 200, batch(seq), seq=seq) for seq in LABELS}
        self.collection = self.add(70, "collect", 204, seq=3)

    def add(self, at: float, kind: Kind, status: int, answer: dict[str, Any] | str = "", **request: Any) -> Exchange:
        body = {"error": answer} if isinstance(answer, str) else answer
        exchange = Exchange(kind, SESSION, start=at, end=at + 0.5, status=status, answer=body, **request)
        self.record.exchanges.append(exchange)
        return exchange

    def fault(self, action: str, bank: str, start: float, end: float) -> None:
        self.record.faults.append(Fault(action, bank, start, end))

    def expect(self, *checks: str) -> None:
        self.assertEqual({violation.check for violation in judge(self.record)}, set(checks))

    def expect_of(self, exchange: Exchange, *checks: str) -> None:
        """Then takes the exchange out again."""
        self.expect(*checks)
        self.record.exchanges.remove(exchange)

    def test_a_lawful_record_passes_and_survives_its_file(self) -> None:
        self.add(5, "read", 204, seq=1)
        self.add(60, "list", 200, page(1, 2, 3))
        self.add(61, "put", 409, "id_conflict", label=label_of("one", b"other"))
        self.add(62, "put", 0, label=label_of("unanswered"))
        self.add(80, "read", 410, "expired", seq=3)
        self.add(81, "list", 200, page(1, 3, collected=3))
        self.fault("kill", "a", 1, 2)
        self.record.routes.append(Routes(SESSION, 1, MESH))
        self.expect()
        with tempfile.NamedTemporaryFile("w+") as file:
            recorder = Recorder(file.file)
            for exchange in self.record.exchanges:
                recorder.add(exchange)
            recorder.add(self.record.faults[0])
            recorder.add(self.record.routes[0])
            self.assertEqual(Record.load(Path(file.name)), self.record)

    def test_other_bytes_or_a_batch_from_nowhere(self) -> None:
        changed = batch(2, label_of("two", b"pay 900"))
        self.expect_of(self.add(60, "read", 200, changed, seq=2), "exact_bytes", "one_history")
        self.expect_of(self.add(60, "read", 200, batch(2) | {"stated_sha256": "00"}, seq=2), "exact_bytes")
        self.expect_of(self.add(25, "read", 200, batch(3), seq=3), "exact_bytes", "refusals_take_no_number")

    def test_a_number_given_twice(self) -> None:
        self.add(35, "put", 0, label=label_of("other"))
        self.add(60, "read", 200, batch(3, label_of("other")), seq=3)
        self.expect("one_history")

    def test_a_batch_released_twice(self) -> None:
        self.add(60, "list", 200, page(stored=4) | {"batches": [entry(4, THREE)]}, seq=3)
        self.expect("no_duplicates")

    def test_gaps(self) -> None:
        for listed in ((1, 3), (2, 3), (1, 2, 2)):
            self.expect_of(self.add(60, "list", 200, page(*listed)), "no_gaps")
        self.expect_of(self.add(60, "list", 200, page()), "no_gaps", "never_stale")
        self.add(60, "put", 0, label=label_of("five"))
        self.add(61, "read", 200, batch(5, label_of("five")), seq=5)
        self.expect("no_gaps")

    def test_unsound_receipts_and_chains(self) -> None:
        changes: list[dict[str, Any]] = [
            {"to": "c"}, {"chain": LINKS[1]}, {"proof": [{"right": LINKS[1]}]}, {"head_seq": 3}, receipt(1)]
        for change in changes:
            self.expect_of(self.add(60, "ask", 200, receipt(2) | change, label=TWO), "sound_receipts")
        self.expect_of(self.add(60, "read", 200, batch(2) | {"chain": LINKS[3]}, seq=2), "sound_receipts")

    def test_a_pending_batch_is_passed_only_if_the_senders_disk_is_lost(self) -> None:
        self.puts[3].start, self.puts[3].end = 15, 25
        self.expect()
        self.puts[3].end = 16
        self.fault("kill", "a", 17, 18)
        self.fault("wipe", "b", 17, 18)
        self.expect("submission_order")
        self.fault("wipe", "a", 17, 18)
        self.expect()

    def test_a_receipt_fixes_the_order_whatever_is_lost(self) -> None:
        self.record.exchanges.remove(self.puts[3])
        self.add(15, "put", 200, receipt(3), label=THREE)
        self.fault("wipe", "a", 14, 40)
        self.expect("submission_order")

    def test_after(self) -> None:
        for after, checks in (("one", ()), ("three", ("after_order",)), ("absent", ("after_order",))):
            self.puts[2].after = after
            self.expect(*checks)

    def test_uncollected_bytes_are_gone(self) -> None:
        self.fault("wipe", "b", 55, 56)
        self.add(60, "read", 410, "expired", seq=1)
        self.expect("never_lost")

    def test_only_a_pending_batch_is_forgotten_and_only_with_its_disk(self) -> None:
        self.add(15, "ask", 404, "unknown_batch", label=ONE)
        self.fault("kill", "a", 12, 13)
        self.expect("never_lost")
        self.fault("rollback", "a", 12, 13)
        self.expect()
        self.fault("rollback", "a", 55, 56)
        self.add(60, "ask", 404, "unknown_batch", label=ONE)
        self.expect("never_lost")

    def test_stale_answers(self) -> None:
        self.expect_of(self.add(41.2, "read", 204, seq=1))
        self.expect_of(self.add(60, "ask", 202, label=ONE), "never_stale")
        self.fault("rollback", "b", 55, 56)
        self.expect_of(self.add(60, "read", 204, seq=3), "never_stale")
        self.expect_of(self.add(60, "list", 200, page(1, 2, stored=2)), "never_stale")
        self.expect_of(self.add(60, "list", 200, {"batches": [], "collected_through": 0}, seq=2), "never_stale")

    def test_a_clone_is_excused_only_what_happened_during_its_life(self) -> None:
        self.fault("clone", "b", 42.7, 48)
        self.expect_of(self.add(45, "read", 204, seq=3))
        self.expect_of(self.add(45, "read", 204, seq=2), "never_stale")
        self.expect_of(self.add(49, "read", 204, seq=3), "never_stale")
        self.expect_of(self.add(45, "collect", 400, "bad_request", seq=3))
        self.expect_of(self.add(45, "collect", 400, "bad_request", seq=2), "lawful_answers")
        self.expect_of(self.add(45, "read", 409, "forked", seq=4))
        self.expect_of(self.add(45, "read", 409, "forked", seq=3), "lawful_answers")
        self.expect_of(self.add(49, "read", 409, "forked", seq=4), "lawful_answers")

    def test_a_collection_is_forgotten_or_invented(self) -> None:
        self.expect_of(self.add(60, "list", 200, page(1, 2, 3, collected=1)), "collection_stands")
        self.add(80, "list", 200, page(1, 2, 3))
        self.expect("collection_stands")
        self.fault("rollback", "b", 75, 76)
        self.expect()

    def test_a_refused_or_cut_short_batch_is_delivered(self) -> None:
        self.puts[2].status, self.puts[2].answer = 422, {"error": "infeasible"}
        self.expect("refusals_take_no_number")
        self.puts[2].status = 0
        self.expect()
        self.puts[2].cut_short = True
        self.expect("refusals_take_no_number")

    def test_a_failed_disk_has_no_cause_but_is_no_refusal(self) -> None:
        self.puts[2].status, self.puts[2].answer = 507, {"error": "disk_failed"}
        self.expect("lawful_answers")
        self.puts[2].after = "three"
        self.expect("lawful_answers", "after_order")

    def test_an_id_is_taken_twice(self) -> None:
        self.add(60, "put", 202, label=label_of("one", b"other"))
        self.expect("ids_name_one_batch", "never_stale")

    def test_refusals_with_no_cause(self) -> None:
        self.expect_of(self.add(60, "read", 409, "forked", seq=1), "lawful_answers")
        self.expect_of(self.add(60, "put", 409, "id_conflict", label=ONE), "lawful_answers")
        self.expect_of(self.add(15, "put", 412, "predecessor_missing", label=TWO, after="one"), "lawful_answers")
        self.expect_of(self.add(5, "put", 412, "predecessor_missing", label=TWO, after="one"))

    def test_infeasible_needs_more_than_z_faults_that_break_the_cut_condition(self) -> None:
        self.add(60, "put", 422, "infeasible", label=label_of("four"))
        self.expect()
        for z, troubled, lawful in (
            (1, "", False), (1, "q", False), (1, "qq", False), (1, "qx", False), (1, "xy", False), (1, "qr", True),
            (1, "qxy", True), (1, "a", True), (1, "b", False), (1, "bq", False), (2, "qr", False),
            (2, "qxy", True),
        ):
            with self.subTest(z=z, troubled=troubled):
                self.record.routes = [Routes(SESSION, z, MESH)]
                self.record.faults = [Fault("cut", node, 55, 65) for node in troubled]
                self.expect(*(() if lawful else ("rightly_infeasible",)))

    def test_infeasible_comes_only_with_its_faults_or_just_after(self) -> None:
        self.record.routes.append(Routes(SESSION, 1, MESH))
        self.fault("kill", "a", 54, 63)
        self.fault("kill", "q", 55, 60)
        self.fault("drop", "r", 56, 65)
        for at, checks in ((55, ("rightly_infeasible",)), (56, ()), (61.9, ()), (62.1, ("rightly_infeasible",))):
            self.expect_of(self.add(at, "put", 422, "infeasible", label=label_of("four")), *checks)

    def test_an_accepted_batch_is_refused_as_infeasible_only_if_its_disk_is_lost(self) -> None:
        self.add(15, "put", 422, "infeasible", label=ONE)
        self.fault("kill", "a", 12, 13)
        self.expect("rightly_infeasible")
        self.fault("wipe", "a", 12, 13)
        self.expect()

    def test_fencing(self) -> None:
        self.add(60, "read", 503, "displaced", seq=1, process="old")
        self.expect("fencing")
        self.fault("clone", "b", 59, 65)
        self.add(61, "read", 200, batch(1), seq=1, process="new")
        self.expect()
        self.add(62, "read", 200, batch(1), seq=1, process="old")
        self.expect("fencing")

    def test_a_batch_that_never_arrives(self) -> None:
        self.expect_of(self.add(60, "put", 202, label=label_of("four")), "delivered_in_the_end")
        self.collection.seq = 2
        self.expect("delivered_in_the_end")
        self.collection.seq = 3
        self.record.exchanges.remove(self.reads[3])
        self.expect("delivered_in_the_end")

    def test_a_session_that_refuses_everything(self) -> None:
        self.record = Record()
        self.add(1, "put", 503, "catching_up", label=ONE)
        self.expect("delivered_in_the_end")


if __name__ == "__main__":
    unittest.main()
