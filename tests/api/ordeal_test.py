"""The bank's tools at both ends, under one fault after another, while a writer and a reader keep their own records.

Every file must be delivered once, exact and in order, or held with its reason. Only some faults may hold one.
"""

import hashlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import unittest
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from banks import Bank, TwoBanks, contents_of, drop_file, mark_done
from fixture import PROGRAM, eventually

IN_NAMESPACE = "RELAYMESH_TEST_HAS_OWN_MOUNTS"


def run(*words: str | Path) -> None:
    subprocess.run(words, check=True)


class End:
    """One bank's tool, and the small volume that it works on."""

    def __init__(self, test: TwoBanks, bank: Bank, command: Callable[[Path], list[str | Path]]) -> None:
        self._test, self.bank = test, bank
        self.root, self._log = test.folder(), test.folder() / "log"
        self._words: list[str | Path] = [PROGRAM, *command(self.root)]
        self._disk = self._new_disk()
        self.mount()
        test.addCleanup(self.unmount)
        self.start()

    def _new_disk(self) -> Path:
        disk = self._test.folder()
        run("mount", "-t", "tmpfs", "-o", "size=32m", "none", disk)
        self._test.addCleanup(run, "umount", "--lazy", disk)
        return disk

    def mount(self) -> None:
        run("mount", "--bind", self._disk, self.root)

    def unmount(self) -> None:
        if self.root.is_mount():
            run("umount", "--lazy", self.root)

    def start(self) -> None:
        with open(self._log, "a") as log:
            self.process = self._test.enterContext(
                subprocess.Popen(self._words, env=self.bank.environment, stdout=log, stderr=log))
        self._test.addCleanup(self.process.kill)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    @contextmanager
    def stopped(self) -> Iterator[None]:
        self.kill()
        yield
        self.start()

    @contextmanager
    def saying(self, words: str) -> Iterator[None]:
        """Ends once the tool has said so, which shows that the fault has struck."""
        start = self._log.stat().st_size
        yield
        eventually(lambda: words.encode() in self._log.read_bytes()[start:], f"{self.bank.name} said '{words}'")

    def copy(self) -> Path:
        """Of the volume, while the tool is stopped."""
        disk = self._new_disk()
        run("cp", "--archive", f"{self.root}/.", disk)
        return disk

    def swap_for(self, disk: Path) -> None:
        self.unmount()
        self._disk = disk
        self.mount()

    @contextmanager
    def full(self) -> Iterator[None]:
        with open(self.root / "filler", "wb", buffering=0) as filler, suppress(OSError):
            while True:
                filler.write(bytes(1 << 16))
        yield
        (self.root / "filler").unlink()


@unittest.skipUnless(IN_NAMESPACE in os.environ, "it needs a mount namespace")
class Ordeal(TwoBanks):
    inbox: Path

    def setUp(self) -> None:
        super().setUp()
        self.random = random.Random(1)
        #: By their bytes, which no two share, and in order.
        self.written: dict[bytes, str] = {}
        self.read: list[bytes] = []
        self.await_session()

    def new_file(self, name: str = "") -> tuple[str, bytes]:
        number = len(self.written)
        body = f"{number}\n".encode() + self.random.randbytes(self.random.choice([0, 100, 5000, 100_000]))
        self.written[body] = name or f"pay-{number:04}"
        return self.written[body], body

    def numbers(self, bodies: list[bytes]) -> list[int]:
        self.assertTrue(all(body in self.written for body in bodies), "a file has bytes that nobody wrote")
        return [int(body.partition(b"\n")[0]) for body in bodies]

    def read_inbox(self) -> None:
        """A listing may miss a file and show a later one, so only what an earlier listing reached is read."""
        last = max(self.inbox.glob("[!.]*"), default=None)
        for path in sorted(self.inbox.glob("[!.]*")):
            if last is None or path > last:
                break
            self.read.append(path.read_bytes())
            self.assertEqual(path.name[13:], self.written.get(self.read[-1]), "it has another file's name or bytes")
            self.finish(path)
        numbers = self.numbers(self.read)
        self.assertEqual(numbers, sorted(set(numbers)), "a file came twice, or out of order")

    def finish(self, path: Path) -> None:
        path.unlink()

    def reading_until(self, condition: Callable[[], object], what: str) -> None:
        def reached() -> object:
            self.read_inbox()
            return condition()

        eventually(reached, what)

    def restart(self, bank: Bank, disk: str | None = None) -> None:
        """On its own disk, on a backup, or on an `empty` one."""
        bank.kill()
        if disk:
            bank.data_dir.with_name("empty").mkdir(exist_ok=True)
            bank.restore(disk)
        bank.start()


class HotFoldersOrdeal(Ordeal):
    def setUp(self) -> None:
        super().setUp()
        self.sender, self.receiver = (End(self, bank, lambda root: ["folders", root]) for bank in (self.a, self.b))
        self.inbox = self.receiver.root / "inbox/bank-a"
        self.private = self.receiver.root / ".relaymesh/from/bank-a"
        #: What the operators have found vanished at one end, and failed at the other.
        self.rescued: set[bytes] = set()
        self.failed: set[bytes] = set()

    def finish(self, path: Path) -> None:
        mark_done(path)

    def at(self, stage: str) -> Path:
        return self.sender.root / stage / "bank-b"

    def drop(self, count: int = 12, last_name: str = "") -> list[bytes]:
        files = [self.new_file(last_name if left == 1 else "") for left in range(count, 0, -1)]
        self.at("outbox").mkdir(parents=True, exist_ok=True)
        for name, body in files:
            drop_file(self.at("outbox") / name, body)
        return [body for _, body in files]

    def is_all_filed(self) -> bool:
        return not any(self.at("outbox").glob("*")) and not any(self.at("sending").glob("*"))

    def settle(self, may_vanish: bool = False, may_fail: frozenset[bytes] = frozenset()) -> None:
        """Waits until every file is accounted for and collected, and judges the records."""
        def is_done() -> bool:
            for name, body in contents_of(self.at("failed")).items():
                self.failed.add(body)
                self.assertTrue((self.at("reasons") / f"{name}.txt").read_text())
                # Later files wait until the operator has dealt with it.
                (self.at("failed") / name).unlink()
            # The reasons are read only for a failure, since those of waiting files come and go.
            if wrongly_failed := self.numbers(list(self.failed - may_fail)):
                self.fail(f"{wrongly_failed} failed: {contents_of(self.at('reasons'))}")
            self.assertEqual(contents_of(self.private / "held"), {})
            if (self.private / "cursor.json").exists():
                self.rescue(may_vanish)
            if {*self.read, *self.rescued, *self.failed} != set(self.written) or not self.is_all_filed():
                return False
            session, mark = self.a.session(), self.b.curl("GET", "/v1/inbox/bank-a/collected").json
            return bool(not session["catching_up"] and mark.get("through") == session["accepted_through"])

        self.reading_until(is_done, "every file was delivered or held")
        self.assertEqual(self.numbers(list(self.failed & {*self.read, *self.rescued})), [], "failed, and delivered")
        sent = list(contents_of(self.at("sent")).values())
        self.assertEqual(sorted(self.numbers(sent)), sorted(self.numbers(list(self.delivered_by_folders()))))
        receipts = {json.loads(text)["sha256"] for text in contents_of(self.at("receipts")).values()}
        self.assertEqual(receipts, {hashlib.sha256(body).hexdigest() for body in sent})

    def rescue(self, may_vanish: bool) -> None:
        place = (self.receiver.root, "bank-a")
        for name in self.b.command("files", "vanished", *place).splitlines():
            self.assertTrue(may_vanish, f"{name} vanished")
            self.rescued.add(self.b.read(int(name[:12])).body)
            self.b.command("files", "done", *place, name)

    def delivered_by_folders(self) -> set[bytes]:
        return {body for body in (*self.read, *self.rescued) if self.written[body] != "by-command"}

    def drop_and_read_some(self) -> None:
        """So that the next fault finds files at every stage."""
        first = self.drop()[0]
        self.reading_until(lambda: first in self.read, "the first of them came")
        self.drop()

    def test_kills_full_disks_volumes_and_clean_ups(self) -> None:
        for end in (self.sender, self.receiver) * 3:
            self.drop_and_read_some()
            with end.stopped():
                self.drop(3)
        for bank in (self.a, self.b):
            self.drop_and_read_some()
            self.restart(bank)
        self.drop(last_name="the daily file")
        self.settle()

        with self.receiver.full(), self.receiver.saying("No space left"):
            self.drop()
        self.sender.process.send_signal(signal.SIGSTOP)
        self.drop(last_name="the daily file")
        # Or the deleting of the earlier files' checksums could make room for these files' receipts.
        for checksum in self.sender.root.glob(".relaymesh/to/bank-b/*#*"):
            with suppress(FileNotFoundError):
                self.enterContext(open(checksum))
        with self.sender.full(), self.sender.saying("No space left"):
            self.sender.process.send_signal(signal.SIGCONT)
        self.settle()

        for end in (self.sender, self.receiver):
            self.drop_and_read_some()
            with end.saying("has gone"):
                end.unmount()
            end.mount()
            self.drop_and_read_some()
            with end.stopped():
                end.swap_for(end.copy())
        self.settle(may_vanish=True)

        with self.receiver.stopped(), self.sender.stopped():
            self.drop()
        eventually(lambda: len(contents_of(self.inbox)) == 12, "they lay unread")
        shutil.rmtree(self.inbox)
        self.settle(may_vanish=True)
        self.drop_and_read_some()
        with self.receiver.stopped():
            self.read_inbox()
            self.inbox.rmdir()
        for end in (self.sender, self.receiver):
            # It may find that a folder is no longer empty.
            subprocess.run(["find", end.root, "-mindepth", "1", "(", "-type", "d", "-empty", "-o", "-name", "lock", ")",
                            "-delete"], stderr=subprocess.DEVNULL)
        self.drop(last_name="the daily file")
        self.settle(may_vanish=True)

    def test_restores_and_a_fork(self) -> None:
        self.drop()
        self.settle()
        with self.receiver.stopped():
            old_folders = self.receiver.copy()
        for bank in (self.a, self.b):
            bank.back_up("old")
        for bank, disk in ((self.a, "old"), (self.b, "old"), (self.a, "empty"), (self.b, "empty")):
            self.drop_and_read_some()
            self.restart(bank, disk)
            self.drop(last_name="the daily file")
            self.settle()
        with self.receiver.stopped():
            self.receiver.swap_for(old_folders)
        self.drop()
        self.settle()

        for bank in (self.a, self.b):
            bank.back_up("early")
        self.drop(2)
        self.settle()
        with self.receiver.saying("409 forked"):
            dropped = self.fork_behind_the_senders_back()
        (self.private / "cursor.json").unlink()
        # These race the folders' start, and after a fork any that is there by then is in doubt too.
        racing = frozenset(self.drop())
        self.settle(may_fail=dropped | racing)
        self.assertEqual(self.failed - racing, dropped)
        self.drop()
        self.settle(may_fail=frozenset(self.failed))

    def fork_behind_the_senders_back(self) -> frozenset[bytes]:
        """Of four pending files the operator has one resent. Then the disk that knows of the others is lost."""
        other = self.new_file("by-command")
        (self.files / other[0]).write_bytes(other[1])
        self.lab.fault("pause", self.b.name)
        before = self.a.session()["accepted_through"]
        resent, *dropped = self.drop(4)
        eventually(lambda: self.a.session()["accepted_through"] == before + 4, "all were accepted")
        with self.sender.stopped():
            self.b.kill()
            self.a.back_up("late")
            self.a.kill()
            for bank in (self.a, self.b):
                bank.restore("early")
                bank.start()
            self.await_session()
            self.a.command("send", "bank-b", self.files / other[0])
            self.restart(self.a, "late")
            self.await_session("forked")
            self.a.command("fork", "resolve", "bank-b", "--resend", self.written[resent])
            eventually(lambda: self.a.curl("GET", self.a.outbox(self.written[resent])).status == 200, "it was resent")
            self.restart(self.a, "empty")
        return frozenset(dropped)


class CommandsOrdeal(Ordeal):
    def test_send_and_receive_are_run_again_after_each_fault(self) -> None:
        receiver = End(self, self.b, lambda root: ["receive", "bank-a", root / "in", "--follow"])
        self.inbox = receiver.root / "in"

        @contextmanager
        def sending() -> Iterator[None]:
            paths = []
            for name, body in (self.new_file() for _ in range(20)):
                paths.append(self.files / name)
                paths[-1].write_bytes(body)
            first = self.spawn(self.a, "send", "bank-b", *paths)
            eventually(lambda: self.a.curl("GET", self.a.outbox(paths[0].name)).status < 300, "one was accepted")
            first.kill()
            yield
            self.await_session()
            self.a.command("send", "bank-b", *paths)

        def read_all() -> None:
            self.reading_until(lambda: len(self.read) == len(self.written), "all were read")

        self.b.back_up("old")
        for bank, disk in ((self.a, "empty"), (self.b, "old")):
            with sending(), receiver.stopped():
                self.read_inbox()
                self.restart(bank, disk)
            read_all()
        with sending(), receiver.stopped():
            receiver.swap_for(receiver.copy())
        # The copy is another collector, so what the first had claimed when it was killed is in doubt.
        self.reading_until(lambda: len(self.read) == len(self.written) or receiver.process.poll() == 1, "it ended")
        if receiver.process.poll() == 1:
            self.read_inbox()
            had = {self.written[body] for body in self.read}
            settle = ("files", "settle", self.inbox, "bank-a")
            for name in self.b.command(*settle).splitlines():
                self.b.command(*settle, "done" if name[13:] in had else "again", name)
            receiver.start()
        read_all()
        receiver.kill()
        with receiver.full(), receiver.saying("No space left"), sending():
            receiver.start()
        with receiver.stopped():
            pass
        read_all()
        eventually(lambda: self.a.session()["collected_through"] == len(self.written), "all were collected")
        self.read_inbox()


def main() -> None:
    unshare = ["unshare", "--map-root-user", "--mount"]
    if IN_NAMESPACE not in os.environ and subprocess.run([*unshare, "true"], capture_output=True).returncode == 0:
        os.execvpe(unshare[0], [*unshare, sys.executable, "-B", *sys.argv], {**os.environ, IN_NAMESPACE: "1"})
    unittest.main()


if __name__ == "__main__":
    main()
