"""Collectors meet seeded kills, power cuts, clean-ups, restores, late mounts, standbys and an ended session together.

The checker is the bank's own record of what it has imported. The staff settle each doubt truly, by that record. No file
may then come twice or lack bytes, none may be collected that the bank has not had, and in the end it has had them all.
"""

import fcntl
import json
import os
import random
import select
import shutil
import signal
import subprocess
import unittest
from dataclasses import dataclass, field
from pathlib import Path

import collectors_test
from banks import mark_done
from fixture import PATIENCE_S, eventually

TURNS = int(os.environ.get("TURNS", 60))
SEED = int(os.environ.get("SEED", 1))


@dataclass(eq=False)
class Place:
    """The folder of one `receive`, or the root of hot folders."""
    root: Path
    rule: str  # `printed`, `done` or `removed`
    backups: list[Path] = field(default_factory=list)

    @property
    def view(self) -> Path:
        return self.root if self.rule == "printed" else self.root / "inbox/bank-a"

    @property
    def own(self) -> Path:
        return self.root / (".relaymesh-from-bank-a" if self.rule == "printed" else ".relaymesh/from/bank-a")

    def files(self) -> list[Path]:
        return sorted(self.view.glob("0*"))

    def put_back(self, backup: Path) -> None:
        """In the same private folder, as a snapshot of its volume would be."""
        for path in list(self.own.iterdir()):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        shutil.copytree(backup, self.own, dirs_exist_ok=True)


def pause(process: "subprocess.Popen[bytes]") -> None:
    process.send_signal(signal.SIGSTOP)
    if process.returncode is None:
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)


class HandOverOrdeal(collectors_test.Collectors):
    def test_each_file_is_handed_over_whole_and_once_before_it_is_collected(self) -> None:
        self.chance = random.Random(SEED)
        self.story: list[str] = []
        self.had: set[int] = set()
        self.places: list[Place] = []
        self.has_ended = False
        # The last collector was killed with the lease.
        self.awaits_term = False
        place = self.new_place("printed")
        for turn in range(TURNS):
            self.send_more(12 if turn == TURNS * 4 // 5 else self.chance.randint(2, 8))
            if turn == TURNS * 4 // 5:
                self.end_session()
            was_killed = self.receive_badly(place) if place.rule == "printed" else self.serve(place, may_kill=True)
            self.check_collection()
            if self.chance.random() < 0.9:
                self.settle_truly(place)
            if place.rule == "done" and not self.has_ended and self.chance.random() < 0.5:
                place = self.fail_over(place)
                continue
            self.disturb_gateway()
            # Any other would wait for the term of a killed one.
            place = place if was_killed else self.choose_place(place)
            self.disturb_folder(place, was_killed)

        if place.rule != "printed":
            self.serve(place, may_kill=False)
            self.leave(place)
            place = self.new_place("printed")
        eventually(lambda: self.drain(place), f"all were collected, after {self.story}")

    # The checker.

    def take(self, path: Path) -> None:
        seq = int(path.name[:12])
        self.story.append(f"<{seq}>")
        self.assertNotIn(seq, self.had, f"handed over twice: {self.story}")
        self.assertEqual(path.read_bytes(), b"1", f"not whole: {self.story}")
        self.had.add(seq)

    def take_lines(self, text: bytes) -> None:
        for line in text.decode().splitlines():
            self.take(Path(line))

    def collected(self) -> int:
        answer = self.b.curl("GET", "/v1/inbox/bank-a/collected")
        # A gateway may forget an ended session once it has nothing more of it.
        return self.sent if self.has_ended and answer.status == 404 else int(answer.json.get("through", -1))

    def check_collection(self) -> None:
        self.assertEqual(set(range(1, self.collected() + 1)) - self.had, set(), f"collected unread: {self.story}")

    def settle_truly(self, place: Place) -> None:
        if not (place.own / "cursor.json").exists():
            return
        where = (place.root, "bank-a")
        in_doubt = self.b.command("files", "settle", *where)
        # The bank would not lack one that its importer has yet to take from the inbox.
        for path in place.files() if place.rule == "done" else []:
            if path.name[:12] in {name[:12] for name in in_doubt.split()}:
                path.unlink()
        self.answer(in_doubt, ("settle", *where, "done"), ("settle", *where, "again"))
        if place.rule != "printed":
            self.answer(self.b.command("files", "vanished", *where), ("done", *where), ("fetch", *where))

    def answer(self, listing: str, if_had: tuple[str | Path, ...], if_lacking: tuple[str | Path, ...]) -> None:
        asked = {int(name[:12]) for name in listing.split()}
        for words, batches in ((if_had, asked & self.had), (if_lacking, asked - self.had)):
            if batches:
                self.story.append(f"{words[0]} {'had' if words is if_had else 'lacking'} {sorted(batches)}")
                self.b.command("files", *words, *map(str, batches))

    # The collectors.

    def receive_badly(self, place: Place) -> bool:
        """Its importer is slow, so it waits before each line. Says whether it was killed."""
        end = self.chance.choice(["whole", "stop", "kill", "kill", "power cut", "late mount"])
        self.story.append(f"{place.root.name}: {end}")
        if end == "late mount" and place.own.exists() and not self.has_ended and not self.awaits_term:
            self.mount_late(place)
            return False
        reading, writing = os.pipe()
        fcntl.fcntl(writing, fcntl.F_SETPIPE_SZ, 4096)
        process = self.spawn(self.b, "receive", "bank-a", place.root, stdout=writing)
        os.close(writing)
        with open(reading, "rb", buffering=0) as pipe:
            lines = b"" if end in ("stop", "kill", "power cut") else pipe.read()
            for _ in range(self.chance.randint(0, 2)):
                lines += pipe.read(4096)
            self.assertTrue(select.select([pipe], [], [], PATIENCE_S)[0])
            eventually(lambda: process.poll() is not None or self.is_stalled(place), "it stalled or ended")
            snapshot = self.snapshot(place, process) if end == "power cut" else None
            if snapshot:
                lines += pipe.read(4096)
                self.assertTrue(select.select([pipe], [], [], PATIENCE_S)[0])
            process.send_signal(signal.SIGTERM if end == "stop" else signal.SIGKILL)
            lines += pipe.read()
        self.awaits_term = process.wait(PATIENCE_S) == -signal.SIGKILL or (self.awaits_term and not lines)
        self.take_lines(lines)
        if snapshot and process.returncode == -signal.SIGKILL:
            self.lose_power(place, *snapshot)
        return self.awaits_term

    @staticmethod
    def is_stalled(place: Place) -> bool:
        return any((place.view / marker.name.replace("^", "-", 1)).exists() for marker in place.own.glob("0*^*"))

    def snapshot(self, place: Place, process: "subprocess.Popen[bytes]") -> tuple[Path, list[Path]] | None:
        """What is synced while it waits to print."""
        pause(process)
        taken = (self.back_up(place), place.files()) if process.poll() is None and self.is_stalled(place) else None
        process.send_signal(signal.SIGCONT)
        return taken

    @staticmethod
    def lose_power(place: Place, backup: Path, in_view: list[Path]) -> None:
        for path in set(place.files()) - set(in_view):
            path.unlink()
        place.put_back(backup)
        for note in list(place.own.glob("moving-in-boot-*")):
            note.rename(note.with_name("moving-in-boot-earlier"))

    def mount_late(self, place: Place) -> None:
        volume = place.root.rename(self.folder() / "volume")
        output = self.folder() / "paths"
        with open(output, "wb") as paths:
            process = self.spawn(self.b, "receive", "bank-a", place.root, "--follow", stdout=paths.fileno())

        def catch_up() -> None:
            eventually(lambda: process.poll() is not None or self.collected() == self.sent, "it had caught up")

        catch_up()
        pause(process)
        self.take_lines(before := output.read_bytes())
        place.root.rename(volume.with_name("mount point"))
        volume.rename(place.root)
        process.send_signal(signal.SIGCONT)
        self.send_more(1)
        catch_up()
        process.terminate()
        process.wait(PATIENCE_S)
        self.take_lines(output.read_bytes()[len(before):])

    def serve(self, place: Place, may_kill: bool, imports: bool = True) -> bool:
        """Runs hot folders until they have shown all, or have a doubt. Says whether they were then killed."""
        self.awaits_term = may_kill and self.chance.random() < 0.3
        self.story.append(f"{place.root.name}: {'kill' if self.awaits_term else 'stop'}")
        folders = self.run_collector("folders", place.root, "--collect", place.rule)

        def has_had_its_turn() -> bool:
            cursor = place.own / "cursor.json"
            has_all = cursor.exists() and json.loads(cursor.read_text())["seq"] == self.sent
            has_lease = self.b.lease("GET").json.get("held_for_ms", 0) > 0
            return "files settle" in folders.log.read_text() or (has_all and has_lease) or self.collected() == self.sent

        eventually(has_had_its_turn, f"it had its turn, after {self.story}")
        folders.stop(signal.SIGKILL if self.awaits_term else signal.SIGTERM)
        for path in place.files():
            self.assertNotIn(int(path.name[:12]), self.had, f"handed over twice: {self.story}")
            if place.rule == "removed" or (imports and self.chance.random() < 0.7):
                self.take(path)
                path.unlink() if place.rule == "removed" else mark_done(path)
        return self.awaits_term

    def drain(self, place: Place) -> bool:
        process = self.spawn(self.b, "receive", "bank-a", place.root, stdout=subprocess.PIPE)
        self.take_lines(process.communicate(timeout=PATIENCE_S)[0])
        self.check_collection()
        self.settle_truly(place)
        return self.collected() == self.sent

    # The faults between their turns.

    def send_more(self, count: int) -> None:
        if not self.has_ended:
            self.send_some(count)
            eventually(lambda: self.collected() >= 0, "the gateway had caught up")

    def new_place(self, rule: str) -> Place:
        self.places.append(Place(self.files / f"{rule}-{len(self.places)}", rule))
        return self.places[-1]

    def choose_place(self, last: Place) -> Place:
        if self.chance.random() < 0.5:
            return last
        self.leave(last)
        if self.chance.random() < 0.6:
            return self.chance.choice(self.places[-3:])
        place = self.new_place(self.chance.choice(["printed", "printed", "done", "done", "removed"]))
        if place.rule == last.rule == "printed" and last.root.exists():
            self.story.append("the visible files are copied")
            shutil.copytree(last.root, place.root, ignore=shutil.ignore_patterns(".*"))
        return place

    @staticmethod
    def leave(place: Place) -> None:
        """The staff see to it that the importer takes nothing more from hot folders that another is to replace."""
        for path in place.files() if place.rule == "done" else []:
            path.unlink()

    def back_up(self, place: Place) -> Path:
        return Path(shutil.copytree(place.own, self.folder() / "backup"))

    def fail_over(self, first: Place) -> Place:
        """Idle hot folders outlast the gateway's disk, and then give way to a collector that has run before."""
        self.serve(first, may_kill=False, imports=False)
        self.wipe_gateway()
        self.serve(first, may_kill=False, imports=False)
        self.leave(first)
        return self.chance.choice([place for place in self.places if place is not first])

    def disturb_folder(self, place: Place, was_killed: bool) -> None:
        if not place.own.exists():
            return
        backup = self.back_up(place)
        others = ["", "private folder emptied"] if was_killed else ["", "", "restore", "restore", "no private folder"]
        fault = self.chance.choice(["rm *", "find -delete", "no cursor", *others])
        self.story.append(fault)
        if fault in ("rm *", "find -delete"):
            for path in place.files() + (list(place.own.glob("0*pay*")) if fault == "find -delete" else []):
                path.unlink()
        elif fault == "restore" and place.backups:
            place.put_back(self.chance.choice(place.backups))
        elif fault == "no cursor":
            (place.own / "cursor.json").unlink(missing_ok=True)
        elif fault == "private folder emptied":
            # Under another name it would wait for the killed one's term.
            for path in [*place.own.glob("0*"), *place.own.glob("cursor.json")]:
                path.unlink()
        elif fault == "no private folder":
            shutil.rmtree(place.own)
        place.backups.append(backup)

    def disturb_gateway(self) -> None:
        fault = self.chance.choices(["", "the gateway restarts", "the gateway loses its disk"], [7, 2, 1])[0]
        if fault == "the gateway loses its disk" and not self.has_ended:
            self.wipe_gateway()
        elif fault or self.has_ended:
            self.story.append("the gateway restarts")
            self.b.kill()
            self.b.start()
        eventually(lambda: self.collected() >= 0, "the gateway had caught up")

    def wipe_gateway(self) -> None:
        self.story.append("the gateway loses its disk")
        self.lose_disk()
        # A collector's own folder must not go back as well, as limits.md says.
        for place in self.places:
            place.backups = []

    def end_session(self) -> None:
        self.story.append("the session ends")
        self.change_map(lambda operator: setattr(operator.network, "sessions", [("bank-b", "bank-a", 1, 1)]))
        self.await_session("removed")
        self.has_ended = True


if __name__ == "__main__":
    unittest.main()
