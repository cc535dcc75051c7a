#!/usr/bin/env python3
"""Holds the ledger against the lab's meters while faults strike in mid-traffic, and prints the gap for each fault.

Usage: PYTHONPATH=tests/mesh bench/coordinator/ledger_accuracy.py [SECONDS_FOR_EACH_CASE]
"""

import csv
import os
import sys
import tempfile
import threading
import time
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path

from fixture import OCEAN, Lab, relaymesh

BANKS = ("london", "newyork")
THINNEST = "thinnest-cut:london>newyork"
# The faults strike a third of the way through each case.
CASES: dict[str, list[tuple[str, ...]]] = {
    "no fault": [],
    "gateway killed": [("kill", "london"), ("start", "london")],
    "gateway wiped": [("wipe", "london"), ("start", "london")],
    "coordinator wiped": [("wipe", "coordinator"), ("start", "coordinator")],
    "relay killed": [("kill", "cedar-bude")],
    "relay drops": [("misbehave", "cedar-bude", "drop")],
    "thinnest cut flips": [("misbehave", THINNEST, "flip")],
    "thinnest cut drops": [("misbehave", THINNEST, "drop")],
}
POSTING_SECONDS = 5


def send_until(lab: Lab, sender: str, receiver: str, end: float) -> None:
    gateway = lab.gateway(sender)
    while time.monotonic() < end:
        with suppress(OSError, HTTPException):
            gateway.put(receiver, os.urandom(8).hex(), os.urandom(500_000), wait=5)
        time.sleep(0.05)


def measure(lab: Lab, faults: list[tuple[str, ...]], seconds: float) -> str:
    end = time.monotonic() + seconds
    senders = [threading.Thread(target=send_until, args=(lab, *pair, end)) for pair in (BANKS, BANKS[::-1])]
    for sender in senders:
        sender.start()
    time.sleep(seconds / 3)
    for fault in faults:
        lab.fault(*fault)
    for sender in senders:
        sender.join()
    time.sleep(POSTING_SECONDS)

    bill = relaymesh("bill", "--accept-incomplete", "--coordinator", lab.gateway("coordinator").url,
                     "--operator-key", lab.dir / "operator.pub")
    rows = list(csv.DictReader(bill.stdout.splitlines()))
    counted = {column: sum(float(row[column]) for row in rows) for column in ("bytes", "dollars", "rejected_bytes")}
    metered = lab.meters()["total"]
    gaps = ", ".join(f"{column} {counted[column] / metered[column] - 1:+.2%}" for column in ("bytes", "dollars"))
    return f"{gaps} on {metered['bytes'] / 1e6:.0f} MB; {counted['rejected_bytes'] / 1e6:.2f} MB counted as rejected"


def main() -> None:
    seconds = float(sys.argv[1]) if len(sys.argv) > 1 else 30
    for name, faults in CASES.items():
        with tempfile.TemporaryDirectory(prefix="relaymesh-") as folder:
            lab = Lab(Path(folder))
            relaymesh("lab", "up", OCEAN, "--dir", lab.dir)
            try:
                print(f"{name:20}{measure(lab, faults, seconds)}", flush=True)
            finally:
                lab.down()


if __name__ == "__main__":
    main()
