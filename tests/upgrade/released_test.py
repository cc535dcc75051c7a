"""What banks and the operator stored with the last release serves on with this one, and both work together."""

import json
import os
import shutil
import signal
import subprocess
import unittest
from pathlib import Path
from typing import Any

from banks import Bank, TwoBanks, contents_of, drop_file, mark_done
from fixture import PATIENCE_S, PROGRAM, ROOT, eventually, relaymesh
from operator_tools import Operator, answers, export_bundle, metric
from releases import MixedLab, released_program

RELEASED = released_program()


def numbered(*names: str) -> dict[str, bytes]:
    """As an inbox shows the batches of these names, each of which holds its own name."""
    return {f"{seq:012}-{name}": name.encode() for seq, name in enumerate(names, 1)}


class ReleasedTest(TwoBanks):
    def setUp(self) -> None:
        self.files = self.folder()
        self.lab = self.mixed = MixedLab(self.folder() / "run")
        self.mixed.up(RELEASED, ROOT / "packaging" / "examples" / "network")
        self.addCleanup(self._stop, self.lab)
        self.a, self.b = Bank(self.lab, "bank-a", "bank-b"), Bank(self.lab, "bank-b", "bank-a")
        self.operator_key = ("--operator-key", self.lab.dir / "operator.pub")

    def upgrade(self, *nodes: str) -> None:
        for node in nodes:
            self.lab.fault("kill", node)
            self.mixed.install(node)
            self.lab.fault("start", node)
            eventually(lambda: self.mixed.is_upgraded(node) and answers(self.lab.gateway(node)), f"{node} was upgraded")

    def run_as(self, bank: Bank, program: str | Path, *words: str | Path) -> str:
        done = subprocess.run([program, *words], env=bank.environment, capture_output=True, text=True,
                              timeout=PATIENCE_S)
        self.assertEqual(done.returncode, 0, done)
        return done.stdout

    def send_with(self, program: str | Path, name: str) -> Path:
        """Gives the file of its receipt."""
        file, receipt = self.files / name, self.files / f"{name}.receipt"
        file.write_text(name)
        receipt.write_text(self.run_as(self.a, program, "send", "bank-b", file, "--json"))
        return receipt

    def start_folders(self, bank: Bank, program: str | Path) -> "subprocess.Popen[bytes]":
        process = self.enterContext(subprocess.Popen([program, "folders", self.files / bank.name],
                                                     env=bank.environment, stderr=subprocess.DEVNULL))
        self.addCleanup(process.kill)
        return process

    def carry_through(self, first: str, second: str) -> None:
        """Commands of both releases each carry a batch before, between and after the upgrades of the gateways."""
        names: list[str] = []
        receipts = []
        incoming = self.files / "incoming"
        for stage, nodes in enumerate([(), (first,), (second, "coordinator")]):
            self.upgrade(*nodes)
            for release, program in (("old", RELEASED), ("new", Path(PROGRAM))):
                names.append(f"{release}-{stage}")
                receipts.append(self.send_with(program, names[-1]))
            # A cursor is not taken back to an earlier release.
            printed = self.run_as(self.b, PROGRAM if stage else RELEASED, "receive", "bank-a", incoming)
            self.assertEqual([Path(path).name for path in printed.splitlines()], list(numbered(*names))[-2:])
        self.assertEqual(contents_of(incoming), numbered(*names))

        for seq, (name, receipt) in enumerate(zip(names, receipts), 1):
            relaymesh("receipt", "verify", receipt, "--map", self.lab.dir / "map", *self.operator_key,
                      "--batch", self.files / name)
            self.assertEqual(json.loads(self.send_with(PROGRAM, name).read_text())["seq"], seq)
        for bank in (self.a, self.b):
            relaymesh("audit", "verify", bank.data_dir / "audit.log", *self.operator_key)
        bundle = export_bundle(self.lab.gateway("bank-a"), self.files / "all.bundle")
        for name in names:
            relaymesh("bundle", "verify", bundle, *self.operator_key, "--batch", self.files / name)

    def test_cursors_ids_and_receipts_outlive_an_upgrade_of_the_sender_first(self) -> None:
        self.carry_through("bank-a", "bank-b")

    def test_cursors_ids_and_receipts_outlive_an_upgrade_of_the_receiver_first(self) -> None:
        self.carry_through("bank-b", "bank-a")

    def test_the_last_release_opens_a_store_after_a_kill_and_after_a_stop(self) -> None:
        def end(how: signal.Signals) -> "subprocess.CompletedProcess[str]":
            node = self.lab.nodes()["bank-b"]
            os.kill(node["pid"], how)
            eventually(lambda: not self.lab.nodes()["bank-b"]["running"], "the gateway ends")
            return subprocess.run([RELEASED, "store", "check", node["data_dir"]], capture_output=True, text=True)

        self.upgrade("bank-b")
        self.send_with(RELEASED, "first")
        self.assertRegex(end(signal.SIGKILL).stdout, r"(?s)from bank-a +1 .*is sound")
        self.upgrade("bank-b")
        self.assertRegex(end(signal.SIGTERM).stdout, r"(?s)from bank-a +1 .*is sound")

    def compress_markup(self, upgraded: str) -> None:
        xml = relaymesh("lab", "sample", "--transfers", 1000).stdout.encode()
        self.upgrade(upgraded)
        self.await_session()
        self.send("packed", xml)
        self.assertEqual(self.a.session()["compression"], "markup")
        self.assertGreater(self.a.session()["compression_saved_bytes"], len(xml) * 2 / 3)
        self.b.command("receive", "bank-a", self.files / "incoming")
        self.assertEqual(list(contents_of(self.files / "incoming").values()), [xml])

    def test_markup_is_compressed_for_a_released_receiver(self) -> None:
        self.compress_markup(upgraded="bank-a")

    def test_markup_is_compressed_by_a_released_sender(self) -> None:
        self.compress_markup(upgraded="bank-b")

    def test_a_released_sender_heeds_a_refusal_of_compression(self) -> None:
        self.upgrade("bank-b")
        self.b.restart_with(accepted_compression="none")
        self.a.restart_with(compression=True)
        self.await_session()
        self.send("text", b"x" * 100_000)
        self.assertEqual((self.a.session()["compression"], self.a.session()["compression_saved_bytes"]), ("none", 0))

    def test_released_nodes_take_maps_with_tombstones_and_statements(self) -> None:
        self.upgrade("bank-a")
        self.await_session()
        self.send("first", b"1")
        operator = Operator(self.lab, self.folder())
        sessions, operator.network.sessions = operator.network.sessions, []
        operator.publish()
        operator.add_statement(self.a.command("statement", "to", "bank-b"))
        self.assertIn("ended at batch 1", operator.publish())
        operator.network.sessions = sessions
        operator.publish()
        self.await_session()
        self.assertEqual(self.send("second", b"2")["seq"], 2)

    def restore_a_released_receiver_beside_an_upgraded_sender(self, channel: str, kept: tuple[str, str]) -> None:
        """The batch is collected after the backup, and then only the unnamed channel of that session stays."""
        self.upgrade("bank-a")
        operator = Operator(self.lab, self.folder())
        operator.network.set_channels(channel)
        operator.publish()
        query = f"?channel={channel}" if channel else ""
        eventually(lambda: self.a.curl("PUT", f"/v1/outbox/bank-b/paid{query}", "-d", "1").status == 200, "it went")
        self.b.back_up("old")
        mark = json.dumps({"through": 1, "chain": self.b.curl("GET", f"/v1/inbox/bank-a/1{query}").headers["chain"]})
        self.assertEqual(self.b.curl("POST", f"/v1/inbox/bank-a/collected{query}", "-d", mark).status, 204)
        eventually(lambda: self.a.curl("GET", f"/v1/outbox/bank-b{query}").json.get("collected_through") == 1,
                   "the sender heard of it")
        operator.network.sessions = [(*kept, 1, 1)]
        operator.network.set_channels("")
        operator.publish()
        self.b.kill()
        self.b.restore("old")
        self.b.start()
        eventually(lambda: self.b.curl("GET", f"/v1/inbox/bank-a/collected{query}").status == 200, "it met the sender")
        self.assertEqual(self.b.curl("GET", f"/v1/inbox/bank-a/collected{query}").json.get("awaited_through"), 1)

    def test_a_released_receiver_still_hears_what_was_collected_in_a_channel_that_has_left(self) -> None:
        self.restore_a_released_receiver_beside_an_upgraded_sender("pay", kept=("bank-a", "bank-b"))

    def test_a_released_receiver_still_hears_what_was_collected_in_a_session_that_has_left(self) -> None:
        self.restore_a_released_receiver_beside_an_upgraded_sender("", kept=("bank-b", "bank-a"))

    def collect_in_a_removed_channel_and_restore(self, upgraded: str) -> None:
        def publish(channel: str) -> None:
            operator.network.set_channels(channel)
            operator.publish()

        self.upgrade(upgraded)
        operator = Operator(self.lab, self.folder())
        publish("pay")
        eventually(lambda: self.a.curl("PUT", "/v1/outbox/bank-b/paid?channel=pay", "-d", "1").status == 200, "it went")
        self.b.back_up("old")
        chain = self.b.curl("GET", "/v1/inbox/bank-a/1?channel=pay").headers["chain"]
        publish("")
        collected = "/v1/inbox/bank-a/collected?channel=pay"
        self.assertEqual(self.b.curl("POST", collected, "-d", json.dumps({"through": 1, "chain": chain})).status, 204)
        self.b.kill()
        self.b.restore("old")
        self.b.start()
        eventually(lambda: self.b.curl("GET", collected).json.get("awaited_through") == 1, "the batch was held")
        publish("pay")
        eventually(lambda: self.a.curl("PUT", "/v1/outbox/bank-b/new?channel=pay", "-d", "2").status == 200, "it went")
        self.assertEqual(self.b.curl("GET", collected).json.get("awaited_through"), 1)

    def test_a_restored_released_receiver_holds_what_it_collected_in_a_removed_channel(self) -> None:
        self.collect_in_a_removed_channel_and_restore(upgraded="bank-a")

    def test_a_restored_receiver_holds_what_it_collected_in_a_released_senders_removed_channel(self) -> None:
        self.collect_in_a_removed_channel_and_restore(upgraded="bank-b")

    def collect_while_away_and_restore_before_the_return(self, upgraded: str) -> None:
        self.upgrade(upgraded)
        self.await_session()
        self.send("paid", b"1")
        self.b.back_up("old")
        operator = Operator(self.lab, self.folder())
        sessions, operator.network.sessions = operator.network.sessions, []
        operator.publish()
        self.assertEqual(self.b.collect(1).status, 204)
        self.b.kill()
        self.b.restore("old")
        self.b.start()
        operator.network.sessions = sessions
        operator.publish()
        self.await_session()
        self.assertEqual(self.send("new", b"2")["seq"], 2)
        self.assertEqual(self.b.curl("GET", "/v1/inbox/bank-a/collected").json.get("awaited_through"), 1)

    def test_a_restored_released_receiver_holds_what_it_may_have_collected_before_a_return(self) -> None:
        self.collect_while_away_and_restore_before_the_return(upgraded="bank-a")

    def test_a_restored_receiver_holds_what_it_may_have_collected_before_a_released_senders_return(self) -> None:
        self.collect_while_away_and_restore_before_the_return(upgraded="bank-b")

    def test_a_removal_by_the_last_release_is_covered_after_the_upgrade(self) -> None:
        def poll() -> Any:
            eventually(lambda: self.b.curl("GET", "/v1/inbox/nobody").status == 404, "it had the map")
            return self.b.curl("GET", "/v1/inbox")

        self.send("paid", b"1")
        self.b.back_up("old")
        eventually(lambda: self.b.collect(1).status == 204 and self.b.curl("GET", "/v1/inbox").status == 200,
                   "it had caught up")
        operator = Operator(self.lab, self.folder())
        operator.network.sessions = [("bank-b", "bank-a", 1, 1)]
        operator.write()
        self.run_as(self.a, RELEASED, "map", "sign", operator.folder, "--previous", operator.map,
                    "--key", self.lab.dir / "operator.key", "--output", operator.map)
        relaymesh("map", "publish", operator.map, "--coordinator", operator.url)
        eventually(lambda: metric(self.lab.gateway("bank-b"), "map_version") == 2, "it took the map")
        eventually(lambda: self.b.put("back", b"1").status == 200, "a commit had covered the new map")
        self.upgrade("bank-b", "coordinator")
        self.assertEqual(poll().status, 200)

        self.b.kill()
        self.b.restore("old")
        self.b.start()
        self.assertEqual(poll().outcome, "503 catching_up")
        self.assertEqual(self.b.curl("GET", "/v1/inbox/bank-a/collected").json["awaited_through"], 1)
        self.b.kill()
        shutil.rmtree(self.b.data_dir / "store")
        self.b.start()
        self.assertIn("left the map", poll().json["message"])

    def test_hot_folders_go_on_from_files_at_every_stage(self) -> None:
        folders = [self.start_folders(bank, RELEASED) for bank in (self.a, self.b)]
        outbox, sending, sent = (self.files / "bank-a" / stage / "bank-b" for stage in ("outbox", "sending", "sent"))
        inbox = self.files / "bank-b/inbox/bank-a"
        eventually(outbox.exists, "the outbox was made")
        for count, name in enumerate(("imported", "unread"), 1):
            drop_file(outbox / name, name.encode())
            eventually(lambda: len(contents_of(inbox)) == len(contents_of(sent)) == count, f"{name} arrived")
        mark_done(inbox / f"{1:012}-imported")
        self.b.kill()
        drop_file(outbox / "pending", b"pending")
        eventually(lambda: self.lab.gateway("bank-a").session("bank-b")["accepted_through"] == 3, "a batch was pending")
        for process in folders:
            process.terminate()
            process.wait(PATIENCE_S)
        drop_file(outbox / "waiting", b"waiting")

        self.mixed.install("bank-b")
        self.b.start()
        self.upgrade("bank-a")
        for bank in (self.a, self.b):
            self.start_folders(bank, PROGRAM)
        expected = numbered("imported", "unread", "pending", "waiting")
        del expected[f"{1:012}-imported"]
        eventually(lambda: contents_of(inbox) == expected, "each file had come once")
        eventually(lambda: len(contents_of(sent)) == 4 and not contents_of(sending), "each file was filed")
        for name in expected:
            mark_done(inbox / name)
        eventually(lambda: self.b.curl("GET", "/v1/inbox/bank-a").json["collected_through"] == 4, "all were collected")


if __name__ == "__main__":
    unittest.main()
