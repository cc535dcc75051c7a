#!/usr/bin/env python3
"""Judges the answers to new batches on small random maps, with real processes.

On each map a bank offers five batches a second with no wait, through four phases: an attacker that moves among z
relays, the same with any number of others starved, lasting failures, and the repair. The judge is a search of its own.

    tests/mesh/random_maps.py FIRST_SEED COUNT [--jobs N] [--unstarved]
"""

import argparse
import math
import os
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cache
from itertools import combinations, count, repeat
from pathlib import Path

from fixture import Lab, Workload, eventually, relaymesh

# From docs/contributors/failures.md.
TO_NOTICE_S = 3
TO_RECOVER_S = 2
LONGEST_STALL_S = 10
TO_REFUSE_S = TO_NOTICE_S + LONGEST_STALL_S
TO_REFUSE_IF_CONGESTED_S = TO_REFUSE_S + 10

LONGEST_GAP_S = 8
ATTACKS = ("flip", "forge", "drop", "selective-drop", "delay", "lie", "replay", "rumour")
UNDOING = {"kill": "start", "pause": "resume", "cut": "heal", "drop": "behave"}


@dataclass
class Map:
    z: int
    links: list[tuple[str, str]]
    relays: list[str]

    @staticmethod
    def draw(chance: random.Random) -> "Map":
        while True:
            relays = [f"r{number}" for number in range(chance.randint(4, 9))]
            density = chance.uniform(0.2, 0.5)
            pairs = [(one, other) for one, other in combinations(["a", "b", *relays], 2) if other != "b"]
            drawn = Map(chance.choice((1, 1, 2)), [pair for pair in pairs if chance.random() < density], relays)
            if drawn.meets_cut_condition(set()) and drawn.reached(set()) >= set(relays):
                return drawn

    def reached(self, out: set[str]) -> set[str]:
        found = {"a"}
        for _ in range(len(self.relays) + 1):
            found |= {end for link in self.links if set(link) & found - {"b"} for end in link} - out
        return found

    def meets_cut_condition(self, out: set[str]) -> bool:
        return all("b" in self.reached(out | set(more)) for more in combinations(self.relays, self.z))

    def may_refuse(self, out: set[str]) -> bool:
        return len(out) > self.z and not self.meets_cut_condition(out)

    def must_refuse(self, out: set[str]) -> bool:
        """The session may go on as degraded if z relays, at either end of failed links, explain the break."""
        def working_but_at(few: set[str]) -> list[tuple[str, str]]:
            return [link for link in self.links if not (out & set(link) and few & set(link))]

        return self.may_refuse(out) and ("b" not in self.reached(out) or all(
            Map(self.z, working_but_at(set(few)), self.relays).meets_cut_condition(set())
            for few in combinations(self.relays, self.z)))

    def workload(self, chance: random.Random) -> Workload:
        network = Workload(nodes=[(bank, "site", "", bank, 1000) for bank in "ab"], sessions=[("a", "b", 1, self.z)])
        network.nodes += [(relay, "relay", f"carrier-{relay}", "between", 1000) for relay in self.relays]
        for link in self.links:
            network.connect(*link, chance.randint(1, 4) / 100, 100, chance.choice((1, 5, 20)))
        return network


@dataclass
class Fault:
    action: str
    relay: str
    start: float
    end: float = math.inf
    applied: float = 0  # When it was sure to be in force, if that took time.


@dataclass
class Offer:
    start: float
    end: float
    status: int
    word: str  # The error, or else the session's state.


def judge(network: Map, faults: list[Fault], offers: list[Offer]) -> Iterator[str]:
    @cache
    def must_refuse(out: frozenset[str]) -> bool:
        return network.must_refuse(set(out))

    def out_since(moment: float, offer: Offer) -> frozenset[str]:
        return frozenset(f.relay for f in faults
                         if f.action in UNDOING and max(f.start, f.applied) < moment and f.end > offer.end)

    for offer in offers:
        recent = [fault for fault in faults if fault.start < offer.end and fault.end > offer.start - TO_RECOVER_S]
        if offer.status in (200, 202):
            is_right = offer.word == "peer_down" or not must_refuse(out_since(offer.start - TO_NOTICE_S, offer))
        elif offer.word == "checking_routes":
            was_starved = any(fault.action == "pause" and fault.end < offer.start for fault in faults)
            is_right = network.may_refuse({fault.relay for fault in recent}) and not must_refuse(
                out_since(offer.start - (TO_REFUSE_IF_CONGESTED_S if was_starved else TO_REFUSE_S), offer))
        else:
            grave = [fault for fault in recent if fault.action not in ("pause", "cut")
                     or min(fault.end, offer.end) - fault.start >= LONGEST_STALL_S]
            is_right = offer.word == "infeasible" and any(
                network.may_refuse({f.relay for f in grave if f.start <= last.start < f.end}) for last in grave)
        if not is_right:
            story = ", ".join(f"{f.action} {f.relay} {f.start:.1f} to {f.end:.1f}" for f in recent)
            yield f"{offer.status} {offer.word} at {offer.start:.1f} to {offer.end:.1f} s, with {story}"


class Trial:
    def __init__(self, lab: Lab, network: Map, chance: random.Random) -> None:
        self.faults: list[Fault] = []
        self.offers: list[Offer] = []
        self._lab, self._network, self._chance = lab, network, chance
        self._sender = lab.gateway("a")
        self._began = time.monotonic()
        self._is_over = threading.Event()

    def run(self, starves: bool) -> None:
        self._sender.send("b", "first", b"")
        with ThreadPoolExecutor(1 + len(self._network.relays)) as threads:
            bank = threads.submit(self._offer)
            try:
                self._attack(self._network.relays, self._now() + 5)
                if starves:
                    self._attack_and_starve(threads, self._now() + 2 * LONGEST_GAP_S)
                self._fail_for(TO_REFUSE_IF_CONGESTED_S + 1)
                time.sleep(TO_RECOVER_S + 1)
            finally:
                self._is_over.set()
            bank.result()
        eventually(lambda: self._sender.session("b")["refusing"] is None, "the session accepted batches")
        accepted = sum(offer.status in (200, 202) for offer in self.offers)
        if (last := self._sender.send("b", "last", b"")["seq"]) != accepted + 2:
            raise AssertionError(f"{accepted} batches were accepted, and {last - 2} delivered")

    def _now(self) -> float:
        return time.monotonic() - self._began

    def _offer(self) -> None:
        for number in count():
            start = self._now()
            answer = self._sender.put("b", str(number), os.urandom(3000), wait=0)
            body = answer.json()
            self.offers.append(Offer(start, self._now(), answer.status, body.get("error", body.get("state", ""))))
            if self._is_over.wait(0.2):
                return

    def _begin(self, action: str, relay: str) -> Fault:
        fault = Fault(action, relay, self._now())
        self.faults.append(fault)
        self._lab.fault(*(("misbehave", relay, action) if action in ATTACKS else (action, relay)))
        fault.applied = self._now()
        return fault

    def _end(self, fault: Fault) -> None:
        # It has surely lasted until now. The time to recover covers the rest.
        fault.end = self._now()
        self._lab.fault(UNDOING.get(fault.action, "behave"), fault.relay)

    def _attack(self, relays: list[str], until: float) -> None:
        while self._now() < until:
            used = self._sender.plan_relays("b")
            targets = sorted(relays, key=lambda relay: (relay not in used, self._chance.random()))[:self._network.z]
            attacks = [self._begin(self._chance.choice(ATTACKS), relay) for relay in targets]
            time.sleep(self._chance.uniform(0.3, 2.5))
            for attack in attacks:
                self._end(attack)

    def _attack_and_starve(self, threads: ThreadPoolExecutor, until: float) -> None:
        relays = self._chance.sample(self._network.relays, len(self._network.relays))
        starved = self._chance.randint(1, len(relays))
        gap = self._chance.choice((1, 3, LONGEST_GAP_S))
        turns = [threads.submit(self._starve, relay, gap, until, random.Random(self._chance.random()))
                 for relay in relays[:starved]]
        self._attack(relays[starved:], until)
        for turn in turns:
            turn.result()

    def _starve(self, relay: str, gap: float, until: float, chance: random.Random) -> None:
        pid = self._lab.nodes()[relay]["pid"]
        while self._now() < until:
            stall = Fault("pause", relay, self._now())
            self.faults.append(stall)
            os.kill(pid, signal.SIGSTOP)
            time.sleep(max(0, min(gap * chance.uniform(0.25, 1), until - stall.start)))
            stall.end = self._now()
            os.kill(pid, signal.SIGCONT)
            time.sleep(chance.choice((0.02, 0.1, 0.5)))

    def _fail_for(self, seconds: float) -> None:
        # Most random failures would leave the cut whole.
        wants_a_break = self._chance.random() < 0.8
        most = min(self._network.z + 2, len(self._network.relays))
        for _ in range(100):
            victims = self._chance.sample(self._network.relays, self._chance.randint(1, most))
            if self._network.must_refuse(set(victims)) == wants_a_break:
                break
        faults = [self._begin(self._chance.choice(list(UNDOING)), relay) for relay in victims]
        time.sleep(seconds)
        for fault in faults:
            self._end(fault)


def play(seed: int, starves: bool) -> tuple[Counter[int], list[str]]:
    """Returns how often each status came, and what was wrong. The logs of a run that fails are kept."""
    chance = random.Random(seed)
    network = Map.draw(chance)
    folder = Path(tempfile.mkdtemp(prefix=f"relaymesh-map-{seed}-"))
    lab = Lab(folder / "run")
    relaymesh("lab", "up", network.workload(chance).write(folder / "network"), "--dir", lab.dir)
    try:
        trial = Trial(lab, network, chance)
        trial.run(starves)
    finally:
        lab.down()
    wrong = list(judge(network, trial.faults, trial.offers))
    if wrong:
        links = " ".join(map("-".join, network.links))
        print(f"seed {seed}, z = {network.z}, {links}, in {folder}: {len(wrong)} wrong", *wrong[:3], sep="\n  ")
    else:
        shutil.rmtree(folder)
    return Counter(offer.status for offer in trial.offers), wrong


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("first", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--unstarved", action="store_true", help="starve no relay, so that a 422 is due 10 s sooner")
    args = parser.parse_args()
    with ThreadPoolExecutor(args.jobs) as threads:
        results = list(threads.map(play, range(args.first, args.first + args.count), repeat(not args.unstarved)))
    statuses: Counter[int] = sum((counted for counted, _ in results), Counter())
    failed = sum(bool(wrong) for _, wrong in results)
    print(f"{failed} of {args.count} maps had a wrong answer. By status: {dict(sorted(statuses.items()))}")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
