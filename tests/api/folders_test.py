"""The hot folders with their default rules, as a bank's staff and programs treat them."""

import json
import shutil
import unittest
from contextlib import suppress
from pathlib import Path

from banks import TwoBanks, contents_of, drop_file, mark_done
from fixture import Workload, eventually, relaymesh
from operator_tools import Operator


class FoldersTest(TwoBanks):
    def setUp(self) -> None:
        super().setUp()
        self.sender, self.receiver = self.serve_folders(self.a), self.serve_folders(self.b)
        self.inbox = self.files / "bank-b/inbox/bank-a"
        eventually(self.at("outbox").exists, "the outbox was made")

    def at(self, stage: str, name: str = "") -> Path:
        return self.files / "bank-a" / stage / "bank-b" / name

    def drop(self, name: str, body: bytes) -> None:
        drop_file(self.at("outbox", name), body)
        eventually(lambda: not self.at("outbox", name).exists(), f"{name} was taken")

    def await_inbox(self, files: dict[int, tuple[str, bytes]]) -> None:
        expected = {f"{seq:012}-{name}": body for seq, (name, body) in files.items()}
        eventually(lambda: contents_of(self.inbox) == expected, f"the inbox held {expected}")

    def collected(self) -> int:
        return int(self.b.curl("GET", "/v1/inbox/bank-a").json["collected_through"])

    def test_half_a_file_waits_a_duplicate_fails_and_both_are_in_sight(self) -> None:
        self.at("outbox", "half.csv").write_bytes(b"1")
        for day in (b"monday", b"tuesday", b"monday"):
            self.drop("決済 EOD.csv", day)
        self.await_inbox({1: ("決済 EOD.csv", b"monday"), 2: ("決済 EOD.csv", b"tuesday")})
        eventually(self.at("reasons", "half.csv.waiting.txt").exists, "the file said why it waits")
        eventually(lambda: "half.csv waits" in self.a.command("status"), "status named it")
        eventually(lambda: b'folders_failed_files{peer="bank-b"} 1' in self.a.curl("GET", "/metrics").body,
                   "the duplicate was counted")
        self.assertIn("duplicate", self.at("reasons", "決済 EOD.csv.txt").read_text())
        self.assertEqual(self.a.command("trace", "bank-b", "決済 EOD.csv").count("not_collected"), 2)
        drop_file(self.at("outbox", "half.csv"), b"12")
        eventually(self.at("sent", "half.csv").exists, "it was sent")

    def test_unread_files_outlive_their_machine_and_any_folder_can_be_tidied_away(self) -> None:
        for name in "abc":
            self.drop(name, b"1")
        self.await_inbox({1: ("a", b"1"), 2: ("b", b"1"), 3: ("c", b"1")})
        mark_done(self.inbox / f"{1:012}-a")
        eventually(lambda: f"before {2:012}-b" in self.b.command("status"), "status named the file")
        eventually(lambda: self.collected() == 1, "the first was collected")
        eventually(lambda: len(contents_of(self.at("sent"))) == 3, "all were filed")

        self.receiver.kill()
        self.receiver.wait()
        shutil.rmtree(self.files / "bank-b")
        self.serve_folders(self.b)
        eventually(lambda: f"may have had {2:012}-b and 1 more" in self.b.command("status"), "status named the doubt")
        self.assertEqual(contents_of(self.inbox), {})
        self.b.command("files", "settle", self.files / "bank-b", "bank-a", "again", "--all")
        self.await_inbox({2: ("b", b"1"), 3: ("c", b"1")})
        # With no record of their hand-over they would be in doubt, and not vanished.
        cursor = self.files / "bank-b/.relaymesh/from/bank-a/cursor.json"
        eventually(lambda: not json.loads(cursor.read_text())["unshown"], "the cursor had them as handed over")
        for bank in ("bank-a", "bank-b"):
            (self.files / bank).rename(self.files / f"{bank}.old")
        eventually(self.at("outbox").exists, "the outbox was made again")
        self.drop("d", b"2")
        self.await_inbox({4: ("d", b"2")})
        eventually(lambda: f"{2:012}-b, {3:012}-c" in self.b.command("status"), "status named the vanished files")
        self.assertIn(b'folders_vanished_files{peer="bank-a"} 2', self.b.curl("GET", "/metrics").body)
        eventually(self.at("sent", "d").exists, "it was filed")
        self.assertEqual(self.collected(), 1)

        place = (self.files / "bank-b", "bank-a")
        for other in ("4", "2-b", "b"):
            self.assertIn("nothing was done", self.b.command("files", "done", *place, "3", other, status=1))
        self.assertEqual(self.b.command("files", "vanished", *place), f"{2:012}-b\n{3:012}-c\n")
        self.b.command("files", "done", *place, "2")
        self.b.command("files", "fetch", *place, f"{3:012}-c")
        self.await_inbox({3: ("c", b"1"), 4: ("d", b"2")})
        eventually(lambda: self.collected() == 2, "the second was collected")

    def test_status_warns_of_a_file_that_was_withdrawn_too_late(self) -> None:
        self.await_session()
        self.b.kill()
        self.drop("mistake", b"1")
        eventually(lambda: self.a.session()["accepted_through"] == 1, "it was accepted")
        self.at("sending", f"{1:012}-mistake").unlink()
        eventually(lambda: "mistake.withdrawn.txt" in self.a.command("status"), "status warned")

    def test_a_file_is_held_if_the_folders_were_stopped_for_longer_than_ids_are_kept(self) -> None:
        self.a.restart_with(retention_seconds=0, name_retention_seconds=0)
        self.await_session()
        self.b.kill()
        self.drop("once", b"1")
        eventually(lambda: self.a.session()["accepted_through"] == 1, "it was accepted")
        self.sender.kill()
        self.sender.wait()
        self.b.start()
        self.await_inbox({1: ("once", b"1")})
        mark_done(self.inbox / f"{1:012}-once")
        self.send("later", b"2")  # The last id is never forgotten.
        eventually(lambda: self.a.curl("GET", self.a.outbox("once")).status == 404, "the id was forgotten")
        self.serve_folders(self.a)
        eventually(self.at("failed", "once").exists, "it was held")
        self.assertIn("may have been sent", self.at("reasons", "once.txt").read_text())
        self.assertEqual(self.a.session()["accepted_through"], 2)

    def test_a_file_in_the_place_of_an_outbox_stops_nothing_else_and_is_in_sight(self) -> None:
        self.receiver.kill()
        self.receiver.wait()
        root = self.files / "second"
        (root / "outbox").mkdir(parents=True)
        (root / "outbox/bank-a").touch()
        self.spawn(self.b, "folders", root)
        self.drop("a", b"1")
        eventually((root / f"inbox/bank-a/{1:012}-a").exists, "it came")
        eventually(lambda: str(root / "outbox/bank-a") in self.b.command("status"), "status named the fault")

    def test_files_are_taken_while_the_gateway_is_away_and_keep_their_order(self) -> None:
        self.a.kill()
        names = [f"file-{number:03}" for number in range(600)]
        for name in names:
            drop_file(self.at("outbox", name), name.encode())
        eventually(lambda: not any(self.at("outbox").iterdir()), "all were taken")
        self.sender.kill()
        self.sender.wait()
        self.serve_folders(self.a)
        self.a.start()
        self.await_inbox({seq: (name, name.encode()) for seq, name in enumerate(names, 1)})


class NewcomerTest(TwoBanks):
    def at(self, stage: str, name: str = "") -> Path:
        return self.files / "bank-a" / stage / "bank-b" / name

    def give_id_to_another_firm(self) -> Path:
        self.b.kill()
        shutil.rmtree(self.b.data_dir)
        key = self.b.settings_file.with_name("key")
        key.unlink()
        operator = Operator(self.lab, self.folder())
        old, new = operator.enrolments["bank-b"]["public_keys"], relaymesh("key", "new", key).stdout.strip()
        enrolments = operator.folder / "enrolments.csv"
        enrolments.write_text(enrolments.read_text().replace(old, new))
        # Signed from scratch, the map knows nothing of the old firm.
        operator.map.unlink()
        for start in (("--mesh", "lab"), ("--previous", operator.map)):
            relaymesh("map", "sign", operator.folder, *start, "--key", self.lab.dir / "operator.key", "-o",
                      operator.map)
        relaymesh("map", "publish", operator.map, "--coordinator", operator.url)
        self.b.start()
        return operator.map

    def await_latest_keys(self) -> None:
        new = Operator(self.lab, self.folder()).enrolments["bank-b"]["public_keys"]
        eventually(lambda: self.a.curl("GET", "/v1/peers").json["peers"][0]["keys"] == [new], "the gateway had the map")

    def assert_none_is_sent(self, why: str = "session_closing") -> None:
        def outcome() -> bool:
            with suppress(FileNotFoundError):
                if any(why in note.read_text() for note in self.at("reasons").glob("*")):
                    return True
            return any(self.at("sent").glob("*")) or any(self.at("failed").glob("*"))

        eventually(outcome, "the file was sent or held")
        self.assertFalse(contents_of(self.at("sent")), "the newcomer was sent the file")

    def drop(self, name: str) -> None:
        drop_file(self.at("outbox", name), name.encode())

    def leave_files_waiting(self) -> None:
        """One in `sending` and one in `outbox`. The folders and their gateway end, and its disk is lost."""
        folders = self.serve_folders(self.a)
        eventually(self.at("outbox").exists, "the outbox was made")
        self.a.kill()
        self.drop("taken")
        eventually(lambda: not any(self.at("outbox").iterdir()), "it was taken")
        folders.kill()
        folders.wait()
        self.drop("untaken")
        shutil.rmtree(self.a.data_dir)

    def start_knowing_only(self, signed_map: Path) -> None:
        self.a.settings_file.write_text(self.a.settings_file.read_text().replace('"../../map"', f'"{signed_map}"'))
        self.a.start()
        self.await_session()

    def test_a_file_that_waits_for_a_bank_does_not_go_to_another_firm_with_its_id(self) -> None:
        self.at("sending").mkdir(parents=True)
        self.at("sending", "000000000001-secret").write_bytes(b"for the old firm")
        self.await_session()
        self.give_id_to_another_firm()
        self.await_latest_keys()
        self.serve_folders(self.a)
        self.assert_none_is_sent("nothing records which firm")
        self.assertIn("another firm", self.a.command("files", "release", self.files / "bank-a", "bank-b", status=1))
        self.assertEqual(self.a.put("by-hand", b"1").outcome, "409 session_closing")

    def test_a_waiting_file_goes_to_no_other_firm_after_a_lost_disk_though_later_files_may(self) -> None:
        self.leave_files_waiting()
        self.start_knowing_only(self.give_id_to_another_firm())
        self.serve_folders(self.a)
        self.assert_none_is_sent()

        keys = self.files / "bank-a/.relaymesh/to/bank-b/keys"
        old = keys.read_text()
        eventually(lambda: not any(self.at("outbox").iterdir()), "both were taken")
        self.at("sending").rename(self.files / "for the old firm")
        eventually(lambda: keys.read_text() != old, "the folders took the newcomer for their peer")
        self.drop("welcome")
        eventually(self.at("sent", "welcome").exists, "a new file was sent")
        self.assertEqual(self.b.read(1).body, b"welcome")

    def test_a_waiting_file_goes_to_no_other_firm_if_the_folders_own_files_were_tidied_away(self) -> None:
        self.leave_files_waiting()
        shutil.rmtree(self.files / "bank-a/.relaymesh")
        self.start_knowing_only(self.give_id_to_another_firm())
        self.serve_folders(self.a)
        self.assert_none_is_sent("nothing records which firm")
        self.a.command("files", "release", self.files / "bank-a", "bank-b")
        self.assertEqual([self.b.read(seq).body for seq in (1, 2)], [b"taken", b"untaken"])

    def test_a_file_still_goes_to_the_first_firm_once_a_wrong_map_is_undone(self) -> None:
        folders = self.serve_folders(self.a)
        eventually(self.at("outbox").exists, "the outbox was made")
        self.drop("before")
        eventually(self.at("sent", "before").exists, "the first firm was reached")
        folders.kill()
        folders.wait()
        self.at("outbox").rmdir()
        self.b.kill()
        right = Operator(self.lab, self.folder())
        kept = self.folder()
        key = self.b.settings_file.with_name("key")
        shutil.copy(key, kept / "key")
        shutil.copytree(self.b.data_dir, kept / "data")
        self.b.start()
        self.give_id_to_another_firm()
        self.await_latest_keys()
        self.serve_folders(self.a)
        eventually(self.at("outbox").exists, "the folders had seen that map")
        self.drop("during")

        self.b.kill()
        shutil.copy(kept / "key", key)
        shutil.rmtree(self.b.data_dir)
        shutil.copytree(kept / "data", self.b.data_dir)
        right.sign_options = ["--mesh", "lab"]
        for _ in range(2):
            right.sign()
        relaymesh("map", "publish", right.map, "--coordinator", right.url)
        self.b.start()
        eventually(self.at("sent", "during").exists, "the file was sent")

    def test_an_empty_disk_is_not_bound_by_a_key_that_only_its_old_map_file_has(self) -> None:
        self.a.kill()
        shutil.rmtree(self.a.data_dir)
        self.give_id_to_another_firm()
        self.a.start()
        self.await_latest_keys()
        eventually(lambda: (outcome := self.a.put("pay", b"1").outcome) == "200" or outcome.startswith("409"),
                   "the gateway had caught up")
        self.send("pay", b"1")

    def test_a_waiting_file_goes_to_a_bank_that_has_left_returned_and_changed_its_key_unseen(self) -> None:
        self.leave_files_waiting()
        self.b.kill()
        operator = Operator(self.lab, self.folder())
        whole, enrolment = operator.network, operator.enrolments.pop("bank-b")
        operator.network = Workload(*([row for row in rows if "bank-b" not in row[:2]]
                                      for rows in (whole.nodes, whole.links, whole.sessions)))
        operator.sign()
        operator.network, operator.enrolments["bank-b"] = whole, enrolment
        operator.sign()
        new = relaymesh("key", "new", self.b.settings_file.with_name("key")).stdout.strip()
        for keys in (f"{enrolment['public_keys']} {new}", new):
            enrolment["public_keys"] = keys
            operator.sign()
        relaymesh("map", "publish", operator.map, "--coordinator", operator.url)
        self.b.start()
        self.start_knowing_only(operator.map)
        self.serve_folders(self.a)
        eventually(lambda: len(contents_of(self.at("sent"))) == 2, "both were sent")


if __name__ == "__main__":
    unittest.main()
