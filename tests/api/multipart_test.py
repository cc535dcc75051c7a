"""A body gives the parts that Python's `email` finds in it, or else 400 and no batch."""

import email
import hashlib
import http.client
import json
import random
import unittest
from typing import Any
from urllib.parse import urlsplit

from banks import TwoBanks
from fixture import PATIENCE_S

# With a colon, so that it could pass for a header.
CONTENT_TYPE = 'multipart/mixed; boundary="cut:here"'
BOUNDARY = b"--cut:here"
CRLF = b"\r\n"
CONTENTS = (b"", b"", b"pay", CRLF, b"\r", b"\n", b"--", b"\r\n--cut:her", b"x" + BOUNDARY + CRLF, b"\0\xff")
STRAYS = (CRLF, b"\r", b"\n", b" ", b"-", b"--", b"\xef\xbb\xbf", BOUNDARY)


def sound_body(draw: random.Random, name: str) -> list[bytes]:
    """In the pieces of RFC 2046's grammar."""
    pieces: list[bytes] = draw.choice([[], [], [CRLF], [b"preamble", CRLF]])
    for number in range(draw.randint(1, 3)):
        content = draw.choice(CONTENTS)
        pieces += [BOUNDARY, draw.choice((b"", b" \t")), CRLF, f"Batch-Id: {name}.{number}".encode(), CRLF]
        if draw.random() < 0.25:
            pieces += [b"Content-Length: %d" % len(content), CRLF]
        if content or draw.random() < 0.5:
            pieces += [CRLF, content]
        pieces.append(CRLF)
    return [*pieces, BOUNDARY, b"--", draw.choice((b"", CRLF))]


def standard_parts(body: bytes) -> list[tuple[str, str]]:
    message = email.message_from_bytes(f"Content-Type: {CONTENT_TYPE}\r\n\r\n".encode() + body)
    parts: Any = message.get_payload() if not message.defects else []
    return [(dict(part.raw_items()).get("Batch-Id", "").encode(errors="surrogateescape").strip().decode(),
             hashlib.sha256(part.get_payload(decode=True)).hexdigest()) for part in parts]


class MultipartTest(TwoBanks):
    def setUp(self) -> None:
        super().setUp()
        self.connection = http.client.HTTPConnection(urlsplit(self.a.api).netloc, timeout=PATIENCE_S)
        self.addCleanup(self.connection.close)

    def accepted_parts(self, body: bytes) -> list[tuple[str, str]]:
        self.connection.request("POST", "/v1/outbox/bank-b?wait=0", body,
                                {"Authorization": f"Bearer {self.a.token}", "Content-Type": CONTENT_TYPE})
        answer = self.connection.getresponse()
        verdicts = json.load(answer).get("batches", [])
        self.assertIn(answer.status, (200, 202, 400), body)
        return [(verdict["id"], verdict.get("receipt", verdict)["sha256"]) for verdict in verdicts]

    def test_sound_and_spoiled_bodies(self) -> None:
        draw = random.Random(1)
        batches = 0
        for number in range(800):
            pieces = sound_body(draw, str(number))
            faults = number % 4
            for _ in range(faults):
                place = draw.randrange(len(pieces))
                pieces[place:place + draw.randrange(2)] = [draw.choice((b"", *STRAYS))]
            body = b"".join(pieces)
            parts = self.accepted_parts(body)
            if parts or not faults:
                self.assertEqual(parts, standard_parts(body), body)
            batches += len(parts)
        self.assertEqual(self.send("last", b"")["seq"], batches + 1)

    def test_a_body_that_is_cut_at_any_point_has_no_effect(self) -> None:
        draw = random.Random(2)
        for number in range(10):
            body = b"".join(sound_body(draw, str(number))).removesuffix(CRLF)
            for length in range(len(body)):
                self.assertEqual(self.accepted_parts(body[:length]), [], body[:length])
        self.assertEqual(self.send("first", b"")["seq"], 1)


if __name__ == "__main__":
    unittest.main()
