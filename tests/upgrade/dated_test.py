"""Receipts gain their time of acceptance, and bundles their search by name, as a mesh leaves the last release."""

import json
import shutil
import subprocess
import unittest
from itertools import count
from pathlib import Path

from banks import Bank, TwoBanks
from fixture import PATIENCE_S, PROGRAM, ROOT, eventually, relaymesh
from operator_tools import answers
from releases import MixedLab, released_program

RELEASED = released_program()


class DatedTest(TwoBanks):
    def setUp(self) -> None:
        self.files = self.folder()

    def start_released(self, members: int = 0) -> None:
        self.lab = self.mixed = MixedLab(self.folder() / "run")
        options = ["--members", members] if members else []
        self.mixed.up(RELEASED, ROOT / "packaging" / "examples" / "network", *options)
        self.addCleanup(self._stop, self.lab)
        first = ".1" if members else ""
        self.a, self.b = Bank(self.lab, "bank-a" + first, "bank-b"), Bank(self.lab, "bank-b" + first, "bank-a")

    def upgrade(self, node: str) -> None:
        self.lab.fault("kill", node)
        self.mixed.install(node)
        self.lab.fault("start", node)
        eventually(lambda: self.mixed.is_upgraded(node) and answers(self.lab.gateway(node)), f"{node} was upgraded")

    def is_dated(self, batch_id: str) -> bool:
        """Both releases verify its receipt."""
        eventually(lambda: self.a.put(batch_id, b"1").status == 200, f"{batch_id} had its receipt")
        receipt = self.files / "receipt"
        receipt.write_bytes(self.a.put(batch_id, b"1").body)
        for program in (RELEASED, Path(PROGRAM)):
            self.run_with(program, "receipt", "verify", receipt, "--map", self.lab.dir / "map",
                          "--operator-key", self.lab.dir / "operator.pub")
        return "accepted_at" in json.loads(receipt.read_text())

    def run_with(self, program: str | Path, *words: str | Path) -> None:
        done = subprocess.run([program, *words], capture_output=True, text=True, timeout=PATIENCE_S)
        self.assertEqual(done.returncode, 0, done)

    def test_no_property_is_dropped_in_silence_and_the_last_release_verifies_a_receipt_that_has_some(self) -> None:
        self.start_released()
        (self.files / "file").write_text("1")
        self.assertIn("without its properties",
                      self.a.command("send", "bank-b", self.files / "file", "--property", "a=b", status=1))
        self.upgrade("bank-a")
        self.is_dated("heard")
        typed = self.a.put("typed", b"1", "-H", "Content-Type: text/xml")
        self.assertEqual((typed.status, typed.headers["batch-properties-dropped"]), (200, "content-type"))
        self.upgrade("bank-b")
        eventually(lambda: self.a.put("x", b"1", "-H", "Batch-Properties: a=b").status == 200, "it was accepted")
        self.assertTrue(self.is_dated("x"))

    def test_send_gives_the_last_release_no_batch_whose_expiry_it_would_ignore(self) -> None:
        self.start_released()
        (self.files / "late").write_text("1")
        self.a.command("send", "bank-b", self.files / "late", "--expires", "0", status=1)
        self.assertEqual(self.a.curl("GET", self.a.outbox("late")).status, 404, "it was accepted without its expiry")

    def test_batches_are_dated_once_both_gateways_are_upgraded_and_the_last_release_verifies_them(self) -> None:
        self.start_released()
        self.upgrade("bank-a")
        self.assertFalse(self.is_dated("early"))
        self.assertEqual(self.a.put("x", b"1", "-H", "Batch-Properties: a=b").outcome, "400 bad_request")
        self.upgrade("bank-b")
        eventually(lambda: self.b.read(2, wait=0).status == 204, "the gateways had compared chains")
        self.assertTrue(self.is_dated("late"))
        self.assertFalse(self.is_dated("early"))
        bundle = self.files / "bundle"
        self.a.command("bundle", "export", "--id", "late", "--output", bundle)
        self.run_with(RELEASED, "bundle", "verify", bundle, "--operator-key", self.lab.dir / "operator.pub")

    def test_a_receiver_that_goes_back_is_told_to_upgrade_and_then_gets_every_batch(self) -> None:
        self.start_released()
        for node in ("bank-b", "bank-a"):
            self.upgrade(node)
        self.assertTrue(self.is_dated("dated"))
        self.b.kill()
        shutil.rmtree(self.b.data_dir / "store")
        Path(f"{self.b.settings_file}.upgraded").unlink()
        self.b.start()
        eventually(lambda: "must upgrade" in self.a.command("status"), "the sender said why it had stopped")
        self.upgrade("bank-b")
        eventually(lambda: "batch-accepted-at" in self.b.read(1).headers, "the batch had come again")

    def test_groups_date_batches_only_once_their_last_member_is_upgraded(self) -> None:
        self.start_released(members=3)
        members = [f"bank-{bank}.{number}" for bank in "ab" for number in (1, 2, 3)]
        for member in members:
            self.assertFalse(self.is_dated(f"before-{member}"))
            self.upgrade(member)
        tries = count()
        eventually(lambda: self.is_dated(f"after-{next(tries)}"), "a batch was dated")
        for member in ("bank-a.2", "bank-b.3"):
            self.lab.fault("kill", member)
        self.assertTrue(self.is_dated("last"))

    def test_a_bundle_from_the_last_release_says_that_it_has_only_ids(self) -> None:
        self.start_released()
        self.send("monday", b"1", "--header", "Batch-Name: EOD.csv")
        bundle = self.files / "bundle"
        self.assertIn("Only ids were searched", self.a.command("bundle", "export", "--id", "EOD.csv", "-o", bundle))
        self.assertIn("Only ids were searched",
                      relaymesh("bundle", "verify", bundle, "--operator-key", self.lab.dir / "operator.pub").stdout)


if __name__ == "__main__":
    unittest.main()
