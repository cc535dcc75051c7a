"""Losses that leave a group in sites with no majority, so that its staff must take over. Also slow disks."""

import json
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from fixture import relaymesh
from gateways import Process
from group_faults import Holders
from group_views import view_of
from record import ETCD, Label, Resending, Session
from site_faults import SiteFaults

SLOW_SYNC_MS = range(200, 900)


class TakeoverFaults(SiteFaults):
    KINDS: tuple[str, ...] = ("takeover-lost", "takeover-blackout", "takeover-behind", "slow-disk")

    def _episode(self, kind: str, holders: Holders, pool: ThreadPoolExecutor) -> None:
        if kind == "slow-disk":
            self._slow_disk(holders, pool)
        elif kind == "takeover-behind":
            self._from_behind(self._holders(holders.session.sender, holders.session))
        elif kind.startswith("takeover-"):
            self._from_level(holders, kind == "takeover-blackout", pool)
        else:
            super()._episode(kind, holders, pool)

    def _slow_disk(self, holders: Holders, pool: ThreadPoolExecutor) -> None:
        """A holder's syncs are slow, and another member fails meanwhile."""
        slow = self._chance.choice((holders.owner, holders.second))
        delay = Path(os.environ["SLOW_DISKS"]) / str(self._lab.nodes()[slow.name]["pid"])
        with self._recorded("slow", slow.name):
            delay.write_bytes(bytes(self._chance.choice(SLOW_SYNC_MS)))
            list(pool.map(self._deliver_around, self._clients))
            victim = self._chance.choice([member for member in holders.members if member != slow])
            with self._failed(self._chance.choice(("kill", "pause", "cut")), victim.name):
                self._deliver_around(holders.session, victim)
            delay.unlink()

    def _from_level(self, holders: Holders, all_lose_power: bool, pool: ThreadPoolExecutor) -> None:
        """Both sites confirmed up to the loss, so the judge excuses nothing."""
        survivors, other, witness = self._sites(holders)
        with ExitStack() as lost:
            lost.enter_context(self._failed("kill", witness.name))
            action = self._chance.choice(("kill", "pause", "cut", "wipe", "rollback"))
            lost.enter_context(self._site_failed(action, holders, other[0]))
            lost.enter_context(self._failed("kill", ETCD))
            if all_lose_power:
                with self._site_failed("kill", holders, survivors[0]):
                    pass
            self._take_over(holders, survivors)
            list(pool.map(lambda session: self._clients[session].deliver_through(
                survivors[0] if session.sender == holders.bank else self._gateways.originals[session.sender][0]),
                self._clients))

    def _from_behind(self, holders: Holders) -> None:
        """The site that takes over was itself lost, while the other accepted batches that it could not deliver."""
        survivors, other, witness = self._sites(holders)
        clients = self._clients[holders.session]
        with ExitStack() as last:
            # The judge excuses what it would of a lone gateway with an old disk.
            with ExitStack() as lost, self._recorded("rollback", holders.bank):
                with self._site_failed("cut", holders, survivors[0]), ExitStack() as no_peer:
                    clients.deliver_through(other[0])
                    for member in self._gateways.originals[holders.session.receiver]:
                        no_peer.enter_context(self._failed("cut", member.name))
                    unsent = last.enter_context(clients.unattended(other[0]))
                    lost.enter_context(self._failed("cut", witness.name))
                    action = self._chance.choice(("kill", "cut"))
                    # Members that restart must hear the survivors before they serve, so those return all at once.
                    if action == "cut":
                        lost.enter_context(self._until_rejoined(other, survivors[0]))
                    lost.enter_context(self._site_failed(action, holders, other[0]))
                for member in other if action == "cut" else ():
                    self._await_refusals(member, holders.session, other)
                self._take_over(holders, survivors)
                clients.deliver_through(survivors[0])
            self._await_three_copies(f"a takeover at {holders.bank}")
            # The peer may have taken one just as it was cut off.
            unknown = [label for label in unsent if self._gateways.ask(holders.session, label, 0).status == 404]
            print(f"A takeover left {len(unknown)} of {len(unsent)} batches in doubt.", flush=True)
            owed = {label.id for label in unknown}
            for member in other:
                listed = {batch["id"] for batch in json.loads(self._leftovers(member, "list", "--json"))["in_doubt"]}
                self._resend(member, holders.session, [label for label in unknown if label.id in owed & listed])
                owed -= listed
                self._leftovers(member, "drop", "--all")
            assert not owed, f"{owed} had a 202, and are neither known nor listed as in doubt"

    def _await_refusals(self, member: Process, session: Session, site: list[Process]) -> None:
        """The staff must make sure that it has stopped. Both holders are in its site, so it serves until it notices."""
        def refuses() -> bool:
            heard = [one for one in view_of(member).get("members", ()) if one["answers"]]
            return 0 < len(heard) <= len(site) and self._gateways.list(
                Session(session.receiver, session.sender), 0, member).error == "no_owner"

        self._phases.until(refuses, f"{member.name} turned its clients away")

    @contextmanager
    def _until_rejoined(self, members: list[Process], survivor: Process) -> Iterator[None]:
        """Nothing is promised of a majority that has not heard of the takeover, so the witness returns last."""
        yield
        numbers = {int(member.name.rpartition(".")[2]) for member in members}

        def have_heard() -> bool:
            behind = view_of(survivor).get("left_behind")
            return behind is not None and numbers.isdisjoint(one["member"] for one in behind)

        self._phases.until(have_heard, f"members {numbers} heard of the takeover")

    def _sites(self, holders: Holders) -> tuple[list[Process], list[Process], Process]:
        """The members of the two sites, in any order, and the witness."""
        *members, witness = self._gateways.originals[holders.bank]
        one, other = self._chance.sample([members[0::2], members[1::2]], 2)
        return one, other, witness

    def _take_over(self, holders: Holders, survivors: list[Process]) -> None:
        """It is refused until the survivors hear each other, and none of the rest."""
        asked = self._chance.choice(survivors)
        self._phases.until(lambda: self._ask_to_take_over(holders, survivors, asked)
                           or view_of(asked).get("left_behind"), f"{asked.name} took over")

    def _ask_to_take_over(self, holders: Holders, survivors: list[Process], asked: Process) -> bool:
        stopped = [member.name.rpartition(".")[2] for member in holders.members if member not in survivors]
        return self._group_command([asked], "take-over", "--stopped-member", *stopped, check=False)

    def _resend(self, member: Process, session: Session, labels: list[Label]) -> None:
        if not labels:
            return
        start = time.time()
        self._leftovers(member, "send", session.receiver, *(label.id for label in labels),
                        *(("--channel", session.channel) if session.channel else ()))
        end = time.time()
        for label in labels:
            self._recorder.add(Resending(session, label, start, end))

    def _leftovers(self, member: Process, *words: object) -> str:
        return relaymesh("leftovers", *words, "--data-dir", self._data_dir(member.name), "--gateway", member.api,
                         "--token-file", self._lab.dir / "group.token").stdout
