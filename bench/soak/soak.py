#!/usr/bin/env python3
"""Repeats a workload's trace under churn, through `lab run`, and judges whether memory, descriptors or disk grow.

    bench/soak/soak.py WORKLOAD --dir /var/tmp/soak --seconds 3600

Other options go to `lab run`. It exits with 1 if something grew or a promise broke.
"""

import argparse
import csv
import json
import math
import random
import subprocess
import sys
from itertools import cycle
from pathlib import Path
from typing import Any

from trend import trends_in

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "mesh"))
from fixture import PROGRAM, Row, Workload  # noqa: E402

MISBEHAVIOURS = ("flip", "forge", "replay", "drop", "selective-drop", "delay", "stall", "flood", "lie")
ENDINGS = {"kill": "start", "wipe": "start", "pause": "resume", "cut": "heal", "misbehave": "behave"}
FAULT_MS = 5000
ATTACK_MS = 2000
# A batch that is retried after its name is forgotten is delivered twice, so this must outlast any backlog.
NAME_RETENTION_SECONDS = 300
# By default receipts are kept for years, and the disk is meant to grow.
RECEIPT_RETENTION_SECONDS = 60


def repeat_trace(trace_file: Path, until_ms: int) -> list[Row]:
    with open(trace_file, newline="") as file:
        batches = sorted((float(row["at_ms"]), row["from"], row["to"], row["bytes"]) for row in csv.DictReader(file))
    period_ms = batches[-1][0] + 1
    return [(turn * period_ms + at_ms, *rest) for turn in range(math.ceil(until_ms / period_ms))
            for at_ms, *rest in batches if turn * period_ms + at_ms < until_ms]


def churn(workload: Workload, until_ms: int, every_ms: int, draw: random.Random) -> list[Row]:
    """A restart hides a leak, so half of the relays are never killed."""
    relays = [str(node[0]) for node in workload.nodes if node[1] == "relay"]
    mortal = draw.sample(relays, len(relays) // 2)
    busy_until_ms: dict[str, int] = {}
    faults: list[Row] = []
    for at_ms, (action, ending) in zip(range(every_ms, until_ms - FAULT_MS, every_ms), cycle(ENDINGS.items())):
        free = [relay for relay in (mortal if ending == "start" else relays) if busy_until_ms.get(relay, 0) < at_ms]
        if not free:
            continue
        relay = draw.choice(free)
        busy_until_ms[relay] = at_ms + FAULT_MS
        faults.append((at_ms, action, relay, draw.choice(MISBEHAVIOURS) if action == "misbehave" else ""))
        faults.append((at_ms + FAULT_MS, ending, relay, ""))
    return faults


def pursuit(workload: Workload, until_ms: int) -> list[Row]:
    """An attacker who follows the busiest session's plan, and keeps changing what it does there."""
    sender, receiver, *_ = max(workload.sessions, key=lambda session: float(str(session[2])))
    target = f"thinnest-cut:{sender}>{receiver}"
    attacks = zip(range(ATTACK_MS, until_ms, ATTACK_MS), cycle(MISBEHAVIOURS))
    return [*((at_ms, "misbehave", target, how) for at_ms, how in attacks), (until_ms, "behave", target, "")]


def write_workload(options: argparse.Namespace) -> Path:
    until_ms = options.seconds * 1000
    workload = Workload.network_in(options.workload)
    workload.trace = repeat_trace(options.workload / "trace.csv", until_ms)
    workload.faults = churn(workload, until_ms, options.fault_every_ms, random.Random(options.seed))
    workload.faults += pursuit(workload, until_ms)
    return workload.write(options.dir / "workload")


def judge(report: Any) -> bool:
    trends = trends_in(report["hosts"][0]["resources"])
    print(f"\n{'Mean process':26}{'level':>10}{'growth':>10}")
    for trend in trends:
        verdict = "GROWS" if trend.grows else "flat"
        print(f"{trend.role:13}{trend.measure:13}{trend.level:10.2f}{trend.growth:+10.2f}  {verdict}")
    return bool(report["passed"]) and not any(trend.grows for trend in trends)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
                                     allow_abbrev=False)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--dir", type=Path, required=True, help="for the nodes' data, and report.json")
    parser.add_argument("--seconds", type=int, default=3600)
    parser.add_argument("--fault-every-ms", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=1)
    options, lab_options = parser.parse_known_args()

    report = options.dir / "report.json"
    try:
        report.unlink(missing_ok=True)
        subprocess.run([PROGRAM, "lab", "run", write_workload(options), "--dir", options.dir / "run",
                        "--report", report, "--name-retention", str(NAME_RETENTION_SECONDS),
                        "--receipt-retention", str(RECEIPT_RETENTION_SECONDS), *lab_options])
        passed = report.exists() and judge(json.loads(report.read_text()))
    except (OSError, ValueError) as error:
        sys.exit(f"soak: {error}")
    sys.exit(0 if passed else 1)


if __name__ == "__main__":
    main()
