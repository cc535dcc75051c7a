"""A group in several sites, which fail whole."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

from faults import UNDO, replace_folder
from gateways import Process
from group_faults import SINGLE, GroupFaults, Holders
from group_views import view_of
from timing import GRACE_S

OF_SITES = ("site-kill", "site-pause", "site-cut", "site-wipe", "site-rollback", "site-unsent")


class SiteFaults(GroupFaults):
    KINDS: tuple[str, ...] = (*OF_SITES, *SINGLE, "mid-upload", "blackout", "storm", "etcd-wipe")

    def _episode(self, kind: str, holders: Holders, pool: ThreadPoolExecutor) -> None:
        match kind.split("-"):
            case ["site", "unsent"]:
                self._unsent(self._holders(holders.session.sender, holders.session))
            case ["site", action]:
                self._whole_site(action, holders, pool)
            case _:
                super()._episode(kind, holders, pool)

    def _whole_site(self, action: str, holders: Holders, pool: ThreadPoolExecutor) -> None:
        # The judge times only a fault that comes alone.
        time.sleep(GRACE_S)
        with self._site_failed(action, holders, self._victim(holders)) as lost:
            probes = [pool.submit(clients.deliver_through, self._chance.choice(
                [member for member in self._gateways.originals[session.sender] if member.name not in lost]))
                for session, clients in self._clients.items()]
            [probe.result() for probe in probes]
            time.sleep(self._chance.uniform(0, 1.5))

    def _unsent(self, holders: Holders) -> None:
        """The owner's site loses every disk while batches have only a 202, and no peer can make them good."""
        with ExitStack() as last, ExitStack() as no_peer:
            for member in self._gateways.originals[holders.session.receiver]:
                no_peer.enter_context(self._failed("cut", member.name))
            last.enter_context(self._clients[holders.session].unattended(holders.owner))
            with self._site_failed("wipe", holders, holders.owner):
                time.sleep(self._chance.uniform(0, 1.5))

    @contextmanager
    def _site_failed(self, action: str, holders: Holders, of: Process) -> Iterator[list[str]]:
        sites = {f"{holders.bank}.{each['member']}": each["site"] for each in view_of(of)["members"]}
        target = f"site:{holders.bank}:{sites[of.name]}"
        lost = [name for name, site in sites.items() if site == sites[of.name]]
        with ExitStack() as stack:
            faults = [stack.enter_context(self._recorded(action, name)) for name in lost]
            self._lab.fault("kill" if action == "rollback" else action, target)
            # Faults that were applied at the same moment count as one.
            applied = time.monotonic()
            for fault in faults:
                fault.applied = applied
            yield lost
            for name in lost if action not in ("pause", "cut") else ():
                self._await_death(name)
                if action == "rollback":
                    replace_folder(self._data_dir(name), self._chance.choice(self._backups[name]))
                elif action == "kill":
                    self._back_up(name)
            self._lab.fault(UNDO.get(action, "start"), target)
