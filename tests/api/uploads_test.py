"""A receipt is for exactly the file, however it is sent, and no upload holds up another."""

import base64
import hashlib
import random
import socket
import unittest
from urllib.parse import urlsplit

from banks import TwoBanks

BODY = random.Random(1).randbytes(1_300_000)


def digest(algorithm: str, body: bytes) -> str:
    return base64.b64encode(hashlib.new(algorithm, body).digest()).decode()


def digest_headers(body: bytes) -> list[str]:
    return [f"Batch-Sha256: {hashlib.sha256(body).hexdigest().upper()}", f"Content-MD5: {digest('md5', body)}",
            f"Content-Digest: sha-256=:{digest('sha256', body)}:", f"Digest: SHA={digest('sha1', body)}",
            f"Repr-Digest: sha-256=:{digest('sha256', BODY)}:, sha-512=:{digest('sha512', body)}:"]


class UploadsTest(TwoBanks):
    def begin(self, batch_id: str, framing: str) -> socket.socket:
        address = urlsplit(self.a.api)
        connection = self.enterContext(socket.create_connection((address.hostname, address.port or 0)))
        connection.sendall(f"PUT {self.a.outbox(batch_id)} HTTP/1.1\r\nHost: {address.netloc}\r\n{framing}\r\n"
                           f"Authorization: Bearer {self.a.token}\r\n\r\n".encode())
        return connection

    def test_what_would_change_the_meaning_is_refused_and_leaves_the_id_free(self) -> None:
        for header in ["Content-Range: bytes 5-1300004/1300005", "Content-Encoding: gzip", "Upload-Offset: 5",
                       "Content-Transfer-Encoding: base64", "Content-Type: multipart/form-data; boundary=x",
                       "If-None-Match: *", "X-HTTP-Method-Override: GET", "Trailer: Content-Digest", "Batch-Id: y",
                       "Content-Digest: crc32c=:AAAAAA==:", "Content-MD5: ?", "X-Amz-Checksum-Sha256: AAAA",
                       "Previous-Chain: " + "0" * 64, *digest_headers(b"other bytes")]:
            self.assertEqual(self.a.put("x", BODY, "--header", header).outcome, "400 bad_request", header)
        self.assertEqual(self.a.put("x", BODY, "-H", "After: x", "-H", "After: y").outcome, "400 bad_request")
        for query in ("after=y", "Wait=0", "wait=0&wait=1", "partNumber=2"):
            self.assertEqual(self.a.curl("PUT", f"{self.a.outbox('x')}?{query}", "-d", "").outcome, "400 bad_request")
        with_trailer = self.begin("x", "Transfer-Encoding: chunked")
        with_trailer.sendall(b"1\r\nx\r\n0\r\nContent-MD5: AAAA\r\n\r\n")
        self.assertEqual(with_trailer.recv(12), b"HTTP/1.1 400")

        self.assertEqual(self.send("x", BODY, "--header", "Content-Encoding: identity")["seq"], 1)
        for body in ('{"through": 1, "chain": "%s", "dry_run": true}' % ("0" * 64), '{"Through": 1}'):
            self.assertEqual(self.b.curl("POST", "/v1/inbox/bank-a/collected", "-d", body).outcome, "400 bad_request")

    def test_true_digests_are_accepted(self) -> None:
        for number, header in enumerate(digest_headers(BODY)):
            self.assertEqual(self.send(f"x{number}", BODY, "--header", header)["bytes"], len(BODY))

    def test_a_sha256_that_follows_the_bytes_is_checked_and_is_no_part_of_the_batch(self) -> None:
        def put(name: str, body: bytes, *options: str) -> str:
            (self.files / "body").write_bytes(body)
            target = f"{self.a.outbox(name)}?body=with-sha256"
            return self.a.curl("PUT", target, "-T", str(self.files / "body"), *options).outcome

        whole = BODY + hashlib.sha256(BODY).digest()
        for body in (BODY, b"!" + whole[1:], whole[:-1], whole[-31:]):
            self.assertEqual(put("x", body), "400 bad_request")
        for header in ("Transfer-Encoding: chunked", f"Batch-Sha256: {hashlib.sha256(BODY).hexdigest()}"):
            self.assertEqual(put("x", whole, "--header", header), "400 bad_request")
        # The last two put the end of one of the gateway's reads before the digest, and within it.
        bodies = [BODY, b"", b"1", BODY[:1 << 20], BODY[:(1 << 20) - 5]]
        for number, body in enumerate(bodies * 2):
            self.assertEqual(put(f"x{number % len(bodies)}", body + hashlib.sha256(body).digest()), "200")
        arrived = self.b.curl("GET", "/v1/inbox/bank-a").json["batches"]
        self.assertEqual([batch["sha256"] for batch in arrived], [hashlib.sha256(body).hexdigest() for body in bodies])

    def test_stalled_uploads_hold_up_no_other_and_arrive_exact_once_they_go_on(self) -> None:
        # Together they leave several times more unfinished than the gateway keeps in memory.
        body = BODY[:400_000]
        stalled = [self.begin(f"slow-{number}", f"Content-Length: {len(body)}") for number in range(120)]
        for start, end in ((0, 10), (10, 250_000), (250_000, 250_001), (250_001, 390_000)):
            for connection in stalled:
                connection.sendall(body[start:end])
            self.send(f"passing-{start}", BODY)
        for connection in stalled:
            connection.sendall(body[390_000:])
        for connection in stalled:
            self.assertEqual(connection.recv(12), b"HTTP/1.1 200")
        arrived = self.b.curl("GET", "/v1/inbox/bank-a?after=4").json["batches"]
        self.assertEqual([batch["sha256"] for batch in arrived], [hashlib.sha256(body).hexdigest()] * len(stalled))


if __name__ == "__main__":
    unittest.main()
