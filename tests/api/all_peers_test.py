"""The commands that serve every peer, at mock gateways that have very many, or know only some."""

import json
import os
import resource
import socket
import subprocess
import tempfile
import time
import unittest
from http.server import BaseHTTPRequestHandler
from urllib.parse import urlsplit

from fixture import PATIENCE_S, PROGRAM
from sending_test import serve


class AllPeersTest(unittest.TestCase):
    def setUp(self) -> None:
        self.asked: list[str] = []

    def gateway(self, peers: list[str], complete: bool = True, poll_s: float = 0) -> str:
        """Its inboxes are empty."""
        asked = self.asked

        class Idle(BaseHTTPRequestHandler):
            def log_message(self, format: str, *args: object) -> None:
                asked.append(self.path)

            def do_GET(self) -> None:
                time.sleep(poll_s if self.path.startswith("/v1/inbox?") else 0)
                is_read = urlsplit(self.path).path.endswith("/onward")
                self.send_response(431 if len(self.path) > 16384 else 204 if is_read else 200)
                self.end_headers()
                listed = [{"name": name, "inbound": True} for name in peers if self.path == "/v1/peers"]
                page = {"peers": listed, "complete": complete, "batches": [], "collected_through": 0,
                        "through": 0, "chain": "0" * 64}
                self.wfile.write(b"" if is_read else json.dumps(page).encode())

            def do_POST(self) -> None:
                self.rfile.read(int(self.headers["Content-Length"]))
                self.send_response(204)
                self.end_headers()

        return serve(self, Idle)

    def receive_all(self, *gateways: str, descriptors: int = 1024, wait: float = 0) -> None:
        folder = self.enterContext(tempfile.TemporaryDirectory())
        limit = f"--nofile={descriptors}:{resource.getrlimit(resource.RLIMIT_NOFILE)[1]}"
        access = {"RELAYMESH_GATEWAY": ",".join(gateways), "RELAYMESH_TOKEN": "x" * 32}
        done = subprocess.run(["prlimit", limit, PROGRAM, "receive", "--all", folder, f"--wait={wait}"],
                              env={**os.environ, **access}, capture_output=True, text=True, timeout=4 * PATIENCE_S)
        self.assertEqual(done.returncode, 0, done.stderr[-300:])

    def test_inboxes_may_outnumber_the_soft_limit_on_descriptors(self) -> None:
        self.receive_all(self.gateway([f"bank-{number}" for number in range(30)]), descriptors=32)

    def test_the_positions_of_all_inboxes_may_outgrow_a_request(self) -> None:
        self.receive_all(self.gateway([f"{'τ' * 31}-{number}" for number in range(56)]), wait=5)

    def test_a_member_that_may_lack_peers_is_passed_over(self) -> None:
        self.receive_all(self.gateway(["old"], complete=False), self.gateway(["old", "new"]))
        self.assertTrue([target for target in self.asked if target.startswith("/v1/inbox/new")])

    def test_if_there_is_no_other_the_poll_covers_channels_that_it_may_lack(self) -> None:
        self.receive_all(self.gateway(["old"], complete=False))
        self.assertTrue([target for target in self.asked if target.endswith("&channel=*")])

    def test_a_silent_member_is_not_waited_for_twice_for_a_better_list(self) -> None:
        silent = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.receive_all(self.gateway([], complete=False), f"http://127.0.0.1:{silent.getsockname()[1]}")
        silent.setblocking(False)
        requests = []
        with self.assertRaises(BlockingIOError):
            while True:
                requests.append(self.enterContext(silent.accept()[0]).recv(13))
        self.assertEqual(requests.count(b"GET /v1/peers"), 1)

    def test_a_short_poll_brings_no_probe(self) -> None:
        self.receive_all(self.gateway([], poll_s=0.6), self.gateway([]), wait=1.4)
        self.assertEqual([urlsplit(target).path for target in self.asked[:2]], ["/v1/peers", "/v1/inbox"])


if __name__ == "__main__":
    unittest.main()
