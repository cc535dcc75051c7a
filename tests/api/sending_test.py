"""`send` and the hot folders, when files are repeated, limits change and sessions fork."""

import fcntl
import hashlib
import itertools
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlencode

from banks import TwoBanks, drop_file
from fixture import PATIENCE_S, PROGRAM, eventually
from operator_tools import metric


def serve(test: unittest.TestCase, handler: type[BaseHTTPRequestHandler]) -> str:
    server = test.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), handler))
    threading.Thread(target=server.serve_forever).start()
    test.addCleanup(server.shutdown)
    return f"http://127.0.0.1:{server.server_port}"


class SendingTest(TwoBanks):
    def file(self, name: str, body: bytes) -> Path:
        (self.files / name).write_bytes(body)
        return self.files / name

    def delivered(self) -> list[str]:
        return [batch["id"] for batch in self.b.curl("GET", "/v1/inbox/bank-a").json["batches"]]

    def epoch(self, which: str = "epoch") -> str:
        return str(self.a.curl("GET", "/v1/outbox/bank-b?id=agreed").json.get(which, ""))

    def fork_with(self, in_doubt: dict[str, bytes]) -> None:
        """They get receipts, and then the receiver's chain goes another way."""
        self.send("agreed", b"1")
        self.a.back_up("early")
        self.b.back_up("early")
        self.await_session()
        for name, body in in_doubt.items():
            self.send(name, body)
        self.a.back_up("late")
        for bank in (self.a, self.b):
            bank.kill()
            bank.restore("early")
        for bank in (self.a, self.b):
            bank.start()
        self.await_session()
        self.send("other", b"2")
        self.a.kill()
        self.a.restore("late")
        self.a.start()
        self.await_session("forked")

    def test_a_flag_that_is_set_to_false_decides_no_fork(self) -> None:
        self.fork_with({"pay": b"1"})
        for flag in ("--drop-all=false", "--resend-all=false"):
            self.assertIn("--drop-all", self.a.command("fork", "resolve", "bank-b", flag, status=1))
        self.assertTrue(self.a.curl("GET", "/v1/forks/bank-b").json["forked"])

    def test_a_repeated_file_lets_no_later_one_pass_an_earlier_one(self) -> None:
        self.a.restart_with(max_batch_bytes=1000)
        self.await_session()
        rates, huge, last = self.file("rates", b"1"), self.file("huge", bytes(2000)), self.file("last", b"2")
        self.a.command("send", "bank-b", rates)
        self.assertIn("after it were not sent", self.a.command("send", "bank-b", huge, rates, last, status=1))
        self.assertIn("predecessor", self.a.command("send", "bank-b", rates, last, "--after", "huge", status=1))
        self.assertEqual(self.a.session()["accepted_through"], 1)
        self.a.command("send", "bank-b", self.file("first", b"3"), rates, last)
        self.assertEqual(self.delivered(), ["rates", "first", "last"])

    def test_a_repeated_pending_file_does_not_stand_in_for_the_batch_that_after_names(self) -> None:
        self.await_session()
        self.lab.fault("pause", self.b.name)
        rates, last = self.file("rates", b"1"), self.file("last", b"2")
        self.a.command("send", "bank-b", rates, "--no-wait")
        refusal = self.a.command("send", "bank-b", rates, last, "--after", "missing", "--no-wait", status=1)
        self.assertIn("predecessor", refusal)
        self.assertEqual(self.a.session()["accepted_through"], 1)

    def test_a_large_file_keeps_its_place_and_its_id_though_it_is_hashed_on_the_way(self) -> None:
        body = os.urandom(13_000_000)
        files = [self.file("first", b"1"), self.file("large", body), self.file("last", b"3")]
        for _ in range(2):
            receipts = [json.loads(line) for line in self.a.command("send", "bank-b", "--json", *files).splitlines()]
            self.assertEqual([receipt["seq"] for receipt in receipts], [1, 2, 3])
            self.assertEqual(receipts[1]["sha256"], hashlib.sha256(body).hexdigest())
        self.assertIn("id_conflict", self.a.command("send", "bank-b", self.file("large", body[::-1]), status=1))
        self.assertEqual(self.delivered(), ["first", "large", "last"])

    def test_half_a_file_is_not_sent_if_its_checksum_lies_beside_it(self) -> None:
        files = [self.file(name, b"half") for name in ("first", "pay", "last")]
        checksum = self.file("pay.sha256", hashlib.sha256(b"half and half").hexdigest().encode())
        self.assertIn("may be half written", self.a.command("send", "bank-b", *files, status=1))
        self.assertEqual(self.delivered(), ["first"])
        self.file("pay", b"half and half")
        self.a.command("send", "bank-b", *files, checksum)
        self.assertEqual(self.delivered(), ["first", "pay", "last", "pay.sha256"])

    def test_half_a_file_is_not_sent_if_its_checksums_suffix_is_in_capitals(self) -> None:
        self.file("PAY.SHA256", hashlib.sha256(b"half and half").hexdigest().encode())
        self.assertIn("may be half written", self.a.command("send", "bank-b", self.file("PAY", b"half"), status=1))
        self.a.command("send", "bank-b", self.file("PAY", b"half and half"))

    def test_a_file_is_not_sent_beside_a_checksum_that_cannot_be_used(self) -> None:
        pay = self.file("pay", b"half")
        for text in (hashlib.sha256(b"half and half").hexdigest().encode("utf-16"), b"", b"0123"):
            checksum = self.file("pay.sha256", text)
            for to in ("bank-b", "--all"):
                self.assertIn("is not sent", self.a.command("send", to, pay, status=1))
        checksum.unlink()
        checksum.symlink_to("gone")
        self.assertIn("cannot be checked", self.a.command("send", "bank-b", pay, status=1))
        self.send("next", b"1")
        self.assertEqual(self.delivered(), ["next"])

    def test_half_a_file_is_not_sent_while_its_writer_has_paused(self) -> None:
        with open(self.files / "pay", "wb", buffering=0) as writer:
            writer.write(b"half")
            self.assertIn("open for writing", self.a.command("send", "bank-b", self.files / "pay", status=1))
            writer.write(b" and half")
        self.a.command("send", "bank-b", self.files / "pay")
        self.assertEqual(self.b.read(1).body, b"half and half")

    def test_a_send_to_all_that_missed_a_fork_does_not_send_what_was_dropped(self) -> None:
        self.send("agreed", b"1")
        self.b.kill()
        waiting = self.spawn(self.a, "send", "--all", self.file("pay", os.urandom(20_000)))
        eventually(lambda: self.a.session()["accepted_through"] == 2, "it was accepted")
        waiting.send_signal(signal.SIGSTOP)
        self.b.start()
        eventually(lambda: self.a.curl("GET", self.a.outbox("pay")).status == 200, "it had its receipt")
        for bank in (self.a, self.b):
            bank.kill()
        shutil.rmtree(self.b.data_dir / "store")
        for segment in self.a.data_dir.glob("store/data-*"):
            segment.unlink()
        for bank in (self.a, self.b):
            bank.start()
        self.await_session("forked")
        self.a.command("fork", "resolve", "bank-b", "--drop-all")
        self.await_session()
        self.send("next", b"2")
        waiting.send_signal(signal.SIGCONT)
        self.assertEqual(waiting.wait(PATIENCE_S), 1)
        self.a.command("send", "--all", self.files / "pay", status=1)
        self.assertEqual(self.delivered(), ["next"])

    def test_a_send_whose_upload_got_no_sure_answer_does_not_resend_what_a_fork_dropped(self) -> None:
        uploads: list[bytes] = []

        class Forked(BaseHTTPRequestHandler):
            """By the time of any request after the upload, a fork has dropped it."""

            def answer(self) -> None:
                body = self.rfile.read(int(self.headers["Content-Length"] or 0))
                page = {"to": "bank-b", "batches": [], "collected_through": 0, "forked": False, "in_doubt": [],
                        "dropped": [hashlib.sha256(upload).hexdigest() for upload in uploads]}
                is_upload = self.command == "PUT"
                uploads.extend([body] * is_upload)
                self.send_response(504 if is_upload else 200)
                self.end_headers()
                self.wfile.write(json.dumps({"error": "in_doubt"} if is_upload else page).encode())

            do_GET = do_POST = do_PUT = answer

        said = self.a.command("send", "bank-b", self.file("pay", b"1"), "--gateway", serve(self, Forked), status=1)
        self.assertIn("has dropped pay", said)
        self.assertEqual(uploads, [b"1"])

    def test_a_send_to_all_does_not_resend_before_a_restored_gateway_has_heard_its_peer(self) -> None:
        uploads: list[bytes] = []
        peer_epochs = itertools.chain(["", ""], itertools.repeat("restored"))

        class Restored(BaseHTTPRequestHandler):
            """After the upload both disks go back, and with them any record of a drop."""

            def reply(self, status: int, **fields: object) -> None:
                self.send_response(status)
                self.end_headers()
                self.wfile.write(json.dumps({"to": "bank-b", **fields}).encode())

            def do_PUT(self) -> None:
                uploads.append(self.rfile.read(int(self.headers["Content-Length"])))
                self.reply(202, id="pay", seq=1, bytes=1, sha256=hashlib.sha256(b"1").hexdigest(), state="protected")

            def do_POST(self) -> None:
                self.rfile.read(int(self.headers["Content-Length"]))
                self.reply(200, batches=[], collected_through=0, epoch="restored" if uploads else "first",
                           peer_epoch=next(peer_epochs) if uploads else "first")

            def do_GET(self) -> None:
                self.reply(404, error="unknown_batch")

        pay, gateway = self.file("pay", b"1"), serve(self, Restored)
        said = self.a.command("send", "--to", "bank-b", pay, "--json", "--gateway", gateway, status=1)
        self.assertEqual(uploads, [b"1"])
        self.assertIn("may have dropped pay", said)

    def test_only_a_command_for_its_peer_sends_a_dropped_file_though_the_gateway_was_catching_up(self) -> None:
        self.fork_with({"pay": b"1", "rates": b"2"})
        self.a.command("fork", "resolve", "bank-b", "--drop-all")
        self.await_session()
        for to, file, status in (("bank-b", self.file("pay", b"1"), 0), ("--all", self.file("rates", b"2"), 1),
                                 ("--all", self.file("new", b"3"), 0)):
            for bank in (self.a, self.b):
                bank.kill()
            self.a.start()
            waiting = self.spawn(self.a, "send", to, file)
            with self.assertRaises(subprocess.TimeoutExpired):
                waiting.wait(3)
            self.b.start()
            self.assertEqual(waiting.wait(PATIENCE_S), status)
        self.assertEqual(self.delivered()[-2:], ["pay", "new"])

    def test_a_command_goes_on_from_a_dead_members_proxy_to_the_next_member(self) -> None:
        class BadGateway(BaseHTTPRequestHandler):
            def answer(self) -> None:
                self.rfile.read(int(self.headers["Content-Length"] or 0))
                self.send_error(502)

            do_GET = do_POST = do_PUT = answer

        self.a.command("send", "bank-b", self.file("pay", b"1"), "--gateway", f"{serve(self, BadGateway)},{self.a.api}")
        self.assertEqual(self.delivered(), ["pay"])

    def test_an_export_leaves_the_draft_of_another_alone(self) -> None:
        with open(self.file("quarter.partial", b"begun"), "rb") as draft:
            fcntl.flock(draft, fcntl.LOCK_EX)
            self.assertIn("another export", self.a.command("bundle", "export", "-o", self.files / "quarter", status=1))
            self.assertEqual(draft.read(), b"begun")

    def test_a_closed_file_with_no_checksum_is_sent_as_it_is_when_it_is_named(self) -> None:
        pay = self.file("pay", b"half")
        self.a.command("send", "bank-b", pay)
        with open(pay, "ab") as writer:
            writer.write(b" and half")
        self.assertIn("id_conflict", self.a.command("send", "bank-b", pay, status=1))
        self.assertEqual(self.b.read(1).body, b"half")

    @unittest.skipUnless(os.geteuid() == 0, "it needs a second user")
    def test_another_users_file_needs_a_checksum_or_the_word_that_it_is_whole(self) -> None:
        def send(*words: str | Path) -> str:
            done = subprocess.run(["setpriv", "--bounding-set=-lease", PROGRAM, "send", *words], text=True,
                                  env=self.a.environment, capture_output=True, timeout=PATIENCE_S)
            self.assertEqual(done.returncode, 1 if "not sent" in done.stderr else 0, done)
            return done.stderr

        pay, rates, own = (self.file(name, b"whole") for name in ("pay", "rates", "own"))
        for file in (pay, rates):
            os.chown(file, 65534, 65534)
        for peer in ("bank-b", "--all"):
            self.assertIn("--as-is", send(peer, pay))
        self.file("rates.sha256", hashlib.sha256(b"other").hexdigest().encode())
        self.assertIn("does not match", send("bank-b", rates, "--as-is"))
        with open(own, "ab"):
            self.assertIn("has " + str(own) + " open for writing", send("bank-b", own, "--as-is"))
        self.assertEqual(self.delivered(), [])
        self.file("rates.sha256", hashlib.sha256(b"whole").hexdigest().encode())
        send("bank-b", rates, own)
        send("bank-b", pay, "--as-is")
        self.assertEqual(self.delivered(), ["rates", "own", "pay"])

    def test_a_file_with_no_name_is_sent_from_the_input(self) -> None:
        for batch, mode, option in (("closed", "rb", "--json"), ("open", "r+b", "--as-is")):
            with open(self.file("pay", b"1"), mode) as nameless:
                (self.files / "pay").unlink()
                subprocess.run([PROGRAM, "send", "bank-b", "/dev/stdin", "--id", batch, option], stdin=nameless,
                               env=self.a.environment, stdout=subprocess.DEVNULL, timeout=PATIENCE_S, check=True)
        self.assertEqual(self.delivered(), ["closed", "open"])

    def test_a_file_is_sent_once_a_file_server_has_given_up_its_lease(self) -> None:
        with open(self.file("pay", b"1")) as leased:
            before = signal.signal(signal.SIGIO, lambda *_: fcntl.fcntl(leased, fcntl.F_SETLEASE, fcntl.F_UNLCK))
            self.addCleanup(signal.signal, signal.SIGIO, before)
            fcntl.fcntl(leased, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            self.a.command("send", "bank-b", self.files / "pay")
        self.assertEqual(self.delivered(), ["pay"])

    def test_restored_hot_folders_hold_a_dropped_file_though_the_gateway_has_lost_its_list(self) -> None:
        self.fork_with({"pay": b"1"})
        self.a.command("fork", "resolve", "bank-b", "--drop-all")
        self.await_session()
        root = self.files / "bank-a"
        outbox, settle = root / "outbox/bank-b", ("files", "settle", root, "bank-b", "--outgoing")
        self.a.kill()
        shutil.rmtree(self.a.data_dir)
        self.a.start()
        self.await_session()
        self.assertEqual(self.a.curl("GET", "/v1/outbox/bank-b?id=pay").json["dropped"], [])
        folders = self.serve_folders(self.a)
        eventually((root / ".relaymesh/to/bank-b/keys").exists, "the folders knew the peer")
        eventually(outbox.exists, "they made its outbox")
        folders.kill()
        folders.wait()

        for name, body in (("pay", b"1"), ("rates", b"2")):
            drop_file(outbox / name, body)
        self.serve_folders(self.a)
        eventually(lambda: self.a.command(*settle) == "pay\nrates\n", "both were in doubt")
        drop_file(outbox / "later", b"3")
        eventually(lambda: "waits behind failed/bank-b/pay" in self.a.command("status"), "a later file waited")
        self.assertIn("comes first", self.a.command(*settle, "again", "rates", status=1))
        self.assertIn("not in doubt", self.a.command(*settle, "done", "pay", "later", status=1))
        self.a.command(*settle, "done", "pay")
        self.a.command(*settle, "again", "--all")
        eventually(lambda: sorted(os.listdir(root / "sent/bank-b")) == ["later", "rates"], "the others were filed")
        self.assertEqual(self.delivered(), ["agreed", "other", "rates", "later"])
        self.assertEqual(os.listdir(root / "failed/bank-b"), ["pay"])

    def test_a_command_soon_turns_from_a_silent_first_member(self) -> None:
        silent = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        urls = f"http://127.0.0.1:{silent.getsockname()[1]},{self.a.environment['RELAYMESH_GATEWAY']}"
        began = time.monotonic()
        self.a.command("send", "bank-b", self.file("pay", b"1"), "--gateway", urls)
        self.assertLess(time.monotonic() - began, 7, "it waited on the silent one")

    def test_a_token_for_some_peers_sends_to_those(self) -> None:
        self.a.kill()
        self.a.add_settings("api", tokens_file=str(self.file("tokens", b"reports send %s peers=bank-b" % (b"r" * 24))))
        self.a.start()
        self.await_session()
        self.a.environment = {**self.a.environment, "RELAYMESH_TOKEN": "r" * 24}
        self.assertIn("stored", self.a.command("send", "--to", "bank-b", self.file("pay", bytes(20_000))))

    def test_many_ids_are_looked_up_at_once(self) -> None:
        self.a.command("send", "bank-b", self.file("a", b"1"), self.file("b", b"2"))
        page = self.a.curl("POST", "/v1/lookups/bank-b", "--data", json.dumps({"ids": ["b", "none", "a"]})).json
        self.assertEqual([(batch["id"], batch["seq"]) for batch in page["batches"]], [("b", 2), ("a", 1)])
        for ids in ("a", [1], ["a"] * 2001):
            self.assertEqual(self.a.curl("POST", "/v1/lookups/bank-b", "--data", json.dumps({"ids": ids})).status, 400)

    def test_a_repeat_waits_for_a_gateway_that_is_catching_up(self) -> None:
        pay = self.file("pay", b"1")
        self.a.command("send", "bank-b", pay)
        for bank in (self.a, self.b):
            bank.kill()
        self.a.start()
        self.assertIn("run the same command again", self.a.command("send", "bank-b", pay, "--wait", "1", status=1))
        repeat = self.spawn(self.a, "send", "bank-b", pay)
        self.b.start()
        self.assertEqual(repeat.wait(PATIENCE_S), 0)

    def test_a_repeat_waits_for_a_gateway_that_is_catching_up_though_the_last_member_is_dead(self) -> None:
        for bank in (self.a, self.b):
            bank.kill()
        self.a.start()
        dead = self.enterContext(socket.socket())
        dead.bind(("127.0.0.1", 0))
        members = f"{self.a.api},http://127.0.0.1:{dead.getsockname()[1]}"
        said = self.a.command("send", "bank-b", self.file("pay", b"1"), "--gateway", members, "--wait", "1", status=1)
        self.assertRegex(said, "may have been accepted.*catching_up")

    def test_a_file_is_offered_again_while_routes_are_being_checked(self) -> None:
        tries = itertools.count(1)
        pending = {"to": "bank-b", "id": "pay", "bytes": 1, "sha256": hashlib.sha256(b"1").hexdigest(),
                   "state": "protected"}

        class Gateway(BaseHTTPRequestHandler):
            def do_GET(self, status: int = 202) -> None:
                self.send_response_only(status)
                self.end_headers()
                self.wfile.write(json.dumps(pending if status == 202 else {"error": "checking_routes"}).encode())

            def do_PUT(self) -> None:
                self.rfile.read(1)
                self.do_GET(503 if next(tries) <= 3 else 202)

        words = ("send", "bank-b", str(self.file("pay", b"1")), "--gateway", serve(self, Gateway))
        self.assertRegex(self.a.command(*words, "--wait", "0", status=1), "was refused.*checking_routes")
        self.assertIn("spooled", self.a.command(*words, "--no-wait"))

    def test_a_batch_with_a_file_name_can_be_sent_again(self) -> None:
        self.send("EOD.csv~1", b"pay", "--header", "Batch-Name: EOD%201.csv")
        again = ["send", "bank-b", str(self.file("saved", b"pay")), "--id", "EOD.csv~1"]
        self.assertIn('repeat it with the file name "EOD 1.csv"', self.a.command(*again, status=1))
        self.assertIn("as batch 1", self.a.command(*again, "--name", "EOD 1.csv"))
        self.assertEqual(self.delivered(), ["EOD.csv~1"])

    def test_a_batch_in_doubt_is_not_called_stored(self) -> None:
        self.fork_with({"pay": b"100"})
        self.assertIn("pay is in doubt", self.a.command("send", "bank-b", self.file("pay", b"100"), status=1))
        self.assertIn("as batch 1", self.a.command("send", "bank-b", self.file("agreed", b"1")))

    def test_trace_does_not_show_the_peers_file_in_place_of_a_batch_in_doubt_of_that_name(self) -> None:
        self.fork_with({"pay": b"100"})
        for name in ("pay", "reply"):
            eventually(lambda: self.b.put(name, b"1").status == 200, "the other way worked")
        self.assertIn("409 forked", self.a.command("trace", "bank-b", "pay", status=1))
        self.assertRegex(self.a.command("trace", "bank-b", "reply"), "(?s)Batch 2 from.*Warning: .*cannot tell")

    def test_a_batch_whose_fork_shows_only_while_send_waits_is_not_called_stored(self) -> None:
        self.fork_with({"pay": b"100"})
        for bank in (self.a, self.b):
            bank.kill()
        self.a.start()
        send = self.enterContext(subprocess.Popen([PROGRAM, "send", "bank-b", self.file("pay", b"100")], text=True,
                                                  env=self.a.environment, stderr=subprocess.PIPE))
        self.addCleanup(send.kill)
        assert send.stderr
        self.assertIn("catching_up", send.stderr.readline())
        self.b.start()
        self.assertIn("pay is in doubt", send.stderr.read())
        self.assertEqual(send.wait(PATIENCE_S), 1)

    def test_a_batch_whose_fork_cannot_be_asked_about_at_first_is_not_called_stored(self) -> None:
        self.fork_with({"pay": b"100"})
        bank, questions = self.a, itertools.count()

        class Faulty(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if "/forks/" in self.path and next(questions) < 3:
                    return self.send_error(502)
                answer = bank.put("pay", b"100") if self.command == "PUT" else bank.curl("GET", self.path)
                self.wfile.write(b"HTTP/1.0 %d OK\r\n\r\n%s" % (answer.status, answer.body))

            do_PUT = do_GET

        refusal = self.a.command("send", "bank-b", self.file("pay", b"100"), "--gateway", serve(self, Faulty), status=1)
        self.assertIn("pay is in doubt", refusal)

    def test_a_session_that_has_left_the_map_gives_its_receipt_with_no_wait(self) -> None:
        self.send("pay", b"1")
        self.change_map(lambda operator: setattr(operator.network, "sessions", [("bank-b", "bank-a", 1, 1)]))
        self.await_session("removed")
        self.a.kill()
        self.a.start()
        self.await_session("removed")
        self.assertIn("as batch 1", self.a.command("send", "bank-b", self.file("pay", b"1"), "--wait", "0"))

    def lose_a_batch_and_remove_its_session(self) -> Path:
        self.send("agreed", b"1")
        lost = self.file("pay", os.urandom(20_000))
        self.a.command("send", "bank-b", lost)
        # Its commit makes the receipt before it durable too.
        self.send("later", b"2")
        for bank in (self.a, self.b):
            bank.kill()
        shutil.rmtree(self.b.data_dir / "store")
        for segment in self.a.data_dir.glob("store/data-*"):
            segment.unlink()
        for bank in (self.a, self.b):
            bank.start()
        eventually(lambda: self.a.curl("GET", "/v1/forks/bank-b").json.get("in_doubt"), "it was in doubt")
        self.change_map(lambda operator: setattr(operator.network, "sessions", [("bank-b", "bank-a", 1, 1)]))
        eventually(lambda: metric(self.lab.gateway("bank-a"), "map_version") == 2, "it took the map")
        return lost

    def test_a_batch_in_doubt_is_traced_as_such_after_its_session_has_left_the_map(self) -> None:
        self.lose_a_batch_and_remove_its_session()
        self.assertIn("is in doubt", self.a.command("trace", "bank-b", "pay", status=1))

    def test_a_batch_in_doubt_is_not_called_stored_after_its_session_has_left_and_a_restart(self) -> None:
        lost = self.lose_a_batch_and_remove_its_session()
        self.a.kill()
        self.a.start()
        eventually(lambda: metric(self.lab.gateway("bank-a"), "map_version") == 2, "it had the map")
        again = self.spawn(self.a, "send", "bank-b", lost, "--wait", "0")
        self.assertNotEqual(again.wait(PATIENCE_S), 0, "it is called stored")
        self.assertIn("is in doubt", self.a.command("trace", "bank-b", "pay", status=1))
        self.assertEqual(self.a.curl("GET", "/v1/outbox/bank-b?id=pay").outcome, "409 forked")
        self.assertEqual(self.a.curl("POST", "/v1/lookups/bank-b", "-d", '{"ids": ["pay"]}').outcome, "409 forked")

    def resolve_with_a_lost_answer(self, *resent_there: str, status: int) -> str:
        """The command asks to resend `keep`. Its first request resends these."""
        self.fork_with({"keep": b"1", "drop": b"2"})
        bank, posts = self.a, itertools.count()

        class Lossy(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                body = ["--data", json.dumps({"resend": resent_there})] if self.command == "POST" else []
                answer = bank.curl(self.command, self.path, *body)
                if not body or next(posts) > 0:
                    self.wfile.write(b"HTTP/1.0 %d OK\r\n\r\n%s" % (answer.status, answer.body))

            do_POST = do_GET

        members = f"{serve(self, Lossy)},{serve(self, Lossy)}"
        return self.a.command("fork", "resolve", "bank-b", "--resend", "keep", "--gateway", members, status=status)

    def test_a_resolution_whose_answer_is_lost_is_not_called_refused(self) -> None:
        self.assertRegex(self.resolve_with_a_lost_answer("keep", status=0), "resending +keep\ndropped +drop\n")

    def test_another_resolution_is_not_taken_for_one_whose_answer_was_lost(self) -> None:
        self.assertIn("may have been resolved", self.resolve_with_a_lost_answer("drop", status=1))

    def test_a_batch_whose_bytes_both_banks_lost_can_be_sent_again_during_its_fork(self) -> None:
        lost, sound = self.file("lost", os.urandom(9000)), self.file("sound", b"1")
        self.send("lost~1", lost.read_bytes(), "--header", "Batch-Name: lost")
        self.a.command("send", "bank-b", sound)
        for bank in (self.a, self.b):
            bank.kill()
        start = lost.read_bytes()[:32]
        for segment in self.a.data_dir.glob("store/data-*"):
            segment.write_bytes(segment.read_bytes().replace(start, bytes(32)))
        shutil.rmtree(self.b.data_dir / "store")
        for bank in (self.a, self.b):
            bank.start()
        self.await_session("forked")
        self.assertIn("sound is in doubt", self.a.command("send", "bank-b", sound, status=1))
        self.a.command("send", "bank-b", lost, "--id", "lost~1")
        eventually(lambda: self.b.read(2).body == b"1", "both came")
        self.assertEqual(self.b.read(1).body, lost.read_bytes())

    def test_folders_that_missed_a_fork_do_not_send_what_was_dropped(self) -> None:
        self.fork_with({"dropped": b"100", "resent": b"200"})
        self.a.command("fork", "resolve", "bank-b", "--resend", "resent")
        epoch = self.epoch()
        self.assertEqual(self.epoch(), epoch)
        self.assertEqual(self.epoch("previous_epoch"), "")
        self.a.kill()
        self.a.start()
        self.await_session()
        self.assertNotEqual(self.epoch(), epoch)
        self.assertEqual(self.epoch("previous_epoch"), epoch)
        # As they were left by folders that were stopped before the receipts came.
        sending = self.files / "bank-a/sending/bank-b"
        sending.mkdir(parents=True)
        for number, (name, body) in enumerate((("dropped", b"100"), ("resent", b"200"), ("new", b"300")), 1):
            (sending / f"{number:012}-{name}").write_bytes(body)
        self.serve_folders(self.a)
        eventually((self.files / "bank-a/.relaymesh/to/bank-b").exists, "the folders had started")
        self.a.command("files", "release", self.files / "bank-a", "bank-b")
        eventually(lambda: (self.files / "bank-a/failed/bank-b/new").exists()
                   and not os.listdir(sending), "the last was in doubt, as after a backup")
        self.a.command("files", "settle", self.files / "bank-a", "bank-b", "--outgoing", "again", "--all")
        eventually((self.files / "bank-a/sent/bank-b/new").exists, "the last was sent")
        self.assertEqual(self.delivered(), ["agreed", "other", "resent", "new"])
        self.assertIn("dropped it", (self.files / "bank-a/reasons/bank-b/dropped.txt").read_text())

    def drop_a_file_behind_the_folders_back(self) -> None:
        root, body = self.files / "bank-a", os.urandom(100_000)
        self.a.back_up("early-a")
        self.b.back_up("early-b")
        folders = self.serve_folders(self.a)
        eventually((root / "outbox/bank-b").exists, "the folders had started")
        drop_file(root / "outbox/bank-b/agreed", b"1")
        eventually((root / "sent/bank-b/agreed").exists, "the first was sent")
        self.a.back_up("agreed-a")
        self.b.back_up("agreed-b")
        self.await_agreement()
        self.b.kill()
        drop_file(root / "outbox/bank-b/dropped", body)
        eventually(lambda: self.a.session()["accepted_through"] == 2, "the second was pending")
        folders.kill()
        self.a.kill()
        for path in self.a.data_dir.rglob("*"):
            if path.is_file() and body[:64] in (stored := path.read_bytes()):
                path.write_bytes(stored.replace(body[:64], bytes(64)))
        self.a.start()
        self.b.start()
        self.await_session("forked")
        self.a.command("fork", "resolve", "bank-b", "--drop-all")

    def await_agreement(self) -> None:
        eventually(lambda: self.b.read(1).status == 200, "the receiver had the first")
        eventually(lambda: self.a.curl("GET", self.a.outbox("unknown")).status == 404, "the gateways had agreed")

    def check_that_the_dropped_file_is_held(self) -> None:
        root = self.files / "bank-a"
        self.serve_folders(self.a)
        eventually((root / "failed/bank-b/dropped").exists, "it was held")
        drop_file(root / "outbox/bank-b/new", b"3")
        eventually((root / "reasons/bank-b/new.waiting.txt").exists, "the last waited")
        self.assertEqual(self.delivered(), ["agreed"])
        (root / "failed/bank-b/dropped").unlink()
        eventually((root / "sent/bank-b/new").exists, "the last was sent")
        self.assertEqual(self.delivered(), ["agreed", "new"])
        self.assertIn("may have dropped it", (root / "reasons/bank-b/dropped.txt").read_text())

    def test_folders_send_no_dropped_file_after_each_bank_in_turn_lost_the_disk_that_knew_of_it(self) -> None:
        self.drop_a_file_behind_the_folders_back()
        for bank, label in ((self.a, "early-a"), (self.b, "early-b"), (self.a, "early-a")):
            self.await_agreement()
            if bank is self.b:  # Until then its disk has the only copy.
                eventually(lambda: self.a.session()["batches_to_fetch"] == 0, "the sender had its copies back")
            self.a.kill()
            self.b.kill()
            bank.restore(label)
            self.a.start()
            self.b.start()
        self.check_that_the_dropped_file_is_held()

    def test_folders_send_no_dropped_file_after_both_banks_at_once_lost_the_disks_that_knew(self) -> None:
        """It is the same if the peer counts no forks, as in 0.3.3, or died before it had stored this one."""
        self.drop_a_file_behind_the_folders_back()
        for bank, label in ((self.a, "agreed-a"), (self.b, "agreed-b")):
            bank.kill()
            bank.restore(label)
        self.a.start()
        self.b.start()
        self.check_that_the_dropped_file_is_held()

    def bring_a_dropped_file_back_after_the_gateway_lost_its_list(self, keeps_date: bool) -> None:
        root, backup = self.files / "bank-a", self.files / "dropped"
        self.drop_a_file_behind_the_folders_back()
        shutil.copy2(next((root / "sending/bank-b").iterdir()), backup)
        self.serve_folders(self.a)
        eventually((root / "failed/bank-b/dropped").exists, "it was given up")
        drop_file(root / "outbox/bank-b/new", b"3")
        eventually((root / "sent/bank-b/new").exists, "the next was sent")
        self.a.kill()
        self.a.restore("early-a")
        self.a.start()
        self.await_agreement()
        (shutil.copy2 if keeps_date else shutil.copy)(backup, root / "outbox/bank-b")
        (root / "outbox/bank-b/dropped.sha256").write_text(hashlib.sha256(backup.read_bytes()).hexdigest())
        eventually(lambda: (root / "failed/bank-b/dropped.2").exists() or (root / "sent/bank-b/dropped").exists(),
                   "it was judged")
        self.assertEqual(self.delivered(), ["agreed", "new"], "a dropped file was sent")

    def test_running_folders_hold_a_dropped_file_from_a_backup_after_the_gateway_lost_its_list(self) -> None:
        self.bring_a_dropped_file_back_after_the_gateway_lost_its_list(keeps_date=True)

    def test_running_folders_hold_an_unlisted_dropped_file_that_has_a_new_date(self) -> None:
        self.bring_a_dropped_file_back_after_the_gateway_lost_its_list(keeps_date=False)

    def test_a_peer_that_has_run_throughout_vouches_for_a_file_that_a_disk_lost(self) -> None:
        root = self.files / "bank-a"
        self.send("agreed", b"1")
        self.a.back_up("agreed-a")
        self.await_agreement()
        folders = self.serve_folders(self.a)
        eventually((root / "outbox/bank-b").exists, "the folders had started")
        self.lab.fault("pause", self.b.name)
        # More than can be on its way to a paused peer.
        drop_file(root / "outbox/bank-b/lost", os.urandom(40_000_000))
        eventually(lambda: self.a.session()["accepted_through"] == 2, "it was pending")
        folders.kill()
        self.a.kill()
        self.a.restore("agreed-a")
        self.lab.fault("resume", self.b.name)
        self.a.start()
        self.await_agreement()
        self.assertEqual(self.delivered(), ["agreed"])
        self.serve_folders(self.a)
        eventually((root / "sent/bank-b/lost").exists, "it was sent again")

    def test_a_lookup_reads_a_plus_in_its_query_as_a_space(self) -> None:
        for name in ("EOD 1", "EOD+1"):
            self.send(name, b"1")
            for bank, box in ((self.a, "outbox"), (self.b, "inbox")):
                page = bank.curl("GET", f"/v1/{box}/{bank.peer}?{urlencode({'id': name})}").json
                self.assertEqual([batch["id"] for batch in page["batches"]], [name])

    def test_a_put_that_states_no_length_is_no_empty_batch(self) -> None:
        self.await_session()
        self.assertEqual(self.a.curl("PUT", self.a.outbox("x")).outcome, "400 bad_request")
        self.assertEqual(self.send("x", b"")["seq"], 1)


class DyingGateway(BaseHTTPRequestHandler):
    """It knows no batch, and takes each upload without an answer."""

    def do_GET(self) -> None:
        page = b'{"to": "bank-b", "batches": [], "collected_through": 0, "forked": false}'
        self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(page), page))

    def do_PUT(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))


class Proxy(DyingGateway):
    """Its gateway dies under each upload."""

    def do_PUT(self) -> None:
        super().do_PUT()
        self.wfile.write(b"HTTP/1.0 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n")


class RefusingGateway(DyingGateway):
    status, code = 422, b"infeasible"

    def do_PUT(self) -> None:
        super().do_PUT()
        refusal = b'{"error": "%s", "message": "refused"}' % self.code
        self.wfile.write(b"HTTP/1.0 %d No\r\nContent-Length: %d\r\n\r\n%s" % (self.status, len(refusal), refusal))


class LostAnswersTest(unittest.TestCase):
    def send(self, gateway: type[DyingGateway], names: str, then: str = "") -> str:
        """`then` is the rest of the list of members."""
        files = [Path(self.enterContext(tempfile.TemporaryDirectory())) / name for name in names]
        for file in files:
            file.write_bytes(b"1")
        access = {"RELAYMESH_GATEWAY": serve(self, gateway) + then, "RELAYMESH_TOKEN": "x" * 32}
        done = subprocess.run([PROGRAM, "send", "bank-b", *files], env={**os.environ, **access}, capture_output=True,
                              text=True, timeout=PATIENCE_S)
        self.assertEqual(done.returncode, 1)
        return done.stderr

    def test_files_that_got_no_answer_are_not_called_unsent(self) -> None:
        self.assertIn("from a on may have been accepted", self.send(DyingGateway, "ab"))

    def test_a_file_that_a_proxy_answered_for_is_not_called_refused(self) -> None:
        self.assertIn("a may have been accepted", self.send(Proxy, "a"))

    def test_a_file_that_one_member_refused_after_a_silent_one_had_it_is_not_called_refused(self) -> None:
        self.assertIn("a may have been accepted", self.send(DyingGateway, "a", f",{serve(self, RefusingGateway)}"))

    def test_a_member_that_is_down_or_has_no_owner_puts_no_refusal_in_doubt(self) -> None:
        class Ownerless(RefusingGateway):
            status, code = 503, b"no_owner"

        down = self.enterContext(socket.socket())
        down.bind(("127.0.0.1", 0))
        others = f",http://127.0.0.1:{down.getsockname()[1]},{serve(self, RefusingGateway)}"
        self.assertIn("a was refused", self.send(Ownerless, "a", others))

    def test_members_that_have_all_just_failed_are_asked_again(self) -> None:
        class Returning(RefusingGateway):
            def do_GET(self) -> None:
                self.close_connection = True

        self.assertIn("a was refused: refused", self.send(Returning, "a", f",{serve(self, Returning)}"))

    def test_a_slow_request_stays_with_a_member_that_shows_life(self) -> None:
        probes = threading.Semaphore(0)
        uploads = []

        class Slow(RefusingGateway):
            def parse_request(self) -> bool:
                is_sound = super().parse_request()
                if self.path == "/healthz":
                    probes.release()
                elif self.command == "PUT":
                    uploads.append(all(probes.acquire(timeout=PATIENCE_S) for _ in range(4)))
                return is_sound

        self.assertIn("a was refused", self.send(Slow, "a", f",{serve(self, Slow)}"))
        self.assertEqual(uploads, [True])

    def test_members_that_are_all_too_slow_to_show_life_are_still_heard(self) -> None:
        class Distant(RefusingGateway):
            def parse_request(self) -> bool:
                is_sound = super().parse_request()
                time.sleep(3 if self.command == "PUT" or self.path == "/healthz" else 0)
                return is_sound

        self.assertIn(Distant.code.decode(), self.send(Distant, "a", f",{serve(self, Distant)}"))


if __name__ == "__main__":
    unittest.main()
