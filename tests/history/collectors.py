"""Collectors that overlap on one inbox, and are often silent for longer than their leases last. They judge nothing."""

import random
import time
from collections.abc import Callable

from gateways import Gateways
from record import Session

NAMES = ("first", "second")
TERM_S = 1
STEP_S = 0.15


class Rival:
    """Hands over nothing, and collects only what is collected already, so that the other clients are undisturbed."""

    def __init__(self, gateways: Gateways, session: Session, name: str, chance: random.Random) -> None:
        self._gateways, self._session, self._name, self._chance = gateways, session, name, chance
        self._lease = self._awaited = self._claimed = 0

    def run(self, is_busy: Callable[[], bool], stored: Callable[[], int], collected: Callable[[], int]) -> None:
        while is_busy():
            time.sleep(STEP_S)
            if not self._lease:
                self._take()
                continue
            match self._chance.randrange(12):
                case 0:
                    time.sleep(1.5 * TERM_S)
                    self._collect(collected())
                case 1:
                    self._gateways.lease(self._session, "release", self._name, self._lease, self._claimed)
                    self._lease = 0
                case 2:  # It restarts.
                    self._lease = 0
                case _:
                    self._claim(stored())

    def _take(self) -> None:
        taken = self._gateways.take(self._session, self._name, TERM_S, self._awaited)
        if taken.status == 200:
            self._lease, self._awaited, self._claimed = taken.answer["lease"], 0, 0
        elif taken.error == "leased":
            self._awaited = taken.answer["lease"] or self._awaited

    def _claim(self, through: int) -> None:
        if through and self._gateways.proof(self._session, through).status == 200:
            self._claimed = max(self._claimed, through)
            if self._gateways.lease(self._session, "claim", self._name, self._lease, through).error == "lease_lost":
                self._lease = 0

    def _collect(self, through: int) -> None:
        if through and (chain := self._gateways.proof(self._session, through).answer.get("chain")):
            self._gateways.collect(self._session, through, chain, holder=(self._name, self._lease))
