"""Applies faults to a lab, and records when each was in force."""

import random
import re
import shutil
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any

from clients import Clients, Phases
from fixture import PROGRAM, Lab, eventually, is_running
from gateways import Gateways, Process
from record import Fault, Recorder, Session

UNDO = {"kill": "start", "pause": "resume", "cut": "heal"}
MISBEHAVIOURS = ("flip", "forge", "replay", "drop", "selective-drop", "delay", "stall", "flood", "lie", "top-up")
OUTAGES = ("kill", "pause", "cut")
DISK_LOSSES = ("wipe", "rollback", "clone", "strand")
RELAY_FAULTS_AT_ONCE = 2
BACKUPS_KEPT = 4


def free_addresses(count: int) -> list[str]:
    with ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        addresses = [f"127.0.0.1:{each.getsockname()[1]}" for each in sockets]
    return addresses


def replace_folder(folder: Path, source: Path | None) -> None:
    shutil.rmtree(folder, ignore_errors=True)
    if source:
        subprocess.run(["cp", "--archive", "--sparse=always", source, folder], check=True)


class Faults:
    """Outages of gateways, losses of their disks and faults of relays all go on at once."""

    def __init__(self, lab: Lab, clients: dict[Session, Clients], gateways: Gateways, recorder: Recorder, seed: int,
                 phases: Phases) -> None:
        self._lab, self._clients, self._gateways, self._recorder = lab, clients, gateways, recorder
        self._seed, self._phases = seed, phases
        self._nodes = lab.nodes()
        self._banks = sorted(gateways.originals)
        self._senders = sorted({session.sender for session in clients})
        self._relays = sorted(name for name, node in self._nodes.items() if node["role"] == "relay")
        self._in_use = {name: threading.Lock() for name in self._nodes}
        self._backups: dict[str, list[Path]] = {bank: [] for bank in self._banks}
        self._not_yet_seen = {*OUTAGES, *DISK_LOSSES}

    def tasks(self) -> list[Callable[[], None]]:
        """Each needs a thread, and ends with its last fault undone."""
        relays = (partial(self._trouble_relays, number) for number in range(RELAY_FAULTS_AT_ONCE))
        return [self._stop_gateways, self._lose_disks, *relays]

    def every_kind_seen(self) -> bool:
        return not self._not_yet_seen

    def _deal(self, deck: tuple[str, ...], chance: random.Random, gap_s: float) -> Iterator[str]:
        while True:
            for action in chance.sample(deck, len(deck)):
                if self._phases.closing.wait(chance.uniform(0.1, 2) * gap_s):
                    return
                yield action

    @contextmanager
    def _recorded(self, action: str, target: str) -> Iterator[None]:
        start = time.monotonic()
        yield
        self._recorder.add(Fault(action, target, start, time.monotonic()))
        if target in self._banks:
            self._not_yet_seen.discard(action)

    @contextmanager
    def _under(self, action: str, target: str) -> Iterator[None]:
        with self._recorded(action, target):
            if action in OUTAGES:
                self._lab.fault(action, target)
            else:
                self._lab.fault("misbehave", target, action)
            yield
            self._lab.fault(UNDO.get(action, "behave"), target)

    def _kill(self, bank: str) -> None:
        self._lab.fault("kill", bank)
        self._await_death(bank)

    def _await_death(self, bank: str) -> None:
        eventually(lambda: not is_running(self._lab.nodes()[bank]["pid"]), f"{bank} died")

    def _trouble_relays(self, number: int) -> None:
        chance = random.Random(f"{self._seed} relays {number}")
        for action in self._deal(OUTAGES + OUTAGES + MISBEHAVIOURS, chance, 0.5):
            relay = chance.choice(self._relays)
            with self._in_use[relay], self._under(action, relay):
                self._phases.closing.wait(chance.uniform(0.2, 3))

    def _stop_gateways(self) -> None:
        chance = random.Random(f"{self._seed} outages")
        for action in self._deal(("kill", *OUTAGES), chance, 2):
            bank = chance.choice(self._banks)
            with self._in_use[bank], self._under(action, bank):
                if action == "kill":
                    self._back_up(bank)
                time.sleep(chance.choice((0, 0.3, 1.5)))

    def _lose_disks(self) -> None:
        """No promise covers the loss of both ends' disks, so another bank's turn waits for the repair."""
        chance = random.Random(f"{self._seed} disks")
        last = None
        for action in self._deal(DISK_LOSSES, chance, 2):
            bank = chance.choice(self._senders if action == "strand" else self._banks)
            if last not in (None, bank):
                eventually(self._two_copies_exist(), f"the disk of {last} was made good")
            last = bank
            if action == "strand":
                self._strand(chance.choice([session for session in self._clients if session.sender == bank]))
                continue
            if not self._backups[bank]:
                with self._in_use[bank], self._under("kill", bank):
                    self._back_up(bank)
                time.sleep(2)
            with self._in_use[bank]:
                backup = self._backups[bank][int(chance.random() * len(self._backups[bank]))]
                with self._recorded(action, bank):
                    if action == "clone":
                        self._clone(bank, backup if chance.random() < 0.7 else None, chance)
                    else:
                        self._kill(bank)
                        replace_folder(self._data_dir(bank), backup if action == "rollback" else None)
                self._lab.fault("start", bank)

    def _strand(self, session: Session) -> None:
        """Brings back a disk with pending batches that never left, once the receiver has given their numbers to others.

        A backup taken by chance seldom has any, since the gateway starts again on that same disk and sends them."""
        sender, receiver = session.sender, session.receiver
        data_dir, stranded = self._data_dir(sender), self._data_dir(sender).with_name("stranded")
        clients = self._clients[session]
        with self._in_use[sender], self._in_use[receiver], ExitStack() as until_the_end:
            clients.deliver_one()
            with self._under("kill", receiver):
                self._await_death(receiver)
                until_the_end.enter_context(clients.unattended())
                with self._recorded("wipe", sender):
                    self._kill(sender)
                    data_dir.rename(stranded)
            self._lab.fault("start", sender)
            clients.deliver_one()
            with self._recorded("rollback", sender):
                self._kill(sender)
                replace_folder(data_dir, None)
                stranded.rename(data_dir)
            self._lab.fault("start", sender)
        self._not_yet_seen.discard("strand")

    def _data_dir(self, bank: str) -> Path:
        return Path(self._nodes[bank]["data_dir"])

    def _back_up(self, bank: str) -> None:
        """The oldest backup stays, with the newest few."""
        self._await_death(bank)
        self._data_dir(bank).mkdir(exist_ok=True)
        backups = self._backups[bank]
        backups.append(self._data_dir(bank).with_name(f"backup-{time.monotonic_ns()}"))
        replace_folder(backups[-1], self._data_dir(bank))
        if len(backups) > BACKUPS_KEPT:
            shutil.rmtree(backups.pop(1))

    def _clone(self, bank: str, backup: Path | None, chance: random.Random) -> None:
        """Runs a second process with the same key, then kills both and keeps the disk of either."""
        node = self._nodes[bank]
        data_dir = self._data_dir(bank).with_name("clone-data")
        replace_folder(data_dir, backup)
        api, listen = free_addresses(2)
        settings = Path(node["settings"]).with_name("clone.toml")
        text = re.sub(r"(?m)^listen = .*", f'listen = "{api}"', Path(node["settings"]).read_text())
        settings.write_text(re.sub(r"(?m)^data_dir = .*", f'data_dir = "{data_dir.name}"\nlisten = "{listen}"', text))

        self._gateways.clones[bank] = Process(f"{bank} clone", f"http://{api}", node["token"])
        with open(settings.with_suffix(".log"), "a") as log:
            clone = subprocess.Popen([PROGRAM, "gateway", settings], stdout=log, stderr=log)
        try:
            if chance.random() < 0.5:
                with self._under("pause", bank):
                    time.sleep(chance.uniform(0.2, 2))
            time.sleep(chance.uniform(0.5, 3))
            if clone.poll() is not None:
                raise AssertionError(f"the clone of {bank} ended with {clone.returncode}: see {log.name}")
        finally:
            clone.kill()
            clone.wait()
        self._kill(bank)
        del self._gateways.clones[bank]
        if chance.random() < 0.5:
            replace_folder(self._data_dir(bank), data_dir)

    def _two_copies_exist(self) -> Callable[[], bool]:
        """Whether each sender has fetched back its batches, and its receiver holds all that the sender then had."""
        owed: dict[Session, int] = {}

        def status(bank: str, side: str, key: str, peer: str) -> Any:
            return next(each for each in self._lab.gateway(bank).status()[side] if each[key] == peer)

        def repaired(session: Session) -> bool:
            if session not in owed:
                sent = status(session.sender, "sessions", "to", session.receiver)
                if sent["catching_up"] or sent["batches_to_fetch"]:
                    return False
                owed[session] = sent["accepted_through"]
            return bool(status(session.receiver, "inbound", "from", session.sender)["stored_through"] >= owed[session])

        def all_repaired() -> bool:
            try:
                return all([repaired(session) for session in self._clients])
            except OSError:
                return False

        return all_repaired
