"""Faults of a group's members and of etcd, within what docs/contributors/replication.md says that a group survives."""

import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

from faults import OUTAGES, UNDO, Faults, replace_folder
from gateways import Process
from group_views import has_caught_up, is_whole, troubles_of, view_of
from record import ETCD, Fault, Session
from timing import GRACE_S

SINGLE = (*OUTAGES, "wipe", "rollback")
COMPOUND = ("mid-upload", "old-term", "blackout", "storm", "both-banks", "etcd-kill", "etcd-wipe", "etcd-rollback")
STORM_FAULTS_EACH = 4
# Time enough for etcd to start, and for a member that means to take over to do so.
TAKEOVER_S = 4


def has_stopped(thread: Path) -> bool:
    try:
        return "\nState:\tT" in (thread / "status").read_text()
    except OSError:
        return True


def shard_with(peer: str, asked: Process) -> Any:
    return next(each for each in view_of(asked)["shards"] if peer in each["peers"])


@dataclass
class Holders:
    """The members of one bank, by their part in the shard of one of its sessions."""

    bank: str
    session: Session
    owner: Process
    second: Process
    rest: list[Process]

    @property
    def members(self) -> list[Process]:
        return [self.owner, self.second, *self.rest]


class GroupFaults(Faults):
    """One episode at a time, each once every shard has three copies. Maps change and single relays fail meanwhile."""

    KINDS: tuple[str, ...] = SINGLE + COMPOUND

    def tasks(self) -> list[Callable[[], None]]:
        return [self._play, self._change_maps, *self._relay_tasks(at_once=1, gap_s=3)]

    @cached_property
    def _chance(self) -> random.Random:
        return random.Random(f"{self._seed} members")

    def _play(self) -> None:
        with self._one_episode:
            self._await_three_copies("the start")
            self._take_backups()
            self._await_three_copies("the first backups")
        for kind in self._deal(self._kinds, self._chance, 0.3):
            # The judge times only a fault that comes alone.
            time.sleep(GRACE_S if kind in SINGLE or kind.startswith(ETCD) else 0)
            with self._one_episode, ThreadPoolExecutor(2 * len(self._clients)) as pool:
                holders = self._holders(self._chance.choice(self._banks))
                self._episode(kind, holders, pool)
                pool.shutdown()
                self._await_three_copies(f"{kind} at {holders.bank}")
            self._not_yet_seen.discard(kind)

    @contextmanager
    def _alone_with(self, node: str) -> Iterator[None]:
        """A member's restart is an episode too."""
        if self._nodes[node]["role"] != "gateway":
            with super()._alone_with(node):
                yield
            return
        with self._one_episode:
            yield
            self._await_three_copies(f"the restart of {node}")

    def _episode(self, kind: str, holders: Holders, pool: ThreadPoolExecutor) -> None:
        match kind.split("-"):
            case ["mid", "upload"]:
                self._phases.until(lambda: self._mid_upload(holders.session, pool), "an owner was cut off")
            case ["old", "term"]:
                self._old_term(self._holders(holders.session.sender, holders.session))
            case ["blackout"]:
                self._blackout(holders)
            case ["storm"]:
                self._storm(holders)
            case ["both", "banks"]:
                self._both_banks(holders)
            case ["etcd", action]:
                self._without_etcd(action, holders, pool)
            case _:
                self._single(kind, holders, pool)

    def _take_backups(self) -> None:
        """Each node's first backup is a snapshot of its volume, as it would be after a crash."""
        time.sleep(1)
        for node in [ETCD, *(member.name for members in self._gateways.originals.values() for member in members)]:
            with self._under("pause", node):
                # A thread first ends the call that it is in.
                threads = Path(f"/proc/{self._lab.nodes()[node]['pid']}/task")
                self._phases.until(lambda: all(map(has_stopped, threads.iterdir())), f"{node} had stopped")
                self._back_up(node)

    def _single(self, action: str, holders: Holders, pool: ThreadPoolExecutor) -> None:
        victim = self._victim(holders)
        with self._failed(action, victim.name):
            probes = [pool.submit(self._deliver_around, session, victim) for session in self._clients]
            # Some members are back before anyone has taken over.
            if self._chance.random() < 0.3:
                time.sleep(self._chance.uniform(0, 1))
            else:
                [probe.result() for probe in probes]
                time.sleep(self._chance.uniform(0, 1.5))

    def _mid_upload(self, session: Session, pool: ThreadPoolExecutor) -> bool:
        """An upload that the owner has begun to take ends just after that owner is cut off.

        False if the shard changed hands before the cut, as it may to even the load."""
        self._await_three_copies("a change of owner")
        owner, is_cut = self._holders(session.sender, session).owner, threading.Event()
        before = shard_with(session.receiver, owner)
        upload = pool.submit(self._clients[session].deliver_through, owner, is_cut.wait)
        time.sleep(0.2)
        with ExitStack() as stack:
            stack.callback(is_cut.set)
            stack.enter_context(self._failed("cut", owner.name))
            is_cut.set()
            after = shard_with(session.receiver, owner)
            self._deliver_around(session, owner)
        upload.result()
        return (after["term"], f"{session.sender}.{after['owner']}") == (before["term"], owner.name)

    def _old_term(self, holders: Holders) -> None:
        """A holder that missed a term is the only member that seems able to take over, and must not.

        The peer would make good whatever it had been sent, so it is cut off before the last batches are accepted."""
        session, stale = holders.session, self._chance.choice((holders.owner, holders.second))
        current = [member for member in holders.members if member != stale]
        with ExitStack() as last, ExitStack() as no_peer, ExitStack() as no_etcd:
            with ExitStack() as dead, self._failed("cut", stale.name):
                self._deliver_around(session, stale)
                for member in self._gateways.originals[session.receiver]:
                    no_peer.enter_context(self._failed("cut", member.name))
                last.enter_context(self._clients[session].unattended(self._chance.choice(current)))
                no_etcd.enter_context(self._failed("kill", ETCD))
                for member in current:
                    dead.enter_context(self._failed("kill", member.name))
            self._phases.until(lambda: all(has_caught_up(view_of(member)) for member in holders.members),
                               f"the members of {holders.bank} heard from each other")
            with self._failed("kill", self._chance.choice(current).name):
                no_etcd.close()
                time.sleep(TAKEOVER_S)

    def _blackout(self, holders: Holders) -> None:
        """Every member dies, and one of them may return with an old or empty disk."""
        first, *rest = self._chance.sample(holders.members, len(holders.members))
        with ExitStack() as stack:
            stack.enter_context(self._failed(self._chance.choice(("kill", "wipe", "rollback")), first.name))
            for member in rest:
                stack.enter_context(self._failed("kill", member.name))

    def _storm(self, holders: Holders) -> None:
        """All members fail again and again, each in its own time. One of them also loses its disk."""
        loser = self._victim(holders)

        def batter(member: Process, chance: random.Random) -> None:
            for _ in range(STORM_FAULTS_EACH):
                time.sleep(chance.uniform(0, 1.5))
                with self._failed(chance.choice(SINGLE if member == loser else OUTAGES), member.name):
                    time.sleep(chance.uniform(0, 1.2))

        with ThreadPoolExecutor(len(holders.members)) as pool:
            list(pool.map(batter, holders.members, [random.Random(self._chance.random()) for _ in holders.members]))

    def _both_banks(self, holders: Holders) -> None:
        """Both ends of a session lose their owner's disk, which lone gateways are not promised to survive."""
        owners = [self._holders(bank, holders.session).owner
                  for bank in (holders.session.sender, holders.session.receiver)]
        with self._failed("wipe", owners[0].name), self._failed("wipe", owners[1].name):
            time.sleep(self._chance.uniform(0, 2))

    def _without_etcd(self, action: str, holders: Holders, pool: ThreadPoolExecutor) -> None:
        """The group serves without etcd. A member then fails too, and is replaced once etcd is back."""
        with ExitStack() as member_is_down:
            with self._failed(action, ETCD):
                list(pool.map(self._deliver_around, self._clients))
                victim = self._victim(holders)
                member_is_down.enter_context(self._failed(self._chance.choice(SINGLE), victim.name))
                time.sleep(self._chance.uniform(0, 1.5))
            self._deliver_around(holders.session, victim)

    def _victim(self, holders: Holders) -> Process:
        return self._chance.choice([holders.owner] * 3 + [holders.second, *holders.members])

    def _deliver_around(self, session: Session, victim: Process | None = None) -> None:
        others = [member for member in self._gateways.originals[session.sender] if member != victim]
        self._clients[session].deliver_through(random.choice(others))

    @contextmanager
    def _failed(self, action: str, node: str) -> Iterator[Fault]:
        with self._recorded(action, node) as fault:
            self._apply("kill" if action == "rollback" else action, node)
            fault.applied = time.monotonic()
            yield fault
            if action not in ("pause", "cut"):
                self._await_death(node)
            if action == "rollback":
                replace_folder(self._data_dir(node), self._chance.choice(self._backups[node]))
            elif action in ("kill", "stop"):
                self._back_up(node)
            self._lab.fault(UNDO.get(action, "start"), node)

    def _holders(self, bank: str, session: Session | None = None) -> Holders:
        session = session or self._chance.choice([each for each in self._clients
                                                  if bank in (each.sender, each.receiver)])
        peer = session.receiver if bank == session.sender else session.sender
        members = {member.name: member for member in self._gateways.originals[bank]}
        shard = shard_with(peer, self._gateways.originals[bank][0])
        owner, second = (members.pop(f"{bank}.{shard[part]}") for part in ("owner", "second"))
        return Holders(bank, session, owner, second, list(members.values()))

    def _await_three_copies(self, since: str) -> None:
        groups = self._gateways.originals.values()
        try:
            self._phases.until(lambda: all(map(is_whole, groups)), f"every shard had three copies after {since}")
        except AssertionError as error:
            raise AssertionError("\n".join([str(error), *(troubles_of(one) for group in groups for one in group)]))
