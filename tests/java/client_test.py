"""The Java client, on real gateways."""

import filecmp
import hashlib
import json
import os
import re
import shutil
import socket
import subprocess
import unittest
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from banks import Bank, TwoBanks
from fixture import Workload, eventually, relaymesh
from forking import fork
from jvm import CLASSES, JAVA, Driver, Failed
from operator_tools import Operator, free_port
from proxies_test import Proxy, ask, bare_answer

START = {"seq": 0, "chain": "0" * 64}
PROPERTIES = {"correlation-id": "a+b, c=d%20é\n", "Empty": "", "x.y$": "😀"}


def alterations(value: Any) -> Iterator[Any]:
    """Each way to change or take out one thing."""
    if isinstance(value, dict):
        for key, item in value.items():
            yield {other: value[other] for other in value if other != key}
            yield from ({**value, key: changed} for changed in alterations(item))
    elif isinstance(value, list):
        for place, item in enumerate(value):
            yield value[:place] + value[place + 1:]
            yield from (value[:place] + [changed] + value[place + 1:] for changed in alterations(item))
    elif isinstance(value, int):
        yield from (value - 1, value + 1)
    else:
        changed = re.sub(r"\d(?=\D*$)", lambda digit: str(int(digit[0]) ^ 1), value)
        yield changed if changed != value else value + "x"


class ClientTest(TwoBanks):
    def setUp(self) -> None:
        self.java = Driver(self, "-Xmx48m", "ClientCalls")
        super().setUp()

    def call(self, bank: Bank, name: str, **arguments: object) -> Any:
        return self.java.call(name, **{"urls": bank.api, "token": bank.token, "peer": bank.peer, **arguments})

    def send_all(self, *batches: Any, **arguments: object) -> Any:
        return self.call(self.a, "send", batches=[{"id": one} if isinstance(one, str) else one for one in batches],
                         **arguments)

    def read_all(self, count: int, **arguments: object) -> Any:
        read: list[Any] = []
        while len(read) < count:
            read += self.call(self.b, "read", at=read[-1]["at"] if read else START, **arguments)
        return read

    def keys(self) -> dict[str, list[str]]:
        return {name: row["public_keys"].split() for name, row in Operator(self.lab, self.folder()).enrolments.items()}

    def check_only_this_verifies(self, receipt: str) -> None:
        keys = self.keys()
        self.call(self.a, "verify", receipt=receipt, keys=keys)
        for altered in alterations(json.loads(receipt)):
            with self.assertRaisesRegex(Failed, "bad_answer", msg=altered):
                self.call(self.a, "verify", receipt=json.dumps(altered), keys=keys)
        for bank in ("bank-a", "bank-b"):
            with self.assertRaisesRegex(Failed, f"no known key of {bank}"):
                self.call(self.a, "verify", receipt=receipt, keys={**keys, bank: keys["relay-1"]})


class SendingTest(ClientTest):
    def test_the_manuals_examples_send_and_read(self) -> None:
        def example(bank: Bank, *words: object) -> "subprocess.Popen[str]":
            (self.files / bank.name).write_text(bank.token)
            process = self.enterContext(subprocess.Popen(
                [*JAVA, "-cp", CLASSES, "Examples", bank.api, self.files / bank.name, *map(str, words)],
                stdout=subprocess.PIPE, text=True))
            self.addCleanup(process.kill)
            return process

        (self.files / "batch").write_text("pay")
        reader = example(self.b, "read")
        (self.files / "receipt").write_text(example(self.a, "send", self.files / "batch").communicate()[0])
        operator = Operator(self.lab, self.folder())
        relaymesh("receipt", "verify", self.files / "receipt", "--batch", self.files / "batch", "--map", operator.map,
                  "--operator-key", self.lab.dir / "operator.pub")
        assert reader.stdout
        self.assertEqual(reader.stdout.readline(), "payments-0105.xml\n")
        eventually(lambda: self.b.curl("GET", "/v1/inbox/bank-a/collected").json.get("through") == 1, "it collected")

    def test_batches_of_any_id_arrive_in_order_with_receipts_that_cannot_be_altered(self) -> None:
        ids = ["a b+c", "..", "x/../y?z#%41", "é😀", *(f"pay-{number}" for number in range(1100))]
        self.send_all(ids[0])
        self.send_all(ids[1])
        outcomes = self.send_all(*ids[:63], {"id": ids[63], "properties": PROPERTIES}, *ids[64:],
                                 {"id": ids[0], "text": "other bytes"}, {"id": "large", "text": "x" * 2_000_000})
        self.assertEqual([one.get("seq", one["is"]) for one in outcomes], [*range(1, 1105), "id_conflict", 1105])
        read = self.read_all(len(ids))
        self.assertEqual([(one["id"], one["text"]) for one in read], list(zip(ids, ids)))
        self.assertEqual(read[63]["properties"], PROPERTIES)
        with self.assertRaisesRegex(Failed, "too_large: batch 1105"):
            self.call(self.b, "read", at=read[-1]["at"])
        for outcome in (outcomes[0], outcomes[63]):
            self.check_only_this_verifies(outcome["receipt"])
        self.check_only_this_verifies(json.dumps(self.send("named", b"", "--header", "Batch-Name: a.xml")))

    def test_a_send_outlasts_a_dead_member_lost_answers_and_a_lost_disk(self) -> None:
        posts = []

        def lose_some(request: bytes) -> tuple[bytes, bool]:
            if not request.startswith(b"POST /v1/outbox"):
                return ask(self.a, request), True
            posts.append(request)
            if len(posts) > 2:
                return ask(self.a, request), True
            self.assertIn(b" 202 ", ask(self.a, request.replace(b"wait=10.0", b"wait=0")))
            if len(posts) == 1:
                return bare_answer(504), False
            self.a.kill()
            shutil.rmtree(self.a.data_dir)
            self.a.start()
            self.b.start()
            return b"", False

        self.send("first", b"first")
        self.b.kill()
        urls = f"http://127.0.0.1:{free_port()},{Proxy(self, self.a, lose_some).url}"
        self.assertEqual([one["seq"] for one in self.send_all("x", "y", "z", urls=urls)], [2, 3, 4])
        self.assertGreater(len(posts), 2)
        self.assertEqual([one["id"] for one in self.read_all(4)], ["first", "x", "y", "z"])

    def test_no_forged_receipt_is_believed_and_no_refusal_is_repeated_for_ever(self) -> None:
        genuine = json.loads(self.send_all("real")[0]["receipt"])
        for batch_id, receipt, cause in (("other", genuine, "not for the batch"),
                                         ("real", {**genuine, "signature": genuine["sent_signature"]}, "no known key")):
            def forge(request: bytes) -> tuple[bytes, bool]:
                body = json.dumps(receipt).encode()
                forged = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)
                return forged if request.startswith(b"PUT") else ask(self.a, request), True

            with self.assertRaisesRegex(Failed, cause):
                self.send_all(batch_id, urls=Proxy(self, self.a, forge).url)

        def drop_properties(request: bytes) -> tuple[bytes, bool]:
            return ask(self.a, re.sub(rb"Batch-Properties: .*\n", b"", request)), True

        with self.assertRaisesRegex(Failed, "without its properties"):
            self.send_all({"id": "bare", "properties": PROPERTIES}, urls=Proxy(self, self.a, drop_properties).url)
        faults: dict[str, dict[str, object]] = {
            "unauthorized": {"token": "wrong"}, "unknown_channel": {"channel": "none"},
            "unavailable": {"urls": f"http://127.0.0.1:{free_port()}", "patience": 1}}
        for cause, wrong in faults.items():
            with self.assertRaisesRegex(Failed, cause):
                self.send_all("late", **wrong)

    def test_a_gateway_that_would_ignore_details_is_given_no_batch_that_has_them(self) -> None:
        def as_an_earlier_release(request: bytes) -> tuple[bytes, bool]:
            """It knows neither the headers nor the parameter, and its pages have no keys."""
            request = request.replace(b"details=", b"details_=").replace(b"Batch-Expires", b"Other-Expires")
            answer = ask(self.a, request.replace(b"Batch-Properties", b"Other-Properties"))
            return answer.replace(b'"peer_keys"', b'"none_such"'), True

        urls = Proxy(self, self.a, as_an_earlier_release).url
        late = {"id": "late", "expires": "2020-01-01T00:00:00Z"}
        calls: list[list[Any]] = [[late], ["plain", late], [{"id": "named", "properties": PROPERTIES}]]
        for batches in calls:
            with self.assertRaisesRegex(Failed, "gateway_too_old"):
                self.send_all(*batches, urls=urls)
        self.assertEqual(self.send_all("plain", urls=urls)[0]["seq"], 1)

    def test_a_token_with_limits_can_send(self) -> None:
        token = "limited-0123456789abcdef"
        (self.files / "tokens").write_text(f"payments send {token} peers=bank-b channels=-\n")
        self.a.kill()
        self.a.add_settings("api", tokens_file=str(self.files / "tokens"))
        self.a.start()
        self.assertEqual(self.send_all("x", token=token)[0]["seq"], 1)

    def test_a_silent_member_is_left_before_its_request_is_given_up(self) -> None:
        silent = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.send_all("first")
        # A request is given up after 20 s.
        urls = f"http://127.0.0.1:{silent.getsockname()[1]},{self.a.api}"
        self.assertEqual(self.send_all("second", urls=urls, patience=19)[0]["seq"], 2)

    def test_a_file_larger_than_the_heap_crosses_though_each_answer_is_cut(self) -> None:
        def cut(request: bytes) -> tuple[bytes, bool]:
            answer = ask(self.b, request)
            return answer[:30_000_000], len(answer) <= 30_000_000

        file, copy = self.files / "large", self.files / "copy"
        file.write_bytes(os.urandom(64_000_000))
        for _ in range(2):
            self.assertEqual(self.send_all({"id": "large", "file": str(file)})[0]["seq"], 1)
        delivery, receipt = self.call(self.b, "download", at=START, file=str(copy), urls=Proxy(self, self.b, cut).url)
        self.assertTrue(filecmp.cmp(file, copy, shallow=False))
        self.assertEqual(json.loads(receipt)["chain"], delivery["at"]["chain"])
        with self.assertRaisesRegex(Failed, "too_large"):
            self.call(self.b, "read", at=START)
        copy.write_bytes(b"other bytes")
        self.assertEqual(self.send_all({"id": "large", "file": str(copy)}), [{"is": "id_conflict"}])

    def test_a_fork_stops_both_ends_and_what_it_dropped_is_not_sent_again(self) -> None:
        self.send_all("dropped", "resent")
        position = self.read_all(2)[0]["at"]
        fork(self)
        with self.assertRaisesRegex(Failed, "^forked"):
            self.send_all("dropped", "resent")
        with self.assertRaisesRegex(Failed, "^forked"):
            self.call(self.b, "read", at=position)
        self.a.command("fork", "resolve", "bank-b", "--resend", "resent")
        outcomes = self.send_all("dropped", "resent", {"id": "twin", "text": "dropped"})
        self.assertEqual([one.get("seq", one["is"]) for one in outcomes], ["dropped", 2, 3])

        self.a.kill()
        shutil.rmtree(self.a.data_dir)
        self.a.start()
        with self.assertRaisesRegex(Failed, "needs_decision: .*: dropped$"):
            self.send_all("dropped", "fresh")
        (self.files / "file").write_text("dropped")
        with self.assertRaisesRegex(Failed, "needs_decision: .*: dropped later$"):
            self.send_all({"id": "dropped", "file": str(self.files / "file")}, {"id": "later", "tried": 1}, "fresh")
        self.assertEqual([one["seq"] for one in self.send_all({"id": "dropped", "peer_lacks_it": 1}, "fresh")], [4, 5])

    def test_a_receipt_that_the_receiver_made_alone_does_not_verify(self) -> None:
        def text(words: str) -> bytes:
            return bytes([len(words)]) + words.encode()

        body_hash, before = hashlib.sha256(b"pay").digest(), bytes(32)
        label = hashlib.sha256(b"\1\1" + text("made up") + b"\3" + body_hash).digest()
        link = hashlib.sha256(b"\2" + before + label).digest()
        key, head = self.files / "key", self.files / "head"
        head.write_bytes(b"".join(map(text, ("relaymesh 1", "relaymesh head 1", "bank-a", "bank-b"))) + b"\1" + link)
        subprocess.run(["openssl", "genpkey", "-algorithm", "ed25519", "-out", key], check=True)
        public = subprocess.check_output(["openssl", "pkey", "-in", key, "-pubout", "-outform", "DER"])[-32:]
        signature = subprocess.check_output(["openssl", "pkeyutl", "-sign", "-rawin", "-inkey", key, "-in", head])
        receipt = {"version": 1, "from": "bank-a", "to": "bank-b", "id": "made up", "seq": 1, "bytes": 3, "head_seq": 1,
                   "sha256": body_hash.hex(), "chain": link.hex(), "proof": [{"left": before.hex()}],
                   "signature": signature.hex()}
        with self.assertRaisesRegex(Failed, "no signature of bank-a"):
            self.call(self.a, "verify", receipt=json.dumps(receipt), keys={**self.keys(), "bank-b": [public.hex()]})


class StoppingTest(ClientTest):
    def network(self) -> Workload:
        return super().network().set_channels("pay", "pay")

    def test_a_void_batch_is_no_receipt_and_a_reader_steps_over_it(self) -> None:
        self.send_all("first", channel="pay")
        late = {"id": "late", "expires": "2020-01-01T00:00:00Z"}
        timely = {"id": "timely", "expires": "2999-01-01T00:00:00.123456Z", "properties": PROPERTIES}
        outcomes = self.send_all(late, timely, {**late, "id": "late too"}, "last", channel="pay")
        self.assertEqual([one["is"] for one in outcomes], ["void", "stored", "void", "stored"])
        self.assertEqual(self.send_all(late, channel="pay")[0]["is"], "void")
        self.assertEqual(self.call(self.a, "withdraw", batch=timely, channel="pay")["is"], "stored")
        read = self.read_all(5, channel="pay")
        self.assertEqual([(one["id"], one["text"]) for one in read if not one["stopped"]],
                         [(name, name) for name in ("first", "timely", "last")])
        downloaded, _ = self.call(self.b, "download", at=read[0]["at"], file=str(self.files / "copy"), channel="pay")
        self.assertEqual(downloaded, read[1])

        self.check_only_this_verifies(outcomes[1]["receipt"])
        proof, keys = json.loads(outcomes[0]["proof"]), self.keys()
        disguised = {member: proof[member] for member in proof if member != "outcome"}
        for forgery in (proof, disguised, {**disguised, "version": 3}, *alterations(disguised)):
            with self.assertRaisesRegex(Failed, "bad_answer", msg=forgery):
                self.call(self.a, "verify", receipt=json.dumps(forgery), keys=keys)

    def test_a_batch_that_lost_disks_may_have_had_is_in_doubt_and_not_void(self) -> None:
        self.send_all("first", channel="pay")
        late = {"expires": "2020-01-01T00:00:00Z"}
        outcomes = self.send_all("fresh", {"id": "tried", "tried": 1, **late}, {"id": "new", **late}, channel="pay")
        outcomes += self.send_all({"id": "alone", "tried": 1, **late}, channel="pay")
        self.assertEqual([one["is"] for one in outcomes], ["stored", "in_doubt", "void", "in_doubt"])
        self.assertEqual(outcomes[0]["seq"], 2)

    def test_a_list_of_such_batches_goes_singly_to_a_gateway_that_refuses_to_hear_of_them_in_parts(self) -> None:
        """The refusal is that of 0.7.0."""
        why = json.dumps({"error": "invalid", "message": "part 2: the header Batch-Sent-Before is refused"}).encode()
        refusal = b"HTTP/1.1 400 No\r\nContent-Length: %d\r\n\r\n%b" % (len(why), why)

        def as_old(request: bytes) -> tuple[bytes, bool]:
            is_refused = request.startswith(b"POST") and b"Batch-Sent-Before" in request
            return refusal if is_refused else ask(self.a, request), True

        self.send_all("first", channel="pay")
        late = {"expires": "2020-01-01T00:00:00Z"}
        outcomes = self.send_all("fresh", {"id": "tried", "tried": 1, **late}, {"id": "new", **late}, channel="pay",
                                 urls=Proxy(self, self.a, as_old).url)
        self.assertEqual([one["is"] for one in outcomes], ["stored", "in_doubt", "void"])

    def test_a_file_cannot_be_repeated_with_details_that_it_lacked(self) -> None:
        (self.files / "file").write_text("pay")
        batch = {"id": "file", "file": str(self.files / "file")}
        self.assertEqual(self.send_all(batch, channel="pay")[0]["is"], "stored")
        for name, value in (("expires", "2020-01-01T00:00:00Z"), ("properties", {"a": "b"})):
            self.assertEqual(self.send_all({**batch, name: value}, channel="pay"), [{"is": "id_conflict"}])

    def test_a_batch_that_waits_for_its_peer_can_be_withdrawn(self) -> None:
        self.send_all("first", channel="pay")
        self.b.kill()
        self.a.put("in flight", b"", wait=0)
        self.await_session("peer_down")
        self.assertEqual(self.a.curl("PUT", "/v1/outbox/bank-b/wrong?channel=pay&wait=0", "-d", "wrong").status, 202)
        self.assertEqual(self.call(self.a, "withdraw", batch={"id": "wrong", "text": "other"}, channel="pay",
                                   patience=5), {"is": "id_conflict"})
        self.assertEqual(self.a.curl("DELETE", "/v1/outbox/bank-b/wrong?channel=pay&wait=0").status, 202)
        self.b.start()
        self.assertEqual(self.call(self.a, "withdraw", batch={"id": "wrong"}, channel="pay")["is"], "void")


class LeaseTest(ClientTest):
    def test_a_second_collector_waits_and_doubts_what_the_first_claimed(self) -> None:
        self.send_all("x", "y")
        first, second = (one["at"] for one in self.read_all(2))
        self.call(self.b, "lease", collector="one")
        self.assertEqual(self.call(self.b, "start", collector="one")["seq"], 0)
        self.call(self.b, "claim", collector="one", at=second)
        self.call(self.b, "collect", collector="one", at=first)

        holder, self.java = self.java, Driver(self, "ClientCalls")
        with ThreadPoolExecutor() as pool:
            waiting = pool.submit(self.call, self.b, "lease", collector="two")
            holder.call("release", collector="one", urls=self.b.api, token="", peer="")
            waiting.result()
        with self.assertRaisesRegex(Failed, "needs_decision: batches 2 to 2"):
            self.call(self.b, "start", collector="two")
        self.assertEqual(self.call(self.b, "start", collector="two", again=True), first)

        self.assertEqual(self.b.lease("POST", collector="two", through=0).status, 200)
        for step in ("claim", "collect"):
            with self.assertRaisesRegex(Failed, "lease_lost"):
                self.call(self.b, step, collector="two", at=second)

    def test_a_reader_that_has_lost_its_position_doubts_its_own_claim_at_every_start(self) -> None:
        self.send_all("x")
        self.call(self.b, "lease", collector="one")
        self.call(self.b, "claim", collector="one", at=self.read_all(1)[0]["at"])
        for _ in range(3):
            self.call(self.b, "release", collector="one")
            self.call(self.b, "lease", collector="one")
            with self.assertRaisesRegex(Failed, "needs_decision: batches 1 to 1"):
                self.call(self.b, "start", collector="one")


if __name__ == "__main__":
    unittest.main()
