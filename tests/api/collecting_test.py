"""Collecting from real gateways that are stopped, restored and replaced."""

import fcntl
import http.client
import http.server
import json
import os
import shutil
import signal
import subprocess
import threading
import unittest
from pathlib import Path

from banks import TwoBanks, contents_of, drop_file, mark_done
from fixture import PATIENCE_S, PROGRAM, eventually, relaymesh
from operator_tools import Operator


class CollectingTest(TwoBanks):
    def collect(self, **body: object) -> str:
        return self.b.post_collection(**body).outcome

    def collected(self) -> int:
        return int(self.b.curl("GET", "/v1/inbox/bank-a").json["collected_through"])

    def test_a_collection_that_names_its_chain_is_refused_after_a_rollback(self) -> None:
        for bank in (self.a, self.b):
            bank.back_up("early")
        self.await_session()
        self.send("friday", b"1")
        friday = self.b.read(1).headers["chain"]
        for bank in (self.a, self.b):
            bank.kill()
            bank.restore("early")
        for bank in (self.a, self.b):
            bank.start()
        self.await_session()
        self.send("monday", b"2")
        self.send("tuesday", b"3")
        tuesday = self.b.read(2).headers["chain"]

        self.assertEqual(self.collect(through=1, chain=friday), "409 forked")
        self.assertEqual(self.collect(through=1, chain=tuesday), "409 forked")
        wrongs: list[dict[str, object]] = [{}, {"chain": ""}, {"chain": None}, {"read_through": 2},
                                           {"chain": tuesday, "read_through": 0}, {"chain": tuesday, "other": 2}]
        for wrong in wrongs:
            self.assertEqual(self.collect(through=1, **wrong), "400 bad_request", wrong)
        self.assertEqual(self.collected(), 0)
        self.assertEqual(self.collect(through=1, chain=tuesday, read_through=2), "204")
        self.assertEqual(self.collect(through=2, chain=tuesday), "204")
        self.assertEqual(self.b.curl("GET", "/v1/inbox/bank-a/collected").json, {"through": 2, "chain": tuesday})

    def test_a_replaced_machine_is_sure_of_nothing_until_it_has_met_the_sender(self) -> None:
        self.send("paid", b"1")
        self.b.back_up("old")
        self.assertEqual(self.b.collect(1).status, 204)
        eventually(lambda: self.a.session()["collected_through"] == 1, "the sender heard of it")
        self.send("new", b"2")
        self.lab.fault("pause", self.a.name)
        self.b.kill()
        self.b.restore("old")
        self.b.start()
        incoming = self.files / "incoming"
        self.assertIn("catching_up", self.b.command("receive", "bank-a", incoming, status=1))
        self.assertEqual(self.b.curl("GET", "/v1/inbox?after=bank-a:1").outcome, "503 catching_up")
        self.assertEqual(self.b.curl("GET", "/v1/inbox").outcome, "503 catching_up")
        self.assertEqual(self.b.curl("GET", "/v1/inbox?after=bank-a:0").json["batches"][0]["id"], "paid")
        self.assertIn("catching_up", self.b.command("receive", "--all", incoming, status=1))

        self.spawn(self.b, "receive", "--all", incoming, "--follow")
        self.lab.fault("resume", self.a.name)
        # The machine before it may have shown that batch.
        settle = ("files", "settle", incoming, "bank-a")
        eventually(lambda: any(incoming.glob(f"bank-a/.*/{2:012}-new")), "the new batch was fetched")
        eventually(lambda: self.b.command(*settle) == f"{2:012}-new\n", "it was in doubt")
        self.assertEqual(contents_of(incoming / "bank-a"), {})
        self.b.command(*settle, "again", "--all")
        eventually((incoming / "bank-a" / f"{2:012}-new").exists, "the new batch came")
        self.assertEqual(list(contents_of(incoming / "bank-a")), [f"{2:012}-new"])

    def test_an_old_disk_does_not_deny_the_batches_of_a_session_that_has_left_the_map(self) -> None:
        self.send("early", b"1")
        self.b.back_up("old")
        self.send("late", b"2")
        self.change_map(lambda operator: setattr(operator.network, "sessions", [("bank-b", "bank-a", 1, 1)]))
        self.await_session("removed")
        self.b.kill()
        self.b.restore("old")
        self.b.start()
        eventually(lambda: self.b.curl("GET", "/v1/inbox/nobody").outcome == "404 unknown_peer", "it had the map")
        news = self.b.curl("GET", "/v1/inbox?after=bank-a:1")
        self.assertNotIn("bank-a", news.json.get("peers", []))
        self.assertEqual(news.status, 503, "it denied a batch")
        self.assertIn("left the map", news.json["message"])
        self.assertEqual(self.b.collect(1).status, 204)
        self.assertIn("statement from bank-a --through", self.b.curl("GET", "/v1/inbox").json.get("message", ""))
        self.assertIn("statement from bank-a --through", self.b.command("status"))
        self.b.command("statement", "from", "bank-a", "--through", "2")
        self.b.kill()
        self.b.start()
        eventually(lambda: self.b.curl("GET", "/v1/inbox").status == 200, "it was sure of the map's sessions")
        self.assertEqual(self.b.curl("GET", "/v1/inbox").json, {"batches": [], "peers": [], "unconfirmed": ["bank-a"]})
        self.b.command("receive", "--all", self.files / "incoming")

    def stop_a_sound_receiver_while_the_map_keeps_only(self, *sessions: tuple[str, str, int, int]) -> None:
        self.send("early", b"1")
        self.assertEqual(self.b.collect(1).status, 204)
        self.b.kill()
        self.change_map(lambda operator: setattr(operator.network, "sessions", list(sessions)))
        self.await_session("removed")
        self.b.start()
        eventually(lambda: self.b.curl("GET", "/v1/inbox/nobody").outcome == "404 unknown_peer", "it had the map")

    def await_empty_poll(self) -> None:
        eventually(lambda: self.b.curl("GET", "/v1/inbox").json.get("batches") == [], "it was sure")

    def test_the_senders_statement_ends_the_doubt_of_a_sound_disk_that_was_stopped_as_its_last_session_left(
            self) -> None:
        self.stop_a_sound_receiver_while_the_map_keeps_only()
        self.assertEqual(self.b.curl("GET", "/v1/inbox").outcome, "503 catching_up")
        self.publish_statement(self.a, "to")
        self.await_empty_poll()

    def test_an_orderly_close_leaves_an_old_disk_nothing_to_hand_over_and_an_empty_one_no_doubt(self) -> None:
        self.send("paid", b"1")
        self.b.back_up("old")
        self.assertEqual(self.b.collect(1).status, 204)
        operator = Operator(self.lab, self.folder())
        operator.enrolments["bank-a"]["state"] = "closing"
        operator.publish()
        eventually(lambda: self.a.session()["collected_through"] == 1, "the session was empty")
        operator.add_statement(self.a.command("statement", "to", "bank-b"))
        operator.network.sessions = []
        self.assertIn("bank-a states that it ended at batch 1, with 1 collected", operator.publish())
        self.b.kill()
        self.b.restore("old")
        self.b.start()
        self.await_empty_poll()
        self.assertEqual(self.b.command("receive", "--all", self.files / "incoming"), "")
        self.assertEqual(list(self.files.rglob("*paid")), [])
        self.b.kill()
        shutil.rmtree(self.b.data_dir / "store")
        self.b.start()
        self.await_empty_poll()

    def test_a_gateway_whose_settings_have_settled_peers_starts_with_a_warning(self) -> None:
        self.b.kill()
        self.b.add_settings("batches", settled_peers=["bank-a"])
        self.b.start()
        self.assertIn("batches.settled_peers", Path(self.lab.nodes()["bank-b"]["log"]).read_text())

    def test_hot_folders_stop_asking_for_an_inbox_that_has_left_the_map(self) -> None:
        self.serve_folders(self.b)
        eventually(lambda: self.b.lease("GET").json.get("held_for_ms"), "they had the lease")
        self.change_map(lambda operator: setattr(operator.network, "sessions", [("bank-b", "bank-a", 1, 1)]))
        eventually(lambda: self.b.lease("GET").json.get("held_for_ms", 0) == 0, "they let the lease go")
        drop_file(self.files / "bank-b/outbox/stray", b"")
        eventually(lambda: "outbox/stray waits" in self.b.command("status"), "they had reported again")
        eventually(lambda: "receiving from" not in self.b.command("status"), "they had no fault")

    def test_hot_folders_doubt_what_an_old_disk_has_of_its_only_session_once_that_has_left(self) -> None:
        self.send("paid", b"1")
        self.b.back_up("old")
        self.assertEqual(self.b.collect(1).status, 204)
        self.change_map(lambda operator: setattr(operator.network, "sessions", []))
        self.b.kill()
        self.b.restore("old")
        self.b.start()
        self.serve_folders(self.b)
        eventually(lambda: f"may have had {1:012}-paid" in self.b.command("status"), "the file was in doubt")
        self.assertEqual(contents_of(self.files / "bank-b/inbox/bank-a"), {})
        self.assertEqual(self.b.curl("GET", "/v1/inbox/bank-a/collected").json["through"], 0)

    def test_receive_doubts_what_its_old_folder_and_an_old_disk_lack_of_a_session_that_has_left(self) -> None:
        folder = self.files / "incoming"
        self.send("first", b"1")
        self.b.command("receive", "bank-a", folder)
        self.send("paid", b"2")
        self.b.back_up("old")
        shutil.copytree(folder, self.files / "backup")
        eventually(lambda: self.b.curl("GET", "/v1/inbox/bank-a/collected").status == 200, "it had caught up")
        self.assertIn("paid", self.b.command("receive", "bank-a", folder))
        self.change_map(lambda operator: setattr(operator.network, "sessions", []))
        self.b.kill()
        self.b.restore("old")
        shutil.rmtree(folder)
        shutil.copytree(self.files / "backup", folder)
        self.b.start()
        eventually(lambda: self.b.curl("GET", "/v1/inbox/bank-a/collected").status == 200, "it had the map")
        self.assertIn(f"may have had {2:012}-paid", self.b.command("receive", "bank-a", folder, status=1))
        self.assertEqual(list(folder.glob("*paid")), [])
        self.assertEqual(self.b.curl("GET", "/v1/inbox/bank-a/collected").json["through"], 1)

    def test_receive_collects_no_awaited_batch_of_a_returned_session_before_it_is_settled_and_printed(self) -> None:
        folder = self.files / "incoming"
        self.send("first", b"1")
        self.b.command("receive", "bank-a", folder)
        self.send("unread", b"2")
        operator = Operator(self.lab, self.folder())
        sessions = operator.network.sessions
        operator.network.sessions = [("bank-b", "bank-a", 1, 1)]
        operator.publish()
        self.await_session("removed")
        self.b.kill()
        self.b.start()
        collected = "/v1/inbox/bank-a/collected"
        eventually(lambda: self.b.curl("GET", collected).json.get("awaited_through") == 2, "the batch was awaited")
        operator.network.sessions = sessions
        operator.publish()
        self.await_session()
        self.send("later", b"3")
        for _ in range(2):
            self.assertIn(f"may have had {2:012}-unread", self.b.command("receive", "bank-a", folder, status=1))
            self.assertEqual(self.b.curl("GET", collected).json["through"], 1)
        relaymesh("files", "settle", folder, "bank-a", "again", "--all")
        self.assertEqual(self.b.command("receive", "bank-a", folder).split(),
                         [str(folder / f"{2:012}-unread"), str(folder / f"{3:012}-later")])
        self.assertEqual(self.b.curl("GET", collected).json["through"], 3)

    def test_a_poll_offers_nothing_that_was_collected_under_a_key_that_is_since_revoked(self) -> None:
        self.send("paid", b"1")
        self.b.back_up("old")
        self.send("later", b"2")
        self.assertEqual(self.b.collect(2).status, 204)
        eventually(lambda: self.a.session()["collected_through"] == 2, "the sender heard of it")
        self.b.kill()
        self.b.restore("old")
        key_file = self.b.settings_file.with_name("key")
        key_file.unlink()
        key = relaymesh("key", "new", key_file).stdout.strip()
        self.change_map(lambda operator: operator.enrolments["bank-b"].update(public_keys=key))
        self.b.start()
        eventually(lambda: self.b.curl("GET", "/v1/inbox/bank-a/collected").status == 200, "it had met the sender")
        self.assertEqual(self.b.curl("GET", "/v1/inbox").outcome, "503 catching_up")
        self.assertEqual(self.b.curl("GET", "/v1/inbox/bank-a/collected").json["awaited_through"], 1)

    def test_the_receivers_statement_spares_an_old_disk_a_batch_that_was_collected_after_its_session_left(self) -> None:
        self.send("early", b"1")
        self.assertEqual(self.b.collect(1).status, 204)
        self.b.back_up("old")
        self.send("late", b"2")
        self.change_map(lambda operator: setattr(operator.network, "sessions", [("bank-b", "bank-a", 1, 1)]))
        self.await_session("removed")
        self.assertEqual(self.b.collect(2).status, 204)
        self.publish_statement(self.b, "from")
        self.b.kill()
        self.b.restore("old")
        self.b.start()
        self.await_empty_poll()
        eventually(lambda: self.a.curl("GET", "/v1/outbox/bank-b").json["collected_through"] == 2, "the sender heard")

    def test_an_old_disks_poll_does_not_offer_what_was_collected_in_a_session_that_has_left(self) -> None:
        self.send("paid", b"1")
        self.b.back_up("old")
        folder = self.files / "incoming"
        eventually(lambda: "stored_through" in self.b.curl("GET", "/v1/inbox/bank-a").json, "it had caught up")
        self.b.command("receive", "bank-a", folder / "bank-a")
        self.b.kill()
        self.b.start()
        eventually(lambda: self.a.session()["collected_through"] == 1, "the sender heard of it")
        self.change_map(lambda operator: setattr(operator.network, "sessions", [("bank-b", "bank-a", 1, 1)]))
        self.await_session("removed")
        self.b.kill()
        self.b.restore("old")
        self.b.start()
        eventually(lambda: self.b.curl("GET", "/v1/inbox/bank-a/collected").status == 200, "it had met the bank")
        self.assertIn("collect them again", self.b.curl("GET", "/v1/inbox").json.get("message", ""))
        self.spawn(self.b, "receive", "--all", folder, "--follow")
        eventually(lambda: self.b.curl("GET", "/v1/inbox/bank-a/collected").json["through"] == 1, "it was collected")
        self.assertEqual(list(folder.rglob("held")), [])

    def test_a_cursor_past_an_old_disks_end_holds_nothing_of_a_session_that_has_left(self) -> None:
        self.send("paid", b"1")
        self.b.back_up("old")
        self.send("later", b"2")
        folder = self.files / "incoming"
        self.b.command("receive", "bank-a", folder / "bank-a")
        self.b.kill()
        self.b.start()
        eventually(lambda: self.a.session()["collected_through"] == 2, "the sender heard of it")
        self.change_map(lambda operator: setattr(operator.network, "sessions", [("bank-b", "bank-a", 1, 1)]))
        self.await_session("removed")
        self.b.kill()
        self.b.restore("old")
        self.b.start()
        eventually(lambda: self.b.curl("GET", "/v1/inbox/bank-a/collected").status == 200, "it had met the bank")
        self.spawn(self.b, "receive", "--all", folder, "--follow")
        eventually(lambda: self.b.curl("GET", "/v1/inbox/bank-a/collected").json["through"] == 1, "it was collected")
        self.assertEqual(list(folder.rglob("held/*paid")), [], "a file that was read is held")

    def test_a_disk_from_before_a_whole_session_does_not_deny_its_batches(self) -> None:
        self.send("lost", b"1")
        self.change_map(lambda operator: setattr(operator.network, "sessions", []))
        self.await_session("removed")
        self.b.kill()
        shutil.rmtree(self.b.data_dir / "store")
        self.b.start()
        eventually(lambda: self.b.curl("GET", "/v1/inbox/nobody").outcome == "404 unknown_peer", "it had the map")
        self.assertNotEqual(self.b.curl("GET", "/v1/inbox").json.get("batches"), [], "the poll is empty")

    def send_in_a_new_channel(self, name: str) -> None:
        def add_channel(operator: Operator) -> None:
            operator.network.set_channels("cards")

        self.change_map(add_channel)
        eventually(lambda: self.a.curl("PUT", f"/v1/outbox/bank-b/{name}?channel=cards", "-T", __file__).status == 200,
                   "it had a receipt")

    def test_word_of_a_batch_in_an_unknown_channel_ends_no_doubt(self) -> None:
        self.send("early", b"1")
        self.assertEqual(self.b.collect(1).status, 204)
        self.b.back_up("old")
        self.send_in_a_new_channel("late")
        self.change_map(lambda operator: setattr(operator.network, "sessions", [("bank-b", "bank-a", 1, 1)]))
        self.await_session("removed")
        self.b.kill()
        self.b.restore("old")
        self.b.start()
        eventually(lambda: self.b.curl("GET", "/v1/inbox/nobody").outcome == "404 unknown_peer", "it had the map")
        eventually(lambda: not self.b.session()["catching_up"], "it had met the bank")
        self.assertEqual(self.b.curl("GET", "/v1/inbox?channel=*").outcome, "503 catching_up")

    def test_receiving_from_all_takes_in_a_first_channel_that_begins_meanwhile(self) -> None:
        self.send("early", b"1")
        folder = self.files / "all"
        reading, writing = os.pipe()
        output = self.enterContext(open(reading, "rb"))
        # A full pipe holds the command at its first path, when it has listed the channels.
        os.write(writing, b"\n" * fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ))
        process = self.spawn(self.b, "receive", "--all", folder, stdout=writing)
        os.close(writing)
        eventually((folder / "bank-a" / "000000000001-early").exists, "it had saved the first")
        self.send_in_a_new_channel("late")
        self.assertIn(b"bank-a@cards/000000000001-late", output.read().strip())
        self.assertEqual(process.wait(PATIENCE_S), 0)

    def test_a_gateway_that_saw_an_unused_session_leave_answers_a_poll_that_names_it(self) -> None:
        poll = "/v1/inbox?after=bank-a:0"
        eventually(lambda: self.b.curl("GET", poll).status == 200, "it had caught up")
        self.change_map(lambda operator: setattr(operator.network, "sessions", []))
        eventually(lambda: self.b.curl("GET", "/v1/inbox/bank-a").outcome == "404 unknown_peer", "it had the map")
        self.assertEqual(self.b.curl("GET", poll).status, 200)

    def test_following_outlasts_an_answer_that_is_cut_inside_its_headers(self) -> None:
        reads: list[str] = []

        class Gateway(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.wfile.write(b"HTTP/1.1 200 OK\r\nConnection: close\r\n")
                if "wait=" in self.path:
                    reads.append(self.path)
                else:
                    page = {"batches": [], "collected_through": 0, "through": 0, "chain": "0" * 64}
                    self.wfile.write(b"\r\n" + json.dumps(page).encode())

        server = self.enterContext(http.server.HTTPServer(("127.0.0.1", 0), Gateway))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        self.b.environment["RELAYMESH_GATEWAY"] = f"http://127.0.0.1:{server.server_port}"
        process = self.spawn(self.b, "receive", "bank-a", self.files / "incoming", "--follow")
        eventually(lambda: len(reads) > 2 or process.poll() is not None, "it asked again or gave up")
        self.assertIsNone(process.poll())

    def test_a_gateway_that_knows_no_leases_is_too_old_to_collect_from(self) -> None:
        gateway = self.lab.gateway("bank-b")

        class WithoutLeases(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                answer = gateway.request("GET", self.path)
                fields = {**answer.headers, "Content-Length": str(len(answer.body)), "Connection": "close"}
                head = "".join(f"{name}: {value}\r\n" for name, value in fields.items())
                self.wfile.write(f"HTTP/1.0 {answer.status} X\r\n{head}\r\n".encode() + answer.body)

            def do_POST(self) -> None:
                self.rfile.read(int(self.headers["Content-Length"]))
                self.wfile.write(b'HTTP/1.0 405 X\r\n\r\n{"error": "method_not_allowed", "message": "no"}')

        self.send("paid", b"1")
        server = self.enterContext(http.server.HTTPServer(("127.0.0.1", 0), WithoutLeases))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        self.b.environment["RELAYMESH_GATEWAY"] = f"http://127.0.0.1:{server.server_port}"
        self.assertIn("upgrade it to 0.7.0 first", self.b.command("receive", "bank-a", self.files / "new", status=1))
        self.assertEqual(contents_of(self.files / "new"), {})

    def test_receiving_from_all_fails_if_its_last_check_gets_no_answer(self) -> None:
        class Gateway(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                own = status if "channel=" in self.path else 200
                if own:
                    body = json.dumps({"batches": [], "peers": []}) if own == 200 else json.dumps({"error": error})
                    self.wfile.write(f"HTTP/1.1 {own} X\r\nConnection: close\r\n\r\n{body}".encode())

        server = self.enterContext(http.server.HTTPServer(("127.0.0.1", 0), Gateway))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        self.b.environment["RELAYMESH_GATEWAY"] = f"http://127.0.0.1:{server.server_port}"
        for status, error in ((503, "no_owner"), (507, "disk_failed"), (0, "no answer")):
            self.assertIn(error, self.b.command("receive", "--all", self.files / "all", status=1))
        status, error = 400, "invalid"
        self.b.command("receive", "--all", self.files / "all")

    def test_every_path_is_printed_once_though_the_output_fails_or_stalls_and_the_run_is_stopped(self) -> None:
        names = [f"{number:03}{'x' * 200}" for number in range(60)]
        for name in names:
            (self.files / name).touch()
        self.a.command("send", "bank-b", *(self.files / name for name in names))
        incoming = self.files / "incoming"
        words = [str(PROGRAM), "receive", "bank-a", str(incoming)]
        with open("/dev/full", "w") as full:
            subprocess.run(words, env=self.b.environment, stdout=full, stderr=subprocess.DEVNULL, timeout=PATIENCE_S)

        printed: list[str] = []
        for stop in (signal.SIGTERM, signal.SIGINT, signal.SIGTERM):
            reading, writing = os.pipe()
            fcntl.fcntl(writing, fcntl.F_SETPIPE_SZ, 4096)
            with open(reading) as output, subprocess.Popen(
                    [*words, "--follow"], env=self.b.environment, stdout=writing, stderr=subprocess.DEVNULL,
                    preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)) as process:
                os.close(writing)
                try:
                    eventually(lambda: len(contents_of(incoming)) > len(printed) + 1, "more files were saved")
                    process.send_signal(stop)
                    self.assertEqual(process.wait(PATIENCE_S), -stop)
                finally:
                    process.kill()
                printed += output.read().splitlines()
                self.assertEqual(self.collected(), len(printed))
        printed += self.b.command("receive", "bank-a", incoming).splitlines()
        self.assertEqual(printed, [str(incoming / f"{seq:012}-{name}") for seq, name in enumerate(names, 1)])

    def test_hot_folders_from_a_backup_older_than_retention_go_on_with_the_first_uncollected_batch(self) -> None:
        self.b.restart_with(retention_seconds=0)
        self.await_session()
        root, inbox = self.files / "bank-b", self.files / "bank-b/inbox/bank-a"
        folders = self.serve_folders(self.b)
        cursor = root / ".relaymesh/from/bank-a/cursor.json"
        eventually(cursor.exists, "the cursor was made")
        shutil.copy(cursor, self.files / "backup")
        self.send("paid", b"1")
        eventually((inbox / f"{1:012}-paid").exists, "it came")
        mark_done(inbox / f"{1:012}-paid")
        eventually(lambda: self.b.read(1).outcome == "410 expired", "it expired")
        folders.kill()
        folders.wait()
        shutil.copy(self.files / "backup", cursor)
        self.serve_folders(self.b)
        self.send("new", b"2")
        eventually(lambda: contents_of(inbox) == {f"{2:012}-new": b"2"}, "the new batch came")

    def test_hot_folders_get_a_gateway_past_a_backup_older_than_the_names_once_it_is_settled(self) -> None:
        self.a.restart_with(retention_seconds=0, name_retention_seconds=0)
        self.await_session()
        self.send("old", b"1")
        self.b.back_up("old")
        for name in ("later", "last"):
            self.send(name, b"2")
        self.assertEqual(self.b.collect(3).status, 204)
        eventually(lambda: self.a.curl("GET", self.a.outbox("later")).status == 404, "the names were forgotten")
        self.b.kill()
        self.b.restore("old")
        self.b.start()
        eventually(lambda: self.b.curl("GET", "/v1/inbox/bank-a/collected").json.get("awaited_through") == 1,
                   "the gateway awaited the collection")
        self.serve_folders(self.b)
        root = self.files / "bank-b"
        eventually(lambda: f"may have had {1:012}-old" in self.b.command("status"), "status told of it")
        relaymesh("files", "settle", root, "bank-a", "done", f"{1:012}-old")
        self.await_session()
        self.send("new", b"3")
        eventually(lambda: contents_of(root / "inbox/bank-a") == {f"{4:012}-new": b"3"}, "only the new batch came")

    def test_the_senders_files_wait_meanwhile_and_are_filed_as_sent(self) -> None:
        self.a.restart_with(retention_seconds=0, name_retention_seconds=0)
        self.await_session()
        self.send("old", b"1")
        self.b.back_up("old")
        for name in ("later", "last"):
            self.send(name, b"2")
        self.assertEqual(self.b.collect(3).status, 204)
        eventually(lambda: self.a.curl("GET", self.a.outbox("later")).status == 404, "the names were forgotten")
        self.serve_folders(self.a)
        root = self.files / "bank-a"
        eventually((root / "outbox/bank-b").exists, "the outbox was made")
        self.lab.fault("pause", self.b.name)
        drop_file(root / "outbox/bank-b/pay", b"")
        eventually(lambda: self.a.session()["accepted_through"] == 4, "it was accepted")
        self.b.kill()
        self.b.restore("old")
        self.b.start()
        self.await_session("forked")
        eventually(lambda: any("fork" in path.read_text() for path in root.glob("reasons/*/[!.]*.txt")),
                   "the folders saw the fork")
        self.assertEqual(list(root.glob("failed/*/*")), [])
        self.assertNotIn("fork resolve", self.a.command("fork", "list", "bank-b"))
        self.serve_folders(self.b)
        eventually(lambda: f"may have had {1:012}-old" in self.b.command("status"), "the old batch was in doubt")
        relaymesh("files", "settle", self.files / "bank-b", "bank-a", "done", "--all")
        eventually((root / "sent/bank-b/pay").exists, "it was filed as sent")

    def test_following_all_peers_tells_of_a_rollback(self) -> None:
        for bank in (self.a, self.b):
            bank.back_up("early")
        self.await_session()
        self.send("friday", b"1")
        errors = self.files / "errors"
        with open(errors, "w") as output:
            process = self.enterContext(subprocess.Popen(
                [PROGRAM, "receive", "--all", self.files / "in", "--follow"], env=self.b.environment,
                stdout=subprocess.DEVNULL, stderr=output))
        self.addCleanup(process.kill)
        eventually(lambda: self.collected() == 1, "it was collected")
        for bank in (self.a, self.b):
            bank.kill()
            bank.restore("early")
        for bank in (self.a, self.b):
            bank.start()
        eventually(lambda: "409 forked" in errors.read_text(), "it told of the fork")

    def test_a_long_poll_ends_when_its_client_goes(self) -> None:
        self.send("stored", b"1")
        client = http.client.HTTPConnection(self.b.api.removeprefix("http://"), timeout=PATIENCE_S)
        self.addCleanup(client.close)
        client.request("GET", "/v1/inbox/bank-a/2?wait=3600", headers={"Authorization": f"Bearer {self.b.token}"})
        # The poll has begun by the time that a later request has been to the disk.
        self.assertEqual(self.b.collect(1).status, 204)
        client.close()
        self.assertEqual(self.b.collect(1).status, 204)
        self.send("unwanted", b"2")
        self.assertEqual(self.b.read(1).status, 200)
        audit = self.b.data_dir / "audit.log"
        eventually(lambda: audit.exists() and "/v1/inbox/bank-a/1" in audit.read_text(), "the later read was recorded")
        self.assertNotIn("/v1/inbox/bank-a/2", audit.read_text())

    def test_a_waiting_file_whose_name_is_not_utf8_is_in_the_status(self) -> None:
        self.serve_folders(self.a)
        outbox = self.files / "bank-a/outbox/bank-b"
        eventually(outbox.exists, "the outbox was made")
        (outbox / os.fsdecode(b"\xdcberweisung.xml")).write_bytes(b"1")
        eventually(lambda: "%DCberweisung.xml waits" in self.a.command("status"), "status named it")


if __name__ == "__main__":
    unittest.main()
