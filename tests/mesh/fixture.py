"""Starts labs on tiny networks, and talks to their gateways.

    class MyTest(MeshTest):
        def test_it(self) -> None:
            lab = self.start(parallel_paths(3))
            receipt = lab.gateway("a").send("b", "first", b"hello")
            assert lab.gateway("b").read("a", receipt["seq"]) == b"hello"

The program is $RELAYMESH, or else build/relaymesh.
"""

import csv
import http.client
import json
import os
import signal
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlsplit

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = os.environ.get("RELAYMESH", str(ROOT / "build" / "relaymesh"))
OCEAN = ROOT / "examples" / "ocean"
PATIENCE_S = 120
Row = Sequence[object]


def relaymesh(*words: object, check: bool = True) -> subprocess.CompletedProcess[str]:
    done = subprocess.run([PROGRAM, *map(str, words)], capture_output=True, text=True, timeout=5 * PATIENCE_S)
    if check and done.returncode != 0:
        raise AssertionError(f"{done.args} exited with {done.returncode}:\n{done.stdout}{done.stderr}")
    return done


def wrong_clock(offset: str) -> dict[str, str]:
    """The environment of a process whose clock is out by that much, such as `+2d`."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    # To time its releases, ASan's allocator reads the clock under a lock, and libfaketime's first call allocates.
    return {**os.environ, "LD_PRELOAD": str(library), "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "ASAN_OPTIONS": "verify_asan_link_order=0:allocator_release_to_os_interval_ms=-1"}


def eventually(condition: Callable[[], object], what: str, pause_s: float = 0.05) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            raise AssertionError(f"it never happened that {what}")
        time.sleep(pause_s)


def is_running(pid: int) -> bool:
    try:
        # A process shows as a zombie while its other threads still hold its files.
        has_threads = len(list(Path(f"/proc/{pid}/task").iterdir())) > 1
        return has_threads or Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


@dataclass
class Workload:
    """The rows of its files. A network is a workload with no trace."""

    nodes: list[Row] = field(default_factory=list)
    links: list[Row] = field(default_factory=list)
    sessions: list[Row] = field(default_factory=list)
    trace: list[Row] = field(default_factory=list)
    faults: list[Row] = field(default_factory=list)
    real_links: list[Row] = field(default_factory=list)

    @staticmethod
    def network_in(folder: Path) -> "Workload":
        def rows(name: str) -> list[Row]:
            return list(csv.reader((folder / f"{name}.csv").read_text().splitlines()[1:]))

        header = (folder / "sessions.csv").read_text().splitlines()[0].split(",")
        named = [header.index(column) for column in ("channels", "instant") if column in header[6:]]
        sessions: list[Row] = [[*row[:6], *(row[place] for place in named)] for row in rows("sessions")]
        return Workload(rows("nodes"), rows("links"), sessions)

    def connect(self, a: str, b: str, price: float = 0.01, mbps: float = 1000, latency_ms: float = 1) -> None:
        self.links += [(a, b, price, mbps, latency_ms), (b, a, price, mbps, latency_ms)]

    def set_channels(self, names: str, instant: str = "") -> "Workload":
        self.sessions = [[*row, "", ""][:6] + [names, instant] for row in self.sessions]
        return self

    def write(self, folder: Path) -> Path:
        folder.mkdir(parents=True, exist_ok=True)
        tables: dict[str, tuple[str, Sequence[Row]]] = {
            "nodes": ("id,kind,carrier,region,capacity_mbps", self.nodes),
            "links": ("from,to,price_per_gb,capacity_mbps,latency_ms", self.links),
            "sessions": ("from,to,mbps,z,unit,surplus", [[*row, "", ""][:6] for row in self.sessions]),
            "trace": ("at_ms,from,to,bytes", self.trace),
            "faults": ("at_ms,action,target,arg", self.faults),
        }
        if any(len(row) > 6 for row in self.sessions):
            tables["sessions"] = ("from,to,mbps,z,unit,surplus,channels,instant",
                                  [[*row, "", "", "", ""][:8] for row in self.sessions])
        if self.real_links:
            tables["real_links"] = ("from,to,latency_ms,capacity_mbps", self.real_links)
        for name, (header, rows) in tables.items():
            with open(folder / f"{name}.csv", "w", newline="") as file:
                csv.writer(file).writerows([header.split(","), *rows])
        return folder


def parallel_paths(count: int, z: int = 1, mbps: float = 1000, latency_ms: float = 1) -> Workload:
    """Banks a and b, with a session each way, joined through each of the relays r1, r2 and so on."""
    network = Workload(nodes=[(bank, "site", "", bank, 100_000) for bank in "ab"])
    network.sessions = [("a", "b", 1, z), ("b", "a", 1, z)]
    for number in range(1, count + 1):
        network.nodes.append((f"r{number}", "relay", f"carrier{number}", "between", 100_000))
        for bank in "ab":
            network.connect(bank, f"r{number}", 0.01 + number / 10_000, mbps, latency_ms)
    return network


@dataclass
class Answer:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def json(self) -> Any:
        return json.loads(self.body)


@dataclass
class Api:
    """One node's HTTP API."""

    url: str
    token: str

    def request(
        self,
        method: str,
        target: str,
        body: bytes | Iterable[bytes] | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> Answer:
        connection = http.client.HTTPConnection(urlsplit(self.url).netloc, timeout=2 * PATIENCE_S)
        try:
            connection.request(method, target, body, {"Authorization": f"Bearer {self.token}", **(headers or {})})
            response = connection.getresponse()
            return Answer(response.status, response.headers, response.read())
        finally:
            connection.close()

    def put(self, peer: str, name: str, body: bytes, wait: float = PATIENCE_S) -> Answer:
        return self.request("PUT", f"/v1/outbox/{quote(peer, safe='')}/{quote(name, safe='')}?wait={wait}", body)

    def send(self, peer: str, name: str, body: bytes) -> Any:
        """Returns the receipt."""
        return self._ok(self.put(peer, name, body)).json()

    def read(self, peer: str, seq: int) -> bytes:
        return self._ok(self.request("GET", f"/v1/inbox/{quote(peer, safe='')}/{seq}?wait={PATIENCE_S}")).body

    def collect(self, peer: str, through: int) -> Answer:
        inbox = f"/v1/inbox/{quote(peer, safe='')}"
        chain = self._ok(self.request("GET", f"{inbox}/{through}/receipt")).json()["chain"]
        return self.request("POST", f"{inbox}/collected", json.dumps({"through": through, "chain": chain}).encode())

    def status(self) -> Any:
        return self._ok(self.request("GET", "/v1/sessions")).json()

    def session(self, peer: str) -> Any:
        return next(session for session in self.status()["sessions"] if session["to"] == peer)

    def inbound(self, peer: str) -> Any:
        return next(session for session in self.status()["inbound"] if session["from"] == peer)

    def plan_relays(self, peer: str) -> list[str]:
        return sorted({link["to"] for link in self.session(peer)["plan"]["links"]} - {peer})

    @staticmethod
    def _ok(answer: Answer) -> Answer:
        if answer.status != 200:
            raise AssertionError(f"the gateway answered {answer.status}: {answer.body[:500]!r}")
        return answer


@dataclass
class Lab:
    dir: Path

    def nodes(self) -> Any:
        return json.loads((self.dir / "lab.json").read_text())["nodes"]

    def gateway(self, name: str) -> Api:
        """Also serves for a relay's or the coordinator's API."""
        node = self.nodes()[name]
        return Api(node["api"], node["token"])

    def fault(self, action: str, target: str, *argument: str) -> list[str]:
        """Returns the nodes acted on."""
        return relaymesh("lab", "fault", "--dir", self.dir, action, target, *argument).stdout.splitlines()

    def reload(self, name: str, outcome: str = "credentials_reloaded") -> None:
        """Returns once the node has logged that outcome. Until then it may hang up on a request that it disowns."""
        node = self.nodes()[name]
        before = Path(node["log"]).read_text().count(outcome)
        os.kill(node["pid"], signal.SIGHUP)
        eventually(lambda: Path(node["log"]).read_text().count(outcome) > before, f"{name} logged {outcome}")

    def meters(self) -> Any:
        return json.loads(relaymesh("lab", "meters", "--dir", self.dir).stdout)

    def down(self) -> None:
        relaymesh("lab", "down", "--dir", self.dir)


class MeshTest(unittest.TestCase):
    """Whatever these methods make is gone after each test."""

    def folder(self) -> Path:
        return Path(self.enterContext(tempfile.TemporaryDirectory(prefix="relaymesh-")))

    def start(self, network: Workload, *options: object) -> Lab:
        folder = self.folder()
        lab = Lab(folder / "run")
        relaymesh("lab", "up", network.write(folder / "network"), "--dir", lab.dir, *options)
        self.addCleanup(self._stop, lab)
        return lab

    def replay(self, workload: Workload, *options: object, passes: bool | None = True) -> Any:
        """Returns the report of `lab run`. With `passes=None`, the caller judges its failures."""
        folder = self.folder()
        report = folder / "report.json"
        words = ("lab", "run", workload.write(folder / "workload"), "--dir", folder / "run", "--report", report)
        done = relaymesh(*words, *options, check=bool(passes))
        self.assertTrue(report.exists(), done.stdout + done.stderr)
        found = json.loads(report.read_text())
        self.assertEqual(done.returncode == 0, found["passed"] if passes is None else passes, done.stdout + done.stderr)
        return found

    def _stop(self, lab: Lab) -> None:
        lab.down()
        self.assertNotIn("node_crashed", (lab.dir / "lab.log").read_text())
