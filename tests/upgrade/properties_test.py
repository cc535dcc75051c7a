"""Batches gain their properties as a mesh leaves 0.6.0, and have their time of acceptance throughout."""

import json
import shutil
import subprocess
import unittest
from itertools import count
from pathlib import Path

from banks import Bank, TwoBanks
from fixture import PATIENCE_S, PROGRAM, ROOT, eventually
from operator_tools import answers
from releases import MixedLab, released_program

RELEASED = released_program("0.6.0")


class PropertiesTest(TwoBanks):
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

    def await_dates(self) -> None:
        """0.6.0 dates no batch until it has heard every member. A chain that has a date never stops."""
        tries = count()
        eventually(lambda: self.is_dated(f"first-{next(tries)}"), "a batch was dated")

    def takes_properties(self, batch_id: str) -> bool:
        """It waits for a receipt or a refusal. A gateway of 0.6.0 refuses the parameter."""
        def is_decided() -> bool:
            statuses.append(self.a.curl("PUT", path, "-d", "1", "-H", "Batch-Properties: a=b").status)
            return statuses[-1] in (200, 400)

        path = f"{self.a.outbox(batch_id)}?details=required&wait={PATIENCE_S}"
        statuses: list[int] = []
        eventually(is_decided, f"{batch_id} was decided")
        return statuses[-1] == 200

    def run_with(self, program: str | Path, *words: str | Path) -> None:
        done = subprocess.run([program, *words], capture_output=True, text=True, timeout=PATIENCE_S)
        self.assertEqual(done.returncode, 0, done)

    def test_no_property_is_dropped_in_silence_and_the_old_release_verifies_a_receipt_that_has_some(self) -> None:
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

    def test_send_gives_the_old_release_no_batch_whose_expiry_it_would_ignore(self) -> None:
        self.start_released()
        (self.files / "late").write_text("1")
        self.a.command("send", "bank-b", self.files / "late", "--expires", "0", status=1)
        self.assertEqual(self.a.curl("GET", self.a.outbox("late")).status, 404, "it was accepted without its expiry")

    def test_batches_are_dated_at_every_stage_and_the_old_release_verifies_them(self) -> None:
        self.start_released()
        self.await_dates()
        self.upgrade("bank-a")
        self.assertTrue(self.is_dated("early"))
        self.assertEqual(self.a.put("x", b"1", "-H", "Batch-Properties: a=b").outcome, "400 bad_request")
        self.upgrade("bank-b")
        self.assertTrue(self.is_dated("late"))
        bundle = self.files / "bundle"
        self.a.command("bundle", "export", "--id", "late", "--output", bundle)
        self.run_with(RELEASED, "bundle", "verify", bundle, "--operator-key", self.lab.dir / "operator.pub")

    def test_a_receiver_that_goes_back_is_told_to_upgrade_and_then_gets_every_batch(self) -> None:
        self.start_released()
        for node in ("bank-b", "bank-a"):
            self.upgrade(node)
        eventually(lambda: self.takes_properties("x"), "it was accepted")
        self.b.kill()
        shutil.rmtree(self.b.data_dir / "store")
        Path(f"{self.b.settings_file}.upgraded").unlink()
        self.b.start()
        eventually(lambda: "must upgrade" in self.a.command("status"), "the sender said why it had stopped")
        self.upgrade("bank-b")
        eventually(lambda: "batch-properties" in self.b.read(1).headers, "the batch had come again")

    def test_groups_take_properties_only_once_their_last_member_is_upgraded(self) -> None:
        self.start_released(members=3)
        self.await_dates()
        members = [f"bank-{bank}.{number}" for bank in "ab" for number in (1, 2, 3)]
        for member in members:
            self.assertTrue(self.is_dated(f"before-{member}"))
            self.assertFalse(self.takes_properties(f"refused-{member}"))
            self.upgrade(member)
        eventually(lambda: self.takes_properties("after"), "it was accepted")
        for member in ("bank-a.2", "bank-b.3"):
            self.lab.fault("kill", member)
        eventually(lambda: self.takes_properties("last"), "it was accepted")
        self.assertTrue(self.is_dated("plain"))


if __name__ == "__main__":
    unittest.main()
