"""The ledger against the lab's meters, which owe nothing to any role's own counters."""

import csv
import datetime
import json
import os
from collections import Counter
from typing import Any

from fixture import OCEAN, Lab, MeshTest, Workload, eventually, parallel_paths, relaymesh
from operator_tools import Traffic, metric, samples

TOLERANCE = 0.02


def bill(lab: Lab, *options: object) -> list[dict[str, str]]:
    yesterday = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=1)
    done = relaymesh("bill", "--coordinator", lab.gateway("coordinator").url, "--from", yesterday, *options)
    return list(csv.DictReader(done.stdout.splitlines()))


def await_ledger(lab: Lab, banks: list[str]) -> None:
    """Returns once the coordinator has all that the gateways have sent so far."""
    for bank in banks:
        sent = sum(session["bytes"]["total"] for session in lab.gateway(bank).status()["sessions"])
        eventually(lambda: sum(int(row["bytes"]) for row in bill(lab, "--by", "bank") if row["bank"] == bank) >= sent,
                   f"{bank} posted its counts")


class LedgerTest(MeshTest):
    def exchange(self, lab: Lab, banks: list[str]) -> None:
        """Batches of every size go both ways, and then the gateways get the second that they take to count."""
        for sender, receiver in (banks, banks[::-1]):
            for size in (0, 3_000, 70_000, 900_000, 6_000_000):
                lab.gateway(sender).send(receiver, os.urandom(8).hex(), os.urandom(size))
        for bank in banks:
            ledger = lab.nodes()[bank]["data_dir"] + "/ledger"
            before = os.stat(ledger).st_mtime_ns if os.path.exists(ledger) else 0
            lab.gateway(bank).send(next(peer for peer in banks if peer != bank), os.urandom(8).hex(), b"last")
            eventually(lambda: os.path.exists(ledger) and os.stat(ledger).st_mtime_ns > before, "a page was saved")

    def assert_near(self, counted: float, metered: float, what: object) -> None:
        self.assertAlmostEqual(counted / metered, 1, delta=TOLERANCE, msg=f"{what}: {counted} against {metered}")

    def test_agrees_with_the_meters_across_restarts(self) -> None:
        banks = ["london", "newyork"]
        lab = self.start(Workload.network_in(OCEAN))
        for faults in (
            [("kill", "coordinator")],
            [("kill", "london"), ("start", "london")],
            [("start", "coordinator"), ("kill", "newyork"), ("start", "newyork")],
            [("wipe", "coordinator"), ("start", "coordinator")],
            [],
        ):
            self.exchange(lab, banks)
            for fault in faults:
                lab.fault(*fault)

        def totals() -> tuple[float, Any]:
            return sum(float(row["bytes"]) for row in bill(lab)), lab.meters()["total"]

        for bank in banks:
            eventually(lambda: {row["bank"] for row in bill(lab, "--by", "bank")} == set(banks), "both banks posted")
        eventually(lambda: totals()[0] >= (1 - TOLERANCE) * totals()[1]["bytes"], "the ledger caught up")
        for bank in banks:
            eventually(lambda: metric(lab.gateway(bank), "unposted_ledger_pages") == 0, f"{bank} posted every page")

        meters = lab.meters()
        rows = bill(lab, "--by", "link,bank")
        self.assert_near(sum(float(row["bytes"]) for row in rows), meters["total"]["bytes"], "bytes")
        self.assert_near(sum(float(row["dollars"]) for row in rows), meters["total"]["dollars"], "dollars")
        by_link: Counter[tuple[str, str]] = Counter()
        for row in rows:
            by_link[row["from"], row["to"]] += int(row["bytes"])
        busy = [link for link in meters["links"] if link["bytes"] > 2_000_000]
        self.assertGreater(len(busy), 10)
        for link in busy:
            self.assert_near(by_link[link["from"], link["to"]], link["bytes"], link)

    def test_exposes_a_relay_that_inflates_its_count(self) -> None:
        network = parallel_paths(3)
        network.nodes[2] = ("r1", "relay", "=HYPERLINK(\"x\")", "between", 100_000)
        lab = self.start(network, "--no-replanning")
        lab.fault("misbehave", "r1", "lie")
        with Traffic(lab, "a", "b", 2_000_000) as traffic:
            traffic.await_more(15)
        await_ledger(lab, ["a"])

        invoice = self.folder() / "invoice.csv"
        with open(invoice, "w", newline="") as file:
            table = csv.writer(file)
            table.writerow(["from", "to", "bytes"])
            for relay in ("r1", "r2", "r3"):
                for labels, sent in samples(lab.gateway(relay), "link_sent_bytes_total").items():
                    table.writerow([relay, json.loads(labels.partition("=")[2].rstrip("}")), int(sent)])
        findings = {(row["from"], row["to"]): row for row in bill(lab, "--invoice", invoice)}
        self.assertEqual({link[0] for link, row in findings.items() if row["finding"] != "ok"}, {"r1"})
        self.assertEqual(findings["r1", "b"]["finding"], "too_many_bytes")
        self.assertGreater(float(findings["r1", "b"]["over_billed_dollars"]), 0)
        self.assertIn("'=HYPERLINK(\"x\")", [row["carrier"] for row in bill(lab)])
