"""The cut condition, by brute force."""

from itertools import combinations

from record import Fault, Routes

LONGEST_STALL_S = 10


def _connected(routes: Routes, without: set[str]) -> bool:
    reached, frontier = set(), {routes.session.sender}
    while frontier:
        reached |= frontier
        frontier = {end for start in frontier for end in routes.links.get(start, ())} - reached - without
    return routes.session.receiver in reached


def explains_refusal(routes: Routes, faults: list[Fault]) -> bool:
    """Whether more than z relays have faults, and the loss of z more could part the banks."""
    sender = routes.session.sender
    # A sender that is cut off cannot tell that from the loss of all its relays.
    if any((fault.action, fault.target) == ("cut", sender) for fault in faults):
        return True
    relays = set(routes.links) - {sender}
    failing = relays & {fault.target for fault in faults}
    working = relays - failing
    return len(failing) > routes.z and not all(
        _connected(routes, failing | set(lost)) for lost in combinations(working, min(routes.z, len(working))))


def only_stalled(routes: Routes, faults: list[Fault], now: float) -> set[str]:
    """The relays that have only been paused or cut off, and not for long enough to bring a `422`."""
    proved = {fault.target for fault in faults
              if fault.action not in ("pause", "cut") or now - fault.start >= LONGEST_STALL_S}
    return set(routes.links) - proved - {routes.session.sender}
