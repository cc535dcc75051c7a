"""Two collectors of one inbox, which overlap, are paused, killed and copied."""

import fcntl
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import tempfile
import unittest
from dataclasses import dataclass
from pathlib import Path

from banks import Bank, TwoBanks, contents_of, mark_done, multipart
from fixture import PATIENCE_S, eventually, parallel_paths


def numbers_in(folder: Path) -> list[int]:
    return [int(name[:12]) for name in contents_of(folder)]


@dataclass
class Collector:
    process: "subprocess.Popen[bytes]"
    log: Path

    def await_word(self, text: str) -> None:
        try:
            eventually(lambda: text in self.log.read_text(), f"it said {text}")
        except AssertionError as failure:
            failure.add_note(self.log.read_text())
            raise

    def stop(self, how: signal.Signals = signal.SIGTERM) -> None:
        self.process.send_signal(how)
        assert self.process.wait(PATIENCE_S) == -how


class Collectors(TwoBanks):
    sent = 0

    def run_collector(self, *words: str | Path, stdout: int = subprocess.DEVNULL) -> Collector:
        log = self.folder() / "log"
        with open(log, "w") as errors:
            return Collector(self.spawn(self.b, *words, stdout=stdout, stderr=errors.fileno()), log)

    def follow(self, name: str) -> Collector:
        return self.run_collector("receive", self.b.peer, self.files / name, "--follow")

    def send_some(self, count: int, padding: int = 0) -> None:
        parts = [(f"Batch-Id: pay-{self.sent + number}{'x' * padding}", b"1") for number in range(count)]
        eventually(lambda: self.a.post(multipart(parts)).status == 200, "they had receipts")
        self.sent += count

    def await_collected(self) -> None:
        eventually(lambda: self.b.curl("GET", f"/v1/inbox/{self.b.peer}/collected").json.get("through") == self.sent,
                   "all were collected")

    def await_holder(self) -> None:
        eventually(lambda: self.b.lease("GET").json.get("held_for_ms"), "a collector had the lease")

    def receive(self, name: str, status: int = 0) -> str:
        return self.b.command("receive", self.b.peer, self.files / name, status=status)

    def settle(self, name: str, word: str, *files: str) -> None:
        self.b.command("files", "settle", self.files / name, self.b.peer, word, *files)

    def lose_disk(self, backup: str = "") -> None:
        self.b.kill()
        if backup:
            self.b.restore(backup)
        else:
            shutil.rmtree(self.b.data_dir / "store")
        self.b.start()
        eventually(lambda: self.b.curl("GET", "/v1/inbox/bank-a").json.get("stored_through") == self.sent, "it had all")

    def inbox(self, root: str) -> Path:
        return self.files / root / "inbox" / self.b.peer

    def show_in_hot_folders(self, root: str, count: int) -> Collector:
        folders = self.run_collector("folders", self.files / root)
        self.send_some(count)
        eventually(lambda: len(contents_of(self.inbox(root))) == count, "they were shown")
        return folders

    @staticmethod
    def copy_at_rest(cursor: Path) -> bytes:
        """A copy from before a hand-over is recorded would have those files in doubt too."""
        eventually(lambda: not json.loads(cursor.read_text())["unshown"], "the cursor had them as handed over")
        return cursor.read_bytes()


class LoneGatewayTest(Collectors):
    def test_a_second_collector_waits_through_a_restart_of_the_gateway_and_goes_on_where_the_first_stops(self) -> None:
        first = self.follow("first")
        self.await_holder()
        second = self.follow("second")
        second.await_word("another collector")
        self.send_some(3)
        self.await_collected()
        self.b.kill()
        self.b.start()
        self.send_some(2)
        self.await_collected()
        first.stop()
        self.send_some(1)
        self.await_collected()
        self.assertIn("another collector", self.receive("first", status=1))
        self.assertEqual([numbers_in(self.files / name) for name in ("first", "second")], [[1, 2, 3, 4, 5], [6]])

    def test_a_paused_collector_wakes_to_batches_that_another_has_had_and_hands_over_none(self) -> None:
        first = self.follow("first")
        self.send_some(1)
        self.await_collected()
        first.process.send_signal(signal.SIGSTOP)
        second = self.follow("second")
        self.send_some(2)
        self.await_collected()
        first.process.send_signal(signal.SIGCONT)
        first.await_word("another collector")
        second.stop()
        self.send_some(1)
        self.await_collected()
        self.assertEqual([numbers_in(self.files / name) for name in ("first", "second")], [[1, 4], [2, 3]])

    def test_a_standbys_report_hides_no_vanished_file(self) -> None:
        self.show_in_hot_folders("first", 1)
        next(self.inbox("first").iterdir()).unlink()
        eventually(lambda: "pay-0" in self.b.command("status"), "it was named")
        self.run_collector("folders", self.files / "second")
        eventually(lambda: all(text in said for said in [self.b.command("status")]
                               for text in ("another collector", "pay-0")), "status had both reports")

    def test_a_killed_collector_resumes_at_once(self) -> None:
        self.show_in_hot_folders("first", 2).stop(signal.SIGKILL)
        again = self.run_collector("folders", self.files / "first")
        self.send_some(1)
        eventually(lambda: numbers_in(self.inbox("first")) == [1, 2, 3], "the next was shown")
        self.assertNotIn("another collector", again.log.read_text())

    def test_what_a_killed_collector_may_have_handed_over_waits_for_the_staff_though_the_disk_is_restored(self) -> None:
        first = self.run_collector("folders", self.files / "first")
        self.await_holder()
        self.b.back_up("old")
        self.send_some(3)
        eventually(lambda: numbers_in(self.inbox("first")) == [1, 2, 3], "they were shown")
        first.stop(signal.SIGKILL)
        self.b.kill()
        self.b.restore("old")
        self.b.start()
        eventually(lambda: self.b.curl("GET", "/v1/inbox/bank-a").json.get("stored_through") == 3, "it was refilled")
        self.send_some(1)
        self.assertIn("000000000001-pay-0 and 2 more", self.receive("second", status=1))
        self.assertEqual(numbers_in(self.files / "second"), [])
        self.settle("second", "done", "1")
        self.settle("second", "again", "--all")
        self.receive("second")
        self.assertEqual(numbers_in(self.files / "second"), [2, 3, 4])
        self.await_collected()

    def test_a_doubt_ends_by_itself_if_the_first_collector_comes_back(self) -> None:
        self.show_in_hot_folders("first", 2).stop()
        second = self.run_collector("folders", self.files / "second")
        second.await_word("files settle")
        first = self.run_collector("folders", self.files / "first")
        self.send_some(1)
        eventually(lambda: numbers_in(self.inbox("first")) == [1, 2, 3], "the first went on")
        for path in sorted(self.inbox("first").iterdir()):
            mark_done(path)
        self.await_collected()
        first.stop()
        self.send_some(1)
        eventually(lambda: numbers_in(self.inbox("second")) == [4], "the second went on")

    def test_a_stop_in_the_middle_of_a_backlog_leaves_the_next_collector_no_file_in_doubt(self) -> None:
        self.send_some(60, padding=200)
        reading, writing = os.pipe()
        fcntl.fcntl(writing, fcntl.F_SETPIPE_SZ, 4096)
        first = self.run_collector("receive", "bank-a", self.files / "first", stdout=writing)
        os.close(writing)
        with open(reading) as output:
            # The pipe has no room for the second path, whose file is then in view.
            eventually(lambda: len(numbers_in(self.files / "first")) == 2, "it stalled")
            first.stop()
            self.assertEqual(len(output.readlines()), 1)
        self.assertEqual(numbers_in(self.files / "first"), [1])
        self.receive("second")
        self.assertEqual(numbers_in(self.files / "second"), list(range(2, 61)))

    def test_a_copied_folder_is_another_collector(self) -> None:
        first = self.follow("first")
        self.send_some(1)
        self.await_collected()
        shutil.copytree(self.files / "first", self.files / "copy")
        self.follow("copy").await_word("another collector")
        self.send_some(2)
        self.await_collected()
        first.stop()
        self.send_some(1)
        self.await_collected()
        self.assertEqual([numbers_in(self.files / name) for name in ("first", "copy")], [[1, 2, 3], [1, 4]])

    def test_a_cursor_from_a_snapshot_passes_what_its_later_self_has_had(self) -> None:
        self.send_some(1)
        self.receive("first")
        cursor = self.files / "first/.relaymesh-from-bank-a/cursor.json"
        snapshot = cursor.read_bytes()
        self.send_some(1)
        Path(self.receive("first").strip()).unlink()
        cursor.write_bytes(snapshot)
        self.send_some(1)
        self.receive("first")
        self.assertEqual(numbers_in(self.files / "first"), [1, 3])

    def test_an_older_folder_that_comes_under_a_running_collector_repeats_nothing(self) -> None:
        self.send_some(1)
        self.receive("incoming")
        folder = self.files / "incoming"
        volume = folder.rename(self.files / "volume")
        first = self.follow("incoming")
        self.send_some(1)
        self.await_collected()
        first.process.send_signal(signal.SIGSTOP)
        folder.rename(self.files / "mount point")
        volume.rename(folder)
        first.process.send_signal(signal.SIGCONT)
        self.send_some(1)
        self.await_collected()
        self.assertEqual(numbers_in(folder), [1, 3])

    def test_a_standby_doubts_the_files_that_were_imported_behind_an_unread_one_though_the_disk_is_lost(self) -> None:
        self.send_some(1)
        self.receive("standby")
        first = self.show_in_hot_folders("first", 3)
        for path in sorted(self.inbox("first").iterdir())[1:]:
            mark_done(path)
        cursor = self.files / "first/.relaymesh/from/bank-a/cursor.json"
        eventually(lambda: json.loads(cursor.read_text())["unread"] == [[2, 2]], "it saw them in done")
        first.stop()
        self.lose_disk()
        first = self.run_collector("folders", self.files / "first")
        self.await_holder()
        first.stop()
        self.assertIn("000000000002-pay-1 and 2 more", self.receive("standby", status=1))

    def test_a_backup_from_between_saving_files_and_showing_them_shows_none_again(self) -> None:
        if os.stat(self.files).st_dev == os.stat("/dev/shm").st_dev:
            self.skipTest("it needs two file systems")
        self.send_some(2)
        root, backup = self.files / "first", self.files / "backup"
        # No file can move to another file system, so they stay staged until the backup is made.
        self.inbox("first").parent.mkdir(parents=True)
        self.inbox("first").symlink_to(self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm")))
        first = self.run_collector("folders", root)
        first.await_word("cannot move")
        first.process.send_signal(signal.SIGSTOP)
        os.waitpid(first.process.pid, os.WUNTRACED)
        self.inbox("first").unlink()
        shutil.copytree(root, backup)
        first.process.send_signal(signal.SIGCONT)
        eventually(lambda: numbers_in(self.inbox("first")) == [1, 2], "they were shown")
        first.stop()
        for path in self.inbox("first").iterdir():
            path.unlink()
        shutil.copytree(backup, root, dirs_exist_ok=True)
        again = self.run_collector("folders", root)
        eventually(lambda: numbers_in(self.inbox("first")) or "files settle" in again.log.read_text(), "it went on")
        self.assertEqual(numbers_in(self.inbox("first")), [])

    def test_the_holder_outlasts_an_empty_disk_while_another_waits(self) -> None:
        first = self.show_in_hot_folders("first", 2)
        second = self.follow("second")
        second.await_word("another collector")
        first.process.send_signal(signal.SIGSTOP)
        self.b.kill()
        shutil.rmtree(self.b.data_dir / "store")
        self.b.start()
        second.await_word("has lost the lease")
        first.process.send_signal(signal.SIGCONT)
        self.send_some(1)
        eventually(lambda: numbers_in(self.inbox("first")) == [1, 2, 3], "the first went on")
        first.stop()
        second.await_word("and 2 more")
        self.assertEqual(numbers_in(self.files / "second"), [])

    def test_a_cursor_that_goes_back_as_the_gateway_restarts_doubts_what_was_shown_since(self) -> None:
        first = self.show_in_hot_folders("first", 1)
        cursor = self.files / "first/.relaymesh/from/bank-a/cursor.json"
        backup = self.copy_at_rest(cursor)
        self.send_some(2)
        eventually(lambda: numbers_in(self.inbox("first")) == [1, 2, 3], "they were shown")
        for path in self.inbox("first").iterdir():
            path.unlink()
        self.b.kill()
        first.stop(signal.SIGKILL)
        cursor.write_bytes(backup)
        self.b.start()
        again = self.run_collector("folders", self.files / "first")
        eventually(lambda: numbers_in(self.inbox("first")) or "files settle" in again.log.read_text(), "it went on")
        self.assertEqual(numbers_in(self.inbox("first")), [], again.log.read_text())
        self.assertEqual(self.b.command("files", "settle", self.files / "first", "bank-a").split(),
                         ["000000000002-pay-1", "000000000003-pay-2"])

    def test_files_that_an_old_cursor_has_doubted_are_not_shown_when_a_later_one_is_put_back(self) -> None:
        first = self.show_in_hot_folders("first", 1)
        cursor = self.files / "first/.relaymesh/from/bank-a/cursor.json"
        old = self.copy_at_rest(cursor)
        self.send_some(1)
        eventually(lambda: numbers_in(self.inbox("first")) == [1, 2], "it was shown")
        first.stop()
        next(self.inbox("first").glob("*pay-1")).unlink()
        for backup in (old, cursor.read_bytes()):
            cursor.write_bytes(backup)
            self.stop_at_doubt("first")
        self.assertEqual(numbers_in(self.inbox("first")), [1])

    def test_a_request_to_fetch_lapses_if_another_collector_shows_those_files_first(self) -> None:
        """A file that is still staged makes the first take the lease before it looks at the requests."""
        root = self.files / "first"
        self.show_in_hot_folders("first", 2).stop()
        shutil.rmtree(self.inbox("first"))
        self.inbox("first").symlink_to(self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm")))
        self.send_some(1)
        first = self.run_collector("folders", root)
        first.await_word("cannot move")
        first.stop()
        self.inbox("first").unlink()
        self.b.command("files", "fetch", root, "bank-a", "1", "2")
        self.stop_at_doubt("second")
        self.settle("second", "again", "--all")
        second = self.run_collector("folders", self.files / "second")
        eventually(lambda: numbers_in(self.inbox("second")) == [1, 2, 3], "the second had shown them")
        second.stop()
        self.stop_at_doubt("first")
        self.assertEqual(numbers_in(self.inbox("first")), [])

    def test_a_settlement_lapses_if_another_collector_shows_those_files_first(self) -> None:
        self.show_in_hot_folders("first", 2).stop()
        self.receive("blue", status=1)
        self.stop_at_doubt("green")
        for name in ("blue", "green"):
            self.settle(name, "again", "--all")
        green = self.run_collector("folders", self.files / "green")
        eventually(lambda: numbers_in(self.inbox("green")) == [1, 2], "they were shown again")
        green.stop()
        self.assertIn("000000000001-pay-0 and 1 more", self.receive("blue", status=1))
        self.assertEqual(numbers_in(self.files / "blue"), [])

    def stop_at_doubt(self, root: str) -> None:
        folders = self.run_collector("folders", self.files / root)
        folders.await_word("files settle")
        folders.stop()

    def test_a_settlement_under_another_files_name_is_refused(self) -> None:
        self.show_in_hot_folders("first", 1).stop()
        self.receive("second", status=1)
        self.assertIn("nothing was done", self.b.command("files", "settle", self.files / "second", "bank-a", "done",
                                                         "000000000001-other.xml", status=1))
        self.settle("second", "again", "000000000001-pay-0")
        self.assertIn("000000000001-pay-0", self.receive("second"))

    def test_a_new_collector_that_beats_the_holder_to_a_refilled_disk_has_a_doubt_and_the_holder_has_none(self) -> None:
        first = self.show_in_hot_folders("first", 2)
        first.stop(signal.SIGKILL)
        self.send_some(1)
        self.lose_disk()
        self.b.kill()
        self.b.start()
        self.stop_at_doubt("second")
        self.assertEqual(numbers_in(self.inbox("second")), [])
        self.run_collector("folders", self.files / "first")
        eventually(lambda: numbers_in(self.inbox("first")) == [1, 2, 3], "the first went on")

    def test_a_collector_that_has_never_had_a_batch_is_not_new_to_a_refilled_disk(self) -> None:
        self.await_session()
        self.receive("first")
        self.send_some(2)
        self.lose_disk()
        self.receive("first")
        self.assertEqual(numbers_in(self.files / "first"), [1, 2])

    def test_a_backup_that_lacks_a_lease_and_no_batch_gives_a_new_collector_a_doubt(self) -> None:
        self.send_some(2)
        self.b.back_up("old")
        first = self.run_collector("folders", self.files / "first")
        eventually(lambda: numbers_in(self.inbox("first")) == [1, 2], "they were shown")
        first.stop()
        self.lose_disk("old")
        self.assert_shows_nothing("second")

    def test_a_former_collector_that_beats_the_holder_to_a_refilled_disk_has_a_doubt(self) -> None:
        self.send_some(1)
        self.receive("former")
        self.show_in_hot_folders("holder", 2).stop()
        self.lose_disk()
        self.assert_shows_nothing("former")

    def test_a_backup_from_between_two_runs_of_one_collector_gives_another_a_doubt(self) -> None:
        self.send_some(1)
        self.receive("former")
        self.show_in_hot_folders("holder", 1).stop()
        self.send_some(1)
        self.b.back_up("old")
        holder = self.run_collector("folders", self.files / "holder")
        eventually(lambda: numbers_in(self.inbox("holder")) == [2, 3], "it was shown")
        holder.stop()
        self.lose_disk("old")
        self.assertIn("000000000002-pay-1 and 1 more", self.receive("former", status=1))
        self.run_collector("folders", self.files / "holder")
        self.send_some(1)
        eventually(lambda: numbers_in(self.inbox("holder")) == [2, 3, 4], "the holder went on")

    def test_a_change_of_collector_waits_for_a_sender_that_is_away_until_the_staff_take_over(self) -> None:
        self.send_some(1)
        self.receive("first")
        self.send_some(1)
        self.a.kill()
        self.assertIn("relaymesh files take-over bank-a", self.receive("second", status=1))
        self.assertEqual(numbers_in(self.files / "second"), [])
        self.b.command("files", "take-over", "bank-a")
        self.follow("second")
        eventually(lambda: numbers_in(self.files / "second") == [2], "it went on")

    def test_a_snapshot_from_before_a_run_that_the_sender_missed_gives_another_collector_a_doubt(self) -> None:
        self.show_in_hot_folders("first", 1).stop()
        self.send_some(1)
        self.take_snapshot()
        self.a.kill()
        first = self.run_collector("folders", self.files / "first")
        eventually(lambda: numbers_in(self.inbox("first")) == [1, 2], "they were shown")
        first.stop()
        self.go_back_to_snapshot(keeps_folder=True)
        self.a.start()
        eventually(lambda: self.b.curl("GET", "/v1/inbox/bank-a/collected").status == 200, "it had caught up")
        self.assertIn("000000000001-pay-0 and 1 more", self.receive("second", status=1))
        self.assertEqual(numbers_in(self.files / "second"), [], "shown twice")

    def test_a_backups_own_last_collector_has_a_doubt_while_the_sender_is_away(self) -> None:
        self.start_former_collector_on_a_backup(keeps_folder=False)

    def test_a_snapshots_own_last_collector_has_a_doubt_while_the_sender_is_away(self) -> None:
        self.start_former_collector_on_a_backup(keeps_folder=True)

    def test_after_a_restart_in_an_outage_the_command_in_the_refusal_lets_that_collector_go_on(self) -> None:
        self.send_some(1)
        self.receive("only")
        self.send_some(1)
        self.a.kill()
        self.b.kill()
        self.b.start()
        advice = re.findall(r"`relaymesh (files take-over .*?)`", self.receive("only", status=1))
        self.assertEqual(numbers_in(self.files / "only"), [1])
        self.b.command(*shlex.split(advice[-1]))
        self.follow("only")
        eventually(lambda: numbers_in(self.files / "only") == [1, 2], "it went on")

    def take_snapshot(self) -> None:
        self.lab.fault("pause", self.b.name)
        shutil.copytree(self.b.data_dir, self.b.data_dir.with_name("old"))
        self.lab.fault("resume", self.b.name)

    def go_back_to_snapshot(self, keeps_folder: bool) -> None:
        self.b.kill()
        store = self.b.data_dir / "store"
        original = store.rename(self.b.data_dir.with_name("original"))
        self.b.restore("old")
        if keeps_folder:
            for entry in list(original.iterdir()):
                shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
            shutil.copytree(store, original, dirs_exist_ok=True)
            shutil.rmtree(store)
            original.rename(store)
        self.b.start()

    def start_former_collector_on_a_backup(self, keeps_folder: bool) -> None:
        self.send_some(1)
        self.receive("former")
        self.send_some(1)
        self.take_snapshot()
        self.receive("holder")
        self.a.kill()
        self.go_back_to_snapshot(keeps_folder)
        self.run_collector("receive", "bank-a", self.files / "former").process.wait(PATIENCE_S)
        self.assertEqual(numbers_in(self.files / "former"), [1], "shown twice")

    def assert_shows_nothing(self, name: str) -> None:
        before = numbers_in(self.files / name)
        eventually(lambda: self.b.curl("GET", "/v1/inbox/bank-a/collected").status == 200, "it had caught up")
        self.run_collector("receive", "bank-a", self.files / name).process.wait(PATIENCE_S)
        self.assertEqual(numbers_in(self.files / name), before, "shown twice")


class GroupTest(Collectors):
    def setUp(self) -> None:
        self.files = self.folder()
        self.lab = self.start(parallel_paths(3).set_channels("pay"), "--members", 3)
        self.a, self.members = Bank(self.lab, "a.1", "b"), [Bank(self.lab, f"b.{number}", "a") for number in (1, 2, 3)]
        self.b = self.members[0]

    def fail_owner(self) -> None:
        def shard() -> dict[str, int]:
            return dict(next(each for each in self.b.curl("GET", "/v1/group").json["shards"] if "a" in each["peers"]))

        eventually(lambda: shard()["copies"] == 3, "every member had a copy")
        owner = self.members[shard()["owner"] - 1]
        self.b = next(member for member in self.members if member is not owner)
        owner.kill()

    def test_each_channels_lease_outlives_its_owner(self) -> None:
        for member in self.members:
            member.environment["RELAYMESH_GATEWAY"] = ",".join(each.api for each in self.members)
        first = self.show_in_hot_folders("first", 2)
        eventually(lambda: self.b.curl("GET", "/v1/inbox/a/lease?channel=pay").json.get("lease"), "it had the channel")
        second = self.run_collector("receive", "--all", self.files / "second", "--follow")
        second.await_word("a@pay: this inbox has another collector")
        self.fail_owner()
        self.send_some(1)
        eventually(lambda: numbers_in(self.inbox("first")) == [1, 2, 3], "the first went on")
        first.stop()
        second.await_word("and 2 more")
        self.a.command("send", "b", __file__, "--channel", "pay")
        eventually(lambda: numbers_in(self.files / "second/a@pay") == [1], "the other channel went on")
        self.assertEqual(numbers_in(self.files / "second/a"), [])

    def test_a_former_and_a_new_collector_have_a_doubt_after_a_takeover_and_the_holder_has_none(self) -> None:
        def shard() -> dict[str, int]:
            return dict(next(each for each in self.b.curl("GET", "/v1/group").json["shards"] if "a" in each["peers"]))

        eventually(lambda: shard()["copies"] == 3, "every member had a copy")
        # The second holder has every batch that has a receipt.
        survivor = self.members[shard()["second"] - 1]
        lost = [member for member in self.members if member is not survivor]
        self.b = lost[0]
        self.send_some(1)
        self.receive("former")
        self.send_some(2)
        survivor.kill()
        first = self.run_collector("folders", self.files / "first")
        eventually(lambda: numbers_in(self.inbox("first")) == [2, 3], "they were shown")
        first.stop(signal.SIGKILL)
        for member in lost:
            member.kill()
        self.b = survivor
        survivor.start()
        survivor.command("group", "take-over", "--stopped-member", *(member.name[-1] for member in lost))
        eventually(lambda: survivor.curl("GET", "/v1/inbox/a/collected").status == 200, "it had caught up")
        self.assertEqual(survivor.lease("GET").json["lease"], 1)
        self.send_some(1)
        for name, had in (("former", [1]), ("second", [])):
            self.assertIn("000000000002-pay-1 and 1 more", self.receive(name, status=1))
            self.assertEqual(numbers_in(self.files / name), had)
        self.run_collector("folders", self.files / "first")
        eventually(lambda: numbers_in(self.inbox("first")) == [2, 3, 4], "the first went on")


if __name__ == "__main__":
    unittest.main()
