#!/usr/bin/env python3
"""Two gateways that remember many names take a steady load, while each is asked for its health every 5 ms.

    bench/gateway/names.py build/bench_names [--names N] [--seconds N] [--dir FOLDER]

The names start out of the page cache. In the first run, old ids are looked up too. In the second, all of them are past
their retention.
"""

import argparse
import asyncio
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "mesh"))
from fixture import Api, Lab, eventually, is_running, parallel_paths, relaymesh  # noqa: E402

LOADERS = 4
CONNECTIONS = 250
BODY = os.urandom(1000)


async def submit(api: Api, prefix: str, per_second: float, seconds: float) -> int:
    """Returns how many got a receipt. Each connection has its own times, and catches up if it is late."""
    began = time.monotonic()
    address = urlsplit(api.url)

    async def on_one_connection(first: int) -> int:
        # A thousand at once would queue in front of the probe's own.
        await asyncio.sleep(first / per_second)
        reader, writer = await asyncio.open_connection(address.hostname, address.port)
        receipts = 0
        for number in range(first, round(per_second * seconds), CONNECTIONS):
            await asyncio.sleep(began + number / per_second - time.monotonic())
            writer.write(f"PUT /v1/outbox/b/{prefix}-{number} HTTP/1.1\r\nHost: a\r\nContent-Length: {len(BODY)}\r\n"
                         f"Authorization: Bearer {api.token}\r\n\r\n".encode() + BODY)
            head = await reader.readuntil(b"\r\n\r\n")
            body = await reader.readexactly(int(re.findall(rb"(?i)content-length: (\d+)", head)[0]))
            assert head.startswith(b"HTTP/1.1 200"), head + body
            receipts += 1
            if b"connection: close" in head.lower():
                writer.close()
                reader, writer = await asyncio.open_connection(address.hostname, address.port)
        return receipts

    return sum(await asyncio.gather(*map(on_one_connection, range(CONNECTIONS))))


def load(api: Api, prefix: str, per_second: float, seconds: float) -> int:
    return asyncio.run(submit(api, prefix, per_second, seconds))


def slowest_ms(ask: Callable[[], object], gap: float, seconds: float) -> float:
    end, slowest = time.monotonic() + seconds, 0.0
    while (began := time.monotonic()) < end:
        ask()
        slowest = max(slowest, time.monotonic() - began)
        time.sleep(gap)
    return 1000 * slowest


def probe(api: Api, seconds: float) -> float:
    return slowest_ms(lambda: api.request("GET", "/healthz"), 0.005, seconds)


def look_up(api: Api, names: int, seconds: float) -> float:
    def ask() -> None:
        seq = random.randint(1, names)
        assert api.request("GET", f"/v1/outbox/b/old-payment-{seq:010}").json()["seq"] == seq

    return slowest_ms(ask, 0.01, seconds)


def collect(api: Api, seconds: float) -> float:
    def ask() -> None:
        stored = api.request("GET", "/v1/inbox/a?id=x").json()["stored_through"]
        assert api.collect("a", stored).status == 204

    return slowest_ms(ask, 1, seconds)


def counter(pid: int, file: str, name: str) -> int:
    return int(re.findall(rf"(?m)^{name}:\s*(\d+)", Path(f"/proc/{pid}/{file}").read_text())[0])


def stop(lab: Lab) -> None:
    for bank in "ab":
        pid = lab.nodes()[bank]["pid"]
        lab.fault("kill", bank)
        eventually(lambda: not is_running(pid), "it ended")


def start_cold(lab: Lab, bank: str) -> None:
    for path in (Path(lab.nodes()[bank]["data_dir"]) / "store").iterdir():
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    began = time.monotonic()
    lab.fault("start", bank)
    eventually(lambda: subprocess.run(["curl", "--noproxy", "*", "-sf", f"{lab.gateway(bank).url}/healthz"],
                                      stdout=subprocess.DEVNULL).returncode == 0, "it answered")
    print(f"  {bank} started in {time.monotonic() - began:.1f} s")


def measure(lab: Lab, given: argparse.Namespace, title: str, looks_up: bool) -> None:
    print(title)
    for bank in "ab":
        start_cold(lab, bank)
    sender, receiver = lab.gateway("a"), lab.gateway("b")
    eventually(lambda: sender.put("b", title, b"").status == 200, "the session was open")
    with ProcessPoolExecutor(LOADERS + 4) as pool:
        began = time.monotonic()
        probes = [pool.submit(probe, api, given.seconds) for api in (sender, receiver)]
        others = [pool.submit(collect, receiver, given.seconds)]
        others += [pool.submit(look_up, sender, given.names, given.seconds)] if looks_up else []
        loads = [pool.submit(load, sender, f"{began}-{n}", given.rate / LOADERS, given.seconds) for n in range(LOADERS)]
        receipts = sum(one.result() for one in loads)
        print(f"  {receipts / (time.monotonic() - began):.0f} receipts a second. Slowest collection and look-up:",
              *(f"{one.result():.0f} ms" for one in others))
        for bank, slowest in zip("ab", probes):
            pid = lab.nodes()[bank]["pid"]
            print(f"  {bank}: longest pause {slowest.result():.0f} ms, peak {counter(pid, 'status', 'VmHWM') // 1000} "
                  f"MB, wrote {counter(pid, 'io', 'write_bytes') // receipts - len(BODY)} bytes more for each batch")
    print(f"  {sender.request('GET', '/v1/outbox/b?id=x').json()['forgotten_through']} names were forgotten")
    stop(lab)


def write_stores(lab: Lab, given: argparse.Namespace) -> None:
    nodes = lab.nodes()
    keys = [word for bank in "ab" for word in (bank, str(Path(nodes[bank]["settings"]).with_name("key")))]
    writers = []
    for bank, side in (("a", "sender"), ("b", "receiver")):
        store = Path(nodes[bank]["data_dir"]) / "store"
        shutil.rmtree(store)
        writers.append(subprocess.Popen([given.writer, str(store), side, str(given.names), *keys]))
    assert [writer.wait() for writer in writers] == [0, 0]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("writer", help="the program bench_names")
    parser.add_argument("--names", type=int, default=50_000_000)
    parser.add_argument("--rate", type=float, default=10_000, help="batches a second")
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--dir", help="on the file system to be measured, with 150 bytes free for each name")
    given = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=given.dir) as folder:
        lab = Lab(Path(folder) / "run")
        relaymesh("lab", "up", parallel_paths(3).write(Path(folder) / "network"), "--dir", lab.dir)
        try:
            stop(lab)
            write_stores(lab, given)
            measure(lab, given, "Steady", looks_up=True)
            for bank in "ab":
                settings = Path(lab.nodes()[bank]["settings"])
                lasting = re.sub(r"(?m)^\w*retention_seconds.*\n", "", settings.read_text())
                settings.write_text(
                    lasting.replace("[batches]\n", "[batches]\nretention_seconds = 1\nname_retention_seconds = 1\n"))
            measure(lab, given, "Expiring", looks_up=False)
        finally:
            lab.down()


if __name__ == "__main__":
    main()
