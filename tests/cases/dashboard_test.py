"""docs/operators/operating.md: the dashboard says what has failed, and who waited. Each ends in a real browser."""

import os
import re
import time
from typing import Any

from browser import Browser, chromium
from channel import Channel
from fixture import ROOT, Lab, MeshTest, Workload, eventually, parallel_paths
from operator_tools import reconfigure
from plain_mesh import star
from waiting import within, written


def page(lab: Lab, name: str) -> Any:
    return lab.gateway("coordinator").request("GET", f"/v1/{name}").json()


def episodes(lab: Lab, naming: str = "") -> list[Any]:
    return [each for each in page(lab, "history")["episodes"] if naming in each["what"]]


def longest_wait_s(lab: Lab, relay: str) -> int:
    own = [each for each in episodes(lab) if relay in each.get("nodes", [])]
    return max((bank["seconds"] for each in own for bank in each["waited"]), default=0)


def offer(lab: Lab, gateway: str, peer: str) -> None:
    Channel(lab.gateway(gateway), peer).put(os.urandom(8).hex(), os.urandom(2000))


class DashboardTest(MeshTest):
    def watch(self, network: Workload, *options: object) -> Lab:
        lab = self.start(network, *options)
        eventually(lambda: all(node["state"] == "up" for node in page(lab, "nodes")["nodes"]), "every node reported")
        return lab

    def browse(self, lab: Lab, place: str = "") -> Browser:
        browser = self.enterContext(chromium())
        browser.open(f"{lab.gateway('coordinator').url}/#{place}")
        return browser

    def test_a_member_that_is_cut_off_costs_its_bank_neither_uplinks_nor_slack(self) -> None:
        """The other members deliver over all three."""
        lab = self.watch(parallel_paths(3), "--members", 3)
        shard = next(each for each in lab.gateway("a.1").request("GET", "/v1/group").json()["shards"] if each["peers"])
        lab.fault("cut", f"a.{shard['owner']}")

        def are_blamed() -> bool:
            offer(lab, f"a.{shard['second']}", "b")
            return len(page(lab, "links")["failing"]) >= 3 and page(lab, "sessions/a/b").get("spare_failures", 0) < 0

        self.assertFalse(within(45, are_blamed, 0.5), "the bank's uplinks are blamed")
        self.assertNotEqual(page(lab, "nodes/a")["members"][shard["owner"] - 1]["state"], "up", "it is shown as up")

        browser = self.browse(lab, "a/b")
        browser.await_text("#problems", f"a: member {shard['owner']} is down")
        browser.await_text("#timeline", f"down: member {shard['owner']} of a")
        browser.await_text("#session-facts", "1 more relay may fail")
        browser.await_text("#session-facts", "for the batches that it has accepted")
        eventually(lambda: "gave no answer" not in browser.text("#links"), "no link was blamed")
        self.assertNotIn("link from a", browser.text("#timeline"))
        lab.fault("kill", "r3")
        browser.await_text("#at-risk", "a 2 sessions")

    def test_each_of_two_outages_that_overlap_shows_the_banks_that_waited(self) -> None:
        """The second begins late enough to have a row of its own."""
        lab = self.watch(parallel_paths(3))
        lab.fault("kill", "r1")
        eventually(lambda: episodes(lab, "down: r1"), "the first had its row", 0.3)
        time.sleep(18)
        lab.fault("kill", "r2")

        def have_waited() -> bool:
            offer(lab, "a", "b")
            return longest_wait_s(lab, "r2") >= 10

        eventually(have_waited, "the banks had waited for 10 s", 0.3)
        self.assertGreaterEqual(longest_wait_s(lab, "r1"), 10, "the first outage lacks the wait")
        browser = self.browse(lab)
        browser.await_text("#timeline [data-key$='down: r1']", "Waited: ")

    def test_a_pause_of_the_coordinator_is_only_a_gap(self) -> None:
        """It shows if the coordinator looks before it reads the waiting reports, so there are rounds."""
        lab = self.watch(parallel_paths(3))
        for _ in range(3):
            eventually(lambda: all(each["has_ended"] for each in episodes(lab)), "it was keeping a record", 0.3)
            lab.fault("pause", "coordinator")
            time.sleep(16)
            lab.fault("resume", "coordinator")
            self.assertFalse(within(6, lambda: episodes(lab, "not reporting")), "the banks are said not to report")
        browser = self.browse(lab)
        browser.await_text("#timeline", "gap: the coordinator has no record")
        self.assertNotIn("not reporting", browser.text("#timeline"))

    def test_a_group_that_is_cut_off_has_one_description(self) -> None:
        lab = self.watch(parallel_paths(3), "--members", 3)
        lab.fault("cut", "a")

        def causes() -> str:
            return " ".join(each.get("why", "") for each in page(lab, "overview")["sessions"]["unprotected"])

        eventually(lambda: "runs, but is cut off" in causes(), "it was said to be cut off", 0.3)
        self.assertFalse(within(40, lambda: "a is down" in causes(), 0.3), "it is also said to be down")
        browser = self.browse(lab)
        browser.await_text("#unprotected", "runs, but is cut off")
        self.assertNotIn("a is down", browser.text("#unprotected"))

    def test_the_relays_of_a_dead_carrier_are_not_among_the_accused_of_the_last_day(self) -> None:
        """They would bury one that forged data."""
        network = Workload.network_in(ROOT / "examples" / "small")
        lab = self.watch(network)
        dead = set(lab.fault("kill", "carrier:alder"))

        def accused() -> set[str]:
            for sender, receiver, *_ in network.sessions:
                offer(lab, str(sender), str(receiver))
            overview = page(lab, "overview")
            return dead & set(overview["nodes"]["down"]) & {each["relay"] for each in overview["recent_suspects"]}

        self.assertFalse(within(40, accused, 1), "dead relays are listed as accused")
        browser = self.browse(lab)
        browser.await_text("#blame", "Every relay of alder is down")
        for panel in ("#suspects", "#history"):
            self.assertFalse(dead & set(browser.run(
                "return [...document.querySelectorAll(arguments[0])].map((link) => link.textContent)", f"{panel} a")))
        eventually(lambda: "0 failing links" in browser.run(
            "return [...document.querySelectorAll('#blame p')].map((line) => line.textContent)"), "none was counted")

    def test_the_timeline_opens_to_every_bank_that_waited_and_every_relay_that_failed(self) -> None:
        network = star("abcde")
        network.nodes = [(*row[:2], "oak", *row[3:]) if row[0] in ("r1", "r2") else row for row in network.nodes]
        lab = self.watch(network)
        browser = self.browse(lab)
        lab.fault("kill", "carrier:oak")

        def lists_all() -> bool:
            for bank in "bcde":
                offer(lab, bank, "a")
            return "All 5 that waited" in browser.text("#timeline")

        eventually(lists_all, "the timeline had five banks", 0.3)
        browser.await_text("#timeline", "All 2 that failedr1, r2")
        browser.click("#timeline [data-key='that waited'] summary")
        shown = browser.run("""return document.querySelector("#timeline [data-key='that waited'] p").innerText""")
        self.assertEqual(sorted(re.findall(r"(\w) \(", shown)), list("abcde"))
        self.assertEqual(browser.errors(), [])

    def test_a_large_file_that_is_in_good_time_is_never_called_late(self) -> None:
        """At its reserved rate it would take hours. The figures of its page then say what they count."""
        network = parallel_paths(3)
        network.sessions = [(*row[:2], 0.1, *row[3:]) for row in network.sessions]
        lab = self.watch(network)
        deadline = written(time.time() + 1800, "%H:%M")
        reconfigure(lab, "coordinator", "data_dir", f"close_deadline_utc = '{deadline}'\ndata_dir")
        browser = self.browse(lab)
        browser.await_text("#close", "Deadline in")
        Channel(lab.gateway("a"), "b").put("large", os.urandom(150_000_000))

        def is_delivered() -> bool:
            self.assertNotIn("Not by the deadline", browser.text("#close"))
            return "Without packet headers" in browser.text("#cost") and "Nothing waiting" in browser.text("#close")

        eventually(is_delivered, "it was delivered")
        lab.fault("kill", "r3")
        browser.run("location.hash = 'a/b'")
        browser.await_text("#session-facts", "0 more relays may fail before new batches are refused")
        browser.await_text("#session-facts", "more, for the batches that it has accepted")
