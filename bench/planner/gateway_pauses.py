#!/usr/bin/env python3
"""Finds the longest that a gateway's loop is busy while a request waits, on a large map whose relays never answer.

    bench/planner/gateway_pauses.py PROGRAM NETWORK [--unit carrier] [--z N] [--seconds N]

NETWORK may come from `shapes.py mesh NETWORK --relays 6000 --banks 200`. Only the sessions of its first bank are kept.
Pauses are in the loop's own processor time, so a busy machine does not add to them.
"""

import argparse
import csv
import http.client
import os
import signal
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path


def rows_of(path: Path) -> list[dict[str, str]]:
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def write_rows(path: Path, rows: list[dict[str, str]]) -> None:
    with open(path, "w", newline="") as file:
        table = csv.DictWriter(file, list(rows[0]))
        table.writeheader()
        table.writerows(rows)


def held_address(stack: ExitStack, kind: socket.SocketKind) -> str:
    holder = stack.enter_context(socket.socket(type=kind))
    holder.bind(("127.0.0.1", 0))
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return f"127.0.0.1:{holder.getsockname()[1]}"


class Mesh:
    def __init__(self, given: argparse.Namespace, work: Path, stack: ExitStack) -> None:
        self.program, self.work = given.program, work
        nodes, self.links = rows_of(given.network / "nodes.csv"), rows_of(given.network / "links.csv")
        self.bank = next(node["id"] for node in nodes if node["kind"] == "site")
        sessions = [row | {"unit": given.unit, "z": given.z or row["z"]}
                    for row in rows_of(given.network / "sessions.csv") if self.bank in (row["from"], row["to"])]
        self.run("key", "new", work / "operator.key", output=work / "operator.pub")
        near = {self.bank} | {link["to"] for link in self.links if link["from"] == self.bank}
        # The gateway dials only its uplinks, which are sockets that nobody reads.
        enrolments = [{"id": node["id"], "public_keys": self.run("key", "new", work / f"{node['id']}.key")
                       if node["id"] in near or node["kind"] == "site" else os.urandom(32).hex(),
                       "address": held_address(stack, socket.SOCK_DGRAM) if node["id"] in near else f"n{at}.invalid:1"}
                      for at, node in enumerate(nodes)]
        for name, rows in (("nodes", nodes), ("sessions", sessions), ("enrolments", enrolments)):
            write_rows(work / f"{name}.csv", rows)
        self.api = held_address(stack, socket.SOCK_STREAM)
        (work / "gateway.toml").write_text(
            f'name = "{self.bank}"\ndata_dir = "data"\nkey_file = "{self.bank}.key"\nmap_file = "map"\n'
            f'operator_key_file = "operator.pub"\nlisten = "127.0.0.1:0"\n'
            f'[api]\nlisten = "{self.api}"\ntoken = "{"t" * 32}"\n')

    def run(self, *words: object, output: Path | None = None) -> str:
        said = subprocess.run([self.program, *map(str, words)], check=True, stdout=subprocess.PIPE, text=True).stdout
        if output:
            output.write_text(said)
        return said.strip()

    def sign_a_new_price(self) -> None:
        self.links[0]["price_per_gb"] = str(float(self.links[0]["price_per_gb"]) * 1.1)
        write_rows(self.work / "links.csv", self.links)
        previous = ("--previous", self.work / "map") if (self.work / "map").exists() else ()
        self.run("map", "sign", self.work, "--key", self.work / "operator.key", "--accept-infeasible", *previous,
                 "--output", self.work / "map")


def busy_ms(pid: int) -> float:
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e6


def watch(mesh: Mesh, pid: int, seconds: float, since_ms: float) -> str:
    pauses: list[float] = []
    before = since_ms
    end = time.monotonic() + seconds
    while time.monotonic() < end or not pauses:
        try:
            api = http.client.HTTPConnection(mesh.api)
            api.request("GET", "/v1/sessions" if len(pauses) % 100 == 99 else "/readyz",
                        headers={"Authorization": f"Bearer {'t' * 32}"})
            api.getresponse().read()
            api.close()
            pauses.append(busy_ms(pid) - before)
            before += pauses[-1]
        except ConnectionRefusedError:
            assert Path(f"/proc/{pid}/exe").exists(), (mesh.work / "log").read_text()
        time.sleep(0.002)
    longest = ", ".join(f"{pause:.0f}" for pause in sorted(pauses[1:], reverse=True)[:5])
    return f"first answer after {pauses[0]:.0f} ms, then pauses of {longest} ms; {before - since_ms:.0f} ms in all"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("network", type=Path)
    parser.add_argument("--unit", default="relay")
    parser.add_argument("--z")
    parser.add_argument("--seconds", type=float, default=12)
    given = parser.parse_args()
    with ExitStack() as stack:
        mesh = Mesh(given, Path(stack.enter_context(tempfile.TemporaryDirectory())), stack)
        mesh.sign_a_new_price()
        log = stack.enter_context(open(mesh.work / "log", "w"))
        words = [given.program, "gateway", mesh.work / "gateway.toml"]
        gateway = stack.enter_context(subprocess.Popen(words, stderr=log))
        stack.callback(gateway.terminate)
        print(f"gateway {gateway.pid}", flush=True)
        print("start:", watch(mesh, gateway.pid, given.seconds, 0), flush=True)
        mesh.sign_a_new_price()
        since_ms = busy_ms(gateway.pid)
        gateway.send_signal(signal.SIGHUP)
        print("new map:", watch(mesh, gateway.pid, given.seconds, since_ms))


if __name__ == "__main__":
    main()
