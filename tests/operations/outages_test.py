"""Whom the dashboard blames for an outage, in a real browser, and what it says of the close meanwhile."""

import os
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from itertools import combinations
from typing import Any

from browser import Browser, chromium
from fixture import Lab, MeshTest, eventually, parallel_paths
from operator_tools import metric, reconfigure


class OutageTest(MeshTest):
    lab: Lab
    browser: Browser

    def setUp(self) -> None:
        """Five relays that all reach each other. The first two are one carrier's."""
        network = parallel_paths(5)
        network.nodes = [(*row[:2], "alder", *row[3:]) if row[0] in ("r1", "r2") else row for row in network.nodes]
        for one, other in combinations(range(1, 6), 2):
            network.connect(f"r{one}", f"r{other}")
        self.lab = self.start(network)
        self.browser = self.enterContext(chromium())
        self.browser.open(self.lab.gateway("coordinator").url)
        self.browser.await_text("#close", "Yes, on course")
        eventually(lambda: metric(self.lab.gateway("coordinator"), "mesh_nodes") == 7, "every node reported")

    def views_until(self, is_last: Callable[[Any], object]) -> list[Any]:
        views = []

        def look() -> object:
            with suppress(OSError):
                views.append(self.lab.gateway("coordinator").request("GET", "/v1/overview").json())
                return is_last(views[-1])
            return False

        eventually(look, "the overview settled")
        return views

    def test_a_carrier_that_is_cut_takes_no_healthy_relay_down(self) -> None:
        self.lab.fault("cut", "carrier:alder")
        views = self.views_until(lambda view: {"r1", "r2"} <= set(view["nodes"]["down"]) and
                                 all(relay["state"] != "unknown" for relay in view["relays"]))
        self.assertEqual({name for view in views for name in view["nodes"]["down"]}, {"r1", "r2"})
        self.browser.await_text("#blame", "Every relay of alder is down")

    def test_a_bank_that_is_cut_off_is_named_with_its_links(self) -> None:
        self.lab.fault("cut", "a")
        views = self.views_until(lambda view: view["nodes"]["down"] == ["a"] and view["sessions"]["unprotected"])
        for view in views:
            for session in view["sessions"]["unprotected"]:
                self.assertNotRegex(session["why"], r"Restore r\d")
        self.browser.await_text("#unprotected", "a runs, but is cut off. Restore its links to r1, r2, r3, r4, r5")
        self.browser.await_text("#links", "a → r5")
        self.assertEqual(self.browser.errors(), [])

    def test_a_backlog_for_a_dead_bank_gets_no_time_and_no_green_answer(self) -> None:
        self.lab.fault("kill", "b")
        views = self.views_until(lambda view: any(s["state"] == "peer_down" for s in view["sessions"]["unprotected"]))
        self.assertNotEqual(views[-1]["close"]["outlook"], "on_course")
        self.assertEqual(self.lab.gateway("a").put("b", "stranded", os.urandom(2_000_000), wait=0).status, 202)
        for action in ("kill", "start"):
            self.lab.fault(action, "coordinator")
        views = self.views_until(lambda view: view["close"]["pending_batches"] > 0)
        self.assertEqual(views[-1]["close"]["seconds_to_drain"], 0)
        self.browser.await_text("#close", "Batches cannot reach b")
        self.assertNotIn("clear in", self.browser.text("#close"))

    def test_a_backlog_that_nobody_can_date_is_not_known_to_be_in_time(self) -> None:
        for name in ("coordinator", "b"):
            self.lab.fault("kill", name)
        self.assertEqual(self.lab.gateway("a").put("b", "undated", b"hello", wait=0).status, 202)
        for action in ("kill", "start"):
            self.lab.fault(action, "a")
        far_off = datetime.now(UTC) + timedelta(hours=12)
        reconfigure(self.lab, "coordinator", "data_dir", f"close_deadline_utc = '{far_off:%H:%M}'\ndata_dir")
        self.browser.await_text("#close", "not known whether batches missed the last deadline in 1 session: a → b")
        self.lab.fault("start", "b")
        self.browser.await_text("#close", "Yes, on course")
