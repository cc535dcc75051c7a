"""A group's faults, and beside them the operator's changes to its members and its sessions."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from itertools import count

from faults import OUTAGES, replace_folder
from gateways import Process
from group_faults import GroupFaults, Holders
from group_views import is_whole, view_of
from guests import Guest
from map_changes import ENDINGS
from record import Bank
from timing import GRACE_S

REPLACEMENTS = ("replace", "replace-dead", "replace-in-storm")


def number_of(member: Process) -> int:
    return int(member.name.rpartition(".")[2])


class ChangingGroupFaults(GroupFaults):
    KINDS: tuple[str, ...] = GroupFaults.KINDS + REPLACEMENTS + ENDINGS

    def _episode(self, kind: str, holders: Holders, pool: ThreadPoolExecutor) -> None:
        if kind in ENDINGS:
            self._end_session(kind, holders.session, self._chance)
        elif kind in REPLACEMENTS:
            self._replace(kind, holders)
        else:
            super()._episode(kind, holders, pool)

    def _replace(self, kind: str, holders: Holders) -> None:
        """A new member takes the place of one of the lab's, which then comes back on an empty disk to take its own."""
        bank, leaver = holders.bank, self._victim(holders)
        stayers = [member for member in holders.members if member != leaver]
        troubled = stayers if kind == "replace-in-storm" else []
        number = next(n for n in count(1) if n not in map(number_of, holders.members))
        listing = next(each for each in view_of(leaver)["members"] if each["member"] == number_of(leaver))
        site = f"@{listing['site']}" if listing.get("site") else ""
        guest = Guest(f"{bank}.{number}", self._nodes[leaver.name], number)
        replace_folder(guest.data_dir, None)
        self._guests.append(guest)
        self._recorder.add(Bank(bank, [], [guest.process.name]))
        with guest.running():
            with ExitStack() as absence:
                # A member that starts waits for every other, so one that is dead goes before the new one can count.
                if kind == "replace-dead":
                    absence.enter_context(self._recorded("wipe", leaver.name))
                    self._kill(leaver.name)
                    self._group_command(stayers, "add", f"{number}={guest.group_address}{site}")
                    self._gateways.originals[bank].append(guest.process)
                else:
                    self._add(bank, guest.process, guest.group_address + site, troubled)
                self._remove(bank, leaver, troubled)
            with self._recorded("leave", leaver.name, planned=True):
                self._kill(leaver.name)
                replace_folder(self._data_dir(leaver.name), None)
                # Its old disk must never start again.
                self._backups[leaver.name].clear()
                self._lab.fault("start", leaver.name)
            self._add(bank, leaver, listing["address"] + site, troubled)
            self._remove(bank, guest.process, troubled)
        self._gateways.originals[bank][:] = sorted(self._gateways.originals[bank], key=number_of)
        with self._under("pause", leaver.name):
            self._back_up(leaver.name)

    def _add(self, bank: str, member: Process, address: str, troubled: list[Process]) -> None:
        with self._change("add", bank, member, troubled):
            self._group_command(self._gateways.originals[bank], "add", f"{number_of(member)}={address}")
            self._gateways.originals[bank].append(member)

    def _remove(self, bank: str, member: Process, troubled: list[Process]) -> None:
        with self._change("remove", bank, member, troubled):
            self._gateways.originals[bank].remove(member)
            self._group_command(self._gateways.originals[bank], "remove", number_of(member))

    @contextmanager
    def _change(self, verb: str, bank: str, member: Process, troubled: list[Process]) -> Iterator[None]:
        """Lasts until every member lists the others and no more. One of the troubled fails just after the command."""
        members = self._gateways.originals[bank]

        def lists_just_them(viewer: Process) -> bool:
            return {each["member"] for each in view_of(viewer).get("members", ())} == set(map(number_of, members))

        # The judge could not tell which of two changes a pause was for.
        time.sleep(GRACE_S)
        with self._recorded(f"group-{verb}", member.name, planned=True):
            yield
            if troubled:
                time.sleep(self._chance.uniform(0, 0.5))
                with self._failed(self._chance.choice(OUTAGES), self._chance.choice(troubled).name):
                    time.sleep(self._chance.uniform(0, 1.5))
            self._phases.until(lambda: all(map(lists_just_them, members)) and is_whole(members, verb == "add"),
                               f"the group was whole after `group {verb}` of {member.name}")
