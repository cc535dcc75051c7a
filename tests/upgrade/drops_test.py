"""A file that `fork resolve` dropped under 0.6.0, which kept no list at the peer, is not sent after a lost disk."""

import hashlib
import shutil
import unittest

from banks import Bank, TwoBanks, drop_file
from fixture import ROOT, eventually
from known_bug import known_bug
from releases import MixedLab, released_program

RELEASED = {version: released_program(version) for version in ("0.6.0", "0.7.0")}


class DropsTest(TwoBanks):
    def setUp(self) -> None:
        self.files = self.folder()

    def resolve_a_fork(self, version: str, choice: str) -> None:
        self.lab = self.mixed = MixedLab(self.folder() / "run")
        self.mixed.up(RELEASED[version], ROOT / "packaging" / "examples" / "network")
        self.addCleanup(self._stop, self.lab)
        self.a, self.b = Bank(self.lab, "bank-a", "bank-b"), Bank(self.lab, "bank-b", "bank-a")

        self.send("agreed", b"1")
        for bank in (self.a, self.b):
            bank.back_up(f"early-{bank.name}")
        self.await_session()
        self.send("dropped", b"2")
        self.a.back_up("late")
        for bank in (self.a, self.b):
            bank.kill()
            bank.restore(f"early-{bank.name}")
        for bank in (self.a, self.b):
            bank.start()
        self.await_session()
        self.send("other", b"3")
        self.a.kill()
        self.a.restore("late")
        self.a.start()
        self.await_session("forked")
        self.a.command("fork", "resolve", "bank-b", choice)
        self.await_session()

    def upgrade(self, bank: Bank, loses_disk: bool = False) -> None:
        bank.kill()
        self.mixed.install(bank.name)
        if loses_disk:
            shutil.rmtree(bank.data_dir / "store")
        bank.start()
        self.await_session()

    def test_the_upgraded_sender_gives_its_peer_the_list(self) -> None:
        self.resolve_a_fork("0.6.0", "--drop-all")
        self.upgrade(self.b)
        self.upgrade(self.a)
        self.send("synced", b"4")
        self.upgrade(self.a, loses_disk=True)
        listed = {name: self.a.curl("GET", f"/v1/outbox/bank-b?id={name}").json["perhaps_dropped"]
                  for name in ("dropped", "new")}
        self.assertEqual(listed, {"dropped": [hashlib.sha256(b"2").hexdigest()[:8]], "new": []})

    def test_a_sender_that_lost_its_disk_before_that_holds_every_file(self) -> None:
        self.resolve_a_fork("0.6.0", "--drop-all")
        self.upgrade(self.b)
        self.upgrade(self.a, loses_disk=True)
        self.assertEqual(self.a.curl("GET", "/v1/outbox/bank-b?id=dropped").json["perhaps_dropped"], [""])
        root = self.files / "bank-a"
        self.serve_folders(self.a)
        eventually((root / "outbox/bank-b").exists, "the folders made the outbox")
        drop_file(root / "outbox/bank-b/dropped", b"2")
        eventually(lambda: any((root / end / "bank-b/dropped").exists() for end in ("failed", "sent")), "it was judged")
        self.assertEqual(self.a.command("files", "settle", root, "bank-b", "--outgoing"), "dropped\n")

    @known_bug("every file is held")
    def test_the_upgrade_holds_no_file_after_a_lost_disk_and_a_fork_that_dropped_nothing(self) -> None:
        self.resolve_a_fork("0.7.0", "--resend-all")
        self.send("synced", b"4")
        self.a.kill()
        shutil.rmtree(self.a.data_dir / "store")
        self.a.start()
        self.await_session()
        self.send("new-disk", b"5")
        for bank in (self.b, self.a):
            self.upgrade(bank)
        self.assertEqual(self.a.curl("GET", "/v1/outbox/bank-b?id=new").json["perhaps_dropped"], [],
                         "every file is held")


if __name__ == "__main__":
    unittest.main()
