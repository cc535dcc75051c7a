"""Hot folders between two groups, under each rule, with an importer and a `chmod` job at work through random faults."""

import json
import os
import random
import re
import subprocess
import threading
import unittest
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import partial

from banks import Bank, contents_of, drop_file, mark_done
from fixture import PROGRAM, MeshTest, eventually, parallel_paths, relaymesh

SEED = int(os.environ.get("SEED", "1"))
FILES_IN_ROUND = 9


class FoldersInGroupsTest(MeshTest):
    def setUp(self) -> None:
        self.lab, self.root = self.start(parallel_paths(3), "--members", 3), self.folder()
        self.members = {bank: [Bank(self.lab, f"{bank}.{number}", peer) for number in (1, 2, 3)]
                        for bank, peer in (("a", "b"), ("b", "a"))}
        self.outbox, self.inbox = self.root / "a/outbox/b", self.root / "b/inbox/a"
        self.cursor = self.root / "b/.relaymesh/from/a/cursor.json"
        self.outbox.mkdir(parents=True)
        self.options = {"a": ["--require-ready=*.marked", "--settle", "*.settled=0.1"]}
        self.folders: dict[str, subprocess.Popen[bytes]] = {}
        self.dropped: list[tuple[str, bytes]] = []
        self.imported: list[tuple[str, bytes]] = []
        self.importing, self.ended = threading.Lock(), threading.Event()
        self.jobs: list[Future[None]] = []
        self.log = self.enterContext((self.root / "log").open("ab", buffering=0))

    def stop_folders(self, bank: str) -> None:
        if bank in self.folders:
            self.folders[bank].kill()
            self.folders.pop(bank).wait()

    def restart_folders(self, bank: str) -> None:
        self.stop_folders(bank)
        self.log.write(f"The folders of {bank} start.\n".encode())
        members = self.members[bank]
        environment = {**members[0].environment, "RELAYMESH_GATEWAY": ",".join(member.api for member in members)}
        self.folders[bank] = subprocess.Popen([PROGRAM, "folders", self.root / bank, *self.options[bank]],
                                              env=environment, stderr=self.log)
        self.addCleanup(self.stop_folders, bank)

    def drop_some(self) -> None:
        for kind in ("summed", "marked", "settled") * (FILES_IN_ROUND // 3):
            path, body = self.outbox / f"{len(self.dropped):04}.{kind}", self.random.randbytes(20_000)
            self.dropped.append((path.name, body))
            if kind == "summed":
                drop_file(path, body)
            else:
                path.write_bytes(body)
            if kind == "marked":
                path.with_name(f"{path.name}.ready").touch()

    def keep_importing(self, rule: str) -> None:
        while not self.ended.wait(0.02):
            with self.importing:
                for path in self.inbox.glob(f"{len(self.imported) + 1:012}-*"):
                    self.imported.append((path.name.partition("-")[2], path.read_bytes()))
                    mark_done(path) if rule == "done" else path.unlink()

    def keep_changing_modes(self) -> None:
        while not self.ended.wait(0.05):
            for path in self.root.glob("?/[!.]*/?/*"):
                with suppress(FileNotFoundError):
                    path.chmod(0o664)

    def replace_cursor(self, backup: bytes | None) -> None:
        """A file that is removed before the folders have seen it comes again, so the importer waits for that."""
        with self.importing:
            eventually(lambda: self.collected() == len(self.imported), "the imported files were collected")
            self.stop_folders("b")
            unshown = {int(path.name[:12]) for path in self.cursor.parent.glob("[0-9]" * 12 + "-*")}
            self.cursor.unlink() if backup is None else self.cursor.write_bytes(backup)
            self.restart_folders("b")
            eventually(lambda: self.has_caught_up(unshown), "the cursor caught up")

    def has_caught_up(self, unshown: set[int]) -> bool:
        """Only the lost cursor knew that these files had not come into view. If they were claimed before the kill, they
        are rightly in doubt, and the staff ask for them. Any other doubt must end by itself."""
        if not self.cursor.exists():
            return False
        cursor = json.loads(self.cursor.read_text())
        doubts = {seq for first, last in cursor["in_doubt"] for seq in range(first, last + 1)}
        if doubts and doubts <= unshown:
            relaymesh("files", "settle", self.root / "b", "a", "again", "--all")
            unshown.clear()
        return not doubts and cursor["seq"] == len(self.dropped)

    def fail_owner(self, bank: str) -> None:
        members = self.members[bank]

        def shard() -> dict[str, int]:
            shards = members[0].curl("GET", "/v1/group").json["shards"]
            return dict(next(shard for shard in shards if members[0].peer in shard["peers"]))

        eventually(lambda: shard()["copies"] == 3, "every member had a copy")
        owner = members[shard()["owner"] - 1]
        owner.kill()
        self.await_imports()
        owner.start()

    def collected(self) -> int:
        return int(self.members["b"][0].curl("GET", "/v1/inbox/a").json.get("collected_through", -1))

    def await_imports(self, but: int = 0) -> None:
        def have_come() -> bool:
            self.assertEqual(list(self.root.glob("a/failed/b/*")), [])
            for job in self.jobs:
                if job.done():
                    job.result()
            return len(self.imported) >= len(self.dropped) - but

        eventually(have_come, "the files were imported", pause_s=0.005)

    def describe(self) -> str:
        files = sorted(str(path.relative_to(self.root)) for path in self.root.glob("?/*/**/*")
                       if path.is_file() and not {"sent", "receipts", "done"} & set(path.parts))
        log = [line for line in (self.root / "log").read_text().splitlines() if not re.search("file_(rec|sent)", line)]
        return "\n".join([f"Imported {len(self.imported)} of {len(self.dropped)}.", *files, *log[-30:]])

    def check(self, rule: str) -> None:
        try:
            self.run_faults(rule)
        except Exception as error:
            error.add_note(self.describe())
            raise

    def run_faults(self, rule: str) -> None:
        self.random, self.options["b"] = random.Random(f"{SEED} {rule}"), ["--collect", rule]
        pool = self.enterContext(ThreadPoolExecutor())
        self.addCleanup(self.ended.set)
        self.jobs = [pool.submit(self.keep_importing, rule), pool.submit(self.keep_changing_modes)]
        for bank in "ab":
            self.restart_folders(bank)
        self.drop_some()
        self.await_imports()
        faults: list[Callable[[], None]] = [
            *(partial(fault, bank) for fault in (self.restart_folders, self.fail_owner) for bank in "ab"),
            *(partial(self.replace_cursor, backup) for backup in (None, self.cursor.read_bytes()))]
        for fault in self.random.sample(faults, len(faults)):
            self.drop_some()
            self.await_imports(but=self.random.choice((FILES_IN_ROUND, self.random.randrange(1, FILES_IN_ROUND))))
            self.drop_some()
            fault()
            self.await_imports()
        eventually(lambda: self.collected() == len(self.dropped), "all were collected")
        eventually(lambda: len(list(self.root.glob("a/sent/b/*"))) == len(self.dropped), "all were filed")
        self.ended.set()
        for job in self.jobs:
            job.result()
        self.assertEqual(contents_of(self.inbox), {})
        # Each rule finds its files ready at another moment.
        for kind in ("summed", "marked", "settled"):
            self.assertEqual(*([file for file in files if file[0].endswith(kind)]
                               for files in (self.imported, self.dropped)))

    def test_with_files_that_are_moved_to_done(self) -> None:
        self.check("done")

    def test_with_files_that_are_removed(self) -> None:
        self.check("removed")


if __name__ == "__main__":
    unittest.main()
