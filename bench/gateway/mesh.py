"""A small mesh of one hub and its peers, for rates.py. It needs only the commands that every release's lab has."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "mesh"))
from fixture import Lab, Workload, eventually  # noqa: E402

HUB = "hub"
LINK_MBPS = 40_000
Flow = tuple[str, str, float]


@dataclass(frozen=True)
class Shape:
    peers: int = 1
    skew: float = 1.0  # The peer of rank R has a share of R to the power of minus this.
    both_ways: bool = False
    routes: int = 3
    round_trip_ms: float = 2.0
    declared_mbps: float = 2000.0
    members: int = 0
    disk: str = "none"  # Whose stores are on disk: none, hub or all.
    sync_ms: int = 0  # Added to each sync of each gateway.

    def peer_names(self) -> list[str]:
        return [f"peer-{rank}" for rank in range(1, self.peers + 1)]

    def flows(self) -> list[Flow]:
        outward = [(HUB, peer, rank**-self.skew) for rank, peer in enumerate(self.peer_names(), 1)]
        return outward + [(peer, hub, weight) for hub, peer, weight in outward if self.both_ways]

    def network(self) -> Workload:
        banks = [HUB, *self.peer_names()]
        network = Workload(nodes=[(bank, "site", "", bank, 100_000) for bank in banks])
        for route in range(1, self.routes + 1):
            network.nodes.append((f"r{route}", "relay", f"carrier{route}", "between", 100_000))
            for bank in banks:
                network.connect(bank, f"r{route}", 0.01 + route / 10_000, LINK_MBPS, self.round_trip_ms / 4)
        total = sum(weight for *_, weight in self.flows())
        network.sessions = [(a, b, round(self.declared_mbps * weight / total, 4), 1) for a, b, weight in self.flows()]
        return network


@dataclass(frozen=True)
class Setup:
    """What stays the same from row to row."""

    tools: Path  # The build folder that has bench_load and libslow_disk.so.
    disk_dir: Path
    memory_dir: Path
    settings: Sequence[str]
    lab_options: Sequence[str]


def with_setting(settings: str, setting: str) -> str:
    """Adds or replaces `KEY=VALUE` or `TABLE.KEY=VALUE` in the text of a lab's settings file."""
    path, _, value = setting.partition("=")
    table, _, key = path.strip().rpartition(".")
    lines = settings.splitlines()
    if table and f"[{table}]" not in lines:
        lines.append(f"[{table}]")
    start = lines.index(f"[{table}]") + 1 if table else 0
    end = next((at for at in range(start, len(lines)) if lines[at].startswith("[")), len(lines))
    lines[start:end] = [f"{key} = {value}", *(line for line in lines[start:end] if not line.startswith(f"{key} ="))]
    return "\n".join(lines) + "\n"


class Mesh:
    def __init__(self, program: str, shape: Shape, setup: Setup, memory: Path, disk: Path) -> None:
        self.program, self.shape, self.setup, self.disk = program, shape, setup, disk
        self.lab = Lab((disk if shape.disk == "all" else memory) / "run")
        self.network_dir, self.slow_disks = memory / "network", memory / "slow"

    def processes(self, bank: str) -> dict[str, Any]:
        """The bank's entries in lab.json."""
        return {name: node for name, node in self.lab.nodes().items() if name.partition(".")[0] == bank}

    def gateways(self) -> dict[str, Any]:
        return {name: node for name, node in self.lab.nodes().items() if node["role"] == "gateway"}

    def banks(self) -> dict[str, Any]:
        """As bench_load takes them. Each bank's key is the one that its peer has from the map."""
        keys: dict[str, str] = {}
        for bank in (HUB, self.shape.peer_names()[0]):
            listed = self.lab.gateway(min(self.processes(bank))).request("GET", "/v1/peers").json()["peers"]
            keys |= {peer["name"]: peer["keys"][0] for peer in listed}
        banks: dict[str, Any] = {bank: {"key": key, "members": {}} for bank, key in keys.items()}
        for name, node in self.gateways().items():
            bank, _, number = name.partition(".")
            banks[bank]["token"] = node["token"]
            banks[bank]["members"][number or "1"] = node["api"]
        return banks

    def up(self, records_syncs: bool) -> None:
        self.slow_disks.mkdir()
        shim = {"LD_PRELOAD": str(self.setup.tools / "libslow_disk.so"), "SLOW_DISKS": str(self.slow_disks)}
        self.command("up", str(self.shape.network().write(self.network_dir)), "--retention", "2",
                     *(["--members", str(self.shape.members)] if self.shape.members else []), *self.setup.lab_options,
                     variables=shim if self.shape.sync_ms or records_syncs else {})
        for bank in (HUB, *self.shape.peer_names()):
            moves = bank == HUB and self.shape.disk == "hub"
            if moves or self.setup.settings:
                self._restart(bank, moves)
        for name, node in self.gateways().items():
            eventually(lambda: self._is_ready(name), f"{name} was ready")
            if self.shape.sync_ms:
                (self.slow_disks / str(node["pid"])).write_bytes(bytes(self.shape.sync_ms))
            if records_syncs:
                (self.slow_disks / f"{node['pid']}.syncs").touch()

    def command(self, verb: str, *words: str, variables: dict[str, str] | None = None) -> None:
        done = subprocess.run([self.program, "lab", verb, "--dir", str(self.lab.dir), *words], capture_output=True,
                              text=True, env={**os.environ, **(variables or {})})
        if done.returncode != 0:
            # The logs that it names are about to be deleted.
            logs = [Path(word) for word in done.stderr.split() if word.endswith("log") and Path(word).is_file()]
            sys.exit(f"lab {verb} failed: {done.stdout}{done.stderr}" + "".join(log.read_text()[-500:] for log in logs))

    def _restart(self, bank: str, moves_to_disk: bool) -> None:
        self.command("fault", "kill", bank)
        for name, node in self.processes(bank).items():
            file = Path(node["settings"])
            settings = list(self.setup.settings)
            if moves_to_disk:
                shutil.move(node["data_dir"], self.disk / name)
                settings.append(f"data_dir={json.dumps(str(self.disk / name))}")
            for setting in settings:
                file.write_text(with_setting(file.read_text(), setting))
        self.command("fault", "start", bank)

    def _is_ready(self, name: str) -> bool:
        try:
            return self.lab.gateway(name).request("GET", "/readyz").status == 200
        except OSError:
            if not (node := self.lab.nodes()[name])["running"]:
                sys.exit(f"{name} has ended: {Path(node['log']).read_text()[-500:]}")
            return False


@contextmanager
def started(program: str, shape: Shape, setup: Setup, records_syncs: bool) -> Iterator[Mesh]:
    with (tempfile.TemporaryDirectory(dir=setup.memory_dir) as memory,
          tempfile.TemporaryDirectory(dir=setup.disk_dir) as disk):
        mesh = Mesh(program, shape, setup, Path(memory), Path(disk))
        try:
            mesh.up(records_syncs)
            yield mesh
        finally:
            if (mesh.lab.dir / "lab.json").exists():
                mesh.command("down")
        if "node_crashed" in (mesh.lab.dir / "lab.log").read_text():
            sys.exit("a node crashed")
