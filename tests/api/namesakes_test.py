"""`trace`, `status` and bundles answer from all that is held: no earlier file passes for a later one of its name."""

import hashlib
import re
import socket
import unittest
from urllib.parse import urlsplit

from banks import Bank, TwoBanks
from fixture import eventually, parallel_paths
from operator_tools import Operator

NAMED = ("--header", "Batch-Name: EOD.csv")


class NamesakesTest(TwoBanks):
    def trace(self, bank: Bank, *words: str, status: int = 0) -> str:
        return bank.command("trace", bank.peer, *words, status=status)

    def send_and_forget(self, *ids: str, **settings: int) -> None:
        for bank in (self.a, self.b):
            bank.restart_with(retention_seconds=1, name_retention_seconds=1, **settings)
        self.await_session()
        for batch_id in ids:
            self.send(batch_id, batch_id.encode(), *NAMED)
        self.b.collect(self.send("last", b"")["seq"])
        self.trace(self.a, "last")
        for bank, box in ((self.a, "outbox"), (self.b, "inbox")):
            eventually(lambda: bank.curl("GET", f"/v1/{box}/{bank.peer}?id={ids[-1]}").json.get("batches") == [],
                       "the ids were forgotten")

    def test_a_forgotten_batch_is_found_in_the_vault_and_no_answer_advises_a_repeat(self) -> None:
        self.send_and_forget("monday", "tuesday")
        for bank in (self.a, self.b):
            self.assertRegex(self.trace(bank, "monday"), r"(?s)^Batch 1 .*Accepted:  2.*Stored:    2.*deliver it twice")
            found = bank.curl("GET", f"/v1/trace/{bank.peer}/EOD.csv").json["batches"]
            self.assertEqual([(batch["id"], batch["cause"]) for batch in found],
                             [("tuesday", "forgotten"), ("monday", "forgotten")])
        self.assertIn(b"trace it before you submit it again", self.a.curl("GET", self.a.outbox("monday")).body)

    def test_a_bundle_by_name_has_every_file_of_that_name(self) -> None:
        self.send_and_forget("EOD.csv", "tuesday")
        self.send("wednesday", b"3", *NAMED)
        bundle = self.files / "bundle"
        self.assertRegex(self.a.command("bundle", "export", "--id", "EOD.csv", "-o", bundle), r"^Saved 3 [^\n]*\n$")
        said = self.a.command("bundle", "verify", bundle, "--operator-key", self.lab.dir / "operator.pub")
        self.assertRegex(said, 'named "EOD.csv":\n  bank-a to bank-b: 3, from batch 1 to 4\n')

    def test_a_bundle_that_041_exported_says_that_it_has_only_ids(self) -> None:
        self.send("monday", b"1", *NAMED)
        bundle = self.files / "bundle"
        self.a.command("bundle", "export", "--id", "monday", "-o", bundle)
        header = bundle.read_text().splitlines(keepends=True)[0].replace(',"by_name":true', "")
        query = f"bundle={hashlib.sha256(header.encode()).hexdigest()}&id=monday"
        lines = header
        for side in ("sent", "received"):
            page = {"next": ""}
            while (page := self.a.curl("GET", f"/v1/archive/bank-b/{side}?{query}&after={page['next']}").json)["next"]:
                lines += page["lines"]
            lines += page["lines"]
        bundle.write_text(lines)
        self.assertIn("Only ids were searched",
                      self.a.command("bundle", "verify", bundle, "--operator-key", self.lab.dir / "operator.pub"))

    def test_trace_and_a_bundle_say_so_if_old_receipts_were_not_kept(self) -> None:
        self.send_and_forget("monday", receipt_retention_seconds=0)
        self.assertIn("neither name nor receipt", self.trace(self.a, "monday", status=1))
        bundle = self.files / "bundle"
        self.assertIn("may lack some", self.a.command("bundle", "export", "--id", "EOD.csv", "-o", bundle))
        self.assertIn("may lack some",
                      self.a.command("bundle", "verify", bundle, "--operator-key", self.lab.dir / "operator.pub"))

    def test_yesterdays_file_does_not_pass_for_one_that_a_fork_dropped(self) -> None:
        self.send("monday", b"1", *NAMED)
        for bank in (self.a, self.b):
            bank.back_up(f"{bank.name}-monday")
        self.await_session()
        self.send("tuesday", b"2", *NAMED)
        self.a.back_up("tuesday")
        for bank in (self.a, self.b):
            bank.kill()
            bank.restore(f"{bank.name}-monday")
        for bank in (self.a, self.b):
            bank.start()
        self.await_session()
        self.send("other", b"3")
        self.a.kill()
        self.a.restore("tuesday")
        self.a.start()
        self.await_session("forked")
        self.a.command("fork", "resolve", "bank-b", "--drop-all")
        self.await_session()
        self.assertRegex(self.trace(self.a, "EOD.csv", status=1),
                         '"tuesday".* was dropped.*Another of that name is batch 1 .*"monday"')
        self.assertIn("was dropped", self.trace(self.a, "tuesday", status=1))
        self.send("tuesday", b"2", *NAMED)
        self.assertRegex(said := self.trace(self.a, "EOD.csv"), '(?s)^Batch 3 [^\n]*"tuesday".*Batch 1 ')
        self.assertNotIn("dropped", said)

    def test_yesterdays_file_does_not_pass_for_one_that_a_full_spool_refused(self) -> None:
        self.a.restart_with(max_spool_bytes=2_000_000)
        self.await_session()
        self.send("monday", bytes(1_200_000), *NAMED)
        self.assertEqual(self.a.put("tuesday", bytes(1_200_000), *NAMED).outcome, "429 spool_full")
        self.send("small", b"1")
        self.assertRegex(self.trace(self.a, "EOD.csv"),
                         'Warning: a later upload .*"tuesday", was not accepted.*no room')
        self.b.collect(2)
        self.send("tuesday", bytes(1_200_000), *NAMED)
        self.assertNotIn("not accepted", self.trace(self.a, "EOD.csv"))

    def test_yesterdays_file_does_not_pass_for_one_that_is_being_uploaded(self) -> None:
        self.send("monday", b"1", *NAMED)
        api = urlsplit(self.a.api)
        with socket.create_connection((api.hostname, api.port or 80)) as upload:
            upload.sendall(f"PUT {self.a.outbox('tuesday')} HTTP/1.1\r\nHost: a\r\nBatch-Name: EOD.csv\r\n"
                           f"Authorization: Bearer {self.a.token}\r\nContent-Length: 2\r\n\r\n1".encode())
            eventually(lambda: '"tuesday", is under way' in self.trace(self.a, "EOD.csv"), "trace named the upload")
            self.assertIn("is under way", self.trace(self.a, "tuesday", status=1))
            self.assertNotIn("is under way", self.trace(self.a, "monday"))
            upload.sendall(b"2")
            self.assertRegex(upload.recv(12), b"HTTP/1.1 20")
        self.assertNotIn("is under way", self.trace(self.a, "EOD.csv"))

    def test_a_collection_is_shown_at_once_or_called_not_known(self) -> None:
        for seq, batch_id in enumerate(("first", "second"), 1):
            self.send(batch_id, b"1")
            self.assertIn("(not_collected)", self.trace(self.a, batch_id))
            self.b.collect(seq)
            self.assertIn("(collected)", self.trace(self.a, batch_id))
        self.send("third", b"1")
        self.lab.fault("pause", self.b.name)
        self.assertIn("(collection_unknown)", self.trace(self.a, "third"))
        self.b.kill()
        eventually(lambda: self.a.put("fourth", b"1", wait=0).status == 202, "a batch was spooled")
        self.assertIn("Delivery:  not known", self.trace(self.a, "fourth"))


class OneWayTest(TwoBanks):
    def setUp(self) -> None:
        self.files = self.folder()

    def start_banks(self, *options: object) -> None:
        self.lab = self.start(parallel_paths(3).set_channels("pay"), *options)
        first = ".1" if options else ""
        self.a, self.b = Bank(self.lab, "a" + first, "b"), Bank(self.lab, "b" + first, "a")

    def test_every_channel_is_searched_and_the_latest_file_comes_first(self) -> None:
        self.start_banks("--members", 3)
        self.send("monday", b"1", *NAMED)
        (self.files / "EOD.csv").write_text("2")
        self.a.command("send", "b", self.files / "EOD.csv", "--channel", "pay")
        for bank in (self.a, self.b):
            found = bank.curl("GET", f"/v1/trace/{bank.peer}/EOD.csv").json["batches"]
            self.assertEqual([(batch.get("channel"), batch["id"]) for batch in found],
                             [("pay", "EOD.csv"), (None, "monday")])
        self.send("wednesday", b"3", *NAMED)
        self.assertRegex(self.a.command("trace", "b", "EOD.csv", "--channel", "pay"),
                         '(?s)^Batch 1 to b@pay.*Warning: another channel has batch 2 to b, "wednesday"')

    def test_an_idle_sender_is_connected_and_a_dead_one_is_not(self) -> None:
        self.start_banks()
        self.send("monday", b"1", *NAMED)
        eventually(lambda: self.b.curl("GET", "/v1/sessions").json["inbound"][0]["connected"], "it was connected")
        self.assertRegex(self.b.command("status"), r"\na +connected")
        self.a.kill()
        eventually(lambda: re.search(r"\na +not heard for \d+ s.*nothing is heard", self.b.command("status")),
                   "it said so")
        self.assertFalse(self.b.curl("GET", "/v1/sessions").json["inbound"][0]["connected"])
        self.assertRegex(self.b.command("trace", "a", "EOD.csv"), "Warning: a later file from a may be held up")
        self.a.start()
        eventually(lambda: re.search(r"\na +connected", self.b.command("status")), "it was connected again")

    def leave_and_restore(self, *later_words: str) -> None:
        """Both disks go back to before a later file, whose session has left the map with its sender's statement."""
        self.start_banks()
        self.b.collect(self.send("monday", b"1", *NAMED)["seq"])
        for bank in (self.a, self.b):
            bank.back_up(f"{bank.name}-monday")
        self.await_session()
        (self.files / "EOD.csv").write_text("2")
        self.a.command("send", "b", self.files / "EOD.csv", *later_words)

        def remove(operator: Operator) -> None:
            operator.network.sessions = [("b", "a", 1, 1, "", "", "pay")]

        self.change_map(remove)
        self.publish_statement(self.a, "to")
        self.publish_statement(self.a, "to", "--channel", "pay")
        for bank in (self.a, self.b):
            bank.kill()
            bank.start()
        for bank in (self.a, self.b):
            eventually(lambda: "may lack" not in self.export(bank), "the statements showed that a sound disk has all")
        for bank in (self.a, self.b):
            bank.kill()
            bank.restore(f"{bank.name}-monday")
            bank.start()

        def has_caught_up() -> bool:
            inbound = self.a.curl("GET", "/v1/sessions").json["inbound"]
            outbound = self.b.curl("GET", "/v1/sessions").json["sessions"]
            return (not any(session["catching_up"] for session in inbound + outbound)
                    and all(bank.curl("GET", "/v1/peers").json["complete"] for bank in (self.a, self.b)))

        eventually(has_caught_up, "the session that is left had caught up")

    def export(self, bank: Bank) -> str:
        return bank.command("bundle", "export", "--id", "EOD.csv", "-o", self.files / "bundle")

    def test_an_old_disk_doubts_its_bundle_and_its_inbox_of_a_session_that_has_left(self) -> None:
        self.leave_and_restore()
        for bank in (self.a, self.b):
            self.assertRegex(self.export(bank), "^Saved 1 .*\nIt may lack some")
            self.assertIn("may lack some", bank.command("bundle", "verify", self.files / "bundle", "--operator-key",
                                                        self.lab.dir / "operator.pub"))
        self.assertRegex(self.b.command("status"), "Warning: .* has left the map.*statement from a --through")

    def test_an_old_disk_doubts_its_bundle_and_its_inbox_of_a_named_channel_that_has_left(self) -> None:
        self.leave_and_restore("--channel", "pay")
        for bank in (self.a, self.b):
            self.assertRegex(self.export(bank), "^Saved 1 .*\nIt may lack some")
        self.assertRegex(self.b.command("status"), "Warning: .*statement from a --channel pay --through")


if __name__ == "__main__":
    unittest.main()
