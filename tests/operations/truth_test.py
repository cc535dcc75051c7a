"""What the dashboard says, in a real browser, when the mesh is not well."""

import csv
import datetime
import os
import shutil
from contextlib import suppress
from pathlib import Path

from browser import Browser, chromium
from fixture import Lab, MeshTest, Workload, eventually, parallel_paths, relaymesh
from operator_tools import Operator, Traffic, metric, reconfigure, samples


class TruthTest(MeshTest):
    def watch(self, network: Workload, *options: str) -> tuple[Lab, Browser]:
        lab = self.start(network, *options)
        browser = self.enterContext(chromium())
        browser.open(lab.gateway("coordinator").url, 1280, 800)
        browser.await_text("#close", "Yes, on course")
        return lab, browser

    def test_a_dead_relay_is_down_used_or_not_and_a_plan_marks_it(self) -> None:
        network = parallel_paths(3)
        network.nodes.append(("spare", "relay", "carrier1", "between", 1000))
        network.connect("r2", "spare")
        network.connect("r3", "spare")
        lab, browser = self.watch(network, "--no-replanning")
        browser.run("location.hash = 'a/b'")
        browser.await_text("#session-facts", "1 more")
        browser.await_text("#session-drawing", "at the reserved rate of 1.0 Mbit/s")

        for relay in ("r1", "spare"):
            lab.fault("kill", relay)
        browser.await_text("#blame", "Down: r1, spare")
        browser.await_text("#session-drawing .failed", "r1")
        browser.await_text("#session-facts", "0 more")
        self.assertIn("2 of 4 relays in use", browser.text("#blame"))
        self.assertEqual(samples(lab.gateway("coordinator"), "mesh_relays")['{state="down"}'], 2)
        self.assertLess(browser.run("return document.getElementById('blame').getBoundingClientRect().bottom"), 800)

    def test_on_a_wrong_map_the_links_that_differ_are_named_worst_first(self) -> None:
        # The map's round trips are long, so that a busy machine adds too little to make a true link differ.
        network = parallel_paths(3, latency_ms=100, mbps=100)
        network.real_links = [("r1", "b", 250, ""), ("a", "r2", "", 5)]
        lab, browser = self.watch(network, "--no-replanning")
        coordinator = lab.gateway("coordinator")
        wrong = [("a", "r2"), ("b", "r1"), ("r1", "b")]
        shown: dict[tuple[str, str], dict[str, float]] = {}

        def named() -> bool:
            shown.clear()
            for row in coordinator.request("GET", "/v1/links").json()["differing"]:
                shown[row["from"], row["to"]] = row
            return sorted(shown) == wrong and shown["a", "r2"]["mbps"] < 25

        with Traffic(lab, "a", "b", 2_000_000):
            eventually(named, "just the wrong links were named")
            browser.await_text("#links", "a → r2")
        self.assertEqual(next(iter(shown)), ("a", "r2"))
        self.assertEqual((shown["a", "r2"]["map_mbps"], shown["r1", "b"]["map_round_trip_ms"]), (100, 200))
        self.assertGreater(shown["r1", "b"]["round_trip_ms"], 340)
        browser.await_text("#links", "r1 → b round trip 3")
        self.assertIn("(map 200)", browser.text("#links"))
        self.assertGreaterEqual(metric(coordinator, "mesh_differing_links"), 2)
        self.assertEqual(samples(lab.gateway("r1"), "link_differs_from_map")['{neighbour="b"}'], 1)

    def test_a_blocked_session_names_the_relays_to_restore(self) -> None:
        lab, browser = self.watch(parallel_paths(4))
        for relay in ("r1", "r2", "r3"):
            lab.fault("kill", relay)
        browser.await_text("#close", "blocked")
        browser.await_text("#unprotected", "Restore r1, r2, r3")
        self.assertNotIn("r4", browser.text("#unprotected"))
        lab.fault("kill", "r4")
        browser.await_text("#unprotected", "Restore r1, r2, r3, r4")

    def test_a_full_inbox_blocks_the_close_while_batches_keep_coming(self) -> None:
        lab, browser = self.watch(parallel_paths(2))
        reconfigure(lab, "b", "[batches]", "[batches]\nmax_inbox_bytes = 2000000")

        def submit() -> bool:
            lab.gateway("a").put("b", os.urandom(8).hex(), os.urandom(300_000), wait=0.5)
            return "The inbox of b is full" in browser.text("#unprotected")

        eventually(submit, "the full inbox was named")
        self.assertIn("No, it is blocked", browser.text("#close"))
        self.assertEqual(samples(lab.gateway("coordinator"), "mesh_blocked_sessions"), {'{cause="inbox_full"}': 1})

    def test_a_backlog_outlives_its_gateway_the_coordinator_and_the_deadline(self) -> None:
        lab, browser = self.watch(parallel_paths(2))
        lab.fault("kill", "b")
        self.assertEqual(lab.gateway("a").put("b", "late", bytes(5000), wait=0).status, 202)
        deadline = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=62)
        browser.await_text("#close", "blocked")
        reconfigure(lab, "coordinator", "data_dir", f"close_deadline_utc = '{deadline:%H:%M}'\ndata_dir")
        outlooks = set()

        def missed() -> bool:
            outlooks.add(lab.gateway("coordinator").request("GET", "/v1/overview").json()["close"]["outlook"])
            return "missed" in outlooks

        eventually(missed, "the deadline passed")
        self.assertNotIn("on_course", outlooks)
        browser.await_text("#close", "Missed the deadline")

        eventually(Path(lab.nodes()["coordinator"]["data_dir"], "backlogs").exists, "the backlog's date was kept")
        for action in ("kill", "start"):
            for name in ("coordinator", "a"):
                lab.fault(action, name)
        outlooks.clear()

        def missed_again() -> bool:
            with suppress(OSError):
                return missed()
            return False

        eventually(missed_again, "the deadline was still missed")

        lab.fault("kill", "a")
        browser.await_text("#close", "5 kB in 1 batch waiting, as last reported")
        browser.await_text("#cost", "Partial")
        for bank in "ab":
            lab.fault("start", bank)
        browser.await_text("#close", "Yes, on course")
        browser.await_text("#cost", "Too little to judge")

    def test_traffic_that_delivers_nothing_is_not_called_unbilled(self) -> None:
        lab, browser = self.watch(parallel_paths(2))
        lab.fault("kill", "b")
        lab.gateway("a").put("b", "stranded", os.urandom(100_000), wait=0)
        eventually(lambda: lab.gateway("coordinator").request("GET", "/v1/overview").json()["costs"]["billed"] > 0,
                   "something was billed")
        browser.await_text("#protection", "not protected")
        self.assertIn("Too little to judge", browser.text("#cost"))
        browser.run("location.hash = 'a/b'")
        browser.await_text("#session-facts", "one of its gateways is down")
        self.assertNotIn("left of", browser.text("#session-facts"))

    def test_a_large_batch_moves_at_its_links_pace_and_keeps_its_price(self) -> None:
        lab, browser = self.watch(parallel_paths(2, mbps=40))
        coordinator = lab.gateway("coordinator")
        self.assertEqual(lab.gateway("a").put("b", "large", os.urandom(40_000_000), wait=0).status, 202)
        rates = []

        def arrived() -> bool:
            rates.append(coordinator.request("GET", "/v1/overview").json()["close"]["mbps"])
            payload, pending = (metric(coordinator, f"mesh_{name}_bytes") for name in ("recent_payload", "pending"))
            return payload > 30e6 and not pending

        def ratio() -> float:
            dollars = samples(coordinator, "mesh_recent_dollars")
            return dollars['{scheme="billed"}'] / dollars['{scheme="optimum"}']

        eventually(arrived, "the batch arrived")
        self.assertLess(max(rates), 45)
        before = ratio()
        self.assertGreater(before, 0.99)
        operator = Operator(lab, self.folder())
        operator.network.links = [(*link[:2], 0.5, *link[3:]) for link in operator.network.links]
        operator.publish()
        browser.await_text("#summary", "map version 2 · plans final")
        self.assertGreater(ratio(), before - 0.01)

    def test_closing_removed_and_revoked_sessions_say_so(self) -> None:
        lab, browser = self.watch(parallel_paths(2))
        operator = Operator(lab, self.folder())
        lab.gateway("a").send("b", "stored", b"hello")
        operator.enrolments["b"]["state"] = "closing"
        operator.publish()
        browser.await_text("#closing", "0 pending, 1 not collected")
        self.assertIn("Empty: it can leave the map", browser.text("#closing"))
        operator.enrolments["b"]["state"] = "active"
        operator.publish()

        lab.fault("kill", "b")
        self.assertEqual(lab.gateway("a").put("b", "pending", b"hello", wait=0).status, 202)
        operator.network.sessions = [("b", "a", 1, 1)]
        operator.enrolments["b"]["state"] = "revoked"
        self.assertIn("a>b is removed without closing", operator.sign().stdout)
        relaymesh("map", "publish", operator.map, "--coordinator", operator.url)
        browser.await_text("#unprotected", "left the map with batches pending")
        self.assertIn("b is revoked", browser.text("#unprotected"))
        self.assertIn("1 batch waiting", browser.text("#close"))
        self.assertIn("blocked", browser.text("#close"))

    def test_a_fork_shows_at_either_bank_and_says_who_must_act(self) -> None:
        lab, browser = self.watch(parallel_paths(2))

        def restore(bank: str, copy: Path) -> None:
            lab.fault("wipe", bank)
            shutil.copytree(copy, lab.nodes()[bank]["data_dir"], dirs_exist_ok=True)

        def back_up(bank: str) -> Path:
            lab.fault("kill", bank)
            return Path(shutil.copytree(lab.nodes()[bank]["data_dir"], self.folder() / "copy"))

        def start(*banks: str) -> None:
            for bank in banks:
                lab.fault("start", bank)
            eventually(lambda: metric(lab.gateway("a"), "outbox_catching_up") == 0, "the banks compared their chains")

        early = {bank: back_up(bank) for bank in "ab"}
        start("a", "b")
        lab.gateway("a").send("b", "first", b"1")
        cursor = {"Previous-Chain": lab.gateway("b").request("GET", "/v1/inbox/a/1").headers["Chain"]}
        lab.gateway("a").send("b", "syncs the first receipt", b"1")
        late = back_up("a")
        for bank in "ab":
            restore(bank, early[bank])
        start("a", "b")
        lab.gateway("a").send("b", "other", b"2")
        self.assertEqual(lab.gateway("b").request("GET", "/v1/inbox/a/2", headers=cursor).status, 409)
        browser.await_text("#unprotected", "b has read batches that neither gateway now has")

        restore("a", late)
        lab.fault("start", "a")
        browser.await_text("#unprotected", "a must run `relaymesh fork list b`")
        for relay in ("r1", "r2"):
            lab.fault("kill", relay)
        browser.await_text("#unprotected", "infeasible")
        self.assertIn("fork list b", browser.text("#unprotected"))

    def test_a_node_is_found_by_name_and_one_on_an_old_map_is_named(self) -> None:
        lab, browser = self.watch(parallel_paths(3))
        operator = Operator(lab, self.folder())
        eventually(lambda: metric(lab.gateway("coordinator"), "mesh_nodes") == 5, "every node reported")
        trusted = Path(lab.nodes()["r3"]["settings"]).with_name("operator.pub")
        trusted.write_text((lab.dir / "operator.pub").read_text())
        reconfigure(lab, "r3", "../../operator.pub", "operator.pub")
        trusted.write_text("0" * 64)
        operator.sign()
        relaymesh("map", "publish", operator.map, "--coordinator", operator.url)
        eventually(lambda: browser.text("#blame").endswith("Older map at r3"), "only r3 was behind")

        browser.run("search.value = 'CARRIER3'; search.oninput()")
        eventually(lambda: "r3" in browser.text("#nodes") and "r2" not in browser.text("#nodes"), "r3 was found")
        browser.click("#nodes a")
        browser.await_text("#session-facts", "1, not this one")
        self.assertIn(relaymesh("--version").stdout.strip(), browser.text("#session-facts"))

        lab.fault("cut", "a>r1")
        with Traffic(lab, "a", "b"):
            browser.await_text("#links", "a → r1")
        self.assertEqual(browser.errors(), [])

    def test_shows_the_days_bill_as_the_command_gives_it(self) -> None:
        lab, browser = self.watch(parallel_paths(2))
        lab.gateway("a").send("b", "batch", os.urandom(3_000_000))
        browser.click("#all-costs summary")
        words = ("--coordinator", lab.gateway("coordinator").url, "--operator-key", lab.dir / "operator.pub")

        def agrees() -> bool:
            rows = relaymesh("bill", *words, "--by", "carrier", "--accept-incomplete").stdout.splitlines()
            dollars = [float(row[column]) for row in csv.DictReader(rows) for column in ("dollars", "ip_dollars")]
            return sum(dollars) > 1e-4 and all(f"${amount:.6f}" in browser.text("#bill") for amount in dollars)

        eventually(agrees, "the page and the command agreed")
        self.assertIn("carrier2", browser.text("#bill"))

    def test_keeps_focus_and_says_when_an_open_page_is_stale_or_needs_a_token(self) -> None:
        lab, browser = self.watch(parallel_paths(2))
        with Traffic(lab, "a", "b"), Traffic(lab, "b", "a"):
            browser.run("window.held = document.querySelector('#busiest a'); window.heldText = held.textContent;"
                        "held.focus(); getSelection().selectAllChildren(held)")
            for _ in range(3):
                before = browser.text("#busiest")
                eventually(lambda: browser.text("#busiest") != before, "the list changed")
            self.assertTrue(browser.run("return document.activeElement === held && `${getSelection()}` === heldText"))

        for address in ("../overview", "a/%zz", "a/nobody"):
            browser.run("document.getElementById('session-title').textContent = ''")
            browser.run("location.hash = arguments[0]", address)
            browser.await_text("#session-title", "Cannot show")
            self.assertNotRegex(browser.text("#session"), "undefined|NaN")

        browser.run("location.hash = 'a/b'")
        browser.await_text("#session-facts", "protected")
        lab.fault("kill", "coordinator")
        browser.await_text("#session-freshness", "does not answer")
        self.assertEqual(browser.run("return getComputedStyle(window['session-facts']).opacity"), "0.4")
        reconfigure(lab, "coordinator", "[api]", "[api]\ntoken = 'secret'")
        eventually(lambda: browser.run("return !session.open && !window['sign-in'].hidden"), "it asked for the token")
