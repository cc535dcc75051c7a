#!/usr/bin/env python3
"""Records what banks' clients see of real gateways, and judges it against docs/promises.md."""

import argparse
import json
import shutil
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "mesh"))

from clients import Clients, Phases  # noqa: E402
from faults import Faults  # noqa: E402
from fixture import OCEAN, PATIENCE_S, Lab, Workload, relaymesh  # noqa: E402
from gateways import Gateways, Process  # noqa: E402
from judge import judge  # noqa: E402
from record import Record, Recorder, Routes, Session  # noqa: E402

EXAMPLES_OF_EACH = 3
LOADED_RETENTION_S = 8


def sessions_in(network: Path) -> list[Session]:
    return [Session(str(row[0]), str(row[1])) for row in Workload.network_in(network).sessions]


def routes_in(network: Path) -> Iterator[Routes]:
    """Leaves out a session whose z counts carriers, since the judge cannot tell when that is infeasible."""
    tables = Workload.network_in(network)
    relays = {row[0] for row in tables.nodes if row[1] == "relay"}
    for sender, receiver, _, z, *options in tables.sessions:
        links: dict[str, list[str]] = {}
        for start, end, *_ in tables.links:
            if (start == sender or start in relays) and (end == receiver or end in relays):
                links.setdefault(str(start), []).append(str(end))
        if "carrier" not in options:
            yield Routes(Session(str(sender), str(receiver)), int(str(z)), links)


def processes_in(nodes: Any, sessions: list[Session]) -> dict[str, Process]:
    banks = {bank for session in sessions for bank in (session.sender, session.receiver)}
    return {bank: Process(bank, nodes[bank]["api"], nodes[bank]["token"]) for bank in banks}


def drive(clients: Iterable[Clients], phases: Phases, options: argparse.Namespace,
          faults: Faults | None = None) -> None:
    """Runs until every kind of fault has struck and the time is up, then gives the mesh a calm in which to finish."""
    troubles = faults.tasks() if faults else []
    tasks = troubles + [task for banks in clients for task in banks.tasks()]
    deadline = time.monotonic() + options.seconds
    with ThreadPoolExecutor(len(tasks)) as pool:
        running = [pool.submit(task) for task in tasks]
        try:
            while time.monotonic() < deadline or (faults and not faults.every_kind_seen()):
                if wait(running, 0.1, FIRST_EXCEPTION).done:
                    break
            phases.closing.set()
            wait(running[:len(troubles)], PATIENCE_S, FIRST_EXCEPTION)
            phases.calm.set()
            wait(running, PATIENCE_S, FIRST_EXCEPTION)
        finally:
            phases.closing.set()
            phases.over.set()
    for task in running:
        task.result()


def report(path: Path) -> bool:
    record = Record.load(path)
    violations = judge(record)
    shown: Counter[str] = Counter()
    for violation in violations:
        shown[violation.check] += 1
        if shown[violation.check] <= EXAMPLES_OF_EACH:
            print(f"{violation.check}: {violation.what}\n    {violation.witness!s:.600}")
    banks = {exchange.bank for exchange in record.exchanges}
    receipts = {(e.session, e.label): e.end for e in reversed(record.exchanges) if e.label and e.status == 200}
    bytes_by_second: Counter[int] = Counter()
    for (_, label), end in receipts.items():
        bytes_by_second[int(end)] += label.size
    print(json.dumps({
        "violations": shown, "requests": len(record.exchanges), "batches": len(receipts),
        "megabytes": bytes_by_second.total() // 10**6,
        "peak_mbps": max(bytes_by_second.values(), default=0) * 8 // 10**6,
        "answers": Counter(e.error or str(e.status or "none") for e in record.exchanges),
        "gateway_faults": Counter(fault.action for fault in record.faults if fault.target in banks),
        "relay_faults": sum(fault.target not in banks for fault in record.faults)}))
    return bool(receipts) and not violations


def in_lab(options: argparse.Namespace) -> bool:
    folder = Path(tempfile.mkdtemp(prefix=f"relaymesh-history-{options.seed}-"))
    print(f"The record and the nodes' logs are in {folder}, which stays unless the run passes.", flush=True)
    lab, sessions, path = Lab(folder / "run"), sessions_in(options.network), folder / "record.jsonl"
    phases = Phases()
    retention_s = 1 if options.seed % 2 else LOADED_RETENTION_S if options.loaded else 3600
    relaymesh("lab", "up", options.network, "--dir", lab.dir, "--retention", retention_s)
    try:
        with open(path, "w") as file:
            recorder = Recorder(file)
            for routes in routes_in(options.network):
                recorder.add(routes)
            gateways = Gateways(processes_in(lab.nodes(), sessions), recorder)
            clients = {each: Clients(gateways, each, options.seed, phases, options.loaded) for each in sessions}
            drive(clients.values(), phases, options, Faults(lab, clients, gateways, recorder, options.seed, phases))
    finally:
        lab.down()
        passed = report(path)
    if "node_crashed" in (lab.dir / "lab.log").read_text():
        print("A node crashed: see run/lab.log.")
        return False
    if passed:
        shutil.rmtree(folder)
    return passed


def on_running_mesh(options: argparse.Namespace) -> bool:
    sessions = sessions_in(options.network)
    with open(options.record, "w") as file:
        processes = processes_in(json.loads(options.gateways.read_text())["nodes"], sessions)
        gateways = Gateways(processes, Recorder(file), options.ca_file)
        phases = Phases()
        drive([Clients(gateways, each, options.seed, phases, options.loaded) for each in sessions], phases, options)
    return report(options.record)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    lab = commands.add_parser("lab", help="start a lab, and run clients while gateways and relays fail")
    lab.set_defaults(run=in_lab)
    clients = commands.add_parser("clients", help="run clients on a test mesh with empty stores; you apply the faults")
    clients.set_defaults(run=on_running_mesh)
    clients.add_argument("gateways", type=Path, help="each gateway's api and token, in the form of lab.json")
    clients.add_argument("record", type=Path, help="the file to write")
    clients.add_argument("--ca-file", help="the certificates to trust")
    for command in (lab, clients):
        command.add_argument("--network", type=Path, default=OCEAN, help="its folder (default: examples/ocean)")
        command.add_argument("--seed", type=int, default=1, help="picks the batches and the faults (default: 1)")
        command.add_argument("--seconds", type=float, default=40, help="how long new batches come (default: 40)")
        command.add_argument("--loaded", action="store_true", help="add writers of batches of 1 to 24 MB")
    again = commands.add_parser("judge", help="judge a record")
    again.set_defaults(run=lambda options: report(options.record))
    again.add_argument("record", type=Path)
    options = parser.parse_args()
    return 0 if options.run(options) else 1


if __name__ == "__main__":
    sys.exit(main())
