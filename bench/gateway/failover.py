#!/usr/bin/env python3
"""Kills, pauses, cuts off and wipes a member of the busiest bank in turn, under the hostile close.

    bench/gateway/failover.py --mbps 1000 --dir /var/tmp
"""

import argparse
import csv
import json
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "tests" / "mesh"))
from fixture import relaymesh  # noqa: E402

BANK = "bank-01"
FAULTS = [("kill", "start", 2), ("pause", "resume", 1), ("cut", "heal", 3), ("wipe", "start", 2)]
FIRST_MS, APART_MS, LASTS_MS = 4000, 9000, 3000


def add_faults(path: Path) -> None:
    with open(path, newline="") as file:
        head, *rows = csv.reader(file)
    for place, (action, end, member) in enumerate(FAULTS):
        at_ms = FIRST_MS + place * APART_MS
        rows += [[str(at_ms), action, f"{BANK}.{member}", ""], [str(at_ms + LASTS_MS), end, f"{BANK}.{member}", ""]]
    with open(path, "w", newline="") as file:
        csv.writer(file).writerows([head, *sorted(rows, key=lambda row: float(row[0]))])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--mbps", type=float, default=1000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--dir", help="where the members store batches")
    options, for_the_lab = parser.parse_known_args()

    with tempfile.TemporaryDirectory(dir=options.dir) as name:
        workload, report_file = Path(name) / "workload", Path(name) / "report.json"
        seconds = (FIRST_MS + len(FAULTS) * APART_MS) / 1000
        subprocess.run([sys.executable, ROOT / "bench" / "workloads" / "make.py", "close-hostile", workload,
                        f"--mbps={options.mbps}", f"--seed={options.seed}", f"--seconds={seconds:.0f}"],
                       check=True, capture_output=True)
        add_faults(workload / "faults.csv")
        relaymesh("lab", "run", workload, "--members", 3, "--dir", Path(name) / "run", "--report", report_file,
                  *for_the_lab, check=False)
        report = json.loads(report_file.read_text())

    for action, waits in report["resume_ms"].items():
        print(f"{action}: {waits['count']} sessions had receipts again in p50 {waits['p50']:.0f} ms, "
              f"max {waits['max']:.0f} ms")
    print(f"receipts p50 {report['ack_ms']['all']['p50']:.0f} ms, p99 {report['ack_ms']['all']['p99']:.0f} ms; "
          f"{report['on_the_wire']['of_optimum']:.3f} of the optimum; nodes took "
          f"{report['cores']['nodes']:.1f} cores; {'; '.join(report['failures']) or 'passed'}")


if __name__ == "__main__":
    main()
