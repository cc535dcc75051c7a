"""Lone gateways become groups while they serve, as docs/banks/groups.md has it."""

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from faults import Faults, replace_folder
from fixture import PROGRAM, Api
from group_views import is_whole, view_of
from guests import Daemon, Guest
from operator_tools import free_port
from record import Bank
from timing import GRACE_S

# For the stores to hold batches in every state.
LONE_S = 4


class FoundingFaults(Faults):
    """The lab has no part for a gateway that changes its kind, so these run as the product's own program."""

    KINDS = ("undisturbed", "killed")

    def tasks(self) -> list[Callable[[], None]]:
        return [self._play, self._change_maps, *self._relay_tasks(at_once=1, gap_s=3)]

    def _play(self) -> None:
        chance = random.Random(f"{self._seed} founding")
        etcd = self._start_etcd()
        founders = {bank: self._take_over(bank) for bank in self._banks}
        time.sleep(LONE_S)
        for bank, kind in zip(chance.sample(self._banks, 2), chance.sample(self.KINDS, 2)):
            self._found(bank, founders[bank], etcd, chance.uniform(0, 0.4) if kind == "killed" else None)
            time.sleep(GRACE_S)
            self._wipe_founder(bank, founders[bank])
            self._not_yet_seen.discard(kind)

    def _start(self, daemon: Daemon) -> Daemon:
        self._guests.append(daemon)
        daemon.start()
        return daemon

    def _start_etcd(self) -> str:
        url, peers = (f"http://127.0.0.1:{free_port()}" for _ in range(2))
        self._start(Daemon("etcd", self._lab.dir / "etcd.log", "etcd", f"--data-dir={self._lab.dir / 'etcd'}",
                           f"--listen-client-urls={url}", f"--advertise-client-urls={url}",
                           f"--listen-peer-urls={peers}"))

        def is_healthy() -> bool:
            with suppress(OSError):
                return Api(url, "").request("GET", "/health").status == 200
            return False

        self._phases.until(is_healthy, "etcd served")
        return url

    def _take_over(self, bank: str) -> Daemon:
        node = self._nodes[bank]
        with self._recorded("kill", bank):
            self._kill(bank)
            founder = self._start(Daemon(bank, Path(node["log"]), PROGRAM, "gateway", node["settings"]))
            self._deliver_each()
        return founder

    def _deliver_each(self) -> None:
        for clients in self._clients.values():
            clients.deliver_one()

    def _found(self, bank: str, founder: Daemon, etcd: str, kill_after_s: float | None) -> None:
        members, address = self._gateways.originals[bank], f"127.0.0.1:{free_port()}"
        with open(self._nodes[bank]["settings"], "a") as settings:
            settings.write(f"\n[group]\nmember = 1\nlisten = '{address}'\netcd = ['{etcd}']\n")
        others = {number: Guest(f"{bank}.{number}", self._nodes[bank], number) for number in (2, 3)}
        self._recorder.add(Bank(bank, [], [f"{bank}.{number}" for number in (1, *others)]))
        create = ["create", f"--member=1={address}", *(f"--member={n}={o.group_address}" for n, o in others.items())]
        if kill_after_s is not None:
            with ThreadPoolExecutor(1) as pool, self._recorded("kill", bank):
                command = pool.submit(self._group_command, members, *create, check=False)
                time.sleep(kill_after_s)
                founder.kill()
                founder.start()
                command.result()
                self._phases.until(lambda: view_of(members[0]), f"{bank} answered")
                if "members" in view_of(members[0]):
                    self._join(bank, list(others.values()))
                self._deliver_each()
        if len(members) == 1:
            time.sleep(GRACE_S)
            with self._recorded("group-create", bank, planned=True):
                self._group_command(members, *create)
                self._join(bank, list(others.values()))

    def _join(self, bank: str, others: list[Guest]) -> None:
        members = self._gateways.originals[bank]
        for other in others:
            self._start(other)
            members.append(other.process)
        self._phases.until(lambda: is_whole(members), f"every shard of {bank} had three copies")

    def _wipe_founder(self, bank: str, founder: Daemon) -> None:
        """What the lone gateway had accepted must by now be on the other members."""
        with self._recorded("wipe", f"{bank}.1") as fault:
            founder.kill()
            fault.applied = time.monotonic()
            replace_folder(self._data_dir(bank), None)
            self._deliver_each()
            founder.start()
        self._phases.until(lambda: is_whole(self._gateways.originals[bank]), f"{bank} was whole again")
