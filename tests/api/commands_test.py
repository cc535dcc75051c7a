"""`send`, `receive`, `status` and the hot folders, against real gateways."""

import json
import random
import re
import shutil
import subprocess
import tempfile
import threading
import time
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from banks import TwoBanks, contents_of
from fixture import PROGRAM, Api, eventually


class CommandsTest(TwoBanks):
    def write(self, name: str, body: bytes) -> Path:
        (self.files / name).write_bytes(body)
        return self.files / name

    def test_files_cross_by_send_and_receive_once(self) -> None:
        large = random.Random(1).randbytes(5_000_000)
        files = [self.write("z.xml", large), self.write("empty", b""), self.write("a b.xml", b"text")]
        self.assertIn("z.xml: stored by bank-b as batch 1 (5.00 MB)", self.a.command("send", "bank-b", *files))
        receipts = self.a.command("send", "bank-b", *files, "--json").splitlines()
        self.assertEqual([json.loads(line)["seq"] for line in receipts], [1, 2, 3])

        incoming = self.files / "incoming"
        self.assertEqual(len(self.b.command("receive", "bank-a", incoming).splitlines()), 3)
        self.assertTrue(contents_of(incoming) == {"000000000001-z.xml": large, "000000000002-empty": b"",
                                                  "000000000003-a b.xml": b"text"})
        self.assertEqual(self.b.command("receive", "bank-a", incoming), "")
        self.assertRegex(self.a.command("status"), r"bank-b +protected +1 +\w+, \d+ links +3 +0 ")
        self.assertRegex(self.b.command("status", "bank-a"), r"bank-a +connected +3 +3 +0")

    def test_a_refused_file_stops_those_after_it(self) -> None:
        self.send("b", b"other bytes")
        files = [self.write(name, b"1") for name in "abc"]
        self.assertIn("after it were not sent", self.a.command("send", "bank-b", *files, status=1))
        self.assertEqual([batch["id"] for batch in self.a.curl("GET", "/v1/outbox/bank-b").json["batches"]], ["b", "a"])

    def test_a_receipt_that_cannot_be_written_is_a_failure(self) -> None:
        with open("/dev/full", "w") as full:
            done = subprocess.run([PROGRAM, "send", "bank-b", self.write("x", b"1"), "--json"], env=self.a.environment,
                                  stdout=full, stderr=subprocess.PIPE, text=True)
        self.assertEqual((done.returncode, "cannot write" in done.stderr), (1, True))

    def test_a_peer_that_is_down_is_not_waited_for_between_the_batches_of_another(self) -> None:
        """Each question about it would take five seconds."""
        count, gateway = 1100, Api(self.b.api, self.b.token)
        self.a.command("send", "bank-b", *(self.write(str(number), b"1") for number in range(count)))
        incoming = self.files / "incoming"
        saved_at_questions = set()

        class WithSilentPeer(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if self.path.startswith("/v1/inbox/silent"):
                    saved_at_questions.add(len(list(incoming.glob("bank-a/0*"))))
                    return self.answer(503, {}, b'{"error": "catching_up", "message": "it is silent"}')
                answer = gateway.request(self.command, re.sub(r"silent%3A\d+%2C", "", self.path), body or None)
                if self.path == "/v1/peers":
                    answer.body = answer.body.replace(b'"peers":[', b'"peers":[{"name":"silent","inbound":true},')
                self.answer(answer.status, dict(answer.headers), answer.body)

            def answer(self, status: int, headers: dict[str, str], body: bytes) -> None:
                fields = {**headers, "Content-Length": str(len(body)), "Connection": "close"}
                head = "".join(f"{name}: {value}\r\n" for name, value in fields.items())
                self.wfile.write(f"HTTP/1.0 {status} OK\r\n{head}\r\n".encode() + body)

            do_POST = do_GET

        class Server(ThreadingHTTPServer):
            request_queue_size = 256

        server = self.enterContext(Server(("127.0.0.1", 0), WithSilentPeer))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        began = time.monotonic()
        errors = self.b.command("receive", "--all", incoming, "--gateway", f"http://127.0.0.1:{server.server_port}",
                                status=1)
        self.assertIn("there may be more from silent", errors)
        self.assertIn(count, saved_at_questions)
        self.assertLessEqual(len(saved_at_questions - {count}), 1 + (time.monotonic() - began) // 30)

    def test_following_one_peer_or_all_outlives_a_restart_of_the_gateway(self) -> None:
        self.spawn(self.b, "receive", "--all", self.files / "all", "--follow")
        self.spawn(self.a, "receive", "bank-b", self.files / "one", "--follow")
        for count in (1, 2):
            for bank, folder in ((self.a, "all/bank-a"), (self.b, "one")):
                bank.command("send", bank.peer, self.write(f"支払 {count}.xml", b"1"))
                eventually((self.files / folder / f"{count:012}-支払 {count}.xml").exists, "it arrived")
            for bank in (self.a, self.b):
                bank.kill()
                bank.start()

    def test_status_says_whether_batches_wait_or_are_refused_and_what_compression_would_save(self) -> None:
        self.a.kill()
        settings = self.a.settings_file
        settings.write_text(settings.read_text().replace("compression = true", "compression = false"))
        self.a.start()
        self.await_session()
        self.send("text", b"<Amt Ccy='EUR'>12.50</Amt>" * 200_000)
        eventually(lambda: "would have saved" in self.a.command("status"), "the saving was shown")
        self.assertEqual(self.a.session()["compression_saved_bytes"], 0)
        self.b.kill()
        self.assertEqual(self.a.put("held", b"1", wait=0).status, 202)
        self.await_session("peer_down")
        self.assertRegex(self.a.command("status"), "does not answer.*batches wait in the spool")
        self.a.kill()
        self.a.start()
        self.await_session("peer_down")
        self.assertRegex(self.a.command("status"), r"does not answer.*new batches are refused \(catching_up\)")

    def test_compression_is_chosen_by_peer_and_a_key_that_fits_no_channel_is_reported(self) -> None:
        self.a.kill()
        keys = ("bank-b", "bank-b@", "@", "Bank-B", "bank-b@pya", "@pya")
        with self.a.settings_file.open("a") as file:
            file.write("[batches.compression_to]\n" + "".join(f'"{key}" = "none"\n' for key in keys))
        self.a.start()
        self.await_session()
        self.send("text", b"x" * 100_000)
        self.assertEqual(self.a.session()["compression_saved_bytes"], 0)
        lines = Path(self.lab.nodes()["bank-a"]["log"]).read_text().splitlines()
        reported = {line.split(" key=")[1].split()[0].strip('"') for line in lines if "fits_no_channel" in line}
        self.assertEqual(reported, set(keys[3:]))

    def test_a_store_in_memory_says_that_it_is_not_durable(self) -> None:
        in_memory = self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm"))
        self.a.kill()
        shutil.rmtree(self.a.data_dir / "store")
        (self.a.data_dir / "store").symlink_to(in_memory)
        self.a.start()
        self.assertIn("not durable", self.a.command("status"))
        self.assertIn(b"relaymesh_store_durable 0", self.a.curl("GET", "/metrics").body)
        log = Path(self.lab.nodes()["bank-a"]["log"])
        eventually(lambda: "store_not_durable" in log.read_text(), "it was logged")

    def test_a_failure_says_what_is_wrong(self) -> None:
        file = self.write("daily.xml", b"monday")
        self.assertIn("missing.xml: No such file", self.a.command("send", "bank-b", file, "missing.xml", status=1))
        self.assertIn("unknown_peer", self.a.command("send", "bank-c", file, status=1))
        self.assertIn("unknown_peer", self.a.command("receive", "bank-c", self.files / "never", status=1))
        self.assertFalse((self.files / "never").exists())
        self.assertIn("unauthorized", self.a.command("status", "--token-file", self.write("token", b"no\n"), status=1))
        self.assertIn("batch 1", self.a.command("send", "bank-b", file))
        self.assertIn("id_conflict", self.a.command("send", "bank-b", self.write("daily.xml", b"tuesday"), status=1))

        self.b.kill()
        self.assertIn("keep your copy", self.a.command("send", "bank-b", file, "--id", "new", "--wait", "0", status=1))
        self.assertIn(f"no answer from the gateway at {self.b.api}", self.b.command("status", status=1))

    def test_the_commands_reach_a_gateway_over_tls_only_if_they_trust_it(self) -> None:
        certificate, key = self.files / "api.crt", self.files / "api.key"
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=bank-a", "-addext",
                        "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", certificate],
                       check=True, capture_output=True)
        self.a.kill()
        self.a.add_settings("api", tls_certificate_file=str(certificate), tls_key_file=str(key))
        self.lab.fault("start", self.a.name)
        self.a.environment["RELAYMESH_GATEWAY"] = self.a.api.replace("http:", "https:")
        eventually(lambda: "certificate" in self.a.command("status", status=1), "the certificate was distrusted")

        body = random.Random(2).randbytes(3_000_000)
        self.a.command("send", "bank-b", self.write("large", body), "--ca-file", certificate)
        self.assertTrue(self.b.read(1).body == body)

    def test_hot_folders_lose_and_double_nothing_while_everything_is_killed(self) -> None:
        chance = random.Random(7)
        rules = ("--settle", "0.1", "--collect", "removed")
        servers = {bank: self.serve_folders(bank, *rules) for bank in (self.a, self.b)}
        outbox, inbox = self.files / "bank-a/outbox/bank-b", self.files / "bank-b/inbox/bank-a"
        eventually(outbox.exists, "the outbox was made")
        sent: dict[str, bytes] = {}
        imported: list[tuple[str, bytes]] = []

        def import_arrivals() -> int:
            for name, body in contents_of(inbox).items():
                imported.append((name, body))
                (inbox / name).unlink()
            return len(imported)

        for turn in range(8):
            for _ in range(10):
                name = f"file-{len(sent):03}"
                sent[name] = chance.randbytes(chance.choice([0, 900, 1_500_000]))
                (outbox / f"{name}.part").write_bytes(sent[name])
                (outbox / f"{name}.part").rename(outbox / name)
            eventually(lambda: import_arrivals() > len(sent) - 10, "a new file arrived")
            bank = (self.a, self.b)[turn % 2]
            if turn % 4 < 2:
                servers[bank].kill()
                servers[bank].wait()
                servers[bank] = self.serve_folders(bank, *rules)
            else:
                bank.kill()
                bank.start()

        eventually(lambda: contents_of(self.files / "bank-a/sent/bank-b") == sent, "all were sent")
        eventually(lambda: import_arrivals() >= len(sent), "all arrived")
        self.assertEqual(sorted(name for name, _ in imported),
                         [f"{seq:012}-{name}" for seq, name in enumerate(sent, 1)])
        self.assertTrue(all(body == sent[name[13:]] for name, body in imported))
        self.assertEqual(len(contents_of(self.files / "bank-a/receipts/bank-b")), len(sent))
        self.assertEqual(contents_of(self.files / "bank-a/failed/bank-b"), {})


if __name__ == "__main__":
    unittest.main()
