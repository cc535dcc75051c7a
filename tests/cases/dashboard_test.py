"""docs/operators/operating.md: the dashboard says what has failed, and who waited. These read what its pages draw."""

import os
import time
from typing import Any

from channel import Channel
from fixture import ROOT, Lab, MeshTest, Workload, eventually, parallel_paths
from known_bug import known_bug
from waiting import within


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

    @known_bug("the bank's uplinks are blamed|it is shown as up")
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

    @known_bug("the first outage lacks the wait")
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

    @known_bug("the banks are said not to report")
    def test_a_pause_of_the_coordinator_is_only_a_gap(self) -> None:
        """It shows if the coordinator looks before it reads the waiting reports, so there are rounds."""
        lab = self.watch(parallel_paths(3))
        for _ in range(3):
            eventually(lambda: all(each["has_ended"] for each in episodes(lab)), "it was keeping a record", 0.3)
            lab.fault("pause", "coordinator")
            time.sleep(16)
            lab.fault("resume", "coordinator")
            self.assertFalse(within(6, lambda: episodes(lab, "not reporting")), "the banks are said not to report")

    @known_bug("it is also said to be down")
    def test_a_group_that_is_cut_off_has_one_description(self) -> None:
        lab = self.watch(parallel_paths(3), "--members", 3)
        lab.fault("cut", "a")

        def causes() -> str:
            return " ".join(each.get("why", "") for each in page(lab, "overview")["sessions"]["unprotected"])

        eventually(lambda: "runs, but is cut off" in causes(), "it was said to be cut off", 0.3)
        self.assertFalse(within(40, lambda: "a is down" in causes(), 0.3), "it is also said to be down")

    @known_bug("dead relays are listed as accused")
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
