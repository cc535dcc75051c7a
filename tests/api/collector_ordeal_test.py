"""Collectors take turns at one inbox through seeded restarts, restores, copies and settlements."""

import os
import random
import shutil
import signal
import subprocess
import unittest
from dataclasses import dataclass, field
from pathlib import Path

import collectors_test
from collectors_test import numbers_in
from fixture import PATIENCE_S, PROGRAM, eventually

TURNS = int(os.environ.get("TURNS", 60))
SEED = int(os.environ.get("SEED", 2))


@dataclass(eq=False)
class Site:
    """The folder of one `receive`, or the root of hot folders."""
    root: Path
    is_hot: bool
    backups: list[bytes] = field(default_factory=list)
    # What the staff have asked for here, since it was last shown anywhere.
    asked: set[int] = field(default_factory=set)

    @property
    def view(self) -> Path:
        return self.root / "inbox/bank-a" if self.is_hot else self.root

    @property
    def cursor(self) -> Path:
        return self.root / (".relaymesh/from/bank-a" if self.is_hot else ".relaymesh-from-bank-a") / "cursor.json"


class Ordeal(collectors_test.Collectors):
    def test_no_file_is_shown_twice_unasked_and_none_is_lost(self) -> None:
        self.chance = random.Random(SEED)
        self.story: list[str] = []
        self.shown: set[int] = set()
        self.imported: set[int] = set()
        self.sites: list[Site] = []
        site = self.new_site(is_hot=True)
        for _ in range(TURNS):
            was_killed = self.take_turn(site)
            if self.chance.random() < 0.7:
                self.settle_truly(site)
            if self.chance.random() < 0.1 and self.sent in self.shown:
                self.wipe_gateway(site)
            elif self.chance.random() < 0.4:
                self.story.append("the gateway restarts")
                self.b.kill()
                self.b.start()
            # Any other would wait for the term of a killed one.
            site = site if was_killed else self.choose_site()
            self.disturb_cursor(site)

        self.take_turn(site, may_kill=False)
        last = self.new_site(is_hot=False)
        self.take_turn(last)
        self.settle_truly(last)
        self.take_turn(last)
        self.assertEqual(self.imported, set(range(1, self.sent + 1)), self.story)
        self.await_collected()

    def new_site(self, is_hot: bool) -> Site:
        self.sites.append(Site(self.files / f"site-{len(self.story)}", is_hot))
        return self.sites[-1]

    def choose_site(self) -> Site:
        if self.chance.random() < 0.7:
            return self.chance.choice(self.sites[-3:])
        model = self.chance.choice(self.sites)
        if self.chance.random() < 0.5:
            return self.new_site(is_hot=self.chance.random() < 0.7)
        copy = self.new_site(model.is_hot)
        self.story.append(f"{model.root.name} is copied")
        shutil.copytree(model.root, copy.root)
        copy.asked = set(model.asked)
        return copy

    def disturb_cursor(self, site: Site) -> None:
        if site.backups and self.chance.random() < 0.3:
            self.story.append("its cursor is restored")
            site.cursor.write_bytes(self.chance.choice(site.backups))
        elif site.backups and self.chance.random() < 0.1:
            self.story.append("its cursor is removed")
            site.cursor.unlink(missing_ok=True)

    def wipe_gateway(self, holder: Site) -> None:
        """The holder's own cursor must not go back as well, as limits.md says."""
        self.story.append("the gateway loses its disk")
        self.b.kill()
        shutil.rmtree(self.b.data_dir / "store")
        self.b.start()
        holder.backups = []

    def doubts(self, site: Site) -> list[int]:
        if not site.cursor.exists():
            return []
        return [int(name[:12]) for name in self.b.command("files", "settle", site.root, "bank-a").split()]

    def settle_truly(self, site: Site) -> None:
        doubts = set(self.doubts(site))
        for word, batches in (("done", doubts & self.imported), ("again", doubts - self.imported)):
            if batches:
                self.story.append(f"{word} {sorted(batches)}")
                self.b.command("files", "settle", site.root, "bank-a", word, *map(str, batches))
        site.asked |= doubts - self.imported

    def take_turn(self, site: Site, may_kill: bool = True) -> bool:
        """Runs it until it has shown a new batch, or has a doubt. Says whether it was then killed."""
        self.send_some(1)
        eventually(lambda: self.b.curl("GET", "/v1/inbox/bank-a/collected").status == 200, "it had caught up")
        is_killed = site.is_hot and may_kill and self.chance.random() < 0.4
        if site.is_hot:
            folders = self.run_collector("folders", site.root)
            eventually(lambda: self.sent in numbers_in(site.view) or "files settle" in folders.log.read_text(),
                       f"it had its turn, after {self.story}")
            folders.stop(signal.SIGKILL if is_killed else signal.SIGTERM)
            batches = numbers_in(site.view)
        else:
            ran = subprocess.run([PROGRAM, "receive", "bank-a", site.root], env=self.b.environment,
                                 capture_output=True, text=True, timeout=PATIENCE_S)
            self.assertTrue(ran.returncode == 0 or "files settle" in ran.stderr, (ran, self.story))
            batches = [int(Path(line).name[:12]) for line in ran.stdout.splitlines()]
        self.story.append(f"{site.root.name} shows {batches}{', and is killed' * is_killed}")
        self.assertEqual(set(batches) & self.shown - site.asked, set(), f"shown again unasked: {self.story}")
        self.shown.update(batches)
        for each in self.sites:
            each.asked -= set(batches)
        # The hot folders' files stay uncollected, whether the bank imports them or loses them.
        if not site.is_hot or self.chance.random() < 0.5:
            self.assertEqual(self.imported & set(batches), set(), self.story)
            self.imported.update(batches)
        for path in site.view.glob("0*"):
            path.unlink()
        site.backups.append(site.cursor.read_bytes())
        return is_killed


if __name__ == "__main__":
    unittest.main()
