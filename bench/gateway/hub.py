#!/usr/bin/env python3
"""Writes a workload in which one bank sends evenly to twelve, to show what its members carry and what they cost.

    bench/gateway/hub.py /tmp/hub --mbps 400

Run it with `lab run --hosts`, on 16 machines or more. The hub's members are then alone on the first of them.
"""

import argparse
import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "mesh"))
from fixture import Workload  # noqa: E402

PEERS = [f"peer-{number}" for number in range(1, 13)]
RELAYS_OF_A_PEER = 3
LINK_MBPS = 10_000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--mbps", type=float, required=True)
    parser.add_argument("--batch-bytes", type=int, default=500_000)
    parser.add_argument("--seconds", type=float, default=20)
    options = parser.parse_args()

    workload = Workload(nodes=[(bank, "site", "", bank, 100_000) for bank in ("hub", *PEERS)])
    for peer in PEERS:
        workload.sessions.append(("hub", peer, options.mbps / len(PEERS), 1))
        for number in range(RELAYS_OF_A_PEER):
            relay = f"{peer}-relay-{number}"
            workload.nodes.append((relay, "relay", f"carrier{number}", relay, 100_000))
            for bank in ("hub", peer):
                workload.connect(bank, relay, 0.01, LINK_MBPS, 5)
    chance = random.Random(1)
    count = round(options.mbps * 1e6 / 8 * options.seconds / options.batch_bytes)
    times = sorted(round(chance.uniform(0, 1000 * options.seconds), 3) for _ in range(count))
    workload.trace = [(at_ms, "hub", chance.choice(PEERS), options.batch_bytes) for at_ms in times]
    workload.write(options.folder)


if __name__ == "__main__":
    main()
