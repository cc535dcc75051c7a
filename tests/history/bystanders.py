"""What one member's failure, or a planned change, costs the sessions of other members and the paid links."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from itertools import permutations

from changing_group import ChangingGroupFaults
from clients import BALLAST, BALLAST_BYTES
from fixture import Workload
from group_faults import SINGLE, Holders
from map_changes import HARMLESS
from record import Refill
from timing import GRACE_S

HUB, SPOKES, RELAYS = "hub", ("east", "south", "west"), 4
CALM_S = 4


def hub_network(spokes: tuple[str, ...] = SPOKES) -> Workload:
    """The hub has as many peers as members, so each member owns some of its sessions."""
    network = Workload(nodes=[(bank, "site", "", bank, 100_000) for bank in (HUB, *spokes)])
    network.sessions = [(*ends, 100, 1) for spoke in spokes for ends in permutations((HUB, spoke))]
    for number in range(1, RELAYS + 1):
        network.nodes.append((f"r{number}", "relay", f"carrier{number}", "between", 100_000))
        for bank in (HUB, *spokes):
            network.connect(bank, f"r{number}", latency_ms=5)
    return network


class BystanderFaults(ChangingGroupFaults):
    """Nothing else goes wrong meanwhile. Each session holds one large batch that is not collected."""

    KINDS = (*SINGLE, "replace", *HARMLESS)

    def tasks(self) -> list[Callable[[], None]]:
        return [self._play]

    def _episode(self, kind: str, holders: Holders, pool: ThreadPoolExecutor) -> None:
        calm_rate = self._calm_rate
        busiest = max(self._banks, key=lambda bank: sum(bank in (s.sender, s.receiver) for s in self._clients))
        holders = self._holders(busiest)
        if kind in HARMLESS:
            time.sleep(GRACE_S)
            self._change_map(kind, self._chance)
        elif kind not in SINGLE:
            super()._episode(kind, holders, pool)
        else:
            victim = holders.owner
            spared = [session.name for session in self._clients if busiest not in (session.sender, session.receiver)
                      or self._holders(busiest, session).owner != victim]
            paid, since = self._paid_bytes(), time.monotonic()
            with self._failed(kind, victim.name) as fault:
                fault.spared = spared
                time.sleep(GRACE_S)
            self._await_three_copies(f"{kind} of {victim.name}")
            time.sleep(GRACE_S)
            more = self._paid_bytes() - paid - calm_rate * (time.monotonic() - since)
            self._recorder.add(Refill(victim.name, since, more / BALLAST_BYTES))

    @cached_property
    def _calm_rate(self) -> float:
        """In bytes a second. The first call also lays the ballast."""
        with self._recorded("ballast", "clients"):
            for clients in self._clients.values():
                clients.deliver_one(BALLAST)
        time.sleep(GRACE_S)
        paid, since = self._paid_bytes(), time.monotonic()
        time.sleep(CALM_S)
        return (self._paid_bytes() - paid) / (time.monotonic() - since)

    def _paid_bytes(self) -> int:
        return int(self._lab.meters()["total"]["bytes_on_the_wire"])
