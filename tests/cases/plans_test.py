"""docs/operators/planning.md: a plan fits its links, and has the protection that the map allows."""

import json
from typing import Any

from fixture import MeshTest, Workload, relaymesh
from plain_mesh import INSTANT, star, write_network, write_table


def plan_of(folder: object) -> Any:
    return json.loads(relaymesh("plan", folder, "--json").stdout)


def without_links(network: Workload) -> Workload:
    network.links = []
    return network


class PlansTest(MeshTest):
    def test_standby_sessions_fit_their_links_beside_an_unspent_commit(self) -> None:
        """Bank a has two cheap uplinks of 50 Mbit/s, and a wide, dear one whose carrier has the commit."""
        network = without_links(star("abc"))
        network.sessions = [("a", peer, 40, 1) for peer in "bc"]
        for relay, price, uplink_mbps in (("r1", 0.010, 50), ("r2", 0.011, 50), ("r3", 0.02, 1000)):
            for bank in "abc":
                network.connect(bank, relay, price, uplink_mbps if bank == "a" else 1000)
        folder = write_network(self.folder(), network, {"surplus": "standby", "gb_per_month": 1000})
        write_table(folder / "contracts.csv", "carrier,commit_dollars_per_month", [("carrier3", 500)])
        self.assertLessEqual(plan_of(folder)["fullest_links"][0]["share"], 1.01,
                             "a link is planned beyond its capacity")

    def test_an_instant_channel_takes_the_routes_that_are_in_time(self) -> None:
        """Three relays are within `max_ms`, which is enough for z+1, and a fourth is slow and cheaper."""
        network = without_links(star(relays=4))
        for relay, price, latency_ms in (("r1", 0.01, 50), ("r2", 0.05, 2), ("r3", 0.06, 2), ("r4", 0.07, 2)):
            for bank in "ab":
                network.connect(bank, relay, price, latency_ms=latency_ms)
        session = plan_of(write_network(self.folder(), network, INSTANT | {"max_ms": "20"}))["sessions"][0]
        self.assertTrue(session["instant"]["survives_one_more"], "the instant channel has lost its protection")
