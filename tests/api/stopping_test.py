"""Batches that expire or are withdrawn, by HTTP, by command and by hot folder."""

import hashlib
import json
import shutil
import signal
import subprocess
import sys
import unittest
from datetime import UTC, datetime, timedelta

import contract
from banks import Bank, Transfer, TwoBanks, contents_of, drop_file, multipart
from fixture import PATIENCE_S, PROGRAM, eventually, parallel_paths

PAST = "Batch-Expires: 2020-01-01T01:00:00+01:00"


class StoppingTest(TwoBanks):
    def setUp(self) -> None:
        self.files = self.folder()
        self.lab = self.start(parallel_paths(3).set_channels("pay", "pay"))
        self.a, self.b = Bank(self.lab, "a", "b"), Bank(self.lab, "b", "a")
        self.assertEqual(self.pay("first").status, 200)

    def pay(self, batch_id: str, *headers: str, wait: float = PATIENCE_S) -> Transfer:
        return self.a.curl("PUT", f"/v1/outbox/b/{batch_id}?channel=pay&wait={wait}", "--data-binary", batch_id,
                           *(word for header in headers for word in ("-H", header)))

    def ask(self, method: str, batch_id: str, wait: float = PATIENCE_S) -> Transfer:
        return self.a.curl(method, f"/v1/outbox/b/{batch_id}?channel=pay&wait={wait}")

    def verify(self, what: str, text: str, *options: object, status: int = 0) -> str:
        (self.files / what).write_text(text)
        return self.a.command(what, "verify", self.files / what, "--map", self.lab.dir / "map", *map(str, options),
                              "--operator-key", self.lab.dir / "operator.pub", status=status)

    def send_files(self, *names: str, to: str = "b", options: str = "") -> subprocess.CompletedProcess[str]:
        for name in names:
            (self.files / name).write_text(name)
        return subprocess.run([PROGRAM, "send", to, *names, "--channel", "pay", *options.split()], cwd=self.files,
                              env=self.a.environment, capture_output=True, text=True, timeout=PATIENCE_S)

    def stop_receiver(self) -> None:
        """Returns once the sender knows, so that no later batch leaves."""
        self.b.kill()
        self.pay("in-flight", wait=0)
        self.await_session("peer_down")

    def test_a_void_batch_keeps_its_number_and_never_passes_for_a_stored_one(self) -> None:
        void = self.pay("late", PAST)
        self.assertEqual((void.outcome, void.json["seq"]), ("410 void", 2))
        self.assertEqual(self.pay("late").json, void.json)
        self.assertEqual(self.pay("first", PAST).outcome, "409 id_conflict")
        (self.files / "late").write_text("late")
        self.assertIn("needs a new id",
                      self.a.command("send", "--all", self.files / "late", "--channel", "pay", status=1))
        self.assertEqual(self.pay("next", "After: late").outcome, "412 predecessor_stopped")
        receipt = self.pay("next", "After: late", "After-Outcome: any", "Batch-Expires: 2999-01-01T00:00:00Z").json
        self.assertEqual((receipt["seq"], receipt["version"]), (3, 4))
        many = self.a.curl("POST", "/v1/outbox/b?channel=pay", "--data-binary", "@-",
                           "-H", "Content-Type: multipart/mixed; boundary=frontier",
                           stdin=multipart([(f"Batch-Id: p1\r\n{PAST}", b"p1"), ("Batch-Id: p2", b"p2")]))
        self.assertEqual([many.status, *(each["status"] for each in many.json["batches"])], [207, 410, 200])

        for rest in ("", "/onward", "/receipt"):
            read = self.b.curl("GET", f"/v1/inbox/a/2{rest}?channel=pay")
            self.assertEqual((read.outcome, read.json["chain"]), ("410 void", void.json["chain"]))
        self.assertEqual(self.b.curl("GET", "/v1/inbox/a/1/onward?channel=pay").body.count(b"Batch-Seq"), 1)
        for bank, target in ((self.a, "/v1/outbox/b"), (self.b, "/v1/inbox/a"), (self.b, "/v1/inbox")):
            listed = bank.curl("GET", f"{target}?channel=pay").json["batches"]
            self.assertEqual([each.get("outcome") for each in listed], [None, "void", None, "void", None])
        page = self.a.curl("GET", "/v1/receipts/b?channel=pay").json
        self.assertEqual([[each["seq"] for each in page[key]] for key in ("receipts", "stopped")], [[1, 3, 5], [2, 4]])
        for bank in (self.a, self.b):
            self.assertEqual(bank.curl("GET", f"/v1/trace/{bank.peer}/late").json["batches"][0]["cause"], "void")

        self.assertIn("Valid", self.verify("receipt", json.dumps(receipt)))
        self.assertIn("this is no receipt", self.verify("receipt", json.dumps(void.json["proof"]), status=1))
        self.a.command("bundle", "export", "--output", self.files / "exported")
        bundle = (self.files / "exported").read_text()
        self.assertIn("3, from batch 1 to 5. Void or in doubt, with no receipt: 2\n", self.verify("bundle", bundle))
        self.assertIn("has no receipt", self.verify("bundle", bundle, "--batch", self.files / "late", status=1))

        self.assertIn("1 of 1 files were stopped", self.a.command(
            "send", "b", self.files / "late", "--id", "last", "--channel", "pay", "--expires", "0", status=1))
        self.b.command("receive", "a", self.files / "in", "--channel", "pay")
        self.assertEqual(list(contents_of(self.files / "in").values()), [b"first", b"next", b"p2"])
        self.assertEqual(self.b.curl("GET", "/v1/inbox/a/collected?channel=pay").json["through"], 6)

        self.assertEqual(self.a.put("x", b"x", "-H", PAST).outcome, "400 bad_request")
        self.assertEqual(self.pay("x", "Batch-Expires: tomorrow").outcome, "400 bad_request")
        self.send("x", b"x")
        self.assertEqual(self.a.curl("DELETE", "/v1/outbox/b/x").outcome, "400 bad_request")

    def test_what_expires_or_is_withdrawn_while_the_peer_is_down_is_never_read(self) -> None:
        self.stop_receiver()
        expiry = datetime.now(UTC) + timedelta(seconds=1)
        for batch_id, header in (("late", f"Batch-Expires: {expiry.isoformat()}"), ("wrong", "After: first"),
                                 ("follows", "After: wrong"), ("right", "After: first")):
            self.assertEqual(self.pay(batch_id, header, wait=0).status, 202)
        self.assertTrue(self.ask("DELETE", "wrong", 0).json["withdrawn"])
        self.assertIn("not known to be void", self.a.command("withdraw", "b", "wrong", "--channel", "pay",
                                                             "--wait", "0", status=1))
        eventually(lambda: datetime.now(UTC) > expiry, "it expired")
        self.b.start()
        self.assertIn("wrong: void", self.a.command("withdraw", "b", "wrong", "--channel", "pay"))
        self.assertEqual(self.ask("DELETE", "wrong").json["outcome"], "void")
        self.assertEqual([self.ask("GET", each).outcome for each in ("late", "follows", "right")],
                         ["410 void", "410 void", "200"])
        self.assertEqual(self.ask("DELETE", "right").outcome, "409 too_late")
        self.assertEqual(self.ask("DELETE", "unknown").outcome, "404 unknown_batch")
        self.b.command("receive", "a", self.files / "in", "--channel", "pay")
        self.assertEqual(list(contents_of(self.files / "in").values()), [b"first", b"in-flight", b"right"])

    def test_every_file_of_send_after_is_stopped_with_that_batch_and_with_no_other(self) -> None:
        self.stop_receiver()
        self.assertEqual(self.pay("cover", PAST, wait=0).status, 202)
        for batch_id in ("sound", "free"):
            self.assertEqual(self.pay(batch_id, wait=0).status, 202)
        for after, names in (("cover", "f1 f2 f3"), ("cover", "free f4"), ("sound", "g1 g2 g3")):
            sent = self.send_files(*names.split(), options=f"--after {after} --no-wait")
            self.assertEqual(sent.returncode, 0, sent)
        self.assertEqual(self.ask("DELETE", "g1", 0).status, 202)
        self.b.start()
        self.assertEqual([self.ask("GET", each).status for each in ("f1", "f2", "f3", "f4", "g1", "g2", "g3")],
                         5 * [410] + 2 * [200])
        for repeat in ("first", "f1", "free"):
            self.assertIn("predecessor_stopped", self.send_files(repeat, "h1", "h2", options="--after cover").stderr)
        self.assertIn("1 of 3 files were stopped", self.send_files("g1", "g2", "g4", options="--after sound").stderr)
        self.b.command("receive", "a", self.files / "in", "--channel", "pay")
        self.assertEqual(b" ".join(contents_of(self.files / "in").values()), b"first in-flight sound free g2 g3 g4")

    def test_send_to_all_counts_the_receipts_behind_a_void_file_and_names_those_that_have_none(self) -> None:
        for batch_id in ("s1", "s3"):
            self.assertEqual(self.pay(batch_id, PAST).outcome, "410 void")
        for _ in range(2):
            sent = self.send_files("s1", "s2", "s3", "s4", "s5", to="--all")
            self.assertRegex(sent.stdout, r"b@pay +3 of 5 +6 +s1: batch 2 is void.*; s3: batch 3 is void")
            self.assertEqual(sent.returncode, 1)
        sent = self.send_files("s1", "s2", "s3", "s4", to="--all", options="--json")
        self.assertEqual([json.loads(line)["id"] for line in sent.stdout.splitlines()], ["s2", "s4"])
        self.assertRegex(sent.stderr, "s1: .*; s3: ")
        self.b.kill()
        sent = self.send_files("s1", "s6", "s7", to="--all", options="--no-wait")
        self.assertRegex(sent.stdout, "s1: batch 2 is void.*; awaiting receipts from s6 on; spooled")
        self.assertEqual(sent.returncode, 1)

    def test_withdraw_says_that_a_batch_is_not_void_only_if_it_is_stored(self) -> None:
        for batch_id, answer in (("first", "first is not void"), ("other", "other is not known to be void")):
            self.assertIn(answer, self.a.command("withdraw", "b", batch_id, "--channel", "pay", status=1))

    def test_the_command_takes_no_earlier_batch_for_a_later_file_of_its_name(self) -> None:
        self.assertEqual(self.pay("EOD.csv", PAST).outcome, "410 void")
        self.stop_receiver()
        self.assertEqual(self.pay("EOD.csv~2", "Batch-Name: EOD.csv", wait=0).status, 202)
        words = ("withdraw", "b", "EOD.csv", "--channel", "pay")
        self.assertIn('has the id "EOD.csv~2"', self.a.command(*words, status=1))
        self.assertIn("has not had batch 2", self.a.command(*words, "--exact"))

    def test_the_command_stops_no_earlier_file_of_the_name_while_its_gateway_catches_up(self) -> None:
        self.stop_receiver()
        self.assertEqual(self.pay("EOD.csv", wait=0).status, 202)
        self.assertEqual(self.pay("EOD.csv~2", "Batch-Name: EOD.csv", wait=0).status, 202)
        self.a.kill()
        self.a.start()
        words = ("--channel", "pay", "--wait", "0")
        self.assertIn('has the id "EOD.csv~2"', self.a.command("withdraw", "b", "EOD.csv", *words, status=1))
        self.a.command("withdraw", "b", "EOD.csv~2", *words, status=1)
        self.b.start()
        self.assertEqual([self.ask("GET", each).status for each in ("EOD.csv", "EOD.csv~2")], [200, 410])

    def test_the_command_stops_no_earlier_file_while_a_later_one_of_the_name_waits_in_the_hot_folders(self) -> None:
        self.stop_receiver()
        outbox = self.files / self.a.name / "outbox/b@pay"
        self.serve_folders(self.a)
        eventually(outbox.exists, "the outbox was made")
        drop_file(outbox / "EOD.csv", b"good")
        eventually(lambda: self.ask("GET", "EOD.csv", 0).status == 202, "it was accepted")
        (outbox / "EOD.csv").write_bytes(b"mistaken")
        eventually(lambda: self.a.curl("GET", "/v1/trace/b/EOD.csv?channel=pay").json.get("later_file_waits"),
                   "the folders had reported it")
        self.assertIn("nothing was withdrawn",
                      self.a.command("withdraw", "b", "EOD.csv", "--channel", "pay", "--wait", "0", status=1))
        self.b.start()
        self.assertEqual(self.ask("GET", "EOD.csv").status, 200)

    def test_the_command_stops_no_file_of_a_name_in_daily_use_while_a_later_one_waits(self) -> None:
        outbox = self.files / self.a.name / "outbox/b@pay"
        self.serve_folders(self.a)
        eventually(outbox.exists, "the outbox was made")
        drop_file(outbox / "EOD.csv", b"monday")
        eventually((self.files / self.a.name / "sent/b@pay/EOD.csv").exists, "it was delivered")
        self.stop_receiver()
        good, mistaken = (f"EOD.csv~{hashlib.sha256(each).hexdigest()[:32]}" for each in (b"good", b"mistaken"))
        drop_file(outbox / "EOD.csv", b"good")
        eventually(lambda: self.ask("GET", good, 0).status == 202, "it was accepted")
        (outbox / "EOD.csv").write_bytes(b"mistaken")
        words = ("--channel", "pay", "--wait", "0")
        for batch_id in ("EOD.csv", good):
            self.assertIn("take it out of the hot folders", self.a.command("withdraw", "b", batch_id, *words, status=1))
        drop_file(outbox / "EOD.csv", b"mistaken")
        eventually(lambda: self.ask("GET", mistaken, 0).status == 202, "it was accepted")
        self.assertIn(f'has the id "{mistaken}"', self.a.command("withdraw", "b", "EOD.csv", *words, status=1))
        self.assertIn("has stored your wish", self.a.command("withdraw", "b", mistaken, *words, status=1))
        self.b.start()
        self.assertEqual([self.ask("GET", each).status for each in (good, mistaken)], [200, 410])

    def test_the_command_stops_no_batch_of_another_program_while_a_file_of_its_name_waits(self) -> None:
        self.stop_receiver()
        self.assertEqual(self.pay("EOD.csv", wait=0).status, 202)
        outbox = self.files / self.a.name / "outbox/b@pay"
        self.serve_folders(self.a)
        eventually(outbox.exists, "the outbox was made")
        (outbox / "EOD.csv").write_bytes(b"mistaken")
        self.assertIn("take it out of the hot folders",
                      self.a.command("withdraw", "b", "EOD.csv", "--channel", "pay", "--wait", "0", status=1))
        self.b.start()
        self.assertEqual(self.ask("GET", "EOD.csv").status, 200)

    def test_the_command_stops_no_earlier_file_before_the_hot_folders_have_reported_a_later_one(self) -> None:
        self.stop_receiver()
        outbox = self.files / self.a.name / "outbox/b@pay"
        folders = self.serve_folders(self.a)
        eventually(outbox.exists, "the outbox was made")
        drop_file(outbox / "EOD.csv", b"good")
        eventually(lambda: self.ask("GET", "EOD.csv", 0).status == 202, "it was accepted")
        # So that their next report is certain to come after the command.
        folders.send_signal(signal.SIGSTOP)
        (outbox / "EOD.csv").write_bytes(b"mistaken")
        self.a.command("withdraw", "b", "EOD.csv", "--channel", "pay", "--wait", "0", status=1)
        folders.send_signal(signal.SIGCONT)
        self.b.start()
        status = self.ask("GET", "EOD.csv").status
        self.assertIn(status, (200, 410))
        self.assertEqual(status, 200, "the earlier file was stopped")

    def test_a_restarted_gateway_does_not_take_silent_hot_folders_for_none(self) -> None:
        self.stop_receiver()
        outbox = self.files / self.a.name / "outbox/b@pay"
        folders = self.serve_folders(self.a)
        eventually(outbox.exists, "the outbox was made")
        for name in ("EOD.csv", "wrong.csv"):
            drop_file(outbox / name, b"x")
            eventually(lambda: self.ask("GET", name, 0).status == 202, "it was accepted")
        words = ("--channel", "pay", "--wait", "0")
        self.assertIn("has stored your wish", self.a.command("withdraw", "b", "wrong.csv", *words, status=1))
        folders.send_signal(signal.SIGSTOP)
        (outbox / "EOD.csv").write_bytes(b"mistaken")
        self.a.kill()
        self.a.start()
        self.assertIn("nothing was withdrawn", self.a.command("withdraw", "b", "EOD.csv", *words, status=1))
        folders.send_signal(signal.SIGCONT)
        self.b.start()
        self.assertEqual([self.ask("GET", each).status for each in ("EOD.csv", "wrong.csv")], [200, 410])

    def test_a_standbys_reports_say_nothing_of_the_files_of_silent_hot_folders(self) -> None:
        def report(reporter: str, problems: list[str]) -> None:
            body = json.dumps({"reporter": reporter, "peers": [], "problems": problems})
            self.assertEqual(self.a.curl("POST", "/v1/folders", "--data-binary", body).status, 204)

        def only_the_standby_counts() -> bool:
            report("standby", [])
            return not self.a.curl("GET", "/v1/sessions").json["hot_folders"]["problems"]

        def is_seen(batch_id: str) -> bool:
            listing = self.a.curl("GET", f"/v1/outbox/b?channel=pay&id={batch_id}", "-H", "Cache-Control: max-stale")
            return listing.json["folders_seen_ms_ago"] is not None

        self.stop_receiver()
        self.assertEqual(self.pay("EOD.csv", wait=0).status, 202)
        report("active", ["it is about to stop"])
        eventually(only_the_standby_counts, "the others' report had lapsed")
        self.assertEqual(self.pay("later.csv", wait=0).status, 202)
        report("standby", [])
        self.assertEqual([is_seen(each) for each in ("EOD.csv", "later.csv")], [False, True])

    def test_a_backlog_of_many_runs_that_never_left_is_void_and_not_in_doubt(self) -> None:
        self.stop_receiver()
        parts = multipart([(f"Batch-Id: {number}\r\n{PAST}", b"x") for number in range(1000)])
        self.assertEqual(self.a.curl("POST", "/v1/outbox/b?channel=pay&wait=0", "--data-binary", "@-", "-H",
                                     "Content-Type: multipart/mixed; boundary=frontier", stdin=parts).status, 202)
        self.b.start()
        self.assertEqual([self.ask("GET", each).outcome for each in ("0", "999")], 2 * ["410 void"])

    def test_a_batch_that_a_restarted_sender_may_have_sent_is_in_doubt(self) -> None:
        self.stop_receiver()
        self.assertEqual(self.pay("late", PAST, wait=0).status, 202)
        self.a.kill()
        self.a.start()
        self.b.start()
        self.assertEqual(self.ask("DELETE", "late").outcome, "410 stopped_in_doubt")
        self.assertEqual(self.b.curl("GET", "/v1/inbox/a/3?channel=pay").json["outcome"], "in_doubt")

    def test_a_fork_marks_what_was_stopped_or_withdrawn_and_resolving_it_delivers_none_of_that(self) -> None:
        self.assertEqual(self.pay("late", PAST).outcome, "410 void")
        self.stop_receiver()
        for batch_id in ("wrong", "right"):
            self.assertEqual(self.pay(batch_id, wait=0).status, 202)
        self.assertEqual(self.ask("DELETE", "wrong", 0).status, 202)
        self.a.back_up("withdrawn")
        self.a.kill()
        for bank in (self.a, self.b):
            shutil.rmtree(bank.data_dir)
            bank.start()
        eventually(lambda: self.pay("other").status == 200, "the new disks had another chain")
        self.a.kill()
        self.a.restore("withdrawn")
        self.a.start()
        eventually(lambda: self.a.curl("GET", "/v1/forks/b?channel=pay").json.get("forked"), "it had forked")

        in_doubt = self.a.curl("GET", "/v1/forks/b?channel=pay").json["in_doubt"]
        self.assertEqual([each["id"] for each in in_doubt if each["had_receipt"]], ["first"])
        listed = self.a.command("fork", "list", "b", "--channel", "pay")
        self.a.command("fork", "resolve", "b", "--channel", "pay", "--resend", "late", "wrong", "right")
        self.assertEqual([self.ask("GET", each).status for each in ("late", "wrong", "right")], [410, 410, 200])
        reads = [self.b.curl("GET", f"/v1/inbox/a/{seq}?channel=pay") for seq in (2, 3, 4)]
        self.assertEqual([reads[0].status, reads[1].status, reads[2].body], [410, 410, b"right"])
        self.assertRegex(listed, "no: void .* late\n(.*\n)*.*no: withdrawn .* wrong\n")

    def test_hot_folders_fail_a_withdrawn_file_and_carry_the_others(self) -> None:
        self.serve_folders(self.a)
        outbox = self.files / "a" / "outbox" / "b@pay"
        eventually(outbox.exists, "the folders started")
        self.stop_receiver()
        for name in ("wrong", "right"):
            drop_file(outbox / name, name.encode())
            eventually(lambda: self.ask("GET", name, 0).status == 202, f"{name} was accepted")
        self.assertEqual(self.ask("DELETE", "wrong", 0).status, 202)
        self.b.start()
        self.serve_folders(self.b)
        inbox = self.files / "b" / "inbox" / "a@pay"
        eventually(lambda: list(contents_of(inbox).values()) == [b"first", b"in-flight", b"right"], "the rest came")
        sent = self.files / "a" / "sent" / "b@pay"
        eventually(lambda: list(contents_of(sent).values()) == [b"right"], "it was filed")
        self.assertIn(b"wrong", contents_of(self.files / "a" / "failed" / "b@pay").values())
        self.assertIn(b"is void", (self.files / "a" / "reasons" / "b@pay" / "wrong.txt").read_bytes())


if __name__ == "__main__":
    result = unittest.main(exit=False).result
    unseen = contract.OF_STOPPING - contract.seen if len(sys.argv) == 1 else set()
    if unseen:
        print(f"described, but never answered: {sorted(unseen)}")
    sys.exit(0 if result.wasSuccessful() and not unseen else 1)
