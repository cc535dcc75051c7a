#!/usr/bin/env python3
"""Restarts every relay that `relaymesh may-stop` allows, in waves, while the close runs and one carrier is dark.

It exits with 1 if a batch was refused or a promise broke, if it took over 20 waves, or if the trace ended first.

Usage: PYTHONPATH=tests/mesh bench/coordinator/rolling_restart.py [--mbps 1000] [OPTIONS OF `lab run`]
"""

import argparse
import csv
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from fixture import PROGRAM, ROOT, Lab, eventually, relaymesh

MOST_WAVES = 20
NOT_KNOWN = 2
#: A no may rest on a failure in the last wave, which the coordinator remembers for 30 s.
NO_IS_FINAL_AFTER_SECONDS = 35
#: To stop and start its relays, and for the next answer to be known. The lab cannot end a trace early, or extend it.
SECONDS_FOR_A_WAVE = 35


def restart(lab: Lab, relays: list[str]) -> None:
    """As `systemctl restart` does, but all stay away until the last has gone."""
    def start(relay: str) -> None:
        def is_ready() -> bool:
            with suppress(OSError):
                return lab.gateway(relay).request("GET", "/readyz").status == 200
            return False

        lab.fault("start", relay)
        eventually(is_ready, f"{relay} was ready", 0.5)

    nodes = lab.nodes()
    for relay in relays:
        os.kill(nodes[relay]["pid"], signal.SIGTERM)
    eventually(lambda: not any(node["running"] and name in relays for name, node in lab.nodes().items()),
               "the wave stopped", 0.2)
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(start, relays))


def roll(lab: Lab, left: list[str], most: int, trace_ends: float) -> int:
    """Returns the number of waves."""
    waves = 0
    first_no = None
    while left:
        began = time.monotonic()
        if began > trace_ends:
            sys.exit(f"The trace ended with {len(left)} relays left. Give it more --seconds.")
        answer = relaymesh("may-stop", "--coordinator", lab.gateway("coordinator").url, "--max", most, *left,
                           check=False)
        answered = time.monotonic()
        if answer.returncode == 0:
            wave, waves, first_no = answer.stdout.splitlines(), waves + 1, None
            restart(lab, wave)
            print(f"Wave {waves}: {len(wave)} of {len(left)} relays, chosen in {answered - began:.2f} s and restarted "
                  f"in {time.monotonic() - answered:.0f} s, at a load of {os.getloadavg()[0]:.0f}", flush=True)
            left = [relay for relay in left if relay not in wave]
            continue
        if answer.returncode != NOT_KNOWN:
            first_no = first_no or began
            if began - first_no > NO_IS_FINAL_AFTER_SECONDS:
                print(answer.stderr)
                break
        print(f"After {answered - began:.2f} s: {answer.stderr.splitlines()[-1]}", flush=True)
        time.sleep(2)
    spare = trace_ends - time.monotonic()
    if spare < 0:
        sys.exit("The trace ended before the last wave did. Give it more --seconds.")
    print(f"{waves} waves, with {spare:.0f} s of the trace left. {len(left)} relays must wait: {' '.join(left)}",
          flush=True)
    return waves


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--workload", default="close", help="one of bench/workloads/make.py")
    parser.add_argument("--mbps", default="1000")
    parser.add_argument("--seconds", type=int, default=MOST_WAVES * SECONDS_FOR_A_WAVE + NO_IS_FINAL_AFTER_SECONDS,
                        help="of the trace, which must outlast the waves")
    parser.add_argument("--carrier", default="alder", help="the one that is dark")
    parser.add_argument("--max", type=int, default=60, help="relays in a wave")
    parser.add_argument("--under", default="/dev/shm", help="where the stores go")
    args, lab_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory(dir=args.under) as scratch:
        workload, report, lab = Path(scratch, "workload"), Path(scratch, "report.json"), Lab(Path(scratch, "run"))
        subprocess.run([sys.executable, ROOT / "bench/workloads/make.py", args.workload, workload, "--mbps", args.mbps,
                        "--seconds", str(args.seconds)], check=True)
        (workload / "faults.csv").write_text(f"at_ms,action,target,arg\n1000,kill,carrier:{args.carrier},\n")
        relays = [row for row in csv.DictReader((workload / "nodes.csv").read_text().splitlines())
                  if row["kind"] == "relay"]
        dark = next(row["id"] for row in relays if row["carrier"] == args.carrier)

        def is_killed() -> bool:
            with suppress(OSError, KeyError):
                return not lab.nodes()[dark]["running"]
            return False

        with subprocess.Popen([PROGRAM, "lab", "run", workload, "--dir", lab.dir, "--report", report,
                               *lab_options]) as run:
            try:
                while not is_killed():
                    assert run.poll() is None, "the lab ended"
                    time.sleep(0.5)
                # The carrier is killed 1 s into the trace.
                trace_ends = time.monotonic() + args.seconds - 2
                waves = roll(lab, [row["id"] for row in relays if row["carrier"] != args.carrier], args.max, trace_ends)
            except BaseException:
                run.terminate()
                raise
        batches = json.loads(report.read_text())["batches"]
        print(batches)
        sys.exit(run.returncode != 0 or batches["refused"] + batches["retried"] > 0 or waves > MOST_WAVES)


if __name__ == "__main__":
    main()
