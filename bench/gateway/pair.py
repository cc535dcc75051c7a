#!/usr/bin/env python3
"""One bank sends to another over three wide routes, through `lab run`, which checks every byte.

    bench/gateway/pair.py --gbps 10 --dir /dev/shm
    bench/gateway/pair.py --batches-per-second 10000 --batch-bytes 3000
    bench/gateway/pair.py --gbps 20 --peers 39 --routes 6 --batch-bytes 4000000 --dir /dev/shm

With several peers, half of the load goes each way.
"""

import argparse
import json
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "mesh"))
from fixture import parallel_paths, relaymesh  # noqa: E402

LINK_MBPS = 40_000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    load = parser.add_mutually_exclusive_group(required=True)
    load.add_argument("--gbps", type=float)
    load.add_argument("--batches-per-second", type=float)
    parser.add_argument("--batch-bytes", type=int, default=16_000_000)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--peers", type=int, default=1, help="banks that share the load at the far end")
    parser.add_argument("--routes", type=int, default=3)
    parser.add_argument("--link-threads", type=int, help="instead of the gateways' default")
    parser.add_argument("--dir", help="where the gateways store batches")
    options = parser.parse_args()

    per_second = options.batches_per_second or options.gbps * 1e9 / 8 / options.batch_bytes
    count = round(per_second * options.seconds)
    workload = parallel_paths(options.routes, mbps=LINK_MBPS)
    pairs = [("a", "b")] if options.peers == 1 else [("a", "b"), ("b", "a")]
    for peer in (f"b{number}" for number in range(2, options.peers + 1)):
        workload.nodes.append((peer, "site", "", peer, 100_000))
        for route in range(1, options.routes + 1):
            workload.connect(peer, f"r{route}", mbps=LINK_MBPS)
        pairs += [("a", peer), (peer, "a")]
    workload.sessions = [(*pair, per_second * options.batch_bytes * 8 / 1e6 / len(pairs), 1) for pair in pairs]
    workload.trace = [(round(1000 * i / per_second, 3), *pairs[i % len(pairs)], options.batch_bytes)
                      for i in range(count)]
    with tempfile.TemporaryDirectory(dir=options.dir) as name:
        folder = Path(name)
        relaymesh("lab", "run", workload.write(folder), "--dir", folder / "run", "--report", folder / "report.json",
                  *([] if options.link_threads is None else ["--link-threads", options.link_threads]))
        report = json.loads((folder / "report.json").read_text())

    cpu_seconds, waits = report["cpu_seconds"]["gateways"], report["ack_ms"]["all"]
    print(f"{report['goodput_mbps'] / 1000:.2f} Gbit/s, {report['batches']['acknowledged']} batches, "
          f"{report['batches']['retried']} retried; receipts p50 {waits['p50']:.0f} ms, p99 {waits['p99']:.0f} ms")
    print(f"all gateways: {cpu_seconds / (report['payload_bytes'] / 1e9):.2f} CPU-s/GB, "
          f"{cpu_seconds / count * 1e6:.0f} CPU-us a batch, a peak of {report['peak_rss_mb']['gateway']:.0f} MB")


if __name__ == "__main__":
    main()
