"""Applies faults to a lab, and records when each was in force."""

import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from clients import Clients, Phases
from fixture import Lab, relaymesh
from gateways import Gateways, Process
from guests import Daemon
from map_changes import HARMLESS, MapChanges
from operator_tools import answers
from power_cuts import cut_power
from record import STATEMENTS, Bank, Fault, Recorder, Session
from releases import MixedLab

UNDO = {"kill": "start", "stop": "start", "pause": "resume", "cut": "heal"}
MISBEHAVIOURS = ("flip", "forge", "replay", "drop", "selective-drop", "delay", "stall", "flood", "lie", "top-up",
                 "hoard", "rumour")
OUTAGES = ("kill", "stop", "pause", "cut")
BACKUPS_KEPT = 4
LAST_LOG_LINES = 8
MAP = "map"
COORDINATOR = "coordinator"
UPGRADE = "upgrade"
UPGRADING_S = 30


def replace_folder(folder: Path, source: Path | None) -> None:
    shutil.rmtree(folder, ignore_errors=True)
    if source:
        subprocess.run(["cp", "--archive", "--sparse=always", source, folder], check=True)


class Faults(ABC):
    KINDS: tuple[str, ...]
    # Unless it is zero, a lone gateway gets up to so many at each start.
    most_workers = 0

    def __init__(self, lab: Lab, clients: dict[Session, Clients], gateways: Gateways, recorder: Recorder, seed: int,
                 phases: Phases, only: Sequence[str] | None = None) -> None:
        self._lab, self._gateways, self._recorder = lab, gateways, recorder
        # Faults are aimed through each session's unnamed channel, and strike all of them.
        self._channels = list(clients)
        self._clients = {session: banks for session, banks in clients.items() if not session.channel}
        self._seed, self._phases = seed, phases
        self._worker_chance = random.Random(f"{seed} workers")
        self._nodes = lab.nodes()
        self._banks = sorted(gateways.originals)
        self._relays = sorted(name for name, node in self._nodes.items() if node["role"] == "relay")
        self._in_use = {name: threading.Lock() for name in self._nodes}
        self._backups: dict[str, list[Path]] = defaultdict(list)
        self._kinds = tuple(only or self.KINDS)
        self._not_yet_seen = set(self._kinds)
        self._one_episode = threading.Lock()
        self._guests: list[Daemon] = []
        self._map = MapChanges(lab, phases.until, self._add_key)

    @abstractmethod
    def tasks(self) -> list[Callable[[], None]]:
        """Each needs a thread, and ends with its last fault undone."""

    def mark_channels(self, channels: list[str], instant: list[str]) -> None:
        """The map of 0.6.0 has no marks."""
        self._map.set_channels(" ".join(channels), " ".join(instant))

    def upgrade_tasks(self) -> list[Callable[[], None]]:
        """A run that began on an earlier release lasts until every node has this one."""
        if not isinstance(self._lab, MixedLab):
            return []
        self._not_yet_seen.add(UPGRADE)
        return [partial(self._upgrade_in_turn, self._lab)]

    def _upgrade_in_turn(self, lab: MixedLab) -> None:
        nodes = sorted(name for name, node in self._nodes.items() if node["role"] != "etcd")
        random.Random(f"{self._seed} upgrades").shuffle(nodes)
        for node in nodes:
            time.sleep(UPGRADING_S / len(nodes))
            with self._alone_with(node):
                # A member may have been replaced.
                if not lab.nodes()[node]["running"]:
                    continue
                with self._under("stop", node):
                    lab.install(node)
                self._phases.until(lambda: lab.is_upgraded(node) and answers(lab.gateway(node)), f"{node} was upgraded")
        self._phases.has_release_without_terms = False
        self._not_yet_seen.discard(UPGRADE)

    @contextmanager
    def _alone_with(self, node: str) -> Iterator[None]:
        """No other task needs the node meanwhile."""
        with self._map.lock if node == COORDINATOR else self._in_use[node]:
            yield

    def _relay_tasks(self, at_once: int, gap_s: float) -> list[Callable[[], None]]:
        return [partial(self._trouble_relays, number, gap_s) for number in range(at_once)]

    def every_kind_seen(self) -> bool:
        return not self._not_yet_seen

    def check_nodes(self) -> None:
        """Raises if one has ended by itself."""
        for guest in self._guests:
            guest.check()
        if crash := re.search(r"event=node_crashed node=(\S+) how=(.*)", (self._lab.dir / "lab.log").read_text()):
            log = Path(self._nodes[crash[1]]["log"])
            last_lines = "".join(log.read_text(errors="replace").splitlines(keepends=True)[-LAST_LOG_LINES:])
            raise AssertionError(f"{crash[1]} crashed, with {crash[2]}. {log} ends:\n{last_lines}")

    def end_nodes(self) -> None:
        """Also frees any task that waits for a paused one."""
        for guest in self._guests:
            guest.kill()
        self._lab.down()
        for backups in self._backups.values():
            for backup in backups:
                shutil.rmtree(backup, ignore_errors=True)

    def _deal(self, deck: tuple[str, ...], chance: random.Random, gap_s: float) -> Iterator[str]:
        while True:
            for action in chance.sample(deck, len(deck)):
                if self._phases.closing.wait(chance.uniform(0.1, 2) * gap_s):
                    return
                yield action

    @contextmanager
    def _recorded(self, action: str, target: str, planned: bool = False) -> Iterator[Fault]:
        fault = Fault(action, target, time.monotonic(), 0, planned=planned)
        yield fault
        fault.end = time.monotonic()
        self._recorder.add(fault)
        if target in self._banks:
            self._not_yet_seen.discard(action)

    @contextmanager
    def _under(self, action: str, target: str) -> Iterator[None]:
        with self._recorded(action, target):
            self._apply(action, target)
            yield
            if action == "stop":
                self._await_death(target)
            self._lab.fault(UNDO.get(action, "behave"), target)

    def _apply(self, action: str, node: str) -> None:
        if action == "stop":
            os.kill(self._lab.nodes()[node]["pid"], signal.SIGTERM)
        elif action in MISBEHAVIOURS:
            self._lab.fault("misbehave", node, action)
        else:
            self._lab.fault(action, node)

    def _kill(self, node: str) -> None:
        self._lab.fault("kill", node)
        self._await_death(node)

    def _await_death(self, node: str) -> None:
        self._phases.until(lambda: not self._lab.nodes()[node]["running"], f"{node} died")
        cut_power(self._data_dir(node), random.Random())
        if self.most_workers and self._nodes[node]["role"] == "gateway":
            self._choose_workers(Path(self._nodes[node]["settings"]))

    def _choose_workers(self, settings: Path) -> None:
        others = re.sub(r"(?m)^workers = .*\n", "", settings.read_text())
        settings.write_text(f"workers = {self._worker_chance.randint(1, self.most_workers)}\n{others}")

    def _trouble_relays(self, number: int, gap_s: float) -> None:
        chance = random.Random(f"{self._seed} relays {number}")
        for action in self._deal(OUTAGES + OUTAGES + MISBEHAVIOURS, chance, gap_s):
            relay = chance.choice(self._relays)
            with self._in_use[relay], self._under(action, relay):
                self._phases.closing.wait(chance.uniform(0.2, 3))

    def _change_maps(self) -> None:
        chance = random.Random(f"{self._seed} maps")
        for kind in self._deal(HARMLESS, chance, 2):
            self._change_map(kind, chance)

    def _change_map(self, kind: str, chance: random.Random) -> None:
        with self._recorded(kind, MAP, planned=True):
            self._map.make(kind, chance)

    def _end_session(self, kind: str, session: Session, chance: random.Random) -> None:
        """No backup may be taken meanwhile, or its map would end the session again."""
        with self._clients[session].unattended():
            with self._recorded(kind, session.receiver if kind == "close" else session.name):
                with self._map.ended(kind, session):
                    time.sleep(chance.uniform(0, 1.5))
                    if kind == "remove":
                        self._gather_statements(session)
        self._not_yet_seen.discard(kind)

    def _gather_statements(self, session: Session) -> None:
        """The end has been bare so far. A bank that cannot give one holds up nothing."""
        asked = [self._gateways.state(channel, kind) for channel in self._channels if channel.name == session.name
                 for kind in STATEMENTS]
        self._map.publish_statements([each.answer for each in asked if each.status == 200])

    def _add_key(self, node: str, key: str) -> None:
        if node in self._banks:
            self._recorder.add(Bank(node, [key]))

    def _group_command(self, members: list[Process], *words: object, check: bool = True) -> bool:
        token = self._lab.dir / "group.token"
        token.write_text(members[0].token)
        urls = ",".join(member.api for member in random.sample(members, len(members)))
        return relaymesh("group", *words, "--gateway", urls, "--token-file", token, check=check).returncode == 0

    def _data_dir(self, node: str) -> Path:
        return Path(self._nodes[node]["data_dir"])

    def _back_up(self, node: str) -> None:
        """The node must be dead or paused. The oldest backup stays, with the newest few."""
        self._data_dir(node).mkdir(exist_ok=True)
        backups = self._backups[node]
        backups.append(self._data_dir(node).with_name(f"backup-{time.monotonic_ns()}"))
        replace_folder(backups[-1], self._data_dir(node))
        if len(backups) > BACKUPS_KEPT:
            shutil.rmtree(backups.pop(1))
