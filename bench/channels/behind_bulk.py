"""How long a 2 kB payment takes alone and behind a large file in another channel, and what that costs the file.

From the project's root: RELAYMESH=build/relaymesh PYTHONPATH=tests/mesh python3 bench/channels/behind_bulk.py
"""

import argparse
import os
import random
import subprocess
import time

from fixture import PROGRAM, MeshTest, parallel_paths


def describe(waits: list[float]) -> str:
    waits = sorted(waits)
    p50, p99 = (waits[int(share * len(waits))] for share in (0.5, 0.99))
    return f"{len(waits)} payments, p50 {p50:.0f} ms, p99 {p99:.0f} ms, longest {waits[-1]:.0f} ms"


def measure(mesh: MeshTest, options: argparse.Namespace) -> None:
    network = parallel_paths(options.uplinks, mbps=options.mbps, latency_ms=options.latency_ms)
    network.set_channels("pay", "pay" if options.instant else "")
    lab = mesh.start(network, "--mtu", 1500, "--loss-percent", options.loss_percent)
    gateway, file = lab.gateway("a"), mesh.folder() / "bulk"
    with open(file, "wb") as out:
        out.truncate(options.mb * 10**6)

    def pay() -> float:
        time.sleep(random.expovariate(1 / options.gap))
        began = time.monotonic()
        answer = gateway.request("PUT", f"/v1/outbox/b/{began}?channel=pay", os.urandom(2000))
        assert answer.status == 200, answer
        return 1000 * (time.monotonic() - began)

    print("idle:", describe([pay() for _ in range(max(10, int(3 / options.gap)))]), flush=True)
    for name in ("alone", "shared"):
        subprocess.run([PROGRAM, "send", "b", file, "--id", name, "--no-wait", "--gateway", gateway.url], check=True,
                       env={"RELAYMESH_TOKEN": lab.nodes()["a"]["token"]}, capture_output=True)
        marks: list[tuple[float, int]] = []
        waits = []
        while (state := gateway.request("GET", f"/v1/outbox/b/{name}")).status == 202:
            if state.json()["sent_bytes"] < state.json()["bytes"]:
                marks.append((time.monotonic(), state.json()["sent_bytes"]))
            if name == "shared":
                waits.append(pay())
            else:
                time.sleep(0.2)
        mbps = (marks[-1][1] - marks[0][1]) * 8e-6 / (marks[-1][0] - marks[0][0])
        print(f"{name}: the file went at {mbps:.1f} Mbit/s", describe(waits) if waits else "", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mb", type=int, default=2000)
    parser.add_argument("--mbps", type=float, default=100, help="of each uplink")
    parser.add_argument("--uplinks", type=int, default=2)
    parser.add_argument("--latency-ms", type=float, default=10, help="of each link")
    parser.add_argument("--loss-percent", type=float, default=0.1)
    parser.add_argument("--gap", type=float, default=0.1, help="mean seconds between payments")
    parser.add_argument("--instant", action="store_true", help="mark their channel so")
    test = MeshTest()
    try:
        measure(test, parser.parse_args())
    finally:
        test.doCleanups()
