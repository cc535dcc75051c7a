#!/usr/bin/env python3
"""Times small batches through one pair of gateways, with clients in plain Python, and checks every byte.

    bench/gateway/small_batches.py in-turn --dir /var/tmp      one PUT after another, beside the disk's own syncs
    bench/gateway/small_batches.py many                        one client, 1,000 in each request
    bench/gateway/small_batches.py many --clients 4
"""

import argparse
import http.client
import os
import random
import shutil
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

ROOT = Path(__file__).resolve().parents[2]
sys.path[:0] = [str(ROOT / "tests" / "mesh"), str(ROOT / "packaging" / "examples")]
from fixture import Api, Lab, eventually, parallel_paths, relaymesh  # noqa: E402
from many import Gateway  # noqa: E402

BATCH_BYTES = 3000
NOISE = random.Random(1).randbytes(1_000_000 + BATCH_BYTES)
ROUND = 100


def content(client: int, number: int) -> bytes:
    start = (client * 7919 + number * 101) % 1_000_000
    return NOISE[start:start + BATCH_BYTES]


def put_in_turn(api: Api, count: int, folder: Path) -> str:
    """Takes turns with plain appends and syncs, so that both meet the same disk."""
    connection = http.client.HTTPConnection(urlsplit(api.url).netloc)
    putting_s = syncing_s = 0.0
    with (folder / "appended").open("wb", buffering=0) as file:
        for first in range(0, count, ROUND):
            start = time.monotonic()
            for number in range(first, first + ROUND):
                connection.request("PUT", f"/v1/outbox/b/0-{number}?wait=0", content(0, number),
                                   {"Authorization": f"Bearer {api.token}"})
                answer = connection.getresponse()
                assert answer.read() and answer.status in (200, 202), answer.status
            putting_s += time.monotonic() - start
            Gateway(api.url, api.token, "b").receipts(first + ROUND)
            start = time.monotonic()
            for number in range(ROUND):
                file.write(content(0, number))
                os.fdatasync(file.fileno())
            syncing_s += time.monotonic() - start
    return (f"submitted {count / putting_s:.0f} a second, where one append and sync each gives {count / syncing_s:.0f}:"
            f" {putting_s / syncing_s:.2f} times as long")


def submit(api: Api, client: int, count: int, at_once: int) -> float:
    gateway = Gateway(api.url, api.token, "b")
    for first in range(0, count, at_once):
        numbers = range(first, min(first + at_once, count))
        gateway.submit(((f"{client}-{number}", content(client, number)) for number in numbers), wait=0)
    return time.monotonic()


def fetch_receipts(api: Api, total: int) -> float:
    gateway, seq = Gateway(api.url, api.token, "b"), 1
    while seq <= total:
        for receipt in gateway.receipts(seq):
            seq += 1
            assert receipt["seq"] == seq
    return time.monotonic()


def read_and_collect(api: Api, clients: int, total: int) -> float:
    gateway, seq, chain, counts = Gateway(api.url, api.token, "a"), 1, "", [0] * clients
    collected = 1
    while seq <= total:
        for headers, body in gateway.read(seq + 1, chain):
            client, number = map(int, headers["Batch-Id"].split("-"))
            assert number == counts[client] and body == content(client, number), headers
            counts[client] += 1
            seq, chain = seq + 1, headers["Chain"]
        if seq >= collected + 1000 or seq > total:
            gateway.collect(seq, chain)
            collected = seq
    return time.monotonic()


def cpu_seconds(stat: str) -> float:
    return sum(map(int, Path(stat).read_text().rsplit(")", 1)[1].split()[11:13])) / os.sysconf("SC_CLK_TCK")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", choices=["in-turn", "many"])
    parser.add_argument("--clients", type=int, default=1)
    parser.add_argument("--thousands", type=int, help="of batches from each client")
    parser.add_argument("--at-once", type=int, default=1000)
    parser.add_argument("--dir", help="where the gateways store batches")
    parser.add_argument("--receiver-dir", help="another disk for the receiver, as it would have at another bank")
    options = parser.parse_args()
    in_turn = options.mode == "in-turn"
    count = 1000 * (options.thousands or (2 if in_turn else 200))
    total = count * options.clients

    with (tempfile.TemporaryDirectory(dir=options.dir) as name,
          tempfile.TemporaryDirectory(dir=options.receiver_dir or options.dir) as receivers,
          ProcessPoolExecutor(options.clients + 2) as pool):
        folder = Path(name)
        lab = Lab(folder / "run")
        network = parallel_paths(3, mbps=40_000)
        network.sessions = [("a", "b", 50 if in_turn else 2000, 1)]
        relaymesh("lab", "up", network.write(folder), "--dir", lab.dir)
        try:
            lab.fault("kill", "b")
            data_dir = Path(lab.nodes()["b"]["data_dir"])
            shutil.move(data_dir, receivers)
            data_dir.symlink_to(Path(receivers, data_dir.name))
            lab.fault("start", "b")
            sender, receiver = lab.gateway("a"), lab.gateway("b")
            eventually(lambda: sender.request("PUT", "/v1/outbox/b/first", b"").status == 200, "the first arrived")
            if in_turn:
                print(put_in_turn(sender, count, folder))
                for number in range(count):
                    assert receiver.request("GET", f"/v1/inbox/a/{number + 2}?wait=60").body == content(0, number)
                return
            start = time.monotonic()
            ends = {"submitted": [pool.submit(submit, sender, client, count, options.at_once)
                                  for client in range(options.clients)],
                    "receipts": [pool.submit(fetch_receipts, sender, total)],
                    "read and collected": [pool.submit(read_and_collect, receiver, options.clients, total)]}
            print(", ".join(f"{what} {total / (max(end.result() for end in some) - start):.0f}"
                            for what, some in ends.items()), "a second")
            for role, bank in (("sender", "a"), ("receiver", "b")):
                pid = lab.nodes()[bank]["pid"]
                print(f"{role}: {cpu_seconds(f'/proc/{pid}/stat') / total * 1e6:.1f} CPU-us a batch, "
                      f"{cpu_seconds(f'/proc/{pid}/task/{pid}/stat') / total * 1e6:.1f} of them on its loop")
        finally:
            lab.down()


if __name__ == "__main__":
    main()
