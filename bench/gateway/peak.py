#!/usr/bin/env python3
"""Loads a running test mesh with small batches between a hub and some peers, and times each pause in their receipts.

Each session has one client, which submits a request of many batches as soon as the last has its receipts, and one that
collects. A client leaves a member that fails, or that does not answer `/readyz` within 0.5 s. You apply the faults.
It prints a line of JSON, and exits with 1 if an inbox does not end at the last batch that had a receipt."""

import argparse
import http.client
import json
import os
import socket
import ssl
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count, pairwise
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

SILENT_S, ASK_EVERY_S, PATIENCE_S = 0.5, 0.2, 120
LEAST_PAUSE_S = 0.8
BOUNDARY = "b" + os.urandom(12).hex()


class Bank:
    """Its gateway, or whichever of its members is ready."""

    def __init__(self, nodes: list[Any], context: ssl.SSLContext) -> None:
        self._nodes, self._context = nodes, context
        self._ready = set(range(len(nodes)))
        self._calls: list[set[http.client.HTTPSConnection]] = [set() for _ in nodes]
        self._own = threading.local()
        self._turns = count()
        for member in range(len(nodes) if len(nodes) > 1 else 0):
            threading.Thread(target=self._watch, args=(member,), daemon=True).start()

    def _connect(self, member: int, timeout_s: float) -> http.client.HTTPSConnection:
        host = urlsplit(self._nodes[member]["api"]).netloc
        return http.client.HTTPSConnection(host, timeout=timeout_s, context=self._context)

    def _watch(self, member: int) -> None:
        connection = self._connect(member, SILENT_S)
        while True:
            try:
                connection.request("GET", "/readyz")
                answer = connection.getresponse()
                answer.read()
                (self._ready.add if answer.status == 200 else self._ready.discard)(member)
            except (OSError, http.client.HTTPException):
                connection.close()
                self._ready.discard(member)
                for waiting in filter(None, [call.sock for call in list(self._calls[member])]):
                    with suppress(OSError):
                        socket.socket.shutdown(waiting, socket.SHUT_RDWR)
            time.sleep(ASK_EVERY_S)

    def call(self, method: str, target: str, body: bytes = b"", content_type: str = "application/json") -> Any:
        """Repeats it until the answer is 200 or 204."""
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            if getattr(self._own, "member", None) not in self._ready:
                ready = sorted(self._ready) or [0]
                self._own.member = ready[next(self._turns) % len(ready)]
                self._own.connection = self._connect(self._own.member, SILENT_S)
            member, connection = self._own.member, self._own.connection
            self._calls[member].add(connection)
            try:
                if connection.sock is None:
                    connection.connect()
                assert connection.sock is not None
                connection.sock.settimeout(PATIENCE_S)
                connection.request(method, target, body, {"Authorization": f"Bearer {self._nodes[member]['token']}",
                                                          "Content-Type": content_type})
                answer = connection.getresponse()
                text = answer.read()
                if answer.status in (200, 204):
                    return json.loads(text or "null")
            except (OSError, http.client.HTTPException):
                connection.close()
                self._own.member = None
            finally:
                self._calls[member].discard(connection)
            time.sleep(0.05)
        raise TimeoutError(f"{method} {target}")


def play(banks: dict[str, Bank], sender: str, receiver: str, options: argparse.Namespace) -> tuple[list[float], bool]:
    """The Unix times of its requests' receipts, and whether the inbox ends with the last."""
    times, end, payload = [time.time()], time.time() + options.seconds, os.urandom(options.bytes)
    last: dict[str, Any] = {}

    def collect() -> None:
        # The list is empty if that batch was collected before, and its bytes have gone.
        for entry in banks[receiver].call("GET", f"/v1/inbox/{sender}?after={last['seq'] - 1}")["batches"][:1]:
            through = json.dumps({"through": entry["seq"], "chain": entry["chain"]}).encode()
            banks[receiver].call("POST", f"/v1/inbox/{sender}/collected", through)

    def collect_until_the_end() -> None:
        while time.time() < end:
            time.sleep(1)
            if last:
                collect()

    with ThreadPoolExecutor(1) as pool:
        collecting = pool.submit(collect_until_the_end)
        while time.time() < end:
            parts = (f"--{BOUNDARY}\r\nBatch-Id: {len(times)}-{number}\r\n\r\n".encode() + payload + b"\r\n"
                     for number in range(options.batches))
            answer = banks[sender].call("POST", f"/v1/outbox/{receiver}?wait=30",
                                        b"".join(parts) + f"--{BOUNDARY}--\r\n".encode(),
                                        f"multipart/mixed; boundary={BOUNDARY}")
            times.append(time.time())
            last = answer["batches"][-1]["receipt"]
        collecting.result()
    collect()
    page = banks[receiver].call("GET", f"/v1/inbox/{sender}?after={last['seq']}")
    return times, last["seq"] == (len(times) - 1) * options.batches == page.get("stored_through")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("gateways", type=Path, help="the gateways.json of tests/history/deploy.py")
    parser.add_argument("hub")
    parser.add_argument("peers", nargs="+")
    parser.add_argument("--ca-file", required=True)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--batches", type=int, default=50, help="in each request (default: 50)")
    parser.add_argument("--bytes", type=int, default=3000, help="of each batch (default: 3000)")
    options = parser.parse_args()
    nodes = json.loads(options.gateways.read_text())["nodes"]
    context = ssl.create_default_context(cafile=options.ca_file)
    banks = {bank: Bank([node for name, node in nodes.items() if name.partition(".")[0] == bank], context)
             for bank in (options.hub, *options.peers)}
    sessions = [ends for peer in options.peers for ends in ((options.hub, peer), (peer, options.hub))]
    with ThreadPoolExecutor(len(sessions)) as pool:
        results = list(pool.map(lambda ends: play(banks, ends[0], ends[1], options), sessions))
    waits = sorted(after - before for times, _ in results for before, after in pairwise(times))
    print(json.dumps({
        "batches_a_second": round(len(waits) * options.batches / options.seconds),
        "p50_s": round(waits[len(waits) // 2], 3), "p99_s": round(waits[len(waits) * 99 // 100], 3),
        "pauses": {">".join(ends): [(round(before, 2), round(after - before, 2)) for before, after in pairwise(times)
                                    if after - before >= LEAST_PAUSE_S]
                   for ends, (times, _) in zip(sessions, results)}}))
    sys.exit(0 if all(is_whole for _, is_whole in results) else "An inbox does not end at the last receipt.")


if __name__ == "__main__":
    main()
