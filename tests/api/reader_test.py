"""The manual's reader, in two copies that share a database."""

import random
import signal
import socket
import sqlite3
import subprocess
import sys
import unittest
from contextlib import closing
from pathlib import Path
from unittest import mock

from banks import TwoBanks, multipart
from fixture import ROOT, eventually
from proxies_test import Proxy, ask

READER = ROOT / "packaging" / "examples" / "reader.py"
sys.path.insert(0, str(READER.parent))
import many  # noqa: E402


class ReaderTest(TwoBanks):
    def start_reader(self, name: str) -> "subprocess.Popen[bytes]":
        words: list[str | Path] = [sys.executable, "-B", READER, "bank-a", self.files / "db", name, "1"]
        process = self.enterContext(subprocess.Popen(words, env=self.b.environment, stderr=subprocess.DEVNULL))
        self.addCleanup(process.kill)
        return process

    def test_it_outlasts_a_proxys_own_error_page(self) -> None:
        pages = [b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 6\r\n\r\n<html>"]
        Proxy(self, self.b, lambda request: (pages.pop() if pages else ask(self.b, request), True))
        self.send("pay", b"1")
        reader = self.start_reader("only")
        eventually(lambda: reader.poll() or self.b.curl("GET", "/v1/inbox/bank-a/collected").json.get("through"),
                   "it had collected or died")
        self.assertIsNone(reader.poll())

    def test_its_client_gives_up_a_silent_gateway_and_can_repeat_any_failed_call(self) -> None:
        client = many.Gateway(self.b.api, self.b.token, "bank-a")
        self.addCleanup(client.close)
        self.send("pay", b"1")
        self.b.kill()
        self.assertRaises(OSError, client.read, 1)
        self.b.start()
        self.assertEqual(client.read(1)[0][1], b"1")

        silent = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        client = many.Gateway(f"http://127.0.0.1:{silent.getsockname()[1]}", "", "bank-a")
        with mock.patch("many.PATIENCE_S", 0.1):
            self.assertRaises(TimeoutError, client.read, 1, wait=0)

    def test_two_copies_import_each_batch_once_through_kills_and_pauses(self) -> None:
        readers = {name: self.start_reader(name) for name in ("first", "second")}
        sent: list[str] = []

        def send_some() -> None:
            names = [f"pay-{len(sent) + number}" for number in range(random.randrange(1, 40))]
            self.assertEqual(self.a.post(multipart([(f"Batch-Id: {name}", b"1") for name in names])).status, 200)
            sent.extend(names)

        def await_all() -> None:
            eventually(lambda: self.b.curl("GET", "/v1/inbox/bank-a/collected").json.get("through") == len(sent),
                       "all were collected")

        send_some()
        await_all()
        for fault in ("kill", "pause", "kill", "restart the gateway", "kill"):
            holder = self.b.lease("GET").json["collector"]
            if fault == "pause":
                readers[holder].send_signal(signal.SIGSTOP)
            send_some()
            if fault == "kill":
                readers[holder].kill()
                readers[holder] = self.start_reader(holder)
            elif fault == "restart the gateway":
                self.b.kill()
                self.b.start()
            send_some()
            await_all()
            readers[holder].send_signal(signal.SIGCONT)
        with closing(sqlite3.connect(self.files / "db")) as database:
            self.assertEqual([name for name, in database.execute("SELECT id FROM batches")], sent)


if __name__ == "__main__":
    unittest.main()
