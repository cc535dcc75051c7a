"""Submits and reads many batches at once, with Python's own library. docs/banks/api.md describes the requests."""

import http.client
import json
import secrets
from collections.abc import Iterable
from typing import Any
from urllib.parse import quote, urlsplit

Part = tuple[dict[str, str], bytes]
#: Beyond a request's own wait. A machine that loses its power closes no connection.
PATIENCE_S = 30.0


class Gateway:
    """One connection, for one thread. After an error, repeat the call: none of them can double a batch."""

    def __init__(self, url: str, token: str, peer: str) -> None:
        kind = http.client.HTTPSConnection if url.startswith("https:") else http.client.HTTPConnection
        self._connection = kind(urlsplit(url).netloc)
        self._token, self._peer = token, quote(peer, safe="")

    def close(self) -> None:
        self._connection.close()

    def _call(self, method: str, target: str, body: bytes | None, headers: dict[str, str],
              wait: float = 0) -> tuple[Any, bytes]:
        self._connection.timeout = wait + PATIENCE_S
        if self._connection.sock:
            self._connection.sock.settimeout(self._connection.timeout)
        try:
            self._connection.request(method, target, body, {"Authorization": f"Bearer {self._token}", **headers})
            answer = self._connection.getresponse()
            content = answer.read()
        except BaseException:
            # The next call opens another. This one would refuse every further request.
            self._connection.close()
            raise
        if answer.status not in (200, 202, 204):
            try:
                refusal = json.loads(content)
            except ValueError:  # A proxy has answered for the gateway.
                refusal = {"error": f"http_{answer.status}", "message": answer.reason}
            raise RuntimeError(answer.status, refusal)
        return answer.headers, content

    def submit(self, batches: Iterable[tuple[str, bytes]], wait: float = 60) -> Any:
        """Takes ids with their bytes, and gives their verdicts. It raises unless all were accepted."""
        boundary = secrets.token_hex(16)
        pieces = []
        for name, content in batches:
            head = f"\r\n--{boundary}\r\nBatch-Id: {quote(name, safe='')}\r\nContent-Length: {len(content)}\r\n\r\n"
            pieces += [head.encode(), content]
        pieces.append(f"\r\n--{boundary}--\r\n".encode())
        _, answer = self._call("POST", f"/v1/outbox/{self._peer}?wait={wait}", b"".join(pieces),
                               {"Content-Type": f"multipart/mixed; boundary={boundary}"}, wait)
        return json.loads(answer)["batches"]

    def receipts(self, after: int, wait: float = 60) -> Any:
        _, answer = self._call("GET", f"/v1/receipts/{self._peer}?after={after}&wait={wait}", None, {}, wait)
        return json.loads(answer)["receipts"]

    def read(self, seq: int, previous_chain: str = "", wait: float = 60) -> list[Part]:
        """Gives the headers and bytes of that batch and of those that follow it, or none if it has not come."""
        headers, body = self._call("GET", f"/v1/inbox/{self._peer}/{seq}/onward?wait={wait}", None,
                                   {"Previous-Chain": previous_chain} if previous_chain else {}, wait)
        # The module email can parse this too, but slowly.
        opening = f"\r\n--{headers.get_boundary()}\r\n".encode()
        parts, at = [], 0
        while body.startswith(opening, at):
            end = body.index(b"\r\n\r\n", at)
            fields = dict(line.split(": ", 1) for line in body[at + len(opening):end].decode().split("\r\n"))
            at = end + 4 + int(fields["Content-Length"])
            parts.append((fields, body[end + 4:at]))
        return parts

    def collect(self, through: int, chain: str) -> None:
        self.inbox("POST", "collected", {"through": through, "chain": chain})

    def inbox(self, method: str, item: str, body: object = None) -> Any:
        """A request about the inbox's `collected` or `lease`."""
        content = None if body is None else json.dumps(body).encode()
        _, answer = self._call(method, f"/v1/inbox/{self._peer}/{item}", content, {})
        return json.loads(answer) if answer else None
