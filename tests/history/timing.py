"""How long a session's clients waited."""

import bisect
import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import accumulate

from history import History
from record import ETCD, Bank, Exchange, Fault

# How long after a fault a session may still be infeasible, as for `lab run` in docs/contributors/lab.md.
GRACE_S = 2


@dataclass
class Wait:
    """From a batch's first request to its first receipt."""

    put: Exchange
    end: float

    @property
    def seconds(self) -> float:
        return self.end - self.put.start


def waits_in(history: History) -> list[Wait]:
    """In the order of their starts."""
    receipts = {label.id: e.end for e, label in reversed(list(history.about_batches())) if e.status == 200}
    return sorted((Wait(min(history.puts[batch_id], key=lambda put: put.start), end)
                   for batch_id, end in receipts.items() if history.puts[batch_id]), key=lambda wait: wait.put.start)


def p99(waits: list[Wait]) -> float:
    return sorted(wait.seconds for wait in waits)[len(waits) * 99 // 100] if waits else 0


class Progress:
    """When the session next gave a receipt for a batch that was sent after some moment."""

    def __init__(self, history: History) -> None:
        waits = waits_in(history)
        self._starts = [wait.put.start for wait in waits]
        self._soonest = list(accumulate((wait.end for wait in reversed(waits)), min, initial=math.inf))[::-1]

    def resumed(self, after: float) -> float:
        return self._soonest[bisect.bisect_right(self._starts, after)]

    def longest_wait(self, start: float, end: float) -> float:
        moments = [start, *(moment for moment in self._starts if start < moment < end)]
        return max(self.resumed(moment) - moment for moment in moments)

    def outages(self, least_s: float) -> Iterator[tuple[float, float]]:
        """The start and the length of each longer time with no such receipt."""
        over_at = -math.inf
        for moment in self._starts[:-1]:
            if moment >= over_at and least_s < self.resumed(moment) - moment < math.inf:
                over_at = self.resumed(moment)
                yield moment, over_at - moment


def _is_alone(history: History, fault: Fault, until: float) -> bool:
    """Whether nothing else was amiss but z relays, until then and in the grace before. A site fails as one."""
    others = {other.target for other in history.faults(fault.start - GRACE_S, until)
              if other is not fault and (fault.applied is None or other.applied != fault.applied)}
    if not history.routes:
        return not others
    return others <= set(history.routes.links) - {history.session.sender} and len(others) <= history.routes.z


def _banks_of(history: History) -> list[Bank]:
    return [history.bank(history.session.sender), history.bank(history.session.receiver)]


def resumptions(history: History) -> Iterator[tuple[Fault, float, Bank]]:
    """Each fault on one member or on etcd that came alone, with the wait for a receipt for a batch sent after it."""
    progress = Progress(history)
    for bank in _banks_of(history):
        for fault in history.faults(-math.inf, math.inf):
            if fault.applied is not None and fault.target in ([*bank.members, ETCD] if bank.members else []):
                resumed = progress.resumed(fault.applied)
                if _is_alone(history, fault, min(resumed, fault.applied + bank.resume_s)):
                    yield fault, resumed - fault.applied, bank


def pauses(history: History) -> Iterator[tuple[Fault, float, Bank]]:
    """Each planned change that came alone, with the longest wait for a new receipt at any time during it."""
    progress, bank = Progress(history), history.bank(history.session.sender)
    for change in history.changes:
        if _is_alone(history, change, min(progress.resumed(change.end), change.end + bank.resume_s)):
            yield change, progress.longest_wait(change.start, change.end), bank


def calm_waits(history: History) -> list[Wait]:
    troubles = history.faults(-math.inf, math.inf) + history.changes
    return [wait for wait in waits_in(history)
            if not any(each.start < wait.end and wait.put.start < each.end + GRACE_S for each in troubles)]


def spared_waits(history: History) -> Iterator[tuple[Fault, list[Wait]]]:
    """Each fault on a member that owned neither end of the session, with what the other members' clients waited."""
    waits = waits_in(history)
    for fault in history.faults(-math.inf, math.inf):
        if history.session.name in fault.spared:
            yield fault, [wait for wait in waits if wait.put.process != fault.target
                          and fault.start < wait.end and wait.put.start < fault.end + GRACE_S]
