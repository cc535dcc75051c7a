#!/usr/bin/env python3
"""Checks on small random maps, with real processes, that no stop that `may-stop` allowed brings a refusal.

Some relays die, drop or rewrite, while the mesh is idle or busy. Then the relays that `may-stop` offers are stopped.
If batches are refused, and are taken again once those relays are back, the stop was to blame.

    tests/mesh/random_stops.py FIRST_SEED COUNT [--jobs N]
"""

import argparse
import os
import random
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import combinations_with_replacement
from pathlib import Path

from fixture import Lab, Workload, eventually, relaymesh
from random_maps import Map

NOT_KNOWN = 2
#: A refusal for relays that have stopped or drop takes about 3 s.
WATCHED_S = 10
#: A busy machine can bring a `503` for a moment.
LASTING_S = 5
FALSE_YES = "false yes"


@dataclass
class Plot:
    z: int
    unit: str
    links: list[tuple[str, str]]
    carriers: dict[str, str]
    faults: dict[str, str]
    is_busy: bool

    @staticmethod
    def draw(chance: random.Random) -> "Plot":
        """Most maps have so many routes that any answer is safe. So in most plots one stop could break the cut."""
        is_tight = chance.random() < 0.85
        while True:
            drawn = Map.draw(chance)
            z, unit = chance.choice((drawn.z, drawn.z, drawn.z, drawn.z - 1)), chance.choice(("relay", "carrier"))
            carriers = {relay: f"c{chance.randrange(5)}" for relay in drawn.relays}
            victims = chance.sample(drawn.relays, chance.choice((0, 1, 1, 1, 1, 2)))
            faults = {relay: chance.choice(("kill", "kill", "kill", "drop", "drop", "flip")) for relay in victims}
            plot = Plot(z, unit, drawn.links, carriers, faults, chance.random() < 0.5)
            if plot.survives(z, set()) and not (is_tight and plot.survives(z + 1, set(victims))):
                return plot

    def survives(self, failures: int, out: set[str]) -> bool:
        unit_of = self.carriers if self.unit == "carrier" else {relay: relay for relay in self.carriers}
        network = Map(self.z, self.links, list(unit_of))
        return all("b" in network.reached(out | {relay for relay in unit_of if unit_of[relay] in lost})
                   for lost in combinations_with_replacement(sorted(set(unit_of.values())), failures))

    def workload(self, chance: random.Random) -> Workload:
        network = Workload(nodes=[(bank, "site", "", bank, 1000) for bank in "ab"])
        network.sessions = [("a", "b", 1, self.z, self.unit)]
        network.nodes += [(relay, "relay", carrier, f"city-{relay}", 1000) for relay, carrier in self.carriers.items()]
        for link in self.links:
            network.connect(*link, chance.randint(1, 4) / 100, 100, chance.choice((1, 5, 20)))
        return network


def is_refused_within(lab: Lab, seconds: float) -> bool:
    """Offers batches meanwhile."""
    ends = time.monotonic() + seconds
    taken_at = time.monotonic()
    while time.monotonic() < ends:
        status = lab.gateway("a").put("b", os.urandom(8).hex(), os.urandom(3000), wait=0).status
        if status in (200, 202):
            taken_at = time.monotonic()
        if status == 422 or time.monotonic() - taken_at > LASTING_S:
            return True
        time.sleep(0.3)
    return False


def offered(lab: Lab, most: int, relays: list[str]) -> list[str]:
    answers = []

    def is_known() -> bool:
        url = lab.gateway("coordinator").url
        answers.append(relaymesh("may-stop", "--coordinator", url, "--max", most, *relays, check=False))
        return answers[-1].returncode != NOT_KNOWN

    eventually(is_known, "the answer was known", 0.5)
    return answers[-1].stdout.split()


def act(lab: Lab, plot: Plot, chance: random.Random) -> tuple[str, list[str]]:
    """Returns the outcome, and the relays that were stopped."""
    lab.gateway("a").send("b", "first", b"")
    relays = list(plot.carriers)
    offered(lab, 1, relays)
    for relay, fault in plot.faults.items():
        lab.fault(*((fault, relay) if fault == "kill" else ("misbehave", relay, fault)))
    if plot.is_busy and is_refused_within(lab, chance.choice((1, 4, 8))):
        return "refused before", []
    sound = [relay for relay in chance.sample(relays, len(relays)) if relay not in plot.faults]
    wave = offered(lab, chance.choice((1, 1, 2, 9)), sound)
    if not wave:
        return "no", []
    for relay in wave:
        os.kill(lab.nodes()[relay]["pid"], signal.SIGTERM)
    eventually(lambda: not any(lab.nodes()[relay]["running"] for relay in wave), "the wave stopped", 0.2)
    if not is_refused_within(lab, WATCHED_S):
        return "true yes", wave
    for relay in wave:
        lab.fault("start", relay)
    for _ in range(5):
        time.sleep(2)
        if not is_refused_within(lab, LASTING_S + 1):
            return FALSE_YES, wave
    return "refused without the stop too", wave


def play(seed: int) -> str:
    """The logs of a run that fails are kept."""
    chance = random.Random(seed)
    plot = Plot.draw(chance)
    folder = Path(tempfile.mkdtemp(prefix=f"relaymesh-stop-{seed}-"))
    lab = Lab(folder / "run")
    relaymesh("lab", "up", plot.workload(chance).write(folder / "network"), "--dir", lab.dir)
    try:
        outcome, wave = act(lab, plot, chance)
    finally:
        lab.down()
    print(f"seed {seed}: {outcome}", *([wave, plot, folder] if outcome == FALSE_YES else []), flush=True)
    if outcome != FALSE_YES:
        shutil.rmtree(folder)
    return outcome


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("first", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    with ThreadPoolExecutor(args.jobs) as threads:
        outcomes = Counter(threads.map(play, range(args.first, args.first + args.count)))
    print(dict(outcomes))
    return 1 if outcomes[FALSE_YES] else 0


if __name__ == "__main__":
    sys.exit(main())
