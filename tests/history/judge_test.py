"""The judge passes a lawful record, and each check catches a record that was doctored for it."""

import hashlib
import tempfile
import unittest
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

import chain
from judge import judge
from record import (STATEMENTS, Bank, Exchange, Fault, Kind, Label, Record, Recorder, Refill, Resending, Routes,
                    Session)

SESSION = Session("a", "b")


def label_of(batch_id: str, body: bytes = b"pay 100") -> Label:
    return Label(batch_id, len(body), hashlib.sha256(body).hexdigest())


LABELS = {seq: label_of(batch_id) for seq, batch_id in enumerate(["one", "two", "three"], 1)}
ONE, TWO, THREE = LABELS.values()
FOUR = label_of("four")
# Three routes from a to b, of which the first may cross either x or y.
MESH = {"a": ["p", "q", "r"], "p": ["x", "y"], "x": ["b"], "y": ["b"], "q": ["b"], "r": ["b"]}
LINKS = chain.links(SESSION, LABELS.values())
KEYS = {bank: Ed25519PrivateKey.generate() for bank in "ab"}


def batch(seq: int, label: Label | None = None) -> dict[str, Any]:
    label = label or LABELS[seq]
    return {"seq": seq, "id": label.id, "bytes": label.size, "sha256": label.sha256,
            "chain": LINKS[min(seq, len(LABELS))]}


def receipt(seq: int) -> dict[str, Any]:
    fields = batch(seq) | {"version": 2, "from": "a", "to": "b", "head_seq": seq, "proof": [{"left": LINKS[seq - 1]}],
                           "other_links": chain.other_links(dict(enumerate(LINKS)), seq)}
    for verb, bank in (("sent", "a"), ("stored", "b")):
        fields |= {f"{verb}_at": "2027-01-06T09:30:00.250Z", f"{verb}_epoch": "00" * 24}
        fields[chain.SIGNATURES[verb]] = KEYS[bank].sign(chain.statement(fields, verb, LINKS[seq])).hex()
    return fields


def outbox(*states: str, collected: int = 0) -> dict[str, Any]:
    return {"batches": [batch(seq) | {"state": state} for seq, state in enumerate(states, 1)],
            "accepted_through": len(states), "collected_through": collected}


def page(*seqs: int, stored: int = 3, collected: int = 0) -> dict[str, Any]:
    return {"batches": [batch(seq) for seq in seqs], "stored_through": stored, "collected_through": collected}


class JudgeTest(unittest.TestCase):
    """Batch n is pending at time 10n, has its receipt at 40 + n, and is read at 50 + n. All are collected at 70."""

    def setUp(self) -> None:
        self.record = Record(banks=[
            Bank(bank, [key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw).hex()])
            for bank, key in KEYS.items()])
        self.puts = {seq: self.add(10 * seq, "put", 202, batch(seq), label=label) for seq, label in LABELS.items()}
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

    def make_group_of_a(self) -> None:
        self.record.banks[0].members, self.record.banks[0].resume_s = ["a.1", "a.2", "a.3"], 2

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
            for bank in self.record.banks:
                recorder.add(bank)
            self.assertEqual(Record.load(Path(file.name)), self.record)

    def test_a_lease_that_outlasts_the_next_or_a_claim_that_the_next_is_not_told_of(self) -> None:
        def grant(at: float, collector: str, number: int, others: int) -> Exchange:
            return self.add(at, "take", 200, {"lease": number, "others_through": others}, collector=collector)

        grant(60, "first", 1, 0)
        self.add(61, "claim", 204, collector="first", lease=1, seq=2)
        self.expect_of(grant(62, "second", 2, 1), "one_collector")
        self.expect_of(grant(62, "second", 1, 2), "one_collector")
        grant(62, "second", 2, 2)
        self.expect_of(self.add(63, "claim", 409, "lease_lost", collector="first", lease=1, seq=3))
        self.expect_of(self.add(63, "claim", 204, collector="first", lease=1, seq=2), "one_collector")
        self.expect_of(self.add(63, "collect", 204, collector="first", lease=1, seq=2), "one_collector")
        grant(66, "first", 1, 0)
        self.expect("one_collector")
        self.fault("wipe", "b", 64, 65)
        self.expect()

    def test_other_bytes_or_a_batch_from_nowhere(self) -> None:
        changed = batch(2, label_of("two", b"pay 900"))
        self.expect_of(self.add(60, "read", 200, changed, seq=2), "exact_bytes", "one_history")
        self.expect_of(self.add(60, "read", 200, batch(2) | {"stated_sha256": "00"}, seq=2), "exact_bytes")
        self.expect_of(self.add(25, "read", 200, batch(3), seq=3), "exact_bytes", "refusals_have_no_effect")

    def test_a_property_or_an_expiry_that_is_dropped(self) -> None:
        self.puts[1].properties = {"a": "b"}
        self.puts[2].expires_at = "2027-01-06T09:30:05.000Z"
        self.expect("true_properties", "true_expiry")
        self.puts[1].releases = self.puts[2].releases = "mixed"
        self.expect()

    def test_a_gateway_that_refuses_all_properties_with_no_earlier_release_in_the_mesh(self) -> None:
        refused = self.add(5, "put", 400, "bad_request", label=ONE, properties={"a": "b"})
        self.expect("lawful_answers")
        refused.releases = "mixed"
        self.expect()

    def test_a_batch_that_is_stored_after_its_expiry(self) -> None:
        for expiry, checks in (("2027-01-06T09:30:05.000Z", set()), ("2027-01-06T09:29:55.000Z", {"true_expiry"})):
            self.puts[1].expires_at = self.asks[1].answer["expires_at"] = self.reads[1].answer["expires_at"] = expiry
            self.assertEqual({each.check for each in judge(self.record)} & {"true_expiry"}, checks)

    def test_a_batch_that_is_read_and_stopped_or_is_stopped_for_no_cause(self) -> None:
        def expect(*checks: str) -> None:
            """The sender never shows the proof here."""
            self.expect("delivered_in_the_end", *checks)

        self.record.exchanges.remove(self.asks[3])
        listed = self.add(43, "outbox", 200, outbox("receipted", "receipted", "void")).answer["batches"][2]
        listed["outcome"] = self.reads[3].answer["outcome"] = "void"
        expect("rightly_stopped")
        self.add(35, "ask", 202, batch(3), label=THREE, withdraws=True)
        expect()
        self.add(60, "read", 200, batch(3), seq=3)
        self.fault("wipe", "b", 61, 62)
        expect("one_outcome")
        listed["outcome"] = "in_doubt"
        expect()
        self.record.faults.clear()
        expect("one_outcome")

    def test_a_number_given_twice(self) -> None:
        self.add(35, "put", 0, label=label_of("other"))
        self.add(60, "read", 200, batch(3, label_of("other")), seq=3)
        self.expect("one_history")

    def test_a_batch_released_twice(self) -> None:
        again = batch(4, THREE) | {"chain": chain.links(SESSION, [ONE, TWO, THREE, THREE])[4]}
        self.add(60, "list", 200, page(stored=4) | {"batches": [again]}, seq=3)
        self.expect("no_duplicates")

    def test_gaps(self) -> None:
        for listed in ((1, 3), (2, 3), (1, 2, 2)):
            self.expect_of(self.add(60, "list", 200, page(*listed)), "no_gaps")
        self.expect_of(self.add(60, "list", 200, page()), "no_gaps", "never_stale")
        self.add(60, "put", 0, label=label_of("five"))
        self.add(61, "read", 200, batch(5, label_of("five")), seq=5)
        self.expect("no_gaps")

    def test_a_time_of_acceptance_is_in_the_chain_and_in_a_submission_and_stays(self) -> None:
        at = "1970-01-01T00:01:40.250Z"
        link = chain.links(SESSION, [*LABELS.values(), FOUR], {4: at})[4]
        dated = batch(4, FOUR) | {"chain": link, "accepted_at": at}
        put = self.add(60, "put", 202, batch(4, FOUR), label=FOUR, unix_start=100)
        self.add(61, "read", 200, dated, seq=4)
        unfinished = "delivered_in_the_end"  # It has no receipt yet.
        self.expect(unfinished)
        self.expect_of(self.add(62, "read", 200, dated | {"accepted_at": None}, seq=4), "true_acceptance", unfinished)
        for put.unix_start in (99, 101):
            self.expect("true_acceptance", unfinished)

    def test_a_leftover_that_is_sent_again_is_dated_within_that_very_command(self) -> None:
        at = "1970-01-01T00:01:40.250Z"
        link = chain.links(SESSION, [*LABELS.values(), FOUR], {4: at})[4]
        self.add(60, "put", 202, batch(4, FOUR), label=FOUR, unix_start=90)
        self.add(61, "read", 200, batch(4, FOUR) | {"chain": link, "accepted_at": at}, seq=4)
        unfinished = "delivered_in_the_end"  # It has no receipt yet.
        self.record.resendings = [Resending(SESSION, FOUR, 99, 100), Resending(SESSION, FOUR, 101, 102),
                                  Resending(SESSION, TWO, 100, 101), Resending(Session("c", "d"), FOUR, 100, 101)]
        self.expect("true_acceptance", unfinished)
        self.record.resendings.append(Resending(SESSION, FOUR, 100, 101))
        self.expect(unfinished)

    def test_unsound_receipts_and_chains(self) -> None:
        changes: list[dict[str, Any]] = [
            {"to": "c"}, {"chain": LINKS[1]}, {"proof": [{"right": LINKS[1]}]}, {"head_seq": 3}, receipt(1),
            {"version": 1}, {"other_links": LINKS[0]}, {"signature": receipt(2)["sent_signature"]},
            {"sent_signature": receipt(1)["sent_signature"]}, {"stored_at": "2027-01-06T09:30:00.251Z"},
            {"sent_epoch": "01" * 24}]
        for change in changes:
            self.expect_of(self.add(60, "ask", 200, receipt(2) | change, label=TWO), "sound_receipts")
        self.expect_of(self.add(60, "read", 200, batch(2) | {"chain": LINKS[3]}, seq=2), "sound_receipts")
        self.expect_of(self.add(60, "proof", 200, receipt(2), seq=2))
        self.expect_of(self.add(60, "proof", 200, receipt(2), seq=3), "sound_receipts")

    def test_a_pending_batch_changes_its_number_only_with_the_senders_disk(self) -> None:
        self.puts[2].answer["seq"] = 3
        self.make_group_of_a()
        self.fault("wipe", "a.1", 25, 26)
        self.expect("numbers_stand")
        self.fault("wipe", "a", 25, 26)
        self.expect()

    def test_a_pending_answer_describes_its_batch(self) -> None:
        self.expect_of(self.add(15, "ask", 202, {"id": "one"}, label=ONE), "numbers_stand")
        self.expect_of(self.add(15, "ask", 202, batch(1, TWO), label=ONE), "numbers_stand")
        self.add(15, "ask", 202, {"id": "one", "state": "displaced"}, label=ONE)
        self.expect("numbers_stand")
        self.fault("clone", "a", 14, 16)
        self.expect()

    def test_the_senders_list(self) -> None:
        self.expect_of(self.add(25, "outbox", 200, outbox("pending", "pending")))
        self.expect_of(self.add(15, "outbox", 200, outbox("pending", "pending")), "refusals_have_no_effect")
        self.expect_of(self.add(60, "outbox", 200, outbox("receipted", "receipted", "pending")), "never_stale")
        self.expect_of(self.add(60, "outbox", 200, outbox("receipted", "receipted")), "never_stale")
        self.expect_of(self.add(60, "outbox", 200, {"batches": [], "collected_through": 0}, seq=2), "never_stale")
        self.expect_of(self.add(60, "outbox", 200, outbox(*["collected"] * 3, collected=3)), "collection_stands")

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
        self.expect_of(self.add(60, "ask", 202, batch(1), label=ONE), "never_stale")
        self.fault("rollback", "b", 55, 56)
        self.expect_of(self.add(60, "ask", 202, batch(1), label=ONE), "never_stale")
        self.expect_of(self.add(60, "read", 204, seq=3), "never_stale")
        self.expect_of(self.add(60, "proof", 404, "unknown_batch", seq=3), "never_stale")
        self.expect_of(self.add(60, "list", 200, page(1, 2, stored=2)), "never_stale")
        self.expect_of(self.add(60, "list", 200, {"batches": [], "collected_through": 0}, seq=2), "never_stale")

    def test_a_clone_excuses_no_denial(self) -> None:
        self.fault("clone", "a", 42.7, 48)
        self.expect_of(self.add(45, "ask", 404, "unknown_batch", label=THREE), "never_lost")
        self.fault("clone", "b", 42.7, 48)
        self.expect_of(self.add(45, "read", 204, seq=3), "never_stale")
        self.expect_of(self.add(45, "collect", 409, "forked", seq=3), "lawful_answers")
        self.expect_of(self.add(45, "read", 409, "forked", seq=4), "lawful_answers")

    def test_a_clone_excuses_a_pending_batch_only_in_a_list_that_is_not_confirmed(self) -> None:
        self.fault("clone", "a", 42.7, 48)
        listed = outbox("receipted", "receipted", "pending")
        self.expect_of(self.add(45, "outbox", 200, listed), "never_stale")
        self.expect_of(self.add(45, "outbox", 200, {"batches": listed["batches"], "collected_through": 0}))

    def test_a_collection_is_forgotten_or_invented(self) -> None:
        self.expect_of(self.add(60, "list", 200, page(1, 2, 3, collected=1)), "collection_stands")
        self.add(80, "list", 200, page(1, 2, 3))
        self.expect("collection_stands")
        self.fault("rollback", "b", 75, 76)
        self.expect()

    def test_a_final_statement_hides_a_batch_or_invents_a_collection(self) -> None:
        def state(at: float, kind: Kind, last: int, collected: int) -> Exchange:
            return self.add(at, kind, 200, {"receipted_through": last, "collected_through": collected})

        for kind in STATEMENTS:
            state(60, kind, 3, 0)
            state(80, kind, 3, 3)
            self.expect()
            self.expect_of(state(60, kind, 2, 0), "true_statements")
            self.expect_of(state(60, kind, 3, 1), "true_statements")

    def test_a_refused_or_cut_short_batch_is_delivered(self) -> None:
        self.puts[2].status, self.puts[2].answer = 422, {"error": "infeasible"}
        self.expect("refusals_have_no_effect")
        self.puts[2].status = 0
        self.expect()
        self.puts[2].flaw = "cut_short"
        self.expect("refusals_have_no_effect")

    def test_a_flawed_request_must_be_refused(self) -> None:
        self.expect_of(self.add(60, "put", 400, "bad_request", label=ONE, flaw="wrong_hash"))
        self.expect_of(self.add(60, "put", 400, "bad_request", label=ONE), "lawful_answers")
        self.expect_of(self.add(60, "put", 200, receipt(1), label=ONE, flaw="wrong_token"), "lawful_answers")
        self.expect_of(self.add(75, "collect", 204, seq=4711, flaw="far_ahead"), "lawful_answers")

    def test_a_refused_collection_collects_nothing(self) -> None:
        self.add(55, "collect", 503, "catching_up", seq=3)
        self.add(56, "collect", 0, seq=4711, flaw="far_ahead")
        self.expect_of(self.add(60, "list", 200, page(1, 2, 3, collected=3)), "collection_stands")
        self.expect_of(self.add(60, "read", 410, "expired", seq=1), "never_lost")

    def test_only_a_group_lacks_an_owner_and_only_in_doubt_may_have_an_effect(self) -> None:
        self.puts[2].status, self.puts[2].answer = 504, {"error": "in_doubt"}
        self.expect("lawful_answers")
        self.make_group_of_a()
        self.expect()
        self.puts[2].status, self.puts[2].answer = 503, {"error": "no_owner"}
        self.expect("refusals_have_no_effect")

    def test_a_members_lost_disk_excuses_nothing(self) -> None:
        self.make_group_of_a()
        self.record.banks[1].members = ["b.1", "b.2", "b.3"]
        self.fault("wipe", "a.1", 12, 13)
        self.fault("rollback", "b.1", 75, 76)
        self.expect_of(self.add(15, "ask", 404, "unknown_batch", label=ONE), "never_lost")
        self.expect_of(self.add(80, "list", 200, page(1, 2, 3)), "collection_stands")

    def test_receipts_resume_after_a_fault_that_comes_alone(self) -> None:
        self.make_group_of_a()
        self.record.routes.append(Routes(SESSION, 1, MESH))
        self.record.faults.append(Fault("kill", "a.1", 28, 35, applied=29))
        self.expect("receipts_resume")
        self.fault("drop", "p", 27, 35)
        self.expect("receipts_resume")
        for other in ("q", "a.2", "etcd"):
            self.fault("cut", other, 27, 35)
            self.expect()
            self.record.faults.pop()
        self.add(30.3, "ask", 200, receipt(2), label=TWO)
        self.expect("receipts_resume")
        self.add(30.4, "ask", 200, receipt(3), label=THREE)
        self.expect()

    def test_a_planned_change_stops_nothing_and_excuses_nothing(self) -> None:
        self.make_group_of_a()
        self.record.routes.append(Routes(SESSION, 1, MESH))
        self.record.faults.append(Fault("prices", "map", 9, 21, planned=True))
        for at, seq in ((10.3, 1), (30.3, 3)):
            self.add(at, "ask", 200, receipt(seq), label=LABELS[seq])
        self.expect("no_stop")
        self.record.faults[0].end = 9.5
        self.expect()
        self.record.faults.append(Fault("kill", "a.1", 9, 15, applied=11))
        self.record.faults[0].end = 15
        self.expect("receipts_resume")

    def test_a_gateway_that_becomes_a_group_turns_no_request_away(self) -> None:
        self.make_group_of_a()
        self.record.faults.append(Fault("group-create", "a", 9, 9.9, planned=True))
        self.add(10.3, "ask", 200, receipt(1), label=ONE)
        self.expect_of(self.add(9.2, "put", 503, "catching_up", label=FOUR, process="a"), "no_stop")
        self.expect_of(self.add(9.2, "put", 0, label=FOUR, process="a"), "no_stop")
        self.expect_of(self.add(8, "put", 503, "catching_up", label=FOUR, process="a"))

    def test_other_members_sessions_keep_their_pace(self) -> None:
        self.record.banks[0].spared_s = 0.5
        for at, seq in ((10.6, 1), (20.6, 2), (31.6, 3)):
            self.add(at, "ask", 200, receipt(seq), label=LABELS[seq])
        self.record.faults.append(Fault("kill", "a.1", 29, 35, spared=["a>c"]))
        self.expect()
        self.record.faults[0].spared.append("a>b")
        self.expect("others_keep_pace")
        self.puts[3].process = "a.1"
        self.expect()

    def test_a_refill_sends_no_batch_again(self) -> None:
        self.make_group_of_a()
        self.record.refills.append(Refill("a.2", 60, 0.02))
        self.expect()
        self.record.refills.append(Refill("a.2", 65, 1.5))
        self.expect("refill_is_free")

    def test_a_session_refuses_only_while_the_map_ends_it(self) -> None:
        self.fault("close", "b", 60, 62)
        self.fault("remove", "a>b", 64, 66)
        self.expect_of(self.add(61, "put", 409, "session_closing", label=FOUR))
        self.expect_of(self.add(65, "put", 404, "unknown_peer", label=FOUR))
        self.expect_of(self.add(63, "put", 409, "session_closing", label=FOUR), "lawful_answers")
        self.expect_of(self.add(61, "put", 404, "unknown_peer", label=FOUR), "lawful_answers")
        self.expect_of(self.add(65, "ask", 404, "unknown_peer", label=ONE), "lawful_answers")
        self.expect_of(self.add(65, "ask", 202, batch(1), label=ONE), "never_stale")
        self.fault("rollback", "a", 58, 59)
        self.expect_of(self.add(65, "ask", 202, batch(1), label=ONE))
        self.expect_of(self.add(61, "ask", 202, batch(1), label=ONE), "never_stale")

    def test_only_an_empty_disk_may_deny_a_session_that_has_left_the_map(self) -> None:
        self.fault("remove", "a>b", 64, 66)
        self.expect_of(self.add(65, "proof", 404, "unknown_peer", seq=1), "lawful_answers", "never_stale")
        self.fault("wipe", "b", 60, 61)
        self.expect_of(self.add(65, "proof", 404, "unknown_peer", seq=1))
        self.expect_of(self.add(63, "proof", 404, "unknown_peer", seq=1), "lawful_answers", "never_stale")
        self.add(62, "read", 204, seq=4)
        self.expect_of(self.add(65, "proof", 404, "unknown_peer", seq=1), "lawful_answers", "never_stale")

    def test_a_disk_that_was_rolled_back_is_empty_only_if_a_backup_may_have_been(self) -> None:
        self.fault("remove", "a>b", 64, 66)
        self.fault("kill", "b", 57, 58)
        self.fault("rollback", "b", 60, 61)
        self.expect_of(self.add(65, "proof", 404, "unknown_peer", seq=1), "lawful_answers", "never_stale")
        self.fault("kill", "b", 0.1, 0.2)
        self.expect_of(self.add(65, "proof", 404, "unknown_peer", seq=1))

    def test_a_failed_disk_has_no_cause_but_is_no_refusal(self) -> None:
        self.puts[2].status, self.puts[2].answer = 507, {"error": "disk_failed"}
        self.expect("lawful_answers")
        self.puts[2].after = "three"
        self.expect("lawful_answers", "after_order")

    def test_an_id_is_taken_twice(self) -> None:
        self.add(60, "put", 202, batch(1, label_of("one", b"other")), label=label_of("one", b"other"))
        self.expect("ids_name_one_batch", "never_stale")

    def test_refusals_with_no_cause(self) -> None:
        self.expect_of(self.add(60, "read", 409, "forked", seq=1), "lawful_answers")
        self.expect_of(self.add(60, "put", 409, "id_conflict", label=ONE), "lawful_answers")
        self.expect_of(self.add(15, "put", 412, "predecessor_missing", label=TWO, after="one"), "lawful_answers")
        self.expect_of(self.add(5, "put", 412, "predecessor_missing", label=TWO, after="one"))

    def test_infeasible_needs_more_than_z_faults_that_break_the_cut_condition(self) -> None:
        self.add(60, "put", 422, "infeasible", label=FOUR)
        self.expect()
        for z, troubled, lawful in (
            (1, "", False), (1, "q", False), (1, "qq", False), (1, "qx", False), (1, "xy", False), (1, "qr", True),
            (1, "qxy", True), (1, "a", True), (1, "b", False), (1, "bq", False), (2, "qr", False),
            (2, "qxy", True),
        ):
            with self.subTest(z=z, troubled=troubled):
                self.record.routes = [Routes(SESSION, z, MESH)]
                self.record.faults = [Fault("cut", node, 50, 65) for node in troubled]
                self.expect(*(() if lawful else ("rightly_infeasible",)))

    def test_infeasible_comes_only_with_its_faults_or_just_after(self) -> None:
        self.record.routes.append(Routes(SESSION, 1, MESH))
        self.fault("kill", "a", 54, 63)
        self.fault("kill", "q", 55, 60)
        self.fault("drop", "r", 56, 65)
        for at, checks in ((55, ("rightly_infeasible",)), (56, ()), (61.9, ()), (62.1, ("rightly_infeasible",))):
            self.expect_of(self.add(at, "put", 422, "infeasible", label=FOUR), *checks)

    def test_no_stall_of_under_ten_seconds_explains_infeasible(self) -> None:
        self.record.routes.append(Routes(SESSION, 1, MESH))
        self.fault("kill", "q", 50, 70)
        self.fault("pause", "r", 55, 60)
        self.fault("cut", "r", 60, 70)
        for at, checks in ((58, ("rightly_infeasible",)), (63.5, ("rightly_infeasible",)), (65.5, ())):
            self.expect_of(self.add(at, "put", 422, "infeasible", label=FOUR), *checks)

    def test_routes_are_in_doubt_only_beyond_z_or_around_a_gateways_fault(self) -> None:
        self.record.routes.append(Routes(SESSION, 1, MESH))
        self.fault("pause", "q", 55, 70)
        self.fault("pause", "r", 57, 58)
        self.fault("cut", "b", 65, 66)
        for at, checks in ((56, ("rightly_infeasible",)), (57.5, ()), (62, ("rightly_infeasible",)), (67, ())):
            self.expect_of(self.add(at, "put", 503, "checking_routes", label=FOUR), *checks)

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
        self.expect_of(self.add(60, "put", 202, batch(4, FOUR), label=FOUR), "delivered_in_the_end")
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
