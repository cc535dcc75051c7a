#!/usr/bin/env python3
"""Sends one large batch with curl, reads it back with curl, compares it, and prints each gateway's peak memory."""

import argparse
import filecmp
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "mesh"))
from fixture import Api, Lab, parallel_paths, relaymesh  # noqa: E402

BLOCK_BYTES = 10_000_000


def timed_curl(api: Api, target: str, *options: str | Path) -> float:
    start = time.monotonic()
    status = subprocess.run(["curl", "--silent", "--show-error", "--write-out", "%{response_code}", *options,
                             "--header", f"Authorization: Bearer {api.token}", api.url + target],
                            check=True, stdout=subprocess.PIPE, text=True).stdout
    if status != "200":
        sys.exit(f"{target} was answered with {status}")
    return time.monotonic() - start


def peak_mb(pid: int) -> float:
    return int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) * 1024 / 1e6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gb", type=float, default=4.3, help="the default is just over 2^32 bytes")
    parser.add_argument("--link-mbps", type=float, default=40_000)
    parser.add_argument("--latency-ms", type=float, default=1)
    parser.add_argument("--dir", help="it needs room for four copies")
    options = parser.parse_args()

    with tempfile.TemporaryDirectory(dir=options.dir) as name:
        folder = Path(name)
        sent, received, lab = folder / "sent", folder / "received", Lab(folder / "run")
        with sent.open("wb") as file:
            for _ in range(round(options.gb * 1e9 / BLOCK_BYTES)):
                file.write(os.urandom(BLOCK_BYTES))
        network = parallel_paths(3, mbps=options.link_mbps, latency_ms=options.latency_ms)
        relaymesh("lab", "up", network.write(folder), "--dir", lab.dir)
        try:
            sending_s = timed_curl(lab.gateway("a"), "/v1/outbox/b/large?wait=3600", "-T", sent, "-o", received)
            reading_s = timed_curl(lab.gateway("b"), "/v1/inbox/a/1", "-o", received)
            sender_mb, receiver_mb = (peak_mb(lab.nodes()[bank]["pid"]) for bank in "ab")
        finally:
            lab.down()
        if not filecmp.cmp(sent, received, shallow=False):
            sys.exit("the bytes differ")
        print(f"{sent.stat().st_size} bytes arrived exact: {sending_s:.1f} s to the receipt, {reading_s:.1f} s to read")
        print(f"peak memory: sender {sender_mb:.0f} MB, receiver {receiver_mb:.0f} MB")


if __name__ == "__main__":
    main()
