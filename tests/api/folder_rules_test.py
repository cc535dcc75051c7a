"""Choosing the hot folders' rules: for each peer, and for a root from an earlier release.

folders-0.3.3.tar.gz holds both banks' roots as 0.3.3 left them when it was killed. It is never made again.
Each file holds its own name.
"""

import hashlib
import re
import shutil
import subprocess
import unittest

from banks import TwoBanks, contents_of, drop_file
from fixture import ROOT, eventually

DEFAULTS = ("--require-checksum", "--collect", "done")


class RulesTest(TwoBanks):
    def test_the_narrowest_rule_wins_and_another_peers_counts_for_nothing(self) -> None:
        outbox, inbox = self.files / "bank-a/outbox/bank-b", self.files / "bank-b/inbox/bank-a"
        outbox.mkdir(parents=True)
        for name in ("a.xml", "a.xml.BAD", "b.csv", "b.csv.ready", "c.csv", "d", "d.ready", "pay1.xml"):
            (outbox / name).write_text(name)
        self.serve_folders(self.a, "--settle", "bank-b/*.xml=0.1", "--require-ready=*.cs[v]", "--settle", "bank-c=0.1",
                           "--require-checksum=bank-b/pay*")
        self.serve_folders(self.b, "--collect", "done", "--collect", "bank-a=removed")
        waiting = ["a.xml.BAD", "c.csv", "d", "pay1.xml"]
        eventually(lambda: all(f"/{name} waits" in self.a.command("status") for name in waiting), "the others waited")
        eventually(lambda: sorted(contents_of(inbox).values()) == [b"a.xml", b"b.csv"], "two files came")
        self.assertIn("c.csv.ready", self.a.command("trace", "bank-b", "c.csv", status=1))
        for path in inbox.iterdir():
            path.unlink()
        eventually(lambda: self.a.session()["collected_through"] == 2, "both were collected")

    def test_a_word_with_no_wildcard_may_name_a_file(self) -> None:
        outbox = self.files / "bank-a/outbox/bank-b"
        outbox.mkdir(parents=True)
        for name in ("EOD.csv", "z"):
            (outbox / name).write_text(name)
        self.serve_folders(self.a, "--settle", "0.1", "--require-checksum=EOD.csv")
        eventually(lambda: not (outbox / "z").exists(), "the other file was taken")
        self.assertEqual(list(contents_of(outbox)), ["EOD.csv"])

    def test_a_rule_that_names_a_file_wins_over_a_pattern(self) -> None:
        outbox = self.files / "bank-a/outbox/bank-b"
        outbox.mkdir(parents=True)
        for name in ("A.csv", "EOD.csv"):
            (outbox / name).write_text(name)
        self.serve_folders(self.a, "--settle", "EOD.csv=0.1", "--require-ready=*.csv")
        eventually(lambda: not (outbox / "EOD.csv").exists(), "the named file was taken")
        self.assertEqual(list(contents_of(outbox)), ["A.csv"])

    def test_no_file_comes_again_that_is_imported_while_the_cursor_is_lost_and_the_gateway_down(self) -> None:
        inbox, own = self.files / "bank-b/inbox/bank-a", self.files / "bank-b/.relaymesh"
        folders = self.serve_folders(self.b, "--collect", "removed")
        self.await_session()
        self.send("pay", b"1")
        eventually((inbox / f"{1:012}-pay").exists, "it came")
        folders.kill()
        folders.wait()
        self.b.kill()
        shutil.rmtree(own)
        self.serve_folders(self.b, "--collect", "removed")
        notes = own / "from/bank-a/shown-ahead.json"
        eventually(lambda: notes.exists() and hashlib.sha256(b"1").hexdigest() in notes.read_text(), "it was read")
        (inbox / f"{1:012}-pay").unlink()
        self.b.start()
        eventually(lambda: self.a.session()["collected_through"] == 1, "it was collected")
        self.assertEqual(contents_of(inbox), {})

    def test_a_rule_that_makes_no_sense_is_refused(self) -> None:
        for options in ("--settle 0", "--settle nan", "--settle bank-b", "--settle =2", "--collect moved",
                        "--collect done --collect removed", "--collect *.xml=removed", "--require-ready=*/a",
                        "--require-ready="):
            self.assertRegex(self.a.command("folders", self.files / "root", *options.split(), status=105),
                             "give|choose|nothing|empty")
        self.assertFalse((self.files / "root").exists())


class EarlierRootTest(TwoBanks):
    def setUp(self) -> None:
        """The gateways are brought to where they were, and both ends get their chain, which has today's times."""
        super().setUp()
        self.await_session()
        for name in ("collected", "held", "deleted", "unread", "accepted"):
            self.send(name, name.encode())
        self.b.collect(1)
        subprocess.run(["tar", "-xzf", ROOT / "tests/api/folders-0.3.3.tar.gz", "-C", self.files], check=True)
        for place in ("bank-a/.relaymesh/to/bank-b/position.json", "bank-b/.relaymesh/from/bank-a/cursor.json"):
            saved = self.files / place
            saved.write_text(re.sub("[0-9a-f]{64}", self.b.read(4).headers["chain"], saved.read_text()))
        (key,) = self.a.curl("GET", "/v1/peers").json["peers"][0]["keys"]
        (self.files / "bank-a/.relaymesh/to/bank-b/keys").write_text(key)
        self.outbox, self.inbox = self.files / "bank-a/outbox/bank-b", self.files / "bank-b/inbox/bank-a"

        def came_later() -> bool:
            """No archive keeps the times of their coming."""
            (self.outbox / "a-second").chmod(0o644)
            return (self.outbox / "a-second").stat().st_ctime_ns > (self.outbox / "z-first").stat().st_ctime_ns

        eventually(came_later, "the clock ticked")

    def check_that_all_carries_over(self) -> None:
        names = ["unread", "accepted", "taken", "z-first", "a-second"]
        eventually(lambda: len(contents_of(self.inbox)) == len(names), "all came")
        self.assertEqual(contents_of(self.inbox),
                         {f"{seq:012}-{name}": name.encode() for seq, name in enumerate(names, 4)})
        eventually(lambda: len(contents_of(self.files / "bank-a/sent/bank-b")) == 8, "all were filed")
        self.assertEqual(list(contents_of(self.outbox)), ["half"])

        root = self.files / "bank-b"
        eventually(lambda: f"bank-a: {3:012}-deleted" in self.b.command("status"), "status named the deleted file")
        self.assertEqual(self.a.session()["collected_through"], 1)
        for path in (*self.inbox.iterdir(), root / f".relaymesh/from/bank-a/held/{2:012}-held"):
            path.rename(root / "done/bank-a" / path.name)
        self.b.command("files", "done", root, "bank-a", "--all")
        eventually(lambda: self.a.session()["collected_through"] == 8, "all were collected")
        self.assertEqual(self.a.session()["accepted_through"], 8)
        self.assertEqual(contents_of(self.inbox), {})

    def test_a_root_from_an_earlier_release_starts_only_once_both_rules_are_chosen(self) -> None:
        root = self.files / "bank-a"
        before = sorted(root.rglob("*"))
        for options in ("", "--settle 2", "--collect done", "--require-ready=bank-b --collect done"):
            self.assertRegex(self.a.command("folders", root, *options.split(), status=1),
                             "(?s)--require-checksum.*--require-ready.*--settle.*--collect done.*--collect removed")
        self.assertEqual(sorted(root.rglob("*")), before)

        for name in ("a-second", "z-first"):
            subprocess.run(f"sha256sum {name} > {name}.sha256", shell=True, cwd=self.outbox, check=True)
        sender, _ = (self.serve_folders(bank, *DEFAULTS) for bank in (self.a, self.b))
        self.check_that_all_carries_over()
        sender.kill()
        sender.wait()
        self.serve_folders(self.a)
        drop_file(self.outbox / "new", b"new")
        eventually((self.inbox / f"{9:012}-new").exists, "it was now like a new root")

    def test_with_the_earlier_habits_it_goes_on_needing_them(self) -> None:
        for bank in (self.a, self.b):
            self.serve_folders(bank, "--require-ready", "--collect", "removed")
        self.check_that_all_carries_over()
        self.assertIn("Choose one", self.a.command("folders", self.files / "bank-a", status=1))


if __name__ == "__main__":
    unittest.main()
