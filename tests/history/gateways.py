"""The banks' HTTP requests. Each is recorded with its answer, and none is retried here."""

import hashlib
import http.client
import json
import random
import ssl
import time
from dataclasses import dataclass
from functools import cached_property
from typing import Any
from urllib.parse import quote, unquote, urlsplit

from record import Exchange, Label, Recorder, Session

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

    @cached_property
    def label(self) -> Label:
        return Label(self.id, len(self.body), hashlib.sha256(self.body).hexdigest())


def _answer_in(response: http.client.HTTPResponse, body: bytes) -> dict[str, Any]:
    if "Batch-Id" not in response.headers:
        return dict(json.loads(body)) if body else {}
    return {"id": unquote(response.headers["Batch-Id"]), "chain": response.headers["Chain"], "bytes": len(body),
            "sha256": hashlib.sha256(body).hexdigest(), "stated_sha256": response.headers["Batch-Sha256"]}


class Gateways:
    """While a bank has a clone, its requests go to either process."""

    def __init__(self, originals: dict[str, Process], recorder: Recorder, ca_file: str | None = None) -> None:
        self.originals = originals
        self.clones: dict[str, Process] = {}
        self._recorder = recorder
        self._tls = ssl.create_default_context(cafile=ca_file)

    def put(self, session: Session, batch: Batch, wait: float, cut_short: bool = False,
            process: Process | None = None) -> Exchange:
        exchange = Exchange("put", session, batch.label, batch.after, cut_short)
        headers = {"Content-Length": str(len(batch.body))} | ({"After": quote(batch.after)} if batch.after else {})
        body = batch.body[:-1] if cut_short else batch.body
        return self._make(exchange, "PUT", self._outbox(session, batch.id, wait), body, headers, process)

    def ask(self, session: Session, label: Label, wait: float) -> Exchange:
        return self._make(Exchange("ask", session, label), "GET", self._outbox(session, label.id, wait))

    def read(self, session: Session, seq: int, wait: float = 0, previous_chain: str | None = None) -> Exchange:
        target = f"/v1/inbox/{session.sender}/{seq}?wait={wait}"
        headers = {"Previous-Chain": previous_chain} if previous_chain else {}
        return self._make(Exchange("read", session, seq=seq), "GET", target, headers=headers)

    def list(self, session: Session, after: int) -> Exchange:
        return self._make(Exchange("list", session, seq=after), "GET", f"/v1/inbox/{session.sender}?after={after}")

    def collect(self, session: Session, through: int) -> Exchange:
        body = json.dumps({"through": through}).encode()
        return self._make(Exchange("collect", session, seq=through), "POST", f"/v1/inbox/{session.sender}/collected",
                          body)

    @staticmethod
    def _outbox(session: Session, batch_id: str, wait: float) -> str:
        return f"/v1/outbox/{session.receiver}/{quote(batch_id, safe='')}?wait={wait}"

    def _connection(self, process: Process) -> http.client.HTTPConnection:
        url = urlsplit(process.api)
        if url.scheme == "https":
            return http.client.HTTPSConnection(url.netloc, timeout=TIMEOUT_S, context=self._tls)
        return http.client.HTTPConnection(url.netloc, timeout=TIMEOUT_S)

    def _make(self, exchange: Exchange, method: str, target: str, body: bytes | None = None,
              headers: dict[str, str] | None = None, process: Process | None = None) -> Exchange:
        original = self.originals[exchange.bank]
        process = process or random.choice([original, self.clones.get(exchange.bank, original)])
        connection = self._connection(process)
        exchange.process, exchange.start = process.name, time.monotonic()
        try:
            connection.request(method, target, body, {"Authorization": f"Bearer {process.token}", **(headers or {})})
            if not exchange.cut_short:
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
        return exchange
