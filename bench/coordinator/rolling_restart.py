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
#: A no may rest on evidence against the last wave that a gateway has yet to drop, or the coordinator to forget.
NOES_BEFORE_GIVING_UP = 15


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


def roll(lab: Lab, left: list[str], most: int, run: "subprocess.Popen[bytes]") -> int:
    """Returns the number of waves."""
    waves = noes = 0
    while left and noes < NOES_BEFORE_GIVING_UP:
        if run.poll() is not None:
            sys.exit(f"The trace ended with {len(left)} relays left. Give it more --seconds.")
        began = time.monotonic()
        answer = relaymesh("may-stop", "--coordinator", lab.gateway("coordinator").url, "--max", most, *left,
                           check=False)
        if answer.returncode != 0:
            noes += answer.returncode != NOT_KNOWN
            print(answer.stderr if noes == NOES_BEFORE_GIVING_UP else answer.stderr.splitlines()[-1], flush=True)
            time.sleep(2)
            continue
        wave, waves, noes = answer.stdout.splitlines(), waves + 1, 0
        print(f"Wave {waves}: {len(wave)} of {len(left)} relays, chosen in {time.monotonic() - began:.2f} s",
              flush=True)
        restart(lab, wave)
        left = [relay for relay in left if relay not in wave]
    print(f"{waves} waves. {len(left)} relays must wait: {' '.join(left)}", flush=True)
    return waves


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--workload", default="close", help="one of bench/workloads/make.py")
    parser.add_argument("--mbps", default="1000")
    parser.add_argument("--seconds", default="300", help="of the trace, which must outlast the waves")
    parser.add_argument("--carrier", default="alder", help="the one that is dark")
    parser.add_argument("--max", type=int, default=60, help="relays in a wave")
    parser.add_argument("--under", default="/dev/shm", help="where the stores go")
    args, lab_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory(dir=args.under) as scratch:
        workload, report, lab = Path(scratch, "workload"), Path(scratch, "report.json"), Lab(Path(scratch, "run"))
        subprocess.run([sys.executable, ROOT / "bench/workloads/make.py", args.workload, workload, "--mbps", args.mbps,
                        "--seconds", args.seconds], check=True)
        (workload / "faults.csv").write_text(f"at_ms,action,target,arg\n1000,kill,carrier:{args.carrier},\n")
        relays = [row for row in csv.DictReader((workload / "nodes.csv").read_text().splitlines())
                  if row["kind"] == "relay"]
        dark = next(row["id"] for row in relays if row["carrier"] == args.carrier)

        def is_dark() -> bool:
            assert run.poll() is None, "the lab ended"
            with suppress(OSError, KeyError):
                return dark in lab.gateway("coordinator").request("GET", "/v1/overview").json()["nodes"]["down"] and \
                    not lab.nodes()[dark]["running"]
            return False

        with subprocess.Popen([PROGRAM, "lab", "run", workload, "--dir", lab.dir, "--report", report,
                               *lab_options]) as run:
            try:
                while not is_dark():
                    time.sleep(1)
                waves = roll(lab, [row["id"] for row in relays if row["carrier"] != args.carrier], args.max, run)
            except BaseException:
                run.terminate()
                raise
        batches = json.loads(report.read_text())["batches"]
        print(batches)
        sys.exit(run.returncode != 0 or batches["refused"] + batches["retried"] > 0 or waves > MOST_WAVES)


if __name__ == "__main__":
    main()
