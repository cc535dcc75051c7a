"""curl alone sends and collects, and what it sends arrives exact."""

import hashlib
import random
import socket
import unittest
from urllib.parse import quote, unquote, urlsplit

from banks import TwoBanks
from fixture import eventually

KIB = 1024
# Where the code changes course: hashing in line, a stored chunk, a piece of an upload, and generations.
BOUNDARIES = [KIB, 16 * KIB, 64 * KIB, 256 * KIB, 512 * KIB, 1024 * KIB, 2048 * KIB, 4096 * KIB]


class BatchesTest(TwoBanks):
    def test_every_size_arrives_exact_and_in_order(self) -> None:
        sizes = [0, 1, *(boundary + step for boundary in BOUNDARIES for step in (-1, 0, 1)), 70 * 1024 * KIB]
        chain: list[str] = []
        for seq, size in enumerate(sizes, 1):
            body = random.Random(size).randbytes(size)
            receipt = self.send(f"size-{size}", body)
            self.assertEqual((receipt["seq"], receipt["bytes"], receipt["sha256"]),
                             (seq, size, hashlib.sha256(body).hexdigest()))
            batch = self.b.read(seq, *chain)
            self.assertTrue(batch.body == body, f"{size} bytes")
            self.assertEqual((batch.headers["batch-id"], batch.headers["chain"]), (f"size-{size}", receipt["chain"]))
            chain = ["--header", f"Previous-Chain: {receipt['chain']}"]

        self.assertEqual(self.b.read(len(sizes) + 1, wait=0).status, 204)
        page = self.b.curl("GET", "/v1/inbox/bank-a?after=2").json
        self.assertEqual([batch["bytes"] for batch in page["batches"]], sizes[2:])
        self.assertEqual(self.b.collect(len(sizes)).status, 204)

    def test_a_batch_of_unknown_length_or_one_that_compresses_arrives_exact(self) -> None:
        bodies = [b"", random.Random(1).randbytes(512 * KIB), b"<Amt Ccy='EUR'>12.50</Amt>" * 100_000]
        for seq, body in enumerate(bodies, 1):
            self.assertEqual(self.a.pipe(f"piped-{seq}", body).status, 200)
            self.assertTrue(self.b.read(seq).body == body)

    def test_acknowledged_batches_outlive_kill_9_of_either_gateway(self) -> None:
        bodies = [random.Random(seed).randbytes(700_000) for seed in range(4)]
        for seq, (body, victim) in enumerate(zip(bodies, [self.a, self.b] * 2), 1):
            receipt = self.send(f"batch-{seq}", body)
            victim.kill()
            victim.start()
            self.assertTrue(self.b.read(seq).body == body)
            self.await_session()
            again = self.send(f"batch-{seq}", body)
            self.assertEqual((again["seq"], again["chain"]), (seq, receipt["chain"]))

        def has_nothing_newer() -> bool:
            answer = self.b.read(len(bodies) + 1, wait=0)
            if answer.status != 204:
                self.assertEqual(answer.outcome, "503 catching_up")
            return answer.status == 204

        eventually(has_nothing_newer, "the receiver caught up")

    def test_a_pending_batch_outlives_kill_9_of_both(self) -> None:
        self.b.kill()
        self.assertEqual(self.a.put("held", b"bytes", wait=0).status, 202)
        self.await_session("peer_down")
        self.assertEqual(self.a.curl("GET", self.a.outbox("held")).json["state"], "peer_down")
        self.a.kill()
        self.a.start()
        self.b.start()
        self.assertEqual(self.a.curl("GET", self.a.outbox("held") + "?wait=100").json["seq"], 1)
        self.assertEqual(self.b.read(1).body, b"bytes")

    def test_an_upload_cut_short_is_never_delivered(self) -> None:
        part = bytes(1500 * KIB)
        address = urlsplit(self.a.api)
        for framing, body in [(f"Content-Length: {len(part) + 1}", part),
                              ("Transfer-Encoding: chunked", b"%x\r\n%s\r\n" % (len(part), part))]:
            with socket.create_connection((address.hostname, address.port or 0)) as connection:
                connection.sendall(f"PUT /v1/outbox/bank-b/cut HTTP/1.1\r\nHost: {address.netloc}\r\n{framing}\r\n"
                                   f"Authorization: Bearer {self.a.token}\r\n\r\n".encode() + body)
                connection.shutdown(socket.SHUT_WR)
                self.assertNotIn(b" 20", connection.recv(12))
        self.assertEqual(self.a.curl("GET", self.a.outbox("cut")).outcome, "404 unknown_batch")
        self.assertEqual(self.send("cut", b"other bytes")["seq"], 1)
        self.assertEqual(self.b.read(1).body, b"other bytes")

    def test_a_hostile_id_stays_text(self) -> None:
        ids = ["../../etc/passwd", "a/b?c=d#e", '"},{"x":"\\', "<script>alert(1)</script>", " Set-Cookie: a=b ",
               "%0d%0a", "100%", "{0}{x}%s%n", "Überweisung-€-支払", "collected", "x" * 255]
        after: list[str] = []
        for seq, batch_id in enumerate(ids, 1):
            self.assertEqual(self.send(batch_id, b"bytes", *after)["id"], batch_id)
            batch = self.b.read(seq)
            self.assertEqual(unquote(batch.headers["batch-id"]), batch_id)
            self.assertNotIn("set-cookie", batch.headers)
            after = ["--header", f"After: {quote(batch_id)}"]
        self.assertEqual([batch["id"] for batch in self.b.curl("GET", "/v1/inbox/bank-a").json["batches"]], ids)


if __name__ == "__main__":
    unittest.main()
