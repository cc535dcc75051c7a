"""The offline commands, on what real gateways stored and signed."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

from fixture import PROGRAM, MeshTest, eventually, is_running, parallel_paths, relaymesh


class StoreTest(MeshTest):
    def refusal(self, *words: object) -> str:
        done = relaymesh(*words, check=False)
        self.assertEqual(done.returncode, 1)
        return done.stdout + done.stderr

    def test_damage_is_found_and_an_empty_store_is_refilled(self) -> None:
        self.damage_and_refill()

    def test_damage_is_found_in_the_stores_of_several_workers(self) -> None:
        self.damage_and_refill("--workers", "3")

    def damage_and_refill(self, *options: str) -> None:
        lab = self.start(parallel_paths(2), *options)
        batch = os.urandom(600_000)
        lab.gateway("a").send("b", "payments", batch)
        node = lab.nodes()["b"]
        data_dir = Path(node["data_dir"])
        self.assertIn("in use by another process", self.refusal("store", "check", data_dir))
        lab.fault("kill", "b")
        eventually(lambda: not is_running(node["pid"]), "the gateway ends")
        self.assertIn("is sound", relaymesh("store", "check", data_dir).stdout)

        saved = self.folder() / "saved"
        self.assertIn('Batch 1 from a, "payments": saved', relaymesh("store", "salvage", data_dir, saved).stdout)
        self.assertEqual([file.read_bytes() for file in saved.iterdir()], [batch])
        self.assertIn("is in the way", self.refusal("store", "salvage", data_dir, saved))

        with next((data_dir / "store").glob("data-*")).open("r+b") as segment:
            segment.seek(300_000)
            flipped = bytes([segment.read(1)[0] ^ 1])
            segment.seek(300_000)
            segment.write(flipped)
        self.assertIn('Batch 1 from a, "payments"', self.refusal("store", "check", data_dir))
        self.assertIn("not saved", self.refusal("store", "salvage", data_dir, self.folder() / "damaged"))
        (data_dir / "store" / "journal").unlink()
        self.assertIn('Batch 1 from a, "payments"', self.refusal("store", "check", data_dir))
        (data_dir / "store" / "second-journal").unlink()
        self.assertIn("journal is missing", self.refusal("store", "check", data_dir))

        shutil.rmtree(data_dir / "store")
        self.assertIn("Name a gateway's data directory", self.refusal("store", "check", data_dir))
        lab.fault("start", "b")
        self.assertEqual(lab.gateway("b").read("a", 1), batch)

    def test_the_folders_of_a_group_are_checked_and_salvaged_too(self) -> None:
        lab = self.start(parallel_paths(2), "--members", 3)
        batch = os.urandom(600_000)
        lab.gateway("a.1").send("b", "payments", batch)
        members = [node for name, node in lab.nodes().items() if name.startswith("b.")]
        self.assertIn("in use by another process", self.refusal("store", "check", members[0]["data_dir"]))

        def has_every_copy(member: str) -> bool:
            shards = lab.gateway(member).request("GET", "/v1/group").json()["shards"]
            return all(shard.get("copies") == 3 for shard in shards)
        eventually(lambda: all(map(has_every_copy, ("b.1", "b.2", "b.3"))), "each member has a copy of each shard")
        lab.fault("pause", "b")
        lab.fault("kill", "b")
        eventually(lambda: not any(is_running(node["pid"]) for node in members), "the members end")
        reports = {Path(node["data_dir"]): relaymesh("store", "check", node["data_dir"]).stdout for node in members}
        holders = [data_dir for data_dir, report in reports.items() if re.search(r"^from a +1 ", report, re.M)]
        self.assertGreaterEqual(len(holders), 2)

        saved = self.folder() / "saved"
        self.assertIn('Batch 1 from a, "payments": saved', relaymesh("store", "salvage", holders[0], saved).stdout)
        self.assertEqual([file.read_bytes() for file in saved.iterdir()], [batch])
        for follower in reports.keys() - holders:
            self.assertRegex(self.refusal("store", "salvage", follower, self.folder() / "behind"),
                             r"may lack batches.*members \d and \d")
        pledges = holders[1] / "group" / "group"
        sound = pledges.read_bytes()
        for place in (sound.lower().index(b"group"), len(sound) // 2, None):
            if place is None:
                pledges.unlink()
            else:
                pledges.write_bytes(sound[:place] + bytes([sound[place] ^ 1]) + sound[place + 1:])
            saved = self.folder() / "saved"
            self.assertIn("they may be old", self.refusal("store", "salvage", holders[1], saved))
            self.assertEqual([file.read_bytes() for file in saved.iterdir()], [batch])
        for segment in (holders[0] / "group").glob("*.data-*"):
            os.truncate(segment, 1000)
        self.assertIn('Batch 1 from a, "payments"', self.refusal("store", "check", holders[0]))
        for file in (holders[0] / "group").glob("*.store.*"):
            file.unlink()
        self.assertIn("are missing", self.refusal("store", "check", holders[0]))

    def test_a_salvage_prints_what_must_stop_a_payment(self) -> None:
        lab = self.start(parallel_paths(2).set_channels("pay", "pay"))
        sender, node = lab.gateway("a"), lab.nodes()["a"]

        def put(name: str, headers: dict[str, str]) -> int:
            return sender.request("PUT", f"/v1/outbox/b/{name}?channel=pay&wait=0", b"1", headers).status

        eventually(lambda: put("first", {}) == 200, "the channel worked")
        lab.fault("kill", "b")
        eventually(lambda: put("cover", {}) == 202, "it was spooled")
        eventually(lambda: put("pay", {"After": "cover"}) == 202, "it was spooled")
        lab.fault("kill", "a")
        eventually(lambda: not is_running(node["pid"]), "the gateway ends")
        self.assertIn('"pay", only after "cover": saved',
                      relaymesh("store", "salvage", node["data_dir"], self.folder() / "saved").stdout)

    def test_a_bank_collects_its_way_out_when_another_program_fills_the_disk_before_a_write(self) -> None:
        unshare = ["unshare", "--map-root-user", "--mount"]
        if subprocess.run([*unshare, "true"], capture_output=True).returncode != 0:
            self.skipTest("it needs a mount namespace")
        lab = self.start(parallel_paths(2), "--compression")
        node, sender, receiver = lab.nodes()["b"], lab.gateway("a"), lab.gateway("b")
        lab.fault("kill", "b")
        eventually(lambda: not is_running(node["pid"]), "the gateway ends")
        on_a_small_disk = 'mount -t tmpfs -o size=400m none "$0/store" && exec "$1" gateway "$2"'
        gateway = self.enterContext(subprocess.Popen(
            [*unshare, "sh", "-c", on_a_small_disk, node["data_dir"], PROGRAM, node["settings"]],
            stderr=subprocess.DEVNULL))
        self.addCleanup(gateway.kill)
        sender.send("b", "first", bytes(100_000_000))

        def shows_the_true_free_space() -> bool:
            free = shutil.disk_usage(f"/proc/{gateway.pid}/root{node['data_dir']}/store").free
            shown = re.findall(rb"^\w*disk_free_bytes\S* (\S+)", receiver.request("GET", "/metrics").body, re.M)
            return abs(float(shown[0]) - free) < 4_000_000
        eventually(shows_the_true_free_space, "the space that it holds aside counts as used")

        with open(f"/proc/{gateway.pid}/root{node['data_dir']}/store/filler", "wb", buffering=0) as filler:
            with self.assertRaisesRegex(OSError, "No space"):
                while True:
                    filler.write(bytes(1 << 20))
        sender.put("b", "second", bytes(2_000_000), wait=1)
        sender.put("b", "third", bytes(2_000_000), wait=0)
        self.assertEqual(receiver.collect("a", 1).status, 204)
        self.assertEqual(sender.send("b", "third", bytes(2_000_000))["seq"], 3)

    def test_a_batch_of_the_size_that_413_names_fits_beside_a_large_ledger(self) -> None:
        self.send_the_size_that_413_names()

    def test_a_batch_of_the_size_that_413_names_fits_beside_the_journals_of_several_workers(self) -> None:
        self.send_the_size_that_413_names("--workers", 3)

    def send_the_size_that_413_names(self, *options: object) -> None:
        unshare = ["unshare", "--map-root-user", "--mount"]
        if subprocess.run([*unshare, "true"], capture_output=True).returncode != 0:
            self.skipTest("it needs a mount namespace")
        lab = self.start(parallel_paths(2), *options)
        node, sender = lab.nodes()["a"], lab.gateway("a")
        lab.fault("kill", "a")
        eventually(lambda: not is_running(node["pid"]), "the gateway ends")
        ledger = Path(node["data_dir"]) / "ledger"
        ledger.mkdir(exist_ok=True)
        # It stands for the pages of many days.
        (ledger / "filler").write_bytes(bytes(10_000_000))
        on_its_own_disk = 'cd "$0" && mount -t tmpfs -o size=170m none "$0" && cp -a . "$0" && exec "$1" gateway "$2"'
        gateway = self.enterContext(subprocess.Popen(
            [*unshare, "sh", "-c", on_its_own_disk, node["data_dir"], PROGRAM, node["settings"]],
            stderr=subprocess.DEVNULL))
        self.addCleanup(gateway.kill)

        def delivers() -> bool:
            try:
                return sender.put("b", "first", b"pay 100").status == 200
            except ConnectionError:
                return False
        eventually(delivers, "the gateway delivers")
        self.assertEqual(lab.gateway("b").collect("a", 1).status, 204)

        refused = sender.put("b", "large", bytes(50_000_000), wait=0)
        self.assertEqual(refused.status, 413)
        most = int(re.findall(rb"at most (\d+) bytes", refused.body)[0])
        answer = sender.put("b", "large", bytes(most), wait=0)
        self.assertIn(answer.status, (200, 202, 429))
        self.assertNotEqual(answer.status, 429, f"the size that it named has no room: {answer.body!r}")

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
