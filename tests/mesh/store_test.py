"""The offline commands, on what real gateways stored and signed."""

import json
import os
import shutil
from pathlib import Path

from fixture import MeshTest, eventually, is_running, parallel_paths, relaymesh


class StoreTest(MeshTest):
    def refusal(self, *words: object) -> str:
        done = relaymesh(*words, check=False)
        self.assertEqual(done.returncode, 1)
        return done.stdout + done.stderr

    def test_damage_is_found_and_an_empty_store_is_refilled(self) -> None:
        lab = self.start(parallel_paths(2))
        batch = os.urandom(600_000)
        lab.gateway("a").send("b", "payments", batch)
        node = lab.nodes()["b"]
        data_dir = Path(node["data_dir"])
        self.assertIn("in use by another process", self.refusal("store", "check", data_dir))
        lab.fault("kill", "b")
        eventually(lambda: not is_running(node["pid"]), "the gateway ends")
        self.assertIn("is sound", relaymesh("store", "check", data_dir).stdout)

        with next((data_dir / "store").glob("data-*")).open("r+b") as segment:
            segment.seek(300_000)
            segment.write(bytes([batch[300_000] ^ 1]))
        self.assertIn('Batch 1 from a, "payments"', self.refusal("store", "check", data_dir))
        (data_dir / "store" / "journal").unlink()
        self.assertIn("journal is missing", self.refusal("store", "check", data_dir))

        shutil.rmtree(data_dir / "store")
        self.assertIn("Name a gateway's data directory", self.refusal("store", "check", data_dir))
        lab.fault("start", "b")
        self.assertEqual(lab.gateway("b").read("a", 1), batch)

    def test_a_receipt_verifies_only_as_it_was_signed_and_for_its_own_batch(self) -> None:
        lab = self.start(parallel_paths(2))
        receipt = lab.gateway("a").send("b", "payments", b"pay 100")
        lab.down()
        saved, batch = self.folder() / "receipt.json", self.folder() / "batch"
        verify = ["receipt", "verify", saved, "--batch", batch]
        verify += ["--map", lab.dir / "map", "--operator-key", lab.dir / "operator.pub"]
        saved.write_text(json.dumps(receipt, indent=2))
        batch.write_bytes(b"pay 100")
        self.assertIn("Valid: b has stored batch 1 from a", relaymesh(*verify).stdout)
        batch.write_bytes(b"pay 900")
        self.assertIn("is not the batch", self.refusal(*verify))
        saved.write_text(json.dumps(receipt | {"id": "refunds"}))
        self.assertIn("does not match its chain", self.refusal(*verify))
