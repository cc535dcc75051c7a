"""The ledger against the lab's meters, which owe nothing to any role's own counters."""

import csv
import datetime
import json
import os
import shutil
import signal
import subprocess
import time
from collections import Counter
from contextlib import ExitStack, closing, suppress
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

from fixture import (OCEAN, PROGRAM, Lab, MeshTest, Workload, eventually, is_running, parallel_paths, relaymesh,
                     wrong_clock)
from known_bug import known_bug
from operator_tools import Traffic, metric, restart, samples

TOLERANCE = 0.02


def access(lab: Lab) -> list[object]:
    return ["--coordinator", lab.gateway("coordinator").url, "--operator-key", lab.dir / "operator.pub"]


def yesterday() -> datetime.date:
    return datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=1)


def bill(lab: Lab, *options: object) -> list[dict[str, str]]:
    done = relaymesh("bill", *access(lab), "--from", yesterday(), *options)
    return list(csv.DictReader(done.stdout.splitlines()))


def await_saving(lab: Lab, bank: str, peer: str) -> None:
    """Returns once the gateway's disk has all that it sent before. A crash loses the last second's counts."""
    folder = Path(lab.nodes()[bank]["data_dir"]) / "ledger"

    def pages() -> list[bytes]:
        return sorted(page.read_bytes() for page in folder.glob("*.page"))

    for _ in range(2):
        before = pages()
        lab.gateway(bank).send(peer, os.urandom(8).hex(), os.urandom(20_000))
        eventually(lambda: pages() != before, f"{bank} saved its page")


def await_posting(lab: Lab, banks: list[str]) -> None:
    def posted() -> bool:
        kept = {page.read_bytes() for page in Path(lab.nodes()["coordinator"]["data_dir"]).glob("ledger/*/*.page")}
        return all(page.read_bytes() in kept for page in lab.dir.glob("nodes/*/data/ledger/*.page"))

    await_saving(lab, *banks)
    await_saving(lab, *reversed(banks))
    eventually(posted, "the coordinator had every page")


def stop(lab: Lab, name: str) -> None:
    pid = lab.nodes()[name]["pid"]
    os.kill(pid, signal.SIGTERM)
    eventually(lambda: not is_running(pid) and not lab.nodes()[name]["running"], f"{name} ends")


def bill_later(lab: Lab, *options: object) -> "subprocess.CompletedProcess[str]":
    """Past the minutes in which a page may still be on its way."""
    words = [PROGRAM, "bill", *access(lab), "--from", yesterday(), *options]
    return subprocess.run(list(map(str, words)), env=wrong_clock("+6m"), capture_output=True, text=True)


class LedgerTest(MeshTest):
    def assert_near(self, counted: float, metered: float, what: object) -> None:
        self.assertAlmostEqual(counted / metered, 1, delta=TOLERANCE, msg=f"{what}: {counted} against {metered}")

    @known_bug("beyond a relay that drops")
    def test_agrees_with_the_meters_while_an_attacker_moves(self) -> None:
        lab = self.start(parallel_paths(3))
        for relay in ("r1", "r2", "r3"):
            lab.fault("misbehave", relay, "drop")
            lab.gateway("a").send("b", relay, os.urandom(2_000_000))
            lab.fault("behave", relay)
        await_posting(lab, ["a", "b"])
        counted = sum(float(row["bytes"]) for row in bill(lab, "--by", "bank"))
        self.assertLess(counted / lab.meters()["total"]["bytes"], 1 + TOLERANCE, "it counts beyond a relay that drops")

    def test_agrees_with_the_meters_across_restarts(self) -> None:
        banks = ["london", "newyork"]
        lab = self.start(Workload.network_in(OCEAN))

        def exchange() -> None:
            for sender, receiver in (banks, banks[::-1]):
                for size in (0, 3_000, 70_000, 900_000, 6_000_000):
                    lab.gateway(sender).send(receiver, os.urandom(8).hex(), os.urandom(size))

        exchange()
        lab.fault("kill", "coordinator")
        for bank, peer in (banks, banks[::-1]):
            exchange()
            await_saving(lab, bank, peer)
            restart(lab, bank)
        lab.fault("start", "coordinator")
        exchange()
        await_posting(lab, banks)
        lab.fault("wipe", "coordinator")
        lab.fault("start", "coordinator")
        exchange()
        await_posting(lab, banks)

        meters = lab.meters()
        rows = bill(lab, "--by", "link,bank")
        self.assert_near(sum(float(row["bytes"]) for row in rows), meters["total"]["bytes"], "bytes")
        self.assert_near(sum(float(row["dollars"]) for row in rows), meters["total"]["dollars"], "dollars")
        self.assert_near(sum(float(row["ip_bytes"]) for row in rows), meters["total"]["bytes_on_the_wire"], "IP bytes")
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
        await_posting(lab, ["a", "b"])

        invoice = self.folder() / "invoice.csv"
        with open(invoice, "w", newline="") as file:
            table = csv.writer(file)
            table.writerow(["from", "to", "bytes"])
            for relay in ("r1", "r2", "r3"):
                for labels, sent in samples(lab.gateway(relay), "link_sent_bytes_total").items():
                    table.writerow([relay, json.loads(labels.partition("=")[2].rstrip("}")), int(sent)])
        # The seconds before the first start, and since the last post, could explain that much.
        self.assertEqual({row["finding"] for row in bill(lab, "--invoice", invoice)}, {"ok", "not_known"})
        for bank in "ab":
            stop(lab, bank)
        stops = self.folder() / "stops.csv"
        stops.write_text(f"bank,from,until\na,{yesterday()},2100-01-01\nb,{yesterday()},2100-01-01\n")
        findings = {(row["from"], row["to"]): row for row in bill(lab, "--invoice", invoice, "--stops", stops)}
        self.assertEqual({link[0] for link, row in findings.items() if row["finding"] != "ok"}, {"r1"})
        self.assertEqual(findings["r1", "b"]["finding"], "too_many_bytes")
        self.assertGreater(float(findings["r1", "b"]["over_billed_dollars"]), 0)
        self.assertIn("'=HYPERLINK(\"x\")", [row["carrier"] for row in bill(lab)])

    def test_the_statement_gives_what_compression_saved(self) -> None:
        lab = self.start(parallel_paths(3))
        sender = lab.gateway("a")
        sender.send("b", "xml", b"".join(b"<TtlAmt><TxAmt>%d</TxAmt></TtlAmt>" % i for i in range(300_000)))
        saved = int(sum(samples(sender, "outbox_compression_saved_bytes_total").values()))
        self.assertGreater(saved, 9_000_000)
        eventually(lambda: int(bill(lab, "--statement", "--accept-incomplete")[-1]["compression_saved_bytes"]) == saved,
                   "the statement had the saving")

    def test_fails_and_names_a_bank_whose_pages_are_missing(self) -> None:
        lab = self.start(parallel_paths(3))
        lab.gateway("a").send("b", "payload", os.urandom(3_000_000))
        await_posting(lab, ["a", "b"])
        total = bill(lab, "--statement", "--by", "bank")[-1]
        self.assertGreaterEqual(int(total["payload_bytes"]), 3_000_000)
        self.assertAlmostEqual(float(total["saved_percent"]), 45, delta=8)

        done = relaymesh("bill", *access(lab), "--carrier", "Carrier1", check=False)
        self.assertEqual((done.returncode, done.stdout), (1, ""))
        self.assertIn("carrier1, carrier2, carrier3", done.stderr)

        lab.fault("kill", "a")
        for page in Path(lab.nodes()["coordinator"]["data_dir"]).glob("ledger/*/0-*.page"):
            page.unlink()
        done = relaymesh("bill", *access(lab), "--by", "bank", check=False)
        self.assertEqual(done.returncode, 1)
        self.assertIn("Missing: a: it has no page for", done.stderr)
        self.assertEqual([row["bank"] for row in bill(lab, "--by", "bank", "--accept-incomplete")], ["b"])

    def test_a_bill_fails_once_both_copies_of_a_page_are_lost(self) -> None:
        lab = self.start(parallel_paths(3))
        lab.gateway("a").send("b", "payload", os.urandom(3_000_000))
        await_posting(lab, ["a", "b"])
        sent_by = int(time.time())
        for node in ("a", "coordinator"):
            lab.fault("wipe", node)
        # Pages have whole seconds.
        eventually(lambda: int(time.time()) > sent_by, "the next second began")
        for node in ("a", "coordinator"):
            lab.fault("start", node)
        eventually(lambda: "Missing: a: it ran at" in relaymesh("bill", *access(lab), "--from", yesterday(),
                                                                check=False).stderr, "the bill lacked those pages")

    def test_a_bill_lacks_a_short_run_that_never_reached_the_coordinator(self) -> None:
        lab = self.start(parallel_paths(3))

        await_posting(lab, ["a", "b"])
        stop(lab, "a")
        self.assertNotIn("Missing: a: it ran at", bill_later(lab).stderr)
        stop(lab, "coordinator")
        lab.fault("start", "a")
        eventually(lambda: metric(lab.gateway("a"), "outbox_catching_up") == 0, "a caught up")
        await_saving(lab, "b", "a")
        stop(lab, "a")
        lab.fault("start", "coordinator")
        eventually(lambda: "Missing: a: it ran at" in bill_later(lab).stderr, "the bill lacked that run")

    def test_a_run_that_a_backup_passes_over_is_no_restart_if_a_peer_heard_it(self) -> None:
        lab, backup = self.start(parallel_paths(3)), self.folder() / "ledger"
        ledger = Path(lab.nodes()["a"]["data_dir"]) / "ledger"
        await_posting(lab, ["a", "b"])
        for name in ("a", "coordinator"):
            stop(lab, name)
        shutil.copytree(ledger, backup)

        def start_and_send() -> None:
            lab.fault("start", "a")
            eventually(lambda: metric(lab.gateway("a"), "outbox_catching_up") == 0, "a caught up")
            await_saving(lab, "b", "a")

        start_and_send()
        stop(lab, "a")
        shutil.rmtree(ledger)
        shutil.copytree(backup, ledger)
        start_and_send()
        lab.fault("start", "coordinator")
        await_posting(lab, ["a", "b"])
        self.assertIn("Missing: a: it ran at", bill_later(lab).stderr)

    def test_a_stop_fails_the_bill_and_widens_an_invoice_until_it_is_declared(self) -> None:
        lab, folder = self.start(parallel_paths(3)), self.folder()
        await_posting(lab, ["a", "b"])
        for bank in "ab":
            stop(lab, bank)
        stops, invoice = folder / "stops.csv", folder / "invoice.csv"
        invoice.write_text("from,to,gb\na,r1,0.50\n")
        done = bill_later(lab, "--invoice", invoice)
        self.assertEqual(done.returncode, 1)
        self.assertIn("a,r1,not_known", done.stdout)
        self.assertRegex(done.stderr, r"Missing: a: it has no page for .*, which is \$[\d.]+ at most")

        gaps = list(csv.DictReader(bill_later(lab, "--unknown").stdout.splitlines()))
        self.assertEqual([gap["bank"] for gap in gaps if gap["kind"] == "no_page"], ["a", "b"])
        bound = sum(float(gap["most_dollars"]) for gap in gaps)
        self.assertEqual(bill_later(lab, "--most-unknown-dollars", bound / 2).returncode, 1)
        self.assertEqual(bill_later(lab, "--most-unknown-dollars", bound * 2).returncode, 0)
        stops.write_text("bank,from,until\n" + "".join(f"{gap['bank']},{gap['from']},2100-01-01\n" for gap in gaps))
        done = bill_later(lab, "--invoice", invoice, "--stops", stops)
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertIn("a,r1,too_many_bytes", done.stdout)

    def test_a_bill_names_a_run_that_a_slow_clock_dated_in_another_month(self) -> None:
        lab = self.start(parallel_paths(3))
        nodes = lab.nodes()
        await_posting(lab, ["a", "b"])
        stop(lab, "a")
        with subprocess.Popen([PROGRAM, "gateway", nodes["a"]["settings"]], env=wrong_clock("-40d"),
                              stderr=subprocess.DEVNULL) as slow:
            days = Path(nodes["coordinator"]["data_dir"]) / "ledger"
            try:
                eventually(lambda: any(day.name < str(yesterday()) for day in days.iterdir()), "it posted a page")
            finally:
                slow.terminate()
        lab.fault("start", "a")
        words = ("bill", *access(lab), "--from", yesterday())
        eventually(lambda: "Missing: a: a wrong clock" in relaymesh(*words, check=False).stderr, "the bill named it")
        self.assertEqual(relaymesh(*words, check=False).returncode, 1)
        day = lab.gateway("coordinator").request("GET", "/v1/bill/today").json()
        self.assertIn("a wrong clock", str(day["missing"]))
        self.assertGreater(day["most_unknown_dollars"], 0)

    def test_a_page_covers_no_time_that_a_step_of_the_clock_passed_over(self) -> None:
        lab, clock = self.start(parallel_paths(3)), self.folder() / "clock"
        nodes = lab.nodes()
        await_posting(lab, ["a", "b"])
        stop(lab, "a")
        clock.write_text("-1h")
        stepping = {**wrong_clock(""), "FAKETIME_TIMESTAMP_FILE": str(clock), "FAKETIME_NO_CACHE": "1"}
        del stepping["FAKETIME"]
        gateway = self.enterContext(subprocess.Popen([PROGRAM, "gateway", nodes["a"]["settings"]], env=stepping,
                                                     stderr=subprocess.DEVNULL))
        self.addCleanup(gateway.kill)

        def pages() -> int:
            return len(list(Path(nodes["coordinator"]["data_dir"]).glob("ledger/*/0-*.page")))

        def grows_past(count: int) -> bool:
            with suppress(OSError):
                lab.gateway("a").put("b", os.urandom(8).hex(), os.urandom(100_000))
            return pages() > count

        before = pages()
        eventually(lambda: grows_past(before), "the slow run had a page")
        eventually(lambda: metric(lab.gateway("a"), "outbox_catching_up") == 0, "it caught up")
        await_saving(lab, "a", "b")
        with open(clock, "r+") as file:
            file.write("+0h")
        eventually(lambda: grows_past(before + 1), "the step began a new page")
        self.assertIn("Missing: a: it has no page for", relaymesh("bill", *access(lab), "--from", yesterday(),
                                                                  check=False).stderr)

    def test_a_bill_lacks_an_idle_day_that_a_restored_backup_passes_over(self) -> None:
        self.check_lost_idle_day(only_sends=False)

    def test_a_bill_lacks_an_idle_day_that_the_backup_of_a_bank_that_only_sends_passes_over(self) -> None:
        self.check_lost_idle_day(only_sends=True)

    def check_lost_idle_day(self, only_sends: bool) -> None:
        network = parallel_paths(3)
        network.sessions = [session for session in network.sessions if session[0] == "a" or not only_sends]
        lab = self.start(network)
        nodes = lab.nodes()
        await_saving(lab, "a", "b")
        lost, next_day = (yesterday() + datetime.timedelta(days=days) for days in (2, 3))

        def run(name: str, day: datetime.date) -> "subprocess.Popen[bytes]":
            noon = datetime.datetime.combine(day, datetime.time(12), datetime.UTC).timestamp()
            process = self.enterContext(subprocess.Popen([PROGRAM, "gateway", nodes[name]["settings"]],
                                                         env=wrong_clock(f"+{noon - time.time():.0f}"),
                                                         stderr=subprocess.DEVNULL))
            self.addCleanup(process.kill)
            return process

        def pages_of_a(day: datetime.date) -> list[Path]:
            return list(Path(nodes["coordinator"]["data_dir"]).glob(f"ledger/{day}/0-*.page"))

        stops = self.folder() / "stops.csv"
        stops.write_text(f"bank,from,until\na,{lost},{lost}\n")

        def complaints(is_declared: bool = True) -> str:
            for page in pages_of_a(lost):
                page.unlink()
            words = [PROGRAM, "bill", *access(lab), "--from", lost, "--to", lost, *["--stops", stops] * is_declared]
            return subprocess.run(list(map(str, words)), env=wrong_clock("+3d"), capture_output=True, text=True).stderr

        for name in "ab":
            lab.fault("kill", name)
        # The backup's day is played first, so that the test can wait in the lost one.
        ledger, backup = Path(nodes["a"]["data_dir"]) / "ledger", self.folder() / "backup"
        shutil.copytree(ledger, backup)
        restored = run("a", next_day)
        eventually(lambda: pages_of_a(next_day), "the restored gateway posted a page")
        restored.terminate()
        restored.wait()
        self.assertIn(f"Missing: a: it has no page for {lost}", complaints(is_declared=False))
        self.assertNotIn("Missing: a: ", complaints())
        shutil.rmtree(ledger)
        shutil.copytree(backup, ledger)
        sender, peer = (run(name, lost) for name in "ab")
        if only_sends:
            eventually(lambda: pages_of_a(lost) and metric(lab.gateway("a"), "outbox_catching_up") == 0, "they met")
            peer.terminate()
            peer.wait()
            # So that it cannot post the lost page again.
            sender.kill()
            sender.wait()
            self.assertIn(f"Missing: a: it ran at {lost}", complaints(), "nothing names the lost day")
        eventually(lambda: f"Missing: a: it ran at {lost}" in complaints(), "the bill lacked it", pause_s=1)

    def test_a_batch_that_was_pending_in_a_snapshot_is_payload_once(self) -> None:
        lab = self.start(parallel_paths(3))
        sender, node, snapshot = lab.gateway("a"), lab.nodes()["a"], self.folder() / "store"
        store, batch = Path(node["data_dir"]) / "store", os.urandom(3_000_000)

        def payload() -> int:
            rows = bill(lab, "--statement", "--by", "bank", "--accept-incomplete")
            return sum(int(row["payload_bytes"]) for row in rows if row["bank"] == "a")

        sender.send("b", "before", bytes(1000))
        lab.fault("pause", "b")
        self.assertEqual(sender.put("b", "pending", batch, wait=0).status, 202)
        lab.fault("pause", "a")
        shutil.copytree(store, snapshot)
        lab.fault("resume", "a")
        lab.fault("resume", "b")
        eventually(lambda: payload() == 3_001_000, "the coordinator had its count")
        lab.fault("kill", "a")
        eventually(lambda: not is_running(node["pid"]), "the gateway ends")
        shutil.rmtree(store)
        shutil.copytree(snapshot, store)
        lab.fault("start", "a")
        eventually(lambda: metric(sender, "outbox_catching_up") == 0, "it caught up")
        sender.send("b", "after", bytes(100_007))
        eventually(lambda: payload() % 10 == 7, "it had the next run's too")
        self.assertEqual(payload(), 3_101_007)

    def test_plan_sets_the_declared_rates_beside_the_ledger(self) -> None:
        network = parallel_paths(3)
        lab = self.start(network)
        lab.gateway("a").send("b", "large", os.urandom(4_500_000))
        await_posting(lab, ["a", "b"])
        network.sessions = [("a", "b", 0.001, 1)]
        words = ("plan", network.write(self.folder()), "--ledger", 7, *access(lab))
        answer = json.loads(relaymesh(*words, "--json").stdout)
        undeclared, declared = answer["ledger"]
        self.assertEqual(answer["sessions"][0]["volume_from"], "ledger")
        self.assertAlmostEqual(answer["totals"]["gb_per_month"], declared["gb_per_month"])
        self.assertAlmostEqual(answer["totals"]["dollars_per_month"], declared["dollars_per_month"])
        self.assertEqual((undeclared["from"], "declared_mbps" in undeclared), ("b", False))
        self.assertEqual((declared["from"], declared["declared_mbps"]), ("a", 0.001))
        self.assertAlmostEqual(declared["busiest_day_gb"], 0.0045, delta=0.0001)
        self.assertAlmostEqual(declared["hours_at_declared"], 10, delta=0.2)
        self.assertGreater(declared["dollars_per_month"], 0)
        self.assertRegex(relaymesh(*words, "--from", "a").stdout, r"(?s)BY THE LEDGER.*a > b +0.001 .*0 of 1 sessions")
        self.assertIn("--operator-key", relaymesh(*words[:4], check=False).stderr)

    def test_unfinished_large_uploads_hold_up_no_report(self) -> None:
        lab = self.start(parallel_paths(2))
        coordinator = lab.gateway("coordinator")
        with ExitStack() as uploads:
            for _ in range(20):
                upload = uploads.enter_context(closing(HTTPConnection(urlsplit(coordinator.url).netloc)))
                upload.request("POST", "/v1/ledger", b"unfinished", {"Content-Length": "16000000"})
            eventually(lambda: coordinator.request("POST", "/v1/ledger", bytes(200_000)).status == 429, "it was busy")
            await_posting(lab, ["a", "b"])
        eventually(lambda: coordinator.request("POST", "/v1/ledger", bytes(200_000)).status == 400, "it was free")
