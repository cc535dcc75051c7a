#!/usr/bin/env python3
"""Runs a workload in the lab, with 1,500-byte packets and 0.1% loss, and prints one line for each run.

Each seed is played by every program in turn. Options that are not listed here go to `lab run`.
"""

import argparse
import json
import random
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

MAKE = Path(__file__).with_name("make.py")
REAL_LINKS = ("--mtu", "1500", "--loss-percent", "0.1")


def describe(report: Any) -> str:
    waits, batches = report["ack_ms"]["all"], report["batches"]
    cpu_seconds_per_gb = sum(report["cpu_seconds"].values()) * 1e9 / max(1, report["payload_bytes"])
    parts = [
        f"{batches['acknowledged']} of {batches['submitted']} receipts",
        f"{report['goodput_during_trace_mbps']:.0f} Mbit/s",
        f"p50 {waits['p50']:.0f} ms, p99 {waits['p99']:.0f}, stall {report['longest_stall_ms']:.0f}",
        f"{report['on_the_wire']['of_three_copies']:.3f} of three copies",
        f"{report['cores']['nodes']:.1f} cores, {cpu_seconds_per_gb:.1f} CPU-s/GB",
    ]
    if "whole_run" in report:
        parts.append(f"{report['whole_run']['dollars_of_optimum']:.3f} of the working relays' optimum")
    if "rush" in report:
        parts.append(f"p99 outside the rush {report['rush']['ack_ms_outside']['all']['p99']:.0f} ms")
    return "; ".join(parts + (report["failures"] or ["passed"]))


def play(program: str, scratch: Path, options: list[str]) -> Any:
    """Returns the report. A run that breaks a promise has one too."""
    report, folder = scratch / "report.json", scratch / "run"
    report.unlink(missing_ok=True)
    command = [program, "lab", "run", str(scratch / "workload"), "--dir", str(folder), "--report", str(report)]
    done = subprocess.run([*command, *REAL_LINKS, *options], capture_output=True, text=True)
    if not report.exists():
        sys.exit(done.stderr)
    shutil.rmtree(folder)
    return json.loads(report.read_text())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("name", help="a workload of make.py")
    parser.add_argument("--program", action="append", help="build/relaymesh by default. Repeat it to compare builds")
    parser.add_argument("--runs", type=int, default=3, help="how many new seeds")
    parser.add_argument("--seed", type=int, action="append", help="this seed instead. It may be repeated")
    parser.add_argument("--seconds")
    parser.add_argument("--mbps")
    parser.add_argument("--under", default="/dev/shm", help="where the stores go. By default they are in memory")
    parser.add_argument("--reports", type=Path, help="a folder in which to keep each run's report")
    args, lab_options = parser.parse_known_args()
    shape = [f"--{name}={value}" for name in ("seconds", "mbps") if (value := getattr(args, name))]
    passed = True
    for seed in args.seed or random.sample(range(10**6), args.runs):
        with tempfile.TemporaryDirectory(dir=args.under) as scratch:
            make = [sys.executable, str(MAKE), args.name, f"{scratch}/workload", f"--seed={seed}", *shape]
            if status := subprocess.run(make, stdout=subprocess.DEVNULL).returncode:
                sys.exit(status)
            for number, program in enumerate(args.program or ["build/relaymesh"]):
                report = play(program, Path(scratch), lab_options)
                passed &= report["passed"]
                print(f"{program}, seed {seed}: {describe(report)}", flush=True)
                if args.reports:
                    args.reports.mkdir(parents=True, exist_ok=True)
                    (args.reports / f"{args.name}-{seed}-{number}.json").write_text(json.dumps(report))
    sys.exit(0 if passed else 1)


if __name__ == "__main__":
    main()
