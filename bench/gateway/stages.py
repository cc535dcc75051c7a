"""Where an answer's time goes, from the client's times and the syncs that tests/history/slow_disk.cc recorded."""

import re
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path
from statistics import median

from mesh import Mesh

Sync = tuple[float, float, str]


def read_syncs(mesh: Mesh) -> list[Sync]:
    """Files that differ only in their numbers have one name."""
    syncs = []
    for name, node in mesh.gateways().items():
        for line in (mesh.slow_disks / f"{node['pid']}.syncs").read_text().splitlines():
            start, end, path = line.split(" ", 2)
            syncs.append((float(start), float(end), f"{name} {re.sub(r'[0-9][0-9a-f]*', 'N', Path(path).name)}"))
    return sorted(syncs)


def describe_stages(syncs: list[Sync], requests: Sequence[Sequence[float]]) -> list[str]:
    """The syncs that began during most requests, in median milliseconds from the request's start.

    Requests must come one at a time. A sync that is listed need not be one that the answer waited for.
    """
    spans: dict[tuple[str, int], list[tuple[float, float]]] = defaultdict(list)
    for asked, answered in requests:
        seen: Counter[str] = Counter()
        for start, end, what in syncs[bisect_left(syncs, (asked,)):bisect_left(syncs, (answered,))]:
            seen[what] += 1
            spans[what, seen[what]].append((1000 * (start - asked), 1000 * (end - asked)))
    usual = sorted((median(start for start, _ in some), median(end for _, end in some), what)
                   for (what, _), some in spans.items() if 2 * len(some) > len(requests))
    answer_ms = 1000 * median(answered - asked for asked, answered in requests)
    lines, busy_until = [], 0.0
    for start, end, what in [*usual, (answer_ms, answer_ms, "the answer")]:
        gap = f", after {start - busy_until:.1f} with no sync" if start - busy_until >= 0.1 else ""
        lines.append(f"{start:7.1f} to {end:5.1f}  {what}{gap}")
        busy_until = max(busy_until, end)
    return lines
