"""Real copies into an outbox are cut short, while `rm -r` and kills strike both banks' hot folders at any moment.

With the default rules, no half file is sent, no unread file is collected, and no file comes twice.
RELAYMESH_SEED chooses other faults.
"""

import os
import random
import shutil
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from fixture import PATIENCE_S, PROGRAM, eventually
from ordeal_test import End, Ordeal, main, run

SEED = int(os.environ.get("RELAYMESH_SEED", 1))
SLOW_KB_S = 250
LARGE_BYTES = 2_000_000
SFTP = ["sftp", "-q", "-D", "/usr/lib/openssh/sftp-server"]


class BrokenCopies(Ordeal):
    def setUp(self) -> None:
        super().setUp()
        self.random, self.pace = random.Random(SEED), random.Random(SEED)
        self.sender, self.receiver = (End(self, bank, lambda root: ["folders", root]) for bank in (self.a, self.b))
        self.outbox = self.sender.root / "outbox/bank-b"
        self.inbox, self.done = (self.receiver.root / stage / "bank-a" for stage in ("inbox", "done"))
        self.originals: list[Path] = []
        self.imported: set[int] = set()
        #: Imported, and then not moved, since `done` was away.
        self.unmoved: set[Path] = set()
        self.settled: set[str] = set()
        eventually(lambda: self.outbox.exists() and self.done.exists(), "the folders were made")

    def new_original(self, size: int) -> tuple[Path, Path]:
        file = self.files / f"pay-{len(self.originals):03}"
        file.write_bytes(self.random.randbytes(size))
        subprocess.run(f"sha256sum {file.name} > {file.name}.sha256", shell=True, cwd=self.files, check=True)
        self.originals.append(file)
        return file, Path(f"{file}.sha256")

    def interrupt(self, file: Path, *words: str | Path) -> None:
        def has_begun() -> bool:
            copies = [*self.outbox.glob(file.name), *self.outbox.glob(f".{file.name}.*")]
            with suppress(FileNotFoundError):
                return any(copy.stat().st_size > 0 for copy in copies)
            return False

        # However late the signal comes, the copy is not whole.
        limited = ["prlimit", f"--fsize={LARGE_BYTES - 1}", "--core=0", *map(str, words)]
        with subprocess.Popen(limited, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as process:
            eventually(has_begun, "the copy had begun")
            process.send_signal(signal.SIGTERM)
            # That ends only once its children have.
            process.communicate(timeout=PATIENCE_S)

    def copy(self, tool: str, file: Path, checksum: Path, whole: bool) -> None:
        name, *options = tool.split()
        if name == "tar":
            run("tar", "-cf", self.files / "archive", "-C", self.files, file.name, checksum.name)
            words: list[str | Path] = ["tar", "-xf", self.files / "archive", "-C", self.outbox]
            if whole:
                return run(*words, file.name)
            (self.sender.root / "room").write_bytes(bytes(self.random.randrange(LARGE_BYTES // 4)))
            with self.sender.full():
                (self.sender.root / "room").unlink()
                self.assertNotEqual(subprocess.run(words, stderr=subprocess.DEVNULL).returncode, 0)
        elif name == "rsync":
            words = ["rsync", "-q", *options, file, self.outbox]
            run(*words) if whole else self.interrupt(file, *words, f"--bwlimit={SLOW_KB_S}")
        else:
            (self.files / "commands").write_text(f"@put {file} {self.outbox}\n")
            words = [*SFTP, *options, "-b", self.files / "commands"]
            run(*words) if whole else self.interrupt(file, *words, "-l", str(8 * SLOW_KB_S))

    def read_inbox(self) -> None:
        """A slow reader, and an operator who looks vanished files up in its records."""
        collected = self.b.curl("GET", "/v1/inbox/bank-a").json["collected_through"]
        self.assertLessEqual(set(range(1, collected + 1)), self.imported, "an unread file was collected")
        if self.pace.random() < 0.3:
            with suppress(FileNotFoundError):
                for path in sorted(self.inbox.iterdir())[:1]:
                    self.import_file(path)
        for name in self.b.command("files", "vanished", self.receiver.root, "bank-a").split():
            decision = "done" if int(name[:12]) in self.imported else "fetch"
            # It refuses a file that the folders have since found to be done.
            if subprocess.run([PROGRAM, "files", decision, self.receiver.root, "bank-a", name],
                              capture_output=True).returncode == 0:
                self.settled.add(decision)

    def import_file(self, path: Path) -> None:
        if path not in self.unmoved:
            seq, body = int(path.name[:12]), path.read_bytes()
            self.assertEqual(path.name[13:], self.originals[seq - 1].name, "it is out of order")
            self.assertTrue(body == self.originals[seq - 1].read_bytes(), f"{path.name} is not whole")
            self.assertNotIn(seq, self.imported, "it came twice")
            self.imported.add(seq)
        try:
            path.rename(self.done / path.name)
        except FileNotFoundError:
            if path.exists():
                self.unmoved.add(path)

    def strike_until(self, stop: threading.Event) -> None:
        chance = random.Random(SEED)
        folders = [self.inbox, self.inbox, self.inbox.parent, self.done, self.sender.root / "receipts"]
        while not stop.wait(chance.expovariate(3)):
            if chance.random() < 0.2:
                with chance.choice([self.sender, self.receiver]).stopped():
                    subprocess.run(["rm", "-r", chance.choice(folders)], stderr=subprocess.DEVNULL)
            else:
                subprocess.run(["rm", "-r", chance.choice(folders)], stderr=subprocess.DEVNULL)

    def says_it_is_cut(self, file: Path) -> bool:
        with suppress(FileNotFoundError):
            return "does not match" in (self.sender.root / f"reasons/bank-b/{file.name}.waiting.txt").read_text()
        return False

    def test_no_half_file_is_sent_and_no_unread_file_is_collected(self) -> None:
        tools = ["rsync -P", "rsync -aP", "rsync -P --inplace", "tar", "tar", "sftp", "sftp -p", "sftp -p -B 1000"]
        self.random.shuffle(tools)
        stop = threading.Event()
        with ThreadPoolExecutor() as pool:
            striking = pool.submit(self.strike_until, stop)
            try:
                for tool in tools:
                    for _ in range(5):
                        run("cp", *self.random.sample(self.new_original(self.random.choice([0, 900])), 2), self.outbox)
                    file, checksum = self.new_original(LARGE_BYTES)
                    if self.random.random() < 0.5:
                        shutil.copy(checksum, self.outbox)
                    self.copy(tool, file, checksum, whole=False)
                    self.assertLess((self.outbox / file.name).stat().st_size, LARGE_BYTES)
                    shutil.copy(checksum, self.outbox)
                    self.reading_until(lambda: self.says_it_is_cut(file), f"what {tool} left said why it waits")
                    self.copy(tool, file, checksum, whole=True)
            finally:
                stop.set()
            striking.result()
        self.lose_one_for_sure()
        self.reading_until(lambda: self.a.session()["collected_through"] == len(self.originals), "all were collected")
        self.assertEqual(len(self.imported), len(self.originals))
        self.assertEqual(self.a.session()["accepted_through"], len(self.originals))
        self.assertEqual(list(self.sender.root.glob("failed/*/*")), [])
        self.assertIn("fetch", self.settled)

    def lose_one_for_sure(self) -> None:
        run("cp", *self.new_original(900), self.outbox)
        eventually(lambda: any(self.inbox.glob(f"*{self.originals[-1].name}")), "the last file came")
        subprocess.run(["rm", "-r", self.inbox], stderr=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
