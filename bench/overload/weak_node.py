#!/usr/bin/env python3
"""Runs a workload as it is, and then with its busiest bank or relay given a third less than it needs.

`network` narrows the node's real capacity, which no map shows. `processor` stops and resumes its process, so that it
gets two thirds of the time that it took in the first run. "Used" is the payload that the node's sessions had receipts
for during the trace, over two thirds of what they had in the first run. It passes 1 if they go round the node. Batches
that are partly across at the end do not count, so use a long trace.
"""

import argparse
import csv
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

LEFT = 2 / 3
HEADERS = 1.03
TICK_S = 0.005
Session = tuple[str, str]


def rows(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text().splitlines()))


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@dataclass
class Run:
    report: Any
    receipts_ms: dict[int, float]
    plans: dict[int, Any]  # The first of each session.
    cores: dict[str, float]


class Bench:
    def __init__(self, args: argparse.Namespace, scratch: Path) -> None:
        self.args, self.scratch = args, scratch
        self.workload = Path(shutil.copytree(args.workload, scratch / "workload"))
        self.nodes = rows(self.workload / "nodes.csv")
        self.sessions = [(row["from"], row["to"]) for row in rows(self.workload / "sessions.csv")]
        self.trace = rows(self.workload / "trace.csv")
        self.seconds = float(self.trace[-1]["at_ms"]) / 1000

    def run(self, throttled: tuple[str, float] | None = None) -> Run:
        folder, report, record = (self.scratch / name for name in ("run", "report.json", "record.json"))
        with subprocess.Popen([self.args.program, "lab", "run", self.workload, "--dir", folder, "--report", report,
                               "--record", record, "--allocation-cache", self.scratch / "allocations"],
                              stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as lab:
            assert lab.stderr is not None
            if not any("mesh_ready" in line for line in lab.stderr):
                raise SystemExit("the lab did not start")
            pids = {name: node["pid"] for name, node in json.loads((folder / "lab.json").read_text())["nodes"].items()}
            before = {name: cpu_seconds(pid) for name, pid in pids.items()}
            if throttled:
                self.throttle(pids[throttled[0]], throttled[1])
            else:
                time.sleep(self.seconds)
            cores = {name: (cpu_seconds(pid) - before[name]) / self.seconds for name, pid in pids.items()}
            lab.communicate()
        *_, submissions, _, _, (views, *_) = json.loads(record.read_text())["body"]
        plans = {session: plan for _, session, _, plan in reversed(views) if plan[2]}
        return Run(json.loads(report.read_text()), {row[0]: row[3] for row in submissions}, plans, cores)

    def throttle(self, pid: int, cores: float) -> None:
        now = time.monotonic()
        end, used, saved = now + self.seconds, cpu_seconds(pid), 0.0
        while now < end:
            time.sleep(TICK_S)
            was, had, now, used = now, used, time.monotonic(), cpu_seconds(pid)
            saved = min(saved + cores * (now - was), 0.02) - (used - had)
            os.kill(pid, signal.SIGCONT if saved > 0 else signal.SIGSTOP)
        os.kill(pid, signal.SIGCONT)

    def loads(self, run: Run) -> dict[str, Counter[Session]]:
        """What each node sends for each session, in bytes."""
        offered: Counter[Session] = Counter()
        for batch in self.trace:
            offered[batch["from"], batch["to"]] += int(batch["bytes"])
        loads: dict[str, Counter[Session]] = {node["id"]: Counter() for node in self.nodes}
        for number, (_, source_symbols, links, _) in run.plans.items():
            session = self.sessions[number]
            for start, _, symbols in links:
                loads[self.nodes[start]["id"]][session] += offered[session] * symbols // source_symbols
        return loads

    def carried(self, run: Run, sessions: set[Session]) -> int:
        return sum(int(batch["bytes"]) for number, batch in enumerate(self.trace)
                   if (batch["from"], batch["to"]) in sessions and run.receipts_ms[number] <= 1000 * self.seconds)

    def p99_without(self, run: Run, sessions: set[Session]) -> float:
        waits = sorted(run.receipts_ms[number] - float(batch["at_ms"]) for number, batch in enumerate(self.trace)
                       if (batch["from"], batch["to"]) not in sessions)
        return waits[int(0.99 * len(waits))]

    def compare(self, whole: Run, kind: str, lack: str) -> None:
        loads = self.loads(whole)
        node = max((node["id"] for node in self.nodes if node["kind"] == kind), key=lambda name: loads[name].total())
        own = set(loads[node]) | {session for session in self.sessions if session[1] == node and lack == "processor"}
        real_links = self.workload / "real_links.csv"
        if lack == "network":
            mbps = LEFT * HEADERS * loads[node].total() * 8e-6 / self.seconds
            real_links.write_text(f"from,to,capacity_mbps\n{node},,{mbps:.1f}\n")
        weak = self.run((node, LEFT * whole.cores[node]) if lack == "processor" else None)
        real_links.unlink(missing_ok=True)
        # A bank's acknowledgements need its network too.
        others = own | {session for session in self.sessions if node in session}
        print(f"| {kind}, {lack} | {self.carried(weak, own) / (LEFT * self.carried(whole, own)):.2f} "
              f"| {weak.report['violations']['thin_surplus']} | {weak.report['longest_stall_ms'] / 1000:.1f} "
              f"| {self.p99_without(whole, others):.0f}, {self.p99_without(weak, others):.0f} "
              f"| {weak.report['on_the_wire']['of_optimum']:.3f} | {'; '.join(weak.report['failures']) or 'Passed'} |",
              flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--kinds", nargs="+", choices=["site", "relay"], default=["site", "relay"])
    parser.add_argument("--lacks", nargs="+", choices=["network", "processor"], default=["network", "processor"])
    parser.add_argument("--program", type=Path, default=Path("build/relaymesh"))
    parser.add_argument("--dir", type=Path, help="where the nodes keep their data")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
        bench = Bench(args, Path(scratch))
        whole = bench.run()
        print("| Short of | Used | Thin | Longest stall, s | Others' p99 before and after, ms | Bill | Verdict |")
        for kind in args.kinds:
            for lack in args.lacks:
                bench.compare(whole, kind, lack)


if __name__ == "__main__":
    main()
