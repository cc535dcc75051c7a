"""Files that the bank may or may not have had: `receive` and the hot folders stop there, and `files` settles them."""

import fcntl
import os
import select
import signal
import subprocess
import unittest
from pathlib import Path

from banks import TwoBanks
from fixture import PATIENCE_S, eventually


class ReceivingDoubtsTest(TwoBanks):
    def send_files(self, count: int) -> list[str]:
        """Gives the names under which they arrive."""
        paths = [self.files / f"pay-{number}" for number in range(count)]
        for path in paths:
            path.write_text(path.name)
        self.a.command("send", "bank-b", *paths)
        return [f"{seq:012}-{path.name}" for seq, path in enumerate(paths, 1)]

    def collected(self) -> int:
        return int(self.b.curl("GET", "/v1/inbox/bank-a/collected").json["through"])

    def stop_at_first_path_and_reboot(self, stop: signal.Signals, first: Path, *words: str | Path) -> None:
        reading, writing = os.pipe()
        self.addCleanup(os.close, reading)
        os.write(writing, b"\n" * fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ))
        process = self.spawn(self.b, "receive", *words, stdout=writing)
        os.close(writing)
        eventually(first.exists, "it had saved the first")
        process.send_signal(stop)
        self.assertEqual(process.wait(PATIENCE_S), -stop)
        for note in list(first.parent.glob(".relaymesh-from-bank-a/moving-in-boot-*")):
            note.rename(note.with_name("moving-in-boot-earlier"))

    def test_each_path_is_printed_once_though_receive_is_killed_again_and_again(self) -> None:
        names, folder = self.send_files(150), self.files / "incoming"
        printed: list[str] = []
        while self.collected() < len(names):
            process = self.spawn(self.b, "receive", "bank-a", folder, stdout=subprocess.PIPE)
            assert process.stdout
            lines = [process.stdout.readline() for _ in range(3)]
            if lines[-1]:
                process.kill()
            printed += [Path(line).name for line in b"".join([*lines, process.stdout.read()]).decode().splitlines()]
            if process.wait(PATIENCE_S) == 1:
                [name] = self.b.command("files", "settle", folder, "bank-a").splitlines()
                self.assertEqual(self.collected(), int(name[:12]) - 1)
                self.b.command("files", "settle", folder, "bank-a", "done" if name in printed else "again", name)
        self.assertEqual(printed, names)

    def test_at_most_one_file_waits_in_view_for_a_reader_that_has_stalled(self) -> None:
        names, folder = self.send_files(400), self.files / "incoming"
        reading, writing = os.pipe()
        fcntl.fcntl(writing, fcntl.F_SETPIPE_SZ, 16384)
        process = self.spawn(self.b, "receive", "bank-a", folder, stdout=writing)
        eventually(lambda: not select.select([], [writing], [], 0)[1], "the pipe was full")
        os.close(writing)
        process.terminate()
        self.assertEqual(process.wait(PATIENCE_S), -signal.SIGTERM)
        with open(reading) as pipe:
            printed = pipe.read().splitlines()
        self.assertIn(len(list(folder.glob("0*"))) - len(printed), (0, 1))
        printed += self.b.command("receive", "bank-a", folder).splitlines()
        self.assertEqual([Path(line).name for line in printed], names)

    def test_a_power_loss_stops_receive_until_the_file_is_settled(self) -> None:
        names, root = self.send_files(2), self.files / "all"
        self.stop_at_first_path_and_reboot(signal.SIGKILL, root / "bank-a" / names[0], "--all", root)
        said = self.b.command("receive", "--all", root, status=1)
        self.assertIn(f"may have had {names[0]} already", said)
        self.assertIn(f"relaymesh files settle {root / 'bank-a'} bank-a done", said)
        self.assertEqual(self.collected(), 0)

        settle = ("files", "settle", root, "bank-a")
        self.assertEqual(self.b.command(*settle), f"{names[0]}\n")
        self.assertIn("nothing was done", self.b.command(*settle, "done", "1", "2", status=1))
        self.assertIn("say `done`", self.b.command(*settle, "--all", status=1))
        self.assertIn("name the files", self.b.command(*settle, "done", status=1))
        self.b.command(*settle, "again", "--all")
        self.assertIn("not in doubt", self.b.command(*settle, "done", "1", status=1))
        self.assertEqual(self.b.command("receive", "--all", root).split(), [str(root / "bank-a" / n) for n in names])
        self.assertEqual(self.collected(), 2)

    def test_a_stop_by_a_signal_and_a_reboot_leave_no_doubt(self) -> None:
        names, folder = self.send_files(2), self.files / "incoming"
        self.stop_at_first_path_and_reboot(signal.SIGTERM, folder / names[0], "bank-a", folder)
        self.assertEqual(self.b.command("receive", "bank-a", folder).split(), [str(folder / name) for name in names])

    def test_a_reader_that_has_gone_leaves_no_doubt(self) -> None:
        names, folder = self.send_files(2), self.files / "incoming"
        reading, writing = os.pipe()
        os.close(reading)
        self.assertEqual(self.spawn(self.b, "receive", "bank-a", folder, stdout=writing).wait(PATIENCE_S), 1)
        os.close(writing)
        self.assertEqual(self.b.command("receive", "bank-a", folder).split(), [str(folder / name) for name in names])

    def test_a_vanished_file_is_not_settled_under_another_name(self) -> None:
        [name], root = self.send_files(1), self.files / "bank-b"
        self.serve_folders(self.b)
        eventually((root / "inbox/bank-a" / name).exists, "it came")
        (root / "inbox/bank-a" / name).unlink()
        eventually(lambda: name in self.b.command("files", "vanished", root, "bank-a"), "it had vanished")
        done = ("files", "done", root, "bank-a")
        self.assertIn("nothing was done", self.b.command(*done, f"{1:012}-fees.xml", status=1))
        self.b.kill()
        self.b.command(*done, f"{1:012}-fees.xml")
        self.b.start()
        eventually(lambda: name in self.b.command("files", "vanished", root, "bank-a"), "the folders had refused it")
        self.b.kill()
        self.b.command(*done, name)
        self.b.start()
        eventually(lambda: self.b.curl("GET", "/v1/inbox/bank-a/collected").json.get("through"), "it was collected")

    def test_where_removing_collects_a_removed_file_is_fetched_only_by_its_name(self) -> None:
        names, root = self.send_files(2), self.files / "bank-b"
        inbox = root / "inbox/bank-a"
        folders = self.serve_folders(self.b, "--collect", "removed")
        eventually((inbox / names[1]).exists, "both came")
        folders.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, folders.pid, os.WSTOPPED)
        for name in names:
            (inbox / name).unlink()
        self.assertEqual(self.b.command("files", "vanished", root, "bank-a"), "")
        self.assertIn("counts as read", self.b.command("files", "fetch", root, "bank-a", names[1], status=1))
        folders.kill()
        folders.wait()
        self.assertIn("fetch 0 of 0", self.b.command("files", "fetch", root, "bank-a", "--all"))
        self.b.command("files", "fetch", root, "bank-a", names[1])
        self.serve_folders(self.b, "--collect", "removed")
        eventually(lambda: (inbox / names[1]).exists() and self.collected() == 1, "the second came again")
        self.assertFalse((inbox / names[0]).exists())


if __name__ == "__main__":
    unittest.main()
