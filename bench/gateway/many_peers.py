#!/usr/bin/env python3
"""One gateway exchanges small batches with many peers, a few of them far busier than the rest, and is then killed.

    bench/gateway/many_peers.py --peers 1000 --batches-per-second 20000
    bench/gateway/many_peers.py --peers 299 --idle 30

It prints the hub's processor time for each batch, its memory, and how soon after its new start sessions have receipts.
With --idle, it prints what the whole mesh costs with no batches instead.
"""

import argparse
import json
import os
import random
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "mesh"))
from fixture import PROGRAM, Workload  # noqa: E402

UPLINKS, REGIONS, RELAYS_OF_A_PEER = 4, 8, 3
BATCH_BYTES = 3000
WARM_MS, KILL_MS, START_MS, END_MS = 3000, 11_000, 11_500, 17_000
BUSY_BATCHES_PER_SECOND = 10
# Places in the lab's record.
SUBMISSIONS, BATCH, RECEIPT_MS = 4, 0, 3
NEVER_MS = 1e18

Rates = dict[tuple[str, str], float]
Trace = list[tuple[int, str, str, int]]


def make_rates(peers: int, batches_per_second: float) -> Rates:
    total = 2 * sum(1 / rank for rank in range(1, peers + 1))
    return {session: batches_per_second / rank / total for rank in range(1, peers + 1)
            for session in (("hub", f"peer-{rank}"), (f"peer-{rank}", "hub"))}


def make_network(peers: int, rates: Rates) -> Workload:
    workload = Workload(nodes=[("hub", "site", "", "home", 100_000)])
    for carrier in range(UPLINKS):
        workload.nodes.append((f"home-{carrier}", "relay", f"carrier{carrier}", "home", 100_000))
        workload.connect("hub", f"home-{carrier}", 0.004, 10_000, 0.5)
        for region in range(REGIONS):
            workload.nodes.append((f"far{region}-{carrier}", "relay", f"carrier{carrier}", f"far{region}", 100_000))
            workload.connect(f"home-{carrier}", f"far{region}-{carrier}", 0.02, 10_000, 5 + 5 * region)
    for rank in range(1, peers + 1):
        place = f"far{rank % REGIONS}"
        workload.nodes.append((f"peer-{rank}", "site", "", place, 100_000))
        for carrier in random.Random(rank).sample(range(UPLINKS), RELAYS_OF_A_PEER):
            workload.connect(f"peer-{rank}", f"{place}-{carrier}", 0.004, 1000, 0.5)
    workload.sessions = [(*session, round(rate * BATCH_BYTES * 8 / 1e6, 4), 1) for session, rate in rates.items()]
    return workload


def make_trace(rates: Rates, seed: int) -> Trace:
    """Every session also has a batch that falls due while the hub is down."""
    chance = random.Random(seed)
    sessions = chance.choices(list(rates), list(rates.values()), k=round(sum(rates.values()) * END_MS / 1000))
    times = [(chance.randrange(END_MS), session) for session in sessions]
    times += [(chance.randrange(KILL_MS + 100, START_MS), session) for session in rates]
    return sorted((at_ms, sender, receiver, BATCH_BYTES) for at_ms, (sender, receiver) in times)


def cpu_seconds(task: Path) -> float:
    fields = (task / "stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def watch_hub(run: Path, batches_per_second: float) -> None:
    pid = json.loads((run / "lab.json").read_text())["nodes"]["hub"]["pid"]
    tasks = Path(f"/proc/{pid}"), Path(f"/proc/{pid}/task/{pid}")
    time.sleep(WARM_MS / 1000)
    before = [cpu_seconds(task) for task in tasks]
    seconds = (KILL_MS - WARM_MS) / 1000
    time.sleep(seconds)
    whole, loop = ((cpu_seconds(task) - earlier) / seconds for task, earlier in zip(tasks, before))
    peak_kib = int(re.findall(r"VmHWM:\s*(\d+)", (tasks[0] / "status").read_text())[0])
    print(f"The hub: {whole / batches_per_second * 1e6:.0f} us a batch, {whole:.2f} cores of which its loop {loop:.2f},"
          f" {peak_kib * 1024 / 1e6:.0f} MB at most", flush=True)


def print_receipts(rates: Rates, trace: Trace, submissions: list[Any]) -> None:
    resumed = dict.fromkeys(rates, float("inf"))
    waits = []
    for submission in submissions:
        due_ms, sender, receiver, _ = trace[submission[BATCH]]
        receipt_ms = submission[RECEIPT_MS] if submission[RECEIPT_MS] < NEVER_MS else float("inf")
        if due_ms > KILL_MS:
            resumed[sender, receiver] = min(resumed[sender, receiver], receipt_ms - START_MS)
        elif due_ms < KILL_MS - WARM_MS:
            waits.append(receipt_ms - due_ms)
    busy = [ms for session, ms in resumed.items() if rates[session] >= BUSY_BATCHES_PER_SECOND]
    print(f"Before the kill: p99 {sorted(waits)[len(waits) * 99 // 100]:.0f} ms")
    print(f"After the start: receipts for its {len(busy)} busy sessions in {max(busy, default=0):.0f} ms,"
          f" and for all {len(resumed)} in {max(resumed.values()):.0f} ms")
    for end, direction in enumerate(("from", "to")):
        times = sorted(ms for session, ms in resumed.items() if session[end] == "hub")
        first, half, most = (times[len(times) * percent // 100] for percent in (0, 50, 90))
        print(f"  {direction} the hub: the first in {first:.0f} ms, half in {half:.0f}, 90% in {most:.0f},"
              f" the last in {times[-1]:.0f}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--peers", type=int, default=1000)
    parser.add_argument("--batches-per-second", type=float, default=20_000, help="in and out together")
    parser.add_argument("--idle", type=float, metavar="SECONDS")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--dir", default="/dev/shm", help="where the gateways store batches")
    options, for_the_lab = parser.parse_known_args()

    rates = make_rates(options.peers, options.batches_per_second)
    workload = make_network(options.peers, rates)
    if options.idle:
        trace = [(0, sender, receiver, BATCH_BYTES) for sender, receiver in rates]
        for_the_lab += ["--idle", str(options.idle)]
    else:
        trace = make_trace(rates, options.seed)
        workload.faults = [(KILL_MS, "kill", "hub", ""), (START_MS, "start", "hub", "")]
    workload.trace = list(trace)

    with tempfile.TemporaryDirectory(dir=options.dir) as scratch:
        folder, run, record, report = (Path(scratch, name) for name in ("workload", "run", "record", "report"))
        words = [PROGRAM, "lab", "run", workload.write(folder), "--dir", run, "--record", record, "--report", report]
        with subprocess.Popen([*map(str, words), *for_the_lab], stderr=subprocess.PIPE, text=True) as lab:
            for line in lab.stderr or ():
                sys.stderr.write(line)
                if "event=mesh_ready" in line and not options.idle:
                    watch_hub(run, options.batches_per_second)
        if not report.exists():
            return lab.returncode
        if options.idle:
            idle = json.loads(report.read_text())["idle"]
            print(f"Idle: {idle['bytes'] / idle['seconds'] * 86_400 / 1e9:.1f} GB a day, {idle['cores']:.2f} cores")
        else:
            print_receipts(rates, trace, json.loads(record.read_text())["body"][SUBMISSIONS])
    return lab.returncode


if __name__ == "__main__":
    sys.exit(main())
