"""The waits of payments on real processes, with and without the mark `instant`.

From the project's root: RELAYMESH=build/relaymesh PYTHONPATH=tests/mesh python3 bench/channels/instant.py reply idle
"""

import argparse
import http.client
import os
import random
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from urllib.parse import urlsplit

from fixture import Api, MeshTest, Workload

PAYMENT_BYTES = 2000
CONNECTIONS = threading.local()


def call(api: Api, method: str, target: str, body: bytes | None = None) -> bytes:
    """Each thread keeps its connections, as a bank's client does."""
    kept = vars(CONNECTIONS)
    if api.url not in kept:
        kept[api.url] = http.client.HTTPConnection(urlsplit(api.url).netloc)
    kept[api.url].request(method, f"{target}?channel=pay&wait=60", body, {"Authorization": f"Bearer {api.token}"})
    response = kept[api.url].getresponse()
    answer: bytes = response.read()
    assert response.status == 200, (target, response.status, answer)
    return answer


def hub(peers: int, round_trip_ms: float, options: argparse.Namespace) -> Workload:
    banks = ["hub", *(f"peer-{number}" for number in range(peers))]
    network = Workload(nodes=[(bank, "site", "", bank, 100_000) for bank in banks])
    for route in range(options.routes):
        network.nodes.append((f"r{route}", "relay", f"carrier{route}", "between", 100_000))
        for bank in banks:
            network.connect(bank, f"r{route}", latency_ms=round_trip_ms / 4)
    network.sessions = [(*pair, 10, 1) for peer in banks[1:] for pair in (("hub", peer), (peer, "hub"))]
    return network.set_channels("pay", "" if options.plain else "pay")


def describe(waits_ms: list[float], round_trip_ms: float) -> str:
    waits = sorted(waits_ms)
    p50, p99 = (waits[int(share * len(waits))] for share in (0.5, 0.99))
    return (f"{len(waits)} over {round_trip_ms:g} ms: p50 {p50:.1f} ms ({p50 / round_trip_ms:.2f} round trips), "
            f"p99 {p99:.1f} ms, longest {waits[-1]:.1f} ms ({waits[-1] / round_trip_ms:.2f})")


def reply(mesh: MeshTest, options: argparse.Namespace) -> str:
    """From when each request falls due, at random, until its reply has been read."""
    lab = mesh.start(hub(1, 16, options), *options.lab)
    asker, answerer = lab.gateway("hub"), lab.gateway("peer-0")
    count = int(options.rate * options.seconds)
    due: dict[bytes, float] = {}

    def answer_all() -> None:
        for seq in range(1, count + 1):
            request = call(answerer, "GET", f"/v1/inbox/hub/{seq}")
            sent.append(threads.submit(call, answerer, "PUT", f"/v1/outbox/hub/{seq}", request))

    def read_replies() -> list[float]:
        waits = []
        for seq in range(1, count + 1):
            began = due.pop(call(asker, "GET", f"/v1/inbox/peer-0/{seq}"))
            waits.append(1000 * (time.monotonic() - began))
        return waits

    with ThreadPoolExecutor(200) as threads:
        sent: list[Future[object]] = []
        sent.append(threads.submit(answer_all))
        waits, when = threads.submit(read_replies), time.monotonic()
        for number in range(count):
            payment, when = os.urandom(PAYMENT_BYTES), when + random.expovariate(options.rate)
            due[payment] = when
            time.sleep(max(0, when - time.monotonic()))
            sent.append(threads.submit(call, asker, "PUT", f"/v1/outbox/peer-0/{number}", payment))
        result = describe(waits.result(), 16)
        for request in sent:
            request.result()
    return result


def idle(mesh: MeshTest, options: argparse.Namespace) -> str:
    """To the receipt of one payment for each peer, after a silence."""
    gateway = mesh.start(hub(options.peers, 80, options), *options.lab).gateway("hub")
    time.sleep(options.silence)
    waits = []
    for peer in range(options.peers):
        began = time.monotonic()
        call(gateway, "PUT", f"/v1/outbox/peer-{peer}/payment", os.urandom(PAYMENT_BYTES))
        waits.append(1000 * (time.monotonic() - began))
        time.sleep(0.1)
    return describe(waits, 80)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `lab up`.", allow_abbrev=False)
    trials = {"reply": reply, "idle": idle}
    parser.add_argument("trials", nargs="+", choices=trials)
    parser.add_argument("--plain", action="store_true", help="leave the channel unmarked")
    parser.add_argument("--routes", type=int, default=4)
    parser.add_argument("--rate", type=float, default=50, help="requests a second")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--peers", type=int, default=39)
    parser.add_argument("--silence", type=float, default=60, help="in seconds")
    options, lab_options = parser.parse_known_args()
    options.lab = ["--mtu", 1500, "--loss-percent", 0.1, *lab_options]
    for name in options.trials:
        mesh = MeshTest()
        try:
            print(f"{name}: {trials[name](mesh, options)}", flush=True)
        finally:
            mesh.doCleanups()


if __name__ == "__main__":
    main()
