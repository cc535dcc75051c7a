#!/usr/bin/env python3
"""Records what banks' clients see of real gateways, and judges it against docs/promises.md."""

import argparse
import csv
import json
import os
import re
import shutil
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

sys.path += [str(Path(__file__).resolve().parents[1] / folder) for folder in ("mesh", "operations")]

from bystanders import SPOKES, BystanderFaults, hub_network  # noqa: E402
from changing_group import ChangingGroupFaults  # noqa: E402
from clients import Clients, Phases  # noqa: E402
from driver import drive  # noqa: E402
from faults import Faults  # noqa: E402
from fixture import OCEAN, PROGRAM, Lab, Workload, relaymesh  # noqa: E402
from founding import FoundingFaults  # noqa: E402
from gateway_faults import GatewayFaults  # noqa: E402
from gateways import Gateways, Process  # noqa: E402
from judge import histories_in, judge  # noqa: E402
from mixed_faults import MixedFaults  # noqa: E402
from record import Bank, Record, Recorder, Routes, Session  # noqa: E402
from releases import MixedLab, released_program  # noqa: E402
from site_faults import SiteFaults  # noqa: E402
from takeover_faults import TakeoverFaults  # noqa: E402
from timing import Progress, calm_waits, p99, pauses, resumptions, spared_waits  # noqa: E402

EXAMPLES_OF_EACH = 3
LOADED_RETENTION_S = 8
# It knows no properties, expiries or instant channels.
WITHOUT_TERMS = "0.6.0"
LEAST_OUTAGE_S = 1
LONGEST_SHOWN = 12
# With more, a wrong time of acceptance would pass.
MOST_CLOCK_ERROR_MS = 250


def sessions_in(network: Path) -> list[Session]:
    """One for each channel."""
    return [Session(str(row[0]), str(row[1]), channel) for row in Workload.network_in(network).sessions
            for channel in ["", *"".join(map(str, row[6:7])).split()]]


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


def processes_in(nodes: Any, sessions: list[Session]) -> dict[str, list[Process]]:
    """A bank's members are BANK.1, BANK.2 and so on."""
    banks = {bank for session in sessions for bank in (session.sender, session.receiver)}
    names = {bank: [name for name in nodes if re.fullmatch(rf"{re.escape(bank)}\.\d+", name)] for bank in banks}
    return {bank: [Process(name, nodes[name]["api"], nodes[name]["token"]) for name in names[bank] or [bank]]
            for bank in banks}


def banks_in(enrolments: Path, processes: dict[str, list[Process]], *limits_s: float) -> Iterator[Bank]:
    rows = csv.DictReader(enrolments.read_text().splitlines() if enrolments.exists() else [])
    keys = {row["id"]: row["public_keys"].split() for row in rows}
    for bank, own in processes.items():
        yield Bank(bank, keys.get(bank, []), [process.name for process in own if process.name != bank], *limits_s)


def timings_of(record: Record) -> dict[str, Any]:
    """A record with no faults in it was made on other machines, and gets the times of its outages instead."""
    histories = histories_in(record)
    if not record.faults:
        return {"outages_s": {f"{history.session.name} {history.session.channel}".strip():
                              [(round(start, 1), round(length, 2))
                               for start, length in Progress(history).outages(LEAST_OUTAGE_S)]
                              for history in histories}}
    timings: dict[str, Any] = {
        name: sorted(round(wait, 2) for history in histories for _, wait, _ in find(history))[-LONGEST_SHOWN:]
        for name, find in (("resumed_after_s", resumptions), ("paused_by_changes_s", pauses))}
    if spared := [wait for history in histories for _, waits in spared_waits(history) for wait in waits]:
        calm = [wait for history in histories for wait in calm_waits(history)]
        timings |= {"calm_p99_s": round(p99(calm), 3), "spared_p99_s": round(p99(spared), 3),
                    "most_resent_share": round(max(each.resent_share for each in record.refills), 3)}
    return timings


def report(path: Path, expected: list[str] | None = None, is_whole: bool = True) -> bool:
    record = Record.load(path)
    violations = [each for each in judge(record) if is_whole or each.check != "delivered_in_the_end"]
    shown: Counter[str] = Counter()
    for violation in violations:
        shown[violation.check] += 1
        if shown[violation.check] <= EXAMPLES_OF_EACH:
            print(f"{violation.check}: {violation.what}\n    {violation.witness!s:.600}")
    relays = {relay for routes in record.routes for relay in routes.links} - {bank.bank for bank in record.banks}
    receipts = {(e.session, e.label): e.end for e in reversed(record.exchanges) if e.label and e.status == 200}
    bytes_by_second: Counter[int] = Counter()
    for (_, label), end in receipts.items():
        bytes_by_second[int(end)] += label.size
    print(json.dumps({
        "violations": shown, "requests": len(record.exchanges), "batches": len(receipts),
        "megabytes": bytes_by_second.total() // 10**6,
        "peak_mbps": max(bytes_by_second.values(), default=0) * 8 // 10**6,
        "answers": Counter(e.error or str(e.status or "none") for e in record.exchanges),
        "withdrawn": len({e.label for e in record.exchanges if e.withdraws and e.status in (200, 202)}),
        "stopped": Counter({(e.session, e.label): e.answer["outcome"]
                            for e in record.exchanges if e.label and "outcome" in e.answer}.values()),
        "gateway_faults": Counter(fault.action for fault in record.faults
                                  if fault.target not in relays and not fault.planned),
        "changes": Counter(fault.action for fault in record.faults if fault.planned),
        "relay_faults": sum(fault.target in relays for fault in record.faults), **timings_of(record)}))
    return set(expected) <= set(shown) if expected else bool(receipts) and not violations


def record_in_lab(lab: Lab, network: Path, path: Path, options: argparse.Namespace) -> None:
    sessions, phases = sessions_in(network), Phases(has_release_without_terms=options.upgrade == WITHOUT_TERMS)
    with open(path, "w") as file:
        recorder = Recorder(file)
        for routes in routes_in(network):
            recorder.add(routes)
        gateways = Gateways(processes_in(lab.nodes(), sessions), recorder)
        exported = path.with_name("map")
        relaymesh("map", "export", lab.dir / "map", exported)
        for bank in banks_in(exported / "enrolments.csv", gateways.originals, options.resume_seconds,
                             options.spared_seconds):
            recorder.add(bank)
        clients = {each: Clients(gateways, each, options.seed, phases, options.load, each.channel in options.instant)
                   for each in sessions}
        faults = faults_for(options)(lab, clients, gateways, recorder, options.seed, phases, options.only)
        if phases.has_release_without_terms and options.instant:
            faults.mark_channels(options.channels, options.instant)
        faults.most_workers = options.workers
        drive(clients.values(), phases, options.seconds, faults)


def faults_for(options: argparse.Namespace) -> type[Faults]:
    if options.load == "light":
        return BystanderFaults
    if options.founding:
        return FoundingFaults
    if options.mixed:
        return MixedFaults
    if options.sites:
        return TakeoverFaults if options.takeovers else SiteFaults
    return ChangingGroupFaults if options.members else GatewayFaults


def in_lab(options: argparse.Namespace) -> bool:
    earlier = released_program(options.upgrade) if options.upgrade else None
    folder = Path(tempfile.mkdtemp(prefix=f"relaymesh-history-{options.seed}-"))
    print(f"The record and the nodes' logs are in {folder}, which stays unless the run passes.", flush=True)
    lab, path = Lab(folder / "run"), folder / "record.jsonl"
    network = options.network or (hub_network().write(folder / "network") if options.load == "light" else OCEAN)
    if options.workers and not options.network:
        network = hub_network(SPOKES[:2]).write(folder / "network")
    if options.channels:
        marked = "" if options.upgrade == WITHOUT_TERMS else " ".join(options.instant)
        named = Workload.network_in(network).set_channels(" ".join(options.channels), marked)
        network = named.write(folder / "network")
    retention_s = 1 if options.seed % 2 else LOADED_RETENTION_S if options.load == "heavy" else 3600
    compression = ("--compression",) if options.seed % 3 == 0 else ()
    settings = ("--retention", retention_s, *compression, "--loss-percent", options.loss_percent,
                *(("--members", options.members) if options.members else ()),
                *(("--sites", options.sites, "--site-latency-ms", options.site_latency_ms) if options.sites else ()),
                *(("--workers", options.workers) if options.workers else ()),
                *(("--witness",) if options.witness else ()))
    if shims := ["libunsynced.so"] * options.power_cuts + ["libslow_disk.so"] * options.takeovers:
        os.environ |= {"LD_PRELOAD": " ".join(str(Path(PROGRAM).resolve().parent / shim) for shim in shims),
                       "SLOW_DISKS": str(folder), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    if earlier:
        lab = MixedLab(lab.dir)
        lab.up(earlier, network, *settings)
    else:
        relaymesh("lab", "up", network, "--dir", lab.dir, *settings)
    try:
        record_in_lab(lab, network, path, options)
    except AssertionError as error:
        print(f"The run was cut short: {error}\nWhat follows judges its record so far.", flush=True)
        report(path, is_whole=False)
        return False
    finally:
        lab.down()
    passed = report(path, options.expect)
    if passed:
        shutil.rmtree(folder)
    return passed


def on_running_mesh(options: argparse.Namespace) -> bool:
    sessions = sessions_in(options.network)
    with open(options.record, "w") as file:
        processes = processes_in(json.loads(options.gateways.read_text())["nodes"], sessions)
        recorder = Recorder(file)
        for bank in banks_in(options.network / "enrolments.csv", processes, 0, 0, options.clock_error_ms / 1000):
            recorder.add(bank)
        gateways = Gateways(processes, recorder, options.ca_file)
        phases = Phases()
        print(f"Add {time.time() - time.monotonic():.3f} to the record's times for Unix time.", flush=True)
        drive([Clients(gateways, each, options.seed, phases, options.load) for each in sessions], phases,
              options.seconds)
    passed = report(options.record)
    print("Every check passed." if passed else "FAILED: see the violations above.")
    return passed


def clock_error_ms(text: str) -> float:
    if not 0 <= float(text) <= MOST_CLOCK_ERROR_MS:
        raise argparse.ArgumentTypeError(f"it must be from 0 to {MOST_CLOCK_ERROR_MS}. Synchronise the clocks first")
    return float(text)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    lab = commands.add_parser("lab", help="start a lab, and run clients while gateways and relays fail")
    lab.set_defaults(run=in_lab)
    lab.add_argument("--loss-percent", type=float, default=0, help="packets that each long link loses")
    lab.add_argument("--members", type=int, default=0, help="make each bank a group of this many")
    lab.add_argument("--workers", type=int, default=0,
                     help="on a hub with two peers, give each lone gateway up to this many, anew at each start")
    lab.add_argument("--sites", type=int, default=0, help="deal them to this many sites, which can lose any one")
    lab.add_argument("--witness", action="store_true", help="add a witness, in a site of its own")
    lab.add_argument("--takeovers", action="store_true",
                     help="with two sites and a witness: lose two of the three, and slow disks down")
    lab.add_argument("--mixed", action="store_true",
                     help="with --takeovers: also flip bits and restart survivors, lose sites, and replace members")
    lab.add_argument("--site-latency-ms", type=float, default=10, help="one way between sites (default: 10)")
    lab.add_argument("--resume-seconds", type=float, default=2, help="the limit for a failover (default: 2)")
    lab.add_argument("--spared-seconds", type=float, default=0.5,
                     help="what a member's failure may add to the p99 of other members' sessions (default: 0.5)")
    lab.add_argument("--bystanders", dest="load", action="store_const", const="light", default="mixed",
                     help="under a light load, measure what a member's failure costs other sessions and the links")
    lab.add_argument("--channels", nargs="+", metavar="NAME", help="give every session these too, each with clients")
    lab.add_argument("--instant", nargs="+", metavar="NAME", default=[],
                     help="those of the channels that are so. Their batches also expire and are withdrawn")
    lab.add_argument("--power-cuts", action="store_true",
                     help="a gateway that dies loses or tears what it has not synced, and a bit of its log flips")
    lab.add_argument("--founding", action="store_true", help="turn each lone gateway into a group, under load")
    lab.add_argument("--upgrade", nargs="?", const="0.7.0", choices=("0.6.0", "0.7.0"),
                     help="start on that release, or the last, and upgrade each node in turn")
    lab.add_argument("--only", nargs="+", metavar="KIND", help="deal only these faults to the members")
    lab.add_argument("--expect", nargs="+", metavar="CHECK", help="pass only if these fail, as for a planted bug")
    clients = commands.add_parser("clients", help="run clients on a test mesh with empty stores; you apply the faults")
    clients.set_defaults(run=on_running_mesh)
    clients.add_argument("gateways", type=Path, help="each gateway's api and token, in the form of lab.json")
    clients.add_argument("record", type=Path, help="the file to write")
    clients.add_argument("--clock-error-ms", type=clock_error_ms, default=0,
                         help=f"how far the machines' clocks may differ, up to {MOST_CLOCK_ERROR_MS}")
    clients.add_argument("--ca-file", help="the certificates to trust")
    for command in (lab, clients):
        command.add_argument("--network", type=Path, default=OCEAN if command is clients else None,
                             help="its folder (default: examples/ocean)")
        command.add_argument("--seed", type=int, default=1, help="picks the batches and the faults (default: 1)")
        command.add_argument("--seconds", type=float, default=40, help="how long new batches come (default: 40)")
        command.add_argument("--loaded", dest="load", action="store_const", const="heavy", default="mixed",
                             help="add writers of batches of 1 to 24 MB")
    again = commands.add_parser("judge", help="judge a record")
    again.set_defaults(run=lambda options: report(options.record))
    again.add_argument("record", type=Path)
    options = parser.parse_args()
    if options.run is in_lab:
        if (options.only or options.load == "light") and not options.members:
            parser.error("--only and --bystanders need --members")
        if options.founding and options.members:
            parser.error("--founding starts from lone gateways, so it takes no --members")
        if options.founding and options.upgrade:
            parser.error("--founding runs its gateways outside the lab, so it takes no --upgrade")
        if options.takeovers and (options.sites != 2 or not options.witness):
            parser.error("--takeovers needs --sites 2 and --witness")
        if options.mixed and not options.takeovers:
            parser.error("--mixed needs --takeovers")
        if not set(options.only or ()) <= set(faults_for(options).KINDS):
            parser.error(f"--only takes {', '.join(faults_for(options).KINDS)}")
    return 0 if options.run(options) else 1


if __name__ == "__main__":
    sys.exit(main())
