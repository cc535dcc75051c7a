"""Requests that submit and read many batches at once."""

import email
import email.policy
import hashlib
import random
import socket
import sys
import unittest
from concurrent.futures import ThreadPoolExecutor, wait
from email.message import EmailMessage
from typing import Any
from urllib.parse import unquote, urlsplit

from banks import Transfer, TwoBanks, multipart
from fixture import PATIENCE_S, ROOT, eventually
from operator_tools import Operator, reconfigure

sys.path.insert(0, str(ROOT / "packaging" / "examples"))
from many import Gateway  # noqa: E402

MIB = 1024 * 1024


def statuses(answer: Transfer) -> list[int]:
    return [answer.status, *(verdict["status"] for verdict in answer.json["batches"])]


class ManyTest(TwoBanks):
    def sent_ids(self) -> list[str]:
        return [batch["id"] for batch in self.a.curl("GET", "/v1/outbox/bank-b").json["batches"]]

    def test_curl_submits_files_and_the_module_email_reads_them(self) -> None:
        sizes = (0, 1, 3000, 16385, 262144, 700_000)
        files = {f"pay {size};é.xml": random.Random(size).randbytes(size) for size in sizes} | {"ends": b"\r\n--\r\n"}
        options = []
        for name, body in files.items():
            (self.files / name).write_bytes(body)
            options += ["--form", f'batch=@"{self.files / name}"']
        answer = self.a.curl("POST", "/v1/outbox/bank-b", *options)
        self.assertEqual(answer.status, 200)
        receipts = [verdict["receipt"] for verdict in answer.json["batches"]]
        self.assertEqual([(receipt["seq"], receipt["id"], receipt["sha256"]) for receipt in receipts],
                         [(seq, name, hashlib.sha256(files[name]).hexdigest()) for seq, name in enumerate(files, 1)])
        self.assertEqual(self.a.curl("POST", "/v1/outbox/bank-b", *options).json["batches"], answer.json["batches"])
        self.assertEqual(self.a.curl("GET", "/v1/receipts/bank-b?after=2").json["receipts"], receipts[2:])
        self.assertEqual(self.a.curl("GET", "/v1/receipts/bank-b?after=7").json["receipts"], [])

        # The second time, they come from the disk.
        for _ in range(2):
            read = self.b.curl("GET", "/v1/inbox/bank-a/1/onward")
            head = f"Content-Type: {read.headers['content-type']}\r\n\r\n".encode()
            parts: Any = email.message_from_bytes(head + read.body).get_payload()
            self.assertTrue({unquote(part["Batch-Id"]): part.get_payload(decode=True) for part in parts} == files)
            self.assertEqual([part["Chain"] for part in parts], [receipt["chain"] for receipt in receipts])
        self.assertEqual(self.b.curl("GET", "/v1/inbox/bank-a/2/onward?limit=2").body.count(b"Batch-Seq"), 2)
        self.assertEqual(self.b.curl("GET", "/v1/inbox/bank-a/8/onward").status, 204)
        self.assertEqual(self.b.curl("GET", "/v1/inbox/bank-a/2/onward", "-H", "Previous-Chain: " + "0" * 64).outcome,
                         "409 forked")

    def test_the_example_carries_thousands_in_order_within_the_limits(self) -> None:
        sender, reader = Gateway(self.a.api, self.a.token, "bank-b"), Gateway(self.b.api, self.b.token, "bank-a")
        self.addCleanup(sender.close)
        self.addCleanup(reader.close)
        draw = random.Random(1)
        batches = [(f"n/{i}", draw.randbytes(draw.randrange(1500 if i < 1500 else 12_000))) for i in range(2500)]
        for first in range(0, len(batches), 500):
            verdicts = sender.submit(batches[first:first + 500], wait=0)
            self.assertEqual([verdict.get("receipt", verdict)["seq"] for verdict in verdicts],
                             list(range(first + 1, first + 501)))
        batches.append(("large", draw.randbytes(5 * MIB)))
        self.send(*batches[-1])
        self.assertEqual([receipt["seq"] for receipt in sender.receipts(1)], list(range(2, 1002)))
        read: list[tuple[str, bytes]] = []
        chain = ""
        while parts := reader.read(len(read) + 1, chain, wait=0):
            self.assertLessEqual(len(parts), 1000)
            self.assertTrue(len(parts) == 1 or sum(len(body) for _, body in parts) <= 4 * MIB)
            read += [(headers["Batch-Id"], body) for headers, body in parts]
            chain = parts[-1][0]["Chain"]
        self.assertTrue(read == batches)
        reader.collect(len(read), chain)

    def test_a_refusal_stops_the_batches_behind_it(self) -> None:
        self.send("taken", b"first")
        bad_digest = "Batch-Id: digest\r\nBatch-Sha256: " + "0" * 64
        for number, (head, status) in enumerate([("Batch-Id: taken", 409), (bad_digest, 400), ("Batch-Id: %00", 400)]):
            parts = [(f"Batch-Id: before-{number}", b"1"), (head, b"2"), ("Batch-Id: behind", bytes(100_000))]
            self.assertIn(statuses(self.a.post(multipart(parts))), ([207, 200, status, 424], [207, 202, status, 424]))
            self.assertEqual(self.a.post(multipart(parts[1:])).status, status)
        body = multipart([("Batch-Id: twice", b"1"), ("Batch-Id: twice", b"1")])
        self.assertEqual(self.a.post(body, "-H", "After: behind").outcome, "412 predecessor_missing")
        self.assertEqual(self.a.post(body, "-H", "Peer-Keys: 00").outcome, "409 session_closing")
        self.assertEqual(statuses(self.a.post(body, "-H", "After: taken")), [200, 200, 200])
        self.assertEqual(self.sent_ids(), ["taken", "before-0", "before-1", "before-2", "twice"])

    def test_a_repeat_whose_first_batch_is_refused_gets_that_error(self) -> None:
        self.send("first", b"1")
        self.b.kill()
        body = multipart([(f"Batch-Id: {name}", b"1") for name in ("one", "two", "three")])
        eventually(lambda: self.a.post(body, "--url-query", "wait=0").status == 202, "they were spooled")
        self.a.restart_with()
        self.assertEqual(self.a.post(body, "--url-query", "wait=0").outcome, "503 catching_up")

    def test_a_damaged_batch_does_not_hide_the_sound_ones_before_it(self) -> None:
        parts = [(f"Batch-Id: {number}", random.randbytes(5000)) for number in range(10)]
        self.await_session()
        self.assertEqual(self.a.post(multipart(parts)).status, 200)
        self.send("later", b"1")
        self.b.kill()
        [segment] = (self.b.data_dir / "store").glob("data-*")
        with segment.open("r+b") as file:
            file.seek(file.read().index(parts[5][1][:64]))
            file.write(bytes(255 - byte for byte in parts[5][1][:2]))
        self.b.start()
        for seq in range(1, 6):
            answer = self.b.curl("GET", f"/v1/inbox/bank-a/{seq}/onward")
            self.assertEqual(answer.outcome, "200")
            self.assertIn(parts[seq - 1][1], answer.body)
        self.assertEqual(self.b.curl("GET", "/v1/inbox/bank-a/6/onward").outcome, "507 disk_failed")

    def test_an_id_that_is_not_text_leaves_the_answer_readable(self) -> None:
        answer = self.a.post(multipart([("Batch-Id: good", b"1"), ("Batch-Id: %ff", b"2"), ("Batch-Id: %fe", b"3")]))
        self.assertEqual([verdict["id"] for verdict in answer.json["batches"]], ["good", "%FF", "%FE"])
        self.assertEqual(statuses(answer)[2:], [400, 424])

    def test_after_holds_a_new_batch_behind_a_repeat(self) -> None:
        self.send("taken", b"first")
        body = multipart([("Batch-Id: taken", b"first"), ("Batch-Id: new", b"2")])
        self.assertEqual(statuses(self.a.post(body, "-H", "After: missing")), [207, 200, 412])
        self.assertEqual(self.sent_ids(), ["taken"])

    def test_a_full_spool_takes_a_prefix_and_a_repeat_takes_the_rest(self) -> None:
        self.a.restart_with(max_spool_bytes=2 * MIB, max_batch_bytes=MIB)
        self.await_session()
        body = multipart([(f"Batch-Id: {number}", bytes(700_000)) for number in range(4)])
        self.assertEqual(statuses(self.a.post(body))[3:], [429, 424])
        self.b.read(2)
        self.b.collect(2)
        self.assertEqual(statuses(self.a.post(body)), [200] * 5)
        self.assertEqual(self.sent_ids(), ["0", "1", "2", "3"])

    def test_a_cut_or_malformed_or_oversized_body_has_no_effect(self) -> None:
        good = ("Batch-Id: good", b"1")
        whole = multipart([good, ("Batch-Id: last", b"2")])
        encoded = EmailMessage(email.policy.SMTP)
        encoded.add_attachment(b"\xff", "application", "octet-stream", filename="base64")
        encoded.set_boundary("frontier")
        for body in (whole[:-6], whole + b"more", whole.replace(b"\r\n", b"\n"), multipart([]), bytes(encoded),
                     multipart([good, ("Content-Type: text/plain", b"no id")]),
                     *(multipart([good, (f"Content-Disposition: form-data; filename={name}", b"")])
                       for name in ('"a%22b"', "pay 1.xml", "Zürich", "q(1)", '"=?utf-8?B?YQ==?="', '"a"b"',
                                    "a; filename=b")),
                     multipart([good, ("Batch-Id: long\r\nContent-Length: 1", b"22")]),
                     multipart([good, ("Batch-Id: a\r\nBatch-Id: b", b"")]),
                     multipart([good, ("Batch-Id: a\r\nAfter: good", b"")]),
                     multipart([good, ("Batch-Id: a\r\nContent-MD5: AAAAAAAAAAAAAAAAAAAAAA==", b"")])):
            self.assertEqual(self.a.post(body).outcome, "400 bad_request", body)
        self.assertEqual(self.a.curl("POST", "/v1/outbox/bank-b", "--data", "plain").outcome, "400 bad_request")
        large = multipart([good, ("Batch-Id: large", bytes(4 * MIB))])
        self.assertEqual(self.a.post(large).outcome, "413 too_large")
        self.assertEqual(self.a.post(large, "-H", "Transfer-Encoding: chunked").outcome, "413 too_large")
        self.assertEqual(self.a.post(multipart([(f"Batch-Id: {i}", b"") for i in range(1001)])).outcome,
                         "413 too_large")
        with self.begin_post(len(whole)) as connection:
            connection.sendall(whole[:-1])
            connection.shutdown(socket.SHUT_WR)
            connection.recv(1)
        self.assertEqual(self.a.post(whole, "-H", "Transfer-Encoding: chunked").status, 200)
        self.assertEqual(self.sent_ids(), ["good", "last"])

    def begin_post(self, length: int) -> socket.socket:
        address = urlsplit(self.a.api)
        connection = socket.create_connection((address.hostname, address.port), timeout=PATIENCE_S)
        connection.sendall(f"POST /v1/outbox/bank-b HTTP/1.1\r\nAuthorization: Bearer {self.a.token}\r\n"
                           f"Content-Type: multipart/mixed; boundary=frontier\r\n"
                           f"Content-Length: {length}\r\n\r\n".encode())
        return connection

    def test_after_waits_for_a_batch_of_an_unfinished_request(self) -> None:
        body = multipart([("Batch-Id: first", b"1")])
        with self.begin_post(len(body)) as slow, ThreadPoolExecutor(1) as pool:
            slow.sendall(body[:-1])
            second = pool.submit(self.a.put, "second", b"2", "-H", "After: first")
            self.assertFalse(wait([second], timeout=2).done)
            slow.sendall(body[-1:])
            self.assertEqual(second.result().json["seq"], 2)
        self.assertEqual(self.a.post(multipart([("Batch-Id: third", b"3")]), "-H", "After: none").status, 412)

    def test_a_part_may_have_tabs_and_call_its_bytes_8bit(self) -> None:
        head = 'Content-Disposition: form-data;\tfilename="pay"\r\nContent-Transfer-Encoding: 8bit'
        self.assertEqual(self.a.post(multipart([(head, b"\xff")])).status, 200)
        self.assertEqual(self.sent_ids(), ["pay"])

    def test_the_first_batch_checks_the_previous_chain_too(self) -> None:
        self.send("first", b"1")
        start = self.b.curl("GET", "/v1/inbox/bank-a/collected").json["chain"]
        for chain, outcome in ((start, "200"), ("0" * 64, "200"), ("1" * 64, "409 forked")):
            self.assertEqual(self.b.read(1, "-H", f"Previous-Chain: {chain}").outcome, outcome)

    def test_a_repeat_takes_no_new_batch_into_a_session_that_has_lapsed(self) -> None:
        self.send("early", b"1")
        operator = Operator(self.lab, self.folder())
        operator.network.sessions = [("bank-b", "bank-a", 1, 1)]
        operator.sign()
        self.lab.fault("kill", "coordinator")
        reconfigure(self.lab, "relay-1", "map_file", f'map_file = "{operator.map}" #')
        eventually(lambda: "new terms" in str(self.a.session()["problem"]), "it had heard of the map")
        answer = self.a.post(multipart([("Batch-Id: early", b"1"), ("Batch-Id: new", b"2")]))
        self.assertEqual(statuses(answer), [207, 200, 503])

    def keep_a_collected_copy(self) -> None:
        self.a.restart_with(max_spool_bytes=1_000_000)
        eventually(lambda: self.a.put("kept", bytes(600_000)).status == 200, "it was delivered")
        self.assertEqual(self.b.collect(1).status, 204)
        eventually(lambda: self.a.curl("GET", "/v1/outbox/bank-b").json["collected_through"] == 1, "it had heard")

    def test_no_collected_copy_gives_way_to_a_batch_that_cannot_be_sent(self) -> None:
        self.keep_a_collected_copy()
        self.assertEqual(self.a.put("refused", bytes(600_000), "-H", "Peer-Keys: 00").outcome, "409 session_closing")
        self.assertEqual(self.a.session()["spool_bytes"], 600_000)

    def test_no_collected_copy_gives_way_to_a_refused_request_for_many_batches(self) -> None:
        self.keep_a_collected_copy()
        body = multipart([("Batch-Id: refused", bytes(600_000))])
        self.assertEqual(self.a.post(body, "-H", "Peer-Keys: 00").outcome, "409 session_closing")
        self.assertEqual(self.a.session()["spool_bytes"], 600_000, "the copy is gone")

    def test_silent_clients_hold_up_no_other_and_lose_nothing(self) -> None:
        contents = [random.Random(number).randbytes(3 * MIB) for number in range(10)]
        bodies = [multipart([(f"Batch-Id: slow-{number}", content)]) for number, content in enumerate(contents)]
        connections = [self.enterContext(self.begin_post(len(body))) for body in bodies]
        for connection, body in zip(connections, bodies):
            connection.sendall(body[:-1])
        self.assertEqual(self.a.post(multipart([("Batch-Id: quick", bytes(3 * MIB))])).status, 200)
        for seq, (connection, body, content) in enumerate(zip(connections, bodies, contents), 2):
            connection.sendall(body[-1:])
            self.assertEqual(connection.recv(12), b"HTTP/1.1 200")
            self.assertTrue(self.b.read(seq).body == content)


if __name__ == "__main__":
    unittest.main()
