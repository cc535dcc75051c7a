"""The banks' HTTP requests. Each is recorded with its answer, and none is retried here.

The caller gets a stopped batch's proof as it would a receipt, and so steps over that number."""

import hashlib
import http.client
import json
import random
import ssl
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, Literal
from urllib.parse import quote, unquote, urlsplit

from record import Exchange, Flaw, Kind, Label, Recorder, Session

TIMEOUT_S = 10


@dataclass
class Process:
    name: str
    api: str
    token: str


@dataclass
class Batch:
    id: str
    body: bytes
    after: str | None = None
    name: str | None = None
    properties: dict[str, str] = field(default_factory=dict)
    expires_at: str | None = None
    releases: Literal["", "mixed", "upgraded"] = ""

    @cached_property
    def label(self) -> Label:
        return Label(self.id, len(self.body), hashlib.sha256(self.body).hexdigest(), self.name)


def _answer_in(response: http.client.HTTPResponse, body: bytes) -> dict[str, Any]:
    if "Batch-Id" not in response.headers or response.status != 200:
        return dict(json.loads(body)) if body else {}
    name = response.headers["Batch-Name"]
    properties = [each.split("=", 1) for each in response.headers.get("Batch-Properties", "").split(",") if each]
    return {"id": unquote(response.headers["Batch-Id"]), "chain": response.headers["Chain"], "bytes": len(body),
            "sha256": hashlib.sha256(body).hexdigest(), "stated_sha256": response.headers["Batch-Sha256"],
            "name": name and unquote(name), "accepted_at": response.headers["Batch-Accepted-At"],
            "properties": {key: unquote(value) for key, value in properties},
            "expires_at": response.headers["Batch-Expires"]}


def _held_back(body: bytes, hold: Callable[[], object]) -> Iterator[bytes]:
    yield body[:-1]
    hold()
    yield body[-1:]


class Gateways:
    """A request goes to any of its bank's processes: its gateway or members, and a clone while it has one."""

    def __init__(self, originals: dict[str, list[Process]], recorder: Recorder, ca_file: str | None = None) -> None:
        self.originals = originals
        self.clones: dict[str, Process] = {}
        self._recorder = recorder
        self._tls = ssl.create_default_context(cafile=ca_file)

    def put(self, session: Session, batch: Batch, wait: float, flaw: Flaw = "", process: Process | None = None,
            hold: Callable[[], object] | None = None) -> Exchange:
        """The last byte is sent only once `hold` has returned."""
        exchange = Exchange("put", session, batch.label, batch.after, flaw, properties=batch.properties,
                            expires_at=batch.expires_at, releases=batch.releases)
        texts = {"Content-Length": str(len(batch.body)), "After": batch.after, "Batch-Name": batch.name,
                 "Batch-Sha256": "0" * 64 if flaw == "wrong_hash" else None}
        headers = {header: quote(text) for header, text in texts.items() if text}
        if batch.properties:
            headers["Batch-Properties"] = ",".join(f"{key}={quote(value)}" for key, value in batch.properties.items())
        if batch.expires_at:
            headers["Batch-Expires"] = batch.expires_at
        body = batch.body[:-1] if flaw == "cut_short" else batch.body
        target = self._outbox(session, batch.id, wait) + ("&partNumber=1" if flaw == "unknown_parameter" else "")
        return self._make(exchange, "PUT", target, _held_back(body, hold) if hold else body, headers, process)

    def ask(self, session: Session, label: Label, wait: float, process: Process | None = None) -> Exchange:
        return self._make(Exchange("ask", session, label), "GET", self._outbox(session, label.id, wait),
                          process=process)

    def withdraw(self, session: Session, label: Label, wait: float) -> Exchange:
        exchange = Exchange("ask", session, label, withdraws=True)
        return self._make(exchange, "DELETE", self._outbox(session, label.id, wait))

    def outbox(self, session: Session, after: int) -> Exchange:
        target = f"/v1/outbox/{session.receiver}?after={after}"
        return self._make(Exchange("outbox", session, seq=after), "GET", target)

    def proof(self, session: Session, seq: int) -> Exchange:
        return self._make(Exchange("proof", session, seq=seq), "GET", f"/v1/inbox/{session.sender}/{seq}/receipt")

    def read(self, session: Session, seq: int, wait: float = 0, previous_chain: str | None = None) -> Exchange:
        target = f"/v1/inbox/{session.sender}/{seq}?wait={wait}"
        headers = {"Previous-Chain": previous_chain} if previous_chain else {}
        return self._make(Exchange("read", session, seq=seq), "GET", target, headers=headers)

    def list(self, session: Session, after: int, process: Process | None = None) -> Exchange:
        target = f"/v1/inbox/{session.sender}?after={after}"
        return self._make(Exchange("list", session, seq=after), "GET", target, process=process)

    def collect(self, session: Session, through: int, chain: str, flaw: Flaw = "",
                holder: tuple[str, int] = ("", 0)) -> Exchange:
        exchange = Exchange("collect", session, flaw=flaw, seq=through, collector=holder[0], lease=holder[1])
        body: dict[str, object] = {"through": through} | ({} if flaw == "no_chain" else {"chain": chain})
        body |= {"collector": exchange.collector, "lease": exchange.lease} if exchange.lease else {}
        return self._make(exchange, "POST", f"/v1/inbox/{session.sender}/collected", json.dumps(body).encode())

    def take(self, session: Session, collector: str, seconds: int, after: int) -> Exchange:
        body = json.dumps({"collector": collector, "seconds": seconds, "through": 0, "after": after}).encode()
        exchange = Exchange("take", session, collector=collector)
        return self._make(exchange, "POST", f"/v1/inbox/{session.sender}/lease", body)

    def lease(self, session: Session, kind: Literal["claim", "release"], collector: str, lease: int,
              through: int) -> Exchange:
        body = json.dumps({"collector": collector, "lease": lease, "through": through, "release": kind == "release"})
        exchange = Exchange(kind, session, seq=through, collector=collector, lease=lease)
        return self._make(exchange, "POST", f"/v1/inbox/{session.sender}/lease/renew", body.encode())

    def state(self, session: Session, kind: Kind) -> Exchange:
        peer = session.receiver if kind == "sent" else session.sender
        return self._make(Exchange(kind, session), "POST", f"/v1/statements/{peer}/{kind}", b"{}")

    @staticmethod
    def _outbox(session: Session, batch_id: str, wait: float) -> str:
        return f"/v1/outbox/{session.receiver}/{quote(batch_id, safe='')}?wait={wait}"

    def _connection(self, process: Process) -> http.client.HTTPConnection:
        url = urlsplit(process.api)
        if url.scheme == "https":
            return http.client.HTTPSConnection(url.netloc, timeout=TIMEOUT_S, context=self._tls)
        return http.client.HTTPConnection(url.netloc, timeout=TIMEOUT_S)

    def _make(self, exchange: Exchange, method: str, target: str, body: bytes | Iterable[bytes] | None = None,
              headers: dict[str, str] | None = None, process: Process | None = None) -> Exchange:
        if exchange.session.channel:
            target += f"{'&' if '?' in target else '?'}channel={exchange.session.channel}"
        clone = self.clones.get(exchange.bank)
        process = process or random.choice(self.originals[exchange.bank] + ([clone] if clone else []))
        token = process.token[::-1] if exchange.flaw == "wrong_token" else process.token
        connection = self._connection(process)
        exchange.process, exchange.start = process.name, time.monotonic()
        exchange.unix_start = time.time()
        try:
            connection.request(method, target, body, {"Authorization": f"Bearer {token}", **(headers or {})})
            if exchange.flaw != "cut_short":
                response = connection.getresponse()
                # The parser takes a connection that closes within the headers for their end.
                if response.length is not None or response.chunked:
                    exchange.answer, exchange.status = _answer_in(response, response.read()), response.status
        except (OSError, http.client.HTTPException) as error:
            exchange.answer = {"failure": repr(error)}
        finally:
            connection.close()
        exchange.end = time.monotonic()
        self._recorder.add(exchange)
        return exchange.plain()
