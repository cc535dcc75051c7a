"""Copies a workload, and gives its small batches a channel of their own.

Run both in the lab, and compare `ack_ms.under_64kb` and `on_the_wire` in their reports.
"""

import argparse
import csv
import shutil
from collections.abc import Callable
from pathlib import Path


def add_column(path: Path, name: str, value: Callable[[dict[str, str]], str]) -> None:
    with open(path, newline="") as file:
        rows = [row | {name: value(row)} for row in csv.DictReader(file)]
    with open(path, "w", newline="") as file:
        table = csv.DictWriter(file, rows[0])
        table.writeheader()
        table.writerows(rows)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("copy", type=Path)
    parser.add_argument("--under-bytes", type=int, default=64_000)
    parser.add_argument("--instant", action="store_true", help="mark that channel so")
    options = parser.parse_args()
    shutil.copytree(options.workload, options.copy)
    add_column(options.copy / "sessions.csv", "channels", lambda _: "small")
    if options.instant:
        add_column(options.copy / "sessions.csv", "instant", lambda _: "small")
    add_column(options.copy / "trace.csv", "channel",
               lambda row: "small" if int(row["bytes"]) < options.under_bytes else "")
