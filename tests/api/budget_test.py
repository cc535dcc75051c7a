"""One budget bounds the requests that wait and the answers that are not read."""

import select
import socket
import unittest
from urllib.parse import urlsplit

from banks import Bank, TwoBanks, multipart
from fixture import PATIENCE_S, eventually
from operator_tools import metric

MIB = 1024 * 1024
BUDGET = 384 * MIB


class BudgetTest(TwoBanks):
    def ask(self, bank: Bank, line: str, body: bytes = b"") -> socket.socket:
        address = urlsplit(bank.api)
        connection = self.enterContext(socket.socket())
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connection.settimeout(PATIENCE_S)
        connection.connect((address.hostname, address.port))
        framing = f"Content-Type: multipart/mixed; boundary=frontier\r\nContent-Length: {len(body)}\r\n" if body else ""
        connection.sendall(f"{line} HTTP/1.1\r\nHost: {address.netloc}\r\n{framing}"
                           f"Authorization: Bearer {bank.token}\r\n\r\n".encode() + body)
        return connection

    def held(self, bank: Bank) -> float:
        return metric(self.lab.gateway(bank.name), "api_held_bytes")

    def test_requests_that_wait_for_one_peer_get_half_and_the_next_is_refused_at_once(self) -> None:
        self.await_session()
        self.assertEqual(self.b.put("back", b"1").status, 200)
        self.b.kill()
        body = multipart([(f"Batch-Id: pay-{number}", b"1") for number in range(1000)])
        eventually(lambda: self.a.post(body, "--url-query", "wait=0").status == 202, "the batches were accepted")
        waiting = [self.ask(self.a, "POST /v1/outbox/bank-b?wait=3600", body) for _ in range(60)]
        refused = select.select(waiting, [], [], PATIENCE_S)[0][0]
        self.assertEqual(refused.recv(12), b"HTTP/1.1 503")
        self.assertLess(abs(self.held(self.a) - BUDGET / 2), 8 * MIB)
        self.assertEqual(self.a.read(1).body, b"1")
        for connection in waiting:
            connection.close()
        eventually(lambda: self.held(self.a) == 0, "the budget was free")
        self.b.start()
        eventually(lambda: self.a.post(body).status == 200, "the batches had receipts")

    def test_downloads_that_stall_are_bounded_and_hold_up_no_collection(self) -> None:
        body = bytes(range(256)) * (64 * 1024)
        self.send("large", body)
        stalled = [self.ask(self.b, "GET /v1/inbox/bank-a/1") for _ in range(110)]
        statuses = [connection.recv(12)[-3:] for connection in stalled]
        self.assertEqual((statuses.count(b"200"), statuses.count(b"503")), (96, 14))
        self.assertEqual(self.b.read(1, wait=0).outcome, "503 catching_up")
        self.assertEqual(self.b.collect(1).status, 204)
        for connection in stalled:
            connection.close()
        eventually(lambda: self.held(self.b) == 0, "the budget was free")
        self.assertTrue(self.b.read(1).body == body)


if __name__ == "__main__":
    unittest.main()
