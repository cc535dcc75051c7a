#!/usr/bin/env python3
"""Measures a gateway's rates and waits with native clients, and checks every byte and every receipt.

    bench/gateway/rates.py                                   every row, once
    bench/gateway/rates.py put many --program OLD --program NEW --runs 3
    bench/gateway/rates.py receipt-group --stages            each sync between a request and its receipt
    bench/gateway/rates.py put --members 3 --disk hub --set link_threads=2

Each run has a new mesh, and the programs take turns. An option replaces that value in every row that is run.
Options that are not listed here go to `lab up`. It needs the target bench_load, which any release's lab can serve.
"""

import argparse
import json
import math
import os
import subprocess
import sys
from dataclasses import asdict, dataclass, fields, replace
from pathlib import Path
from statistics import median
from typing import Any, TypeVar

from mesh import HUB, Mesh, Setup, Shape, started
from stages import describe_stages, read_syncs

BUILD = Path(__file__).resolve().parents[2] / "build"


@dataclass(frozen=True)
class Load:
    clients: int = 1  # Each sends its next request when the last is answered.
    requests_per_second: float = 0.0  # Instead of clients, requests fall due at random, whatever is pending.
    mbps: float = 0.0  # The same, as a rate of payload.
    batches_in_request: int = 1
    awaits_receipts: bool = True
    median_bytes: int = 3000
    sigma: float = 0.0  # Of log-normal sizes.
    threads: int = 1  # So many send, and as many read.
    warm_seconds: float = 2.0
    seconds: float = 5.0


SLOW_SYNCS, PAYMENT = Shape(sync_ms=2, declared_mbps=50), Load(median_bytes=2000)
ON_DISK = Shape(disk="all", round_trip_ms=0.2, declared_mbps=50)
FOUR_PEERS = Shape(peers=4)
LARGEST_BANK = Shape(peers=24, both_ways=True, round_trip_ms=10, declared_mbps=2360, disk="hub")
CLOSE = Load(mbps=2360, median_bytes=96_000, sigma=1.6, threads=3, seconds=10)
ROWS = {
    "receipt": (SLOW_SYNCS, PAYMENT),
    "receipt-group": (replace(SLOW_SYNCS, members=3), PAYMENT),
    "in-turn": (ON_DISK, Load()),
    "accept-group": (replace(ON_DISK, members=3, disk="hub"), Load(awaits_receipts=False)),
    "put": (FOUR_PEERS, Load(clients=2000, threads=4)),
    "many": (FOUR_PEERS, Load(clients=16, batches_in_request=1000, threads=4)),
    "bulk": (Shape(peers=39, skew=0, both_ways=True, routes=6, declared_mbps=20_000),
             Load(clients=160, median_bytes=4_000_000, threads=4)),
    "largest-bank": (LARGEST_BANK, CLOSE),
    "largest-bank-group": (replace(LARGEST_BANK, members=3), CLOSE),
}
Part = TypeVar("Part", Shape, Load)
Ticks = dict[Path, int]


def ticks_of(pids: list[int]) -> Ticks:
    """The processor time of each process, and of each of its threads."""
    ticks = {}
    for process in (Path(f"/proc/{pid}") for pid in pids):
        for task in (process, *process.glob("task/*")):
            try:
                ticks[task] = sum(map(int, (task / "stat").read_text().rpartition(")")[2].split()[11:13]))
            except (FileNotFoundError, ProcessLookupError):
                continue
    return ticks


def cores_between(before: Ticks, after: Ticks, seconds: float) -> tuple[float, list[float]]:
    """Of the processes together, and of each thread: the first process's main one, then the rest from the busiest."""
    cores = {task: (ticks - before.get(task, 0)) / os.sysconf("SC_CLK_TCK") / seconds for task, ticks in after.items()}
    main = next(task for task in cores if task.parent.name == "task" and task.name == task.parent.parent.name)
    others = [used for task, used in cores.items() if task.parent.name == "task" and task != main]
    whole = sum(used for task, used in cores.items() if task.parent.name == "proc")
    return whole, [cores[main], *sorted(others, reverse=True)]


def job_for(mesh: Mesh, load: Load) -> dict[str, Any]:
    request_bits = 8 * load.batches_in_request * load.median_bytes * math.exp(load.sigma**2 / 2)
    rate = load.requests_per_second or load.mbps * 1e6 / request_bits
    return {**asdict(load), "requests_per_second": rate, "clients": 0 if rate else load.clients, "banks": mesh.banks(),
            "flows": [{"from": a, "to": b, "weight": weight} for a, b, weight in mesh.shape.flows()]}


def measure(mesh: Mesh, load: Load) -> Any:
    """Returns the figures of bench_load, with the cores that were used meanwhile."""
    with subprocess.Popen([mesh.setup.tools / "bench_load"], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True) as client:
        assert client.stdin and client.stdout
        json.dump(job_for(mesh, load), client.stdin)
        client.stdin.close()
        watched = {"hub": [node["pid"] for node in mesh.processes(HUB).values()], "client": [client.pid],
                   "mesh": [node["pid"] for node in mesh.lab.nodes().values()]}
        samples = []
        for _ in ("start", "end"):
            client.stdout.readline()
            samples.append({who: ticks_of(pids) for who, pids in watched.items()})
        printed = client.stdout.read()
    if client.returncode != 0:
        sys.exit(f"{mesh.program} FAILED: bench_load exited with {client.returncode}")
    figures = json.loads(printed)
    figures["per_second"] = figures["batches"] / figures["seconds"]
    for who in watched:
        figures[f"{who}_cores"], figures[f"{who}_threads"] = cores_between(samples[0][who], samples[1][who],
                                                                           figures["seconds"])
    return figures


def describe(figures: Any) -> str:
    gb_per_second = figures["bytes"] / 1e9 / figures["seconds"]
    hub = figures["hub_cores"]
    cost = (f"{hub / gb_per_second:.1f} CPU-s/GB" if figures["bytes"] / figures["batches"] > 64_000
            else f"{hub / figures['per_second'] * 1e6:.0f} CPU-us a batch")
    main, *others = (f"{cores:.2f}" for cores in figures["hub_threads"][:5])
    return (f"{figures['per_second']:.0f} a second, {8 * gb_per_second:.2f} Gbit/s; "
            f"p50 {figures['p50_ms']:.1f} ms, p99 {figures['p99_ms']:.1f}; hub {cost}; "
            f"cores (busiest threads): hub {hub:.1f} (main {main}, others {' '.join(others)}), "
            f"clients {figures['client_cores']:.1f} ({max(figures['client_threads']):.2f}), "
            f"all {figures['mesh_cores'] + figures['client_cores']:.1f} of {len(os.sched_getaffinity(0))} "
            f"({max(figures['mesh_threads']):.2f}); "
            f"{figures['repeated_requests']} repeats, all read {figures['drain_seconds']:.1f} s after the end")


def summarise(runs: list[Any]) -> str:
    def both(name: str, worst: Any, digits: int) -> str:
        values = [figures[name] for figures in runs]
        return f"{median(values):.{digits}f} ({worst(values):.{digits}f})"

    return f"{both('per_second', min, 0)} a second; p50 {both('p50_ms', max, 1)} ms, p99 {both('p99_ms', max, 1)}"


def overridden(part: Part, options: argparse.Namespace) -> Part:
    return replace(part, **{field.name: value for field in fields(part)
                            if (value := getattr(options, field.name)) is not None})


def parse_options() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
                                     allow_abbrev=False)
    parser.add_argument("rows", nargs="*", metavar="ROW", help=", ".join(ROWS))
    parser.add_argument("--program", action="append", help="build/relaymesh by default. Repeat it to compare builds")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], metavar="[TABLE.]KEY=VALUE", help="for every gateway")
    parser.add_argument("--stages", action="store_true", help="for a row with one client")
    parser.add_argument("--tools", type=Path, default=BUILD, help="the folder with bench_load and libslow_disk.so")
    parser.add_argument("--disk-dir", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--memory-dir", type=Path, default=Path("/dev/shm"))
    for name, default in (asdict(Shape()) | asdict(Load())).items():
        flag = "--" + name.replace("_", "-")
        if isinstance(default, bool):
            parser.add_argument(flag, action=argparse.BooleanOptionalAction)
        else:
            parser.add_argument(flag, type=type(default), choices=("none", "hub", "all") if name == "disk" else None)
    options, lab_options = parser.parse_known_args()
    if unknown := set(options.rows) - set(ROWS):
        parser.error(f"no row is named {min(unknown)}")
    if not all((options.tools / name).exists() for name in ("bench_load", "libslow_disk.so")):
        parser.error(f"build the target bench_load in {options.tools}, with the tests and benchmarks on")
    return options, lab_options


def main() -> None:
    options, lab_options = parse_options()
    setup = Setup(options.tools.resolve(), options.disk_dir.resolve(), options.memory_dir.resolve(), options.set,
                  lab_options)
    for row in options.rows or ROWS:
        shape, load = overridden(ROWS[row][0], options), overridden(ROWS[row][1], options)
        runs: dict[str, list[Any]] = {program: [] for program in options.program or [str(BUILD / "relaymesh")]}
        for program in list(runs) * options.runs:
            with started(program, shape, setup, options.stages) as mesh:
                figures = measure(mesh, load)
                stages = describe_stages(read_syncs(mesh), figures["requests"]) if options.stages else []
            runs[program].append(figures)
            print(f"{row}, {program}: {describe(figures)}", *stages, sep="\n", flush=True)
        for program in runs if options.runs > 1 else ():
            print(f"{row}, {program}, median (worst): {summarise(runs[program])}", flush=True)


if __name__ == "__main__":
    main()
