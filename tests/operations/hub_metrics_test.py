"""docs/operators/operating.md: a hub's lesser peers share their series, but for those that an alert must name."""

from pathlib import Path

from fixture import MeshTest, eventually, parallel_paths
from operator_tools import samples


class HubMetricsTest(MeshTest):
    def test_lesser_peers_are_summed_until_they_need_attention(self) -> None:
        network = parallel_paths(3)
        for bank in "cd":
            network.nodes.append((bank, "site", "", bank, 100_000))
            network.sessions += [("a", bank, 0.5, 1), (bank, "a", 0.5, 1)]
            for relay in ("r1", "r2", "r3"):
                network.connect(bank, relay)
        lab = self.start(network)
        hub = lab.gateway("a")
        self.assertEqual(len(samples(hub, "outbox_accepted_bytes_total")), 3)

        lab.fault("kill", "a")
        settings = Path(lab.nodes()["a"]["settings"])
        settings.write_text(settings.read_text().replace("[api]\n", "[api]\npeers_in_metrics = 1\n"))
        lab.fault("start", "a")
        for peer, size in (("b", 1), ("c", 10), ("d", 100)):
            eventually(lambda: hub.put(peer, "first", bytes(size)).status == 200, "the batch had its receipt")
        self.assertEqual(samples(hub, "outbox_accepted_bytes_total"), {'{to="b"}': 1, '{to="(others)"}': 110})
        self.assertEqual(samples(hub, "inbox_undecodable_generations_total"), {'{from="b"}': 0})
        eventually(lambda: b'"c"' not in hub.request("GET", "/metrics").body, "an idle peer had no series")

        lab.gateway("d").send("a", "uncollected", b"1")
        lab.fault("kill", "c")
        eventually(lambda: hub.put("c", "stuck", b"1", wait=0).status == 202, "the batch was accepted")
        self.assertEqual(samples(hub, "outbox_pending_batches"), {'{to="b"}': 0, '{to="c"}': 1})
        self.assertEqual(samples(hub, "outbox_receipted_bytes_total"), {'{to="b"}': 1, '{to="c"}': 10})
        self.assertEqual(samples(hub, "inbox_uncollected_batches"), {'{from="b"}': 0, '{from="d"}': 1})
        self.assertEqual(samples(hub, "inbox_collected_through"), {'{from="b"}': 0, '{from="d"}': 0})
        eventually(lambda: '{to="c",state="peer_down"}' in samples(hub, "session_state"), "its state was named")
