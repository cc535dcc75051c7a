"""Faults of lone gateways."""

import random
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from faults import OUTAGES, Faults, replace_folder
from guests import Guest
from map_changes import ENDINGS
from record import Session
from releases import MixedLab

DISK_LOSSES = ("wipe", "rollback", "clone", "strand")


class GatewayFaults(Faults):
    """Outages of gateways, losses of their disks, new maps and faults of two relays all go on at once."""

    KINDS = OUTAGES + DISK_LOSSES + ENDINGS

    def tasks(self) -> list[Callable[[], None]]:
        return [self._stop_gateways, self._lose_disks, self._change_maps, *self._relay_tasks(at_once=2, gap_s=0.5)]

    def _stop_gateways(self) -> None:
        chance = random.Random(f"{self._seed} outages")
        for action in self._deal(("kill", *OUTAGES), chance, 2):
            bank = chance.choice(self._banks)
            with self._in_use[bank], self._under(action, bank):
                if action in ("kill", "stop"):
                    self._await_death(bank)
                    self._back_up(bank)
                time.sleep(chance.choice((0, 0.3, 1.5)))

    def _lose_disks(self) -> None:
        """No promise covers the loss of both ends' disks, so another bank's turn waits for the repair."""
        chance = random.Random(f"{self._seed} disks")
        senders = sorted({session.sender for session in self._clients})
        last = None
        for action in self._deal(DISK_LOSSES + ENDINGS, chance, 1.5):
            if action in ENDINGS:
                with ExitStack() as no_other_fault:
                    for bank in self._banks:
                        no_other_fault.enter_context(self._in_use[bank])
                    self._end_session(action, chance.choice(list(self._clients)), chance)
                continue
            bank = chance.choice(senders if action == "strand" else self._banks)
            if last not in (None, bank):
                self._phases.until(self._two_copies_exist(), f"the disk of {last} was made good")
            last = bank
            if action == "strand":
                self._strand(chance.choice([session for session in self._clients if session.sender == bank]))
                continue
            if not self._backups[bank]:
                with self._in_use[bank], self._under("kill", bank):
                    self._await_death(bank)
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

    def _clone(self, bank: str, backup: Path | None, chance: random.Random) -> None:
        """Runs a second process with the same key, then kills both and keeps the disk of either."""
        clone = Guest(f"{bank} clone", self._nodes[bank])
        self._guests.append(clone)
        if isinstance(self._lab, MixedLab):
            # The clone runs this release, and its disk may be kept.
            self._lab.install(bank)
        replace_folder(clone.data_dir, backup)
        self._gateways.clones[bank] = clone.process
        with clone.running():
            if chance.random() < 0.5:
                with self._under("pause", bank):
                    time.sleep(chance.uniform(0.2, 2))
            time.sleep(chance.uniform(0.5, 3))
        self._kill(bank)
        del self._gateways.clones[bank]
        if chance.random() < 0.5:
            replace_folder(self._data_dir(bank), clone.data_dir)

    def _two_copies_exist(self) -> Callable[[], bool]:
        """Whether each sender has fetched back its batches, and its receiver holds all that the sender then had."""
        owed: dict[Session, int] = {}

        def status(bank: str, side: str, key: str, peer: str, channel: str) -> Any:
            """A session's own numbers are those of its unnamed channel. Nothing if it does not list the named one."""
            whole = next(each for each in self._lab.gateway(bank).status()[side] if each[key] == peer)
            named = (each for each in whole.get("channels", []) if each["channel"] == channel)
            return next(named, None) if channel else whole

        def repaired(session: Session) -> bool:
            if session not in owed:
                sent = status(session.sender, "sessions", "to", session.receiver, session.channel)
                if not sent or sent["catching_up"] or sent["batches_to_fetch"]:
                    return False
                owed[session] = sent["accepted_through"]
            stored = status(session.receiver, "inbound", "from", session.sender, session.channel)
            return bool(stored and stored["stored_through"] >= owed[session])

        def all_repaired() -> bool:
            try:
                return all([repaired(session) for session in self._channels])
            except OSError:
                return False

        return all_repaired
