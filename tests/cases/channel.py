"""One gateway's end of a channel, as a bank's program uses it."""

import json
import os
import time
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlencode

from fixture import PATIENCE_S, Answer, Api
from waiting import awaited, written

Headers = Mapping[str, str]
PAYMENT = b"<Pay/>"
# What a mesh that is starting, or short of processor time, may answer for a while.
PASSING = (422, 503, 504)


def expiring_at(moment: float) -> dict[str, str]:
    return {"Batch-Expires": written(moment)}


def expiring_in(seconds: float) -> dict[str, str]:
    return expiring_at(time.time() + seconds)


def insist(request: Callable[[], Answer], *wanted: int, passing: tuple[int, ...] = PASSING) -> Answer:
    """Repeats the request while its status is a passing one. It must then be a wanted one, if any is named."""
    deadline = time.monotonic() + PATIENCE_S
    while (answer := request()).status in passing:
        assert time.monotonic() < deadline, f"the answer stayed {answer.status}: {answer.body[:500]!r}"
        time.sleep(0.1)
    assert not wanted or answer.status in wanted, f"the gateway answered {answer.status}: {answer.body[:500]!r}"
    return answer


@dataclass
class Channel:
    api: Api
    peer: str
    name: str = ""

    def request(self, method: str, path: str, body: bytes | None = None, headers: Headers | None = None,
                **query: object) -> Answer:
        named = {"channel": self.name} if self.name else {}
        return self.api.request(method, f"/v1/{path}?{urlencode(query | named)}", body, headers)

    def put(self, batch: str, body: bytes = PAYMENT, headers: Headers | None = None, **query: object) -> Answer:
        query.setdefault("wait", 0)
        return self.request("PUT", f"outbox/{self.peer}/{batch}", body, headers, **query)

    def submit(self, batch: str, body: bytes = PAYMENT, headers: Headers | None = None) -> Answer:
        """Returns once the gateway has accepted it."""
        return insist(lambda: self.put(batch, body, headers), 200, 202, 410)

    def submit_many(self, parts: Iterable[tuple[str, bytes, Headers]], headers: Headers | None = None) -> None:
        """In one request. Each part is an id, its bytes and its own headers."""
        boundary, body = os.urandom(16).hex(), bytearray()
        for batch, content, own in parts:
            head = "".join(f"{name}: {value}\r\n" for name, value in {"Batch-Id": batch, **own}.items())
            body += f"--{boundary}\r\n{head}\r\n".encode() + content + b"\r\n"
        body += f"--{boundary}--\r\n".encode()
        common = {"Content-Type": f"multipart/mixed; boundary={boundary}", **(headers or {})}
        insist(lambda: self.request("POST", f"outbox/{self.peer}", bytes(body), common, wait=0), 200, 202, 207)

    def decide(self, batch: str, body: bytes = PAYMENT, headers: Headers | None = None, **query: object) -> Answer:
        """Submits it until it has an outcome, or is refused for good."""
        return insist(lambda: self.put(batch, body, headers, wait=5, **query), passing=(202, *PASSING))

    def deliver(self, batch: str, body: bytes = PAYMENT, headers: Headers | None = None) -> Any:
        """Gives the receipt."""
        return insist(lambda: self.decide(batch, body, headers), 200).json()

    def look_up(self, batch: str, wait: float = 0) -> Answer:
        return self.request("GET", f"outbox/{self.peer}/{batch}", wait=wait)

    def outcome(self, batch: str) -> Answer:
        return insist(lambda: self.look_up(batch, wait=5), 200, 410, passing=(202, *PASSING))

    def withdraw(self, batch: str, wait: float = 0) -> Answer:
        return self.request("DELETE", f"outbox/{self.peer}/{batch}", wait=wait)

    def own_receipt(self, seq: int) -> Answer:
        """The receiver's copy, of a batch from the peer."""
        return self.request("GET", f"inbox/{self.peer}/{seq}/receipt")

    def collect(self, receipt: Any) -> None:
        """The peer's batches, through the one with that receipt."""
        body = json.dumps({"through": receipt["seq"], "chain": receipt["chain"]}).encode()
        insist(lambda: self.request("POST", f"inbox/{self.peer}/collected", body), 204)

    def state(self) -> str:
        return str(self.api.session(self.peer)["state"])

    def await_state(self, state: str) -> None:
        awaited(lambda: self.state() == state, f"the session to {self.peer} was {state}")

    def await_comparison(self) -> None:
        """Returns once this gateway and the peer have compared their chains, both ways."""
        for box in ("outbox", "inbox"):
            insist(lambda: self.request("GET", f"{box}/{self.peer}"), 200, 404)
