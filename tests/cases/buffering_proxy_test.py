"""The hot folders work within a proxy's usual timeouts."""

import hashlib
import os
import select
import subprocess
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from fixture import PROGRAM, Api
from nodes import TOKEN
from plain_mesh import CaseTest
from waiting import awaited

LARGE_BYTES = 1 << 20
PASSING_ON_S = 20


class BufferingProxy(ThreadingHTTPServer):
    """It takes a whole request first. A large one then takes time to pass on, and is dropped if its client hangs up."""

    def __init__(self, gateway: Api, handler: type["Forwarder"]) -> None:
        super().__init__(("127.0.0.1", 0), handler)
        self.gateway, self.url, self.abandoned = gateway, f"http://127.0.0.1:{self.server_port}", 0
        threading.Thread(target=self.serve_forever, daemon=True).start()


class Forwarder(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: BufferingProxy

    def forward(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if len(body) >= LARGE_BYTES and select.select([self.connection], [], [], PASSING_ON_S)[0]:
            self.server.abandoned += 1
            self.close_connection = True
            return
        del self.headers["Expect"]
        with suppress(OSError):
            answer = self.server.gateway.request(self.command, self.path, body or None, dict(self.headers))
            self.send_response_only(answer.status)
            for name, value in answer.headers.items():
                if name.lower() not in ("content-length", "transfer-encoding"):
                    self.send_header(name, value)
            self.send_header("Content-Length", str(len(answer.body)))
            self.end_headers()
            self.wfile.write(answer.body)

    do_GET = do_PUT = do_POST = do_DELETE = forward


class BufferingProxyTest(CaseTest):
    def start_proxy(self, gateway: Api) -> BufferingProxy:
        proxy = self.enterContext(BufferingProxy(gateway, Forwarder))
        self.addCleanup(proxy.shutdown)
        return proxy

    def test_a_large_file_passes_the_members_buffering_proxies(self) -> None:
        """Two proxies of one gateway stand for those of two members."""
        mesh = self.mesh().start()
        mesh["a"].channel("b").deliver("first")
        proxies, root = [self.start_proxy(mesh["a"].api) for _ in range(2)], mesh.folder / "hot"
        access = {"RELAYMESH_GATEWAY": ",".join(proxy.url for proxy in proxies), "RELAYMESH_TOKEN": TOKEN}
        folders = self.enterContext(subprocess.Popen([PROGRAM, "folders", root], env=os.environ | access))
        self.addCleanup(folders.kill)
        awaited((root / "outbox/b").is_dir, "the outbox was made")
        content, sent = os.urandom(LARGE_BYTES), root / "sent/b/archive.tar"
        (root / "outbox/b/archive.tar").write_bytes(content)
        (root / "outbox/b/archive.tar.sha256").write_text(hashlib.sha256(content).hexdigest())
        awaited(lambda: sent.exists() or sum(proxy.abandoned for proxy in proxies) >= 3, "the uploads had an end")
        self.assertTrue(sent.exists(), "each upload is abandoned")
