#!/usr/bin/env python3
"""What the map, the reports and the dashboard cost on an idle mesh of stripes.

Usage: PYTHONPATH=tests/mesh:tests/operations bench/coordinator/at_scale.py NETWORK [SCREENSHOT.png]
"""

import os
import re
import sys
import tempfile
import time
from pathlib import Path

from browser import chromium
from fixture import Lab, relaymesh
from operator_tools import Operator

IDLE_SECONDS = 5
REDRAW = """
    return import('./overview.js').then(({showOverview}) => {
      const view = JSON.parse(arguments[0]);
      view.relays.reverse();
      view.sessions.busiest.reverse();
      const start = performance.now();
      showOverview(view);
      document.body.getBoundingClientRect();
      return performance.now() - start;
    });
"""


def cpu_seconds(pid: int) -> float:
    return sum(int(task.read_text().split()[0]) for task in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


def resident_mb(pid: int) -> float:
    return int(re.findall(r"VmRSS:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) / 1000


def print_idle_costs(lab: Lab) -> None:
    nodes = lab.nodes().values()
    before = {node["pid"]: cpu_seconds(node["pid"]) for node in nodes}
    time.sleep(IDLE_SECONDS)
    for role in ("relay", "gateway", "coordinator"):
        pids = [node["pid"] for node in nodes if node["role"] == role]
        cores = sum(cpu_seconds(pid) - before[pid] for pid in pids) / IDLE_SECONDS
        print(f"{len(pids)} x {role}: {cores:.3f} cores together, the largest {max(map(resident_mb, pids)):.1f} MB")


def print_dashboard_costs(lab: Lab, screenshots: list[str]) -> None:
    coordinator = lab.gateway("coordinator")
    start = time.monotonic()
    overview = coordinator.request("GET", "/v1/overview").body
    print(f"overview: {len(overview) / 1000:.0f} kB in {(time.monotonic() - start) * 1000:.0f} ms")
    with chromium() as browser:
        browser.open(coordinator.url)
        browser.await_text("#summary", "relays")
        print(f"redrawing every relay and listed session: {browser.run(REDRAW, overview.decode()):.0f} ms")
        for path in screenshots:
            Path(path).write_bytes(browser.screenshot())


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="relaymesh-") as folder:
        lab = Lab(Path(folder) / "run")
        start = time.monotonic()
        relaymesh("lab", "up", sys.argv[1], "--dir", lab.dir, "--no-recoding")
        try:
            print(f"ready in {time.monotonic() - start:.1f} s, at a load average of {os.getloadavg()[0]:.0f}")
            print_idle_costs(lab)
            print_dashboard_costs(lab, sys.argv[2:])
            operator = Operator(lab, Path(folder) / "map")
            start = time.monotonic()
            operator.publish()
            print(f"a new map, from signing to every node's saying that it has it: {time.monotonic() - start:.1f} s")
            print_idle_costs(lab)
        finally:
            lab.down()


if __name__ == "__main__":
    main()
