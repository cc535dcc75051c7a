"""`relaymesh status` at a bank with many peers."""

from fixture import MeshTest, Workload, eventually, relaymesh

PEERS = [f"p{number:02}" for number in range(24)]


class StatusOfAHub(MeshTest):
    def test_the_status_fits_a_screen_with_trouble_first_and_then_the_busiest(self) -> None:
        network = Workload(nodes=[(bank, "site", "", "city", 1000) for bank in ["hub", *PEERS]])
        network.sessions = [(*ends, 0.1, 1) for peer in PEERS for ends in (("hub", peer), (peer, "hub"))]
        for relay, banks in (("r1", PEERS), ("r2", PEERS[:-1])):
            network.nodes.append((relay, "relay", relay, "city", 1000))
            for bank in ["hub", *banks]:
                network.connect(bank, relay)
        hub = self.start(network).gateway("hub")
        token = self.folder() / "token"
        token.write_text(hub.token)

        def status(*words: str) -> list[str]:
            return relaymesh("status", "--gateway", hub.url, "--token-file", token, *words).stdout.splitlines()

        def first_two() -> list[list[str]]:
            lines = status()
            top = next(at for at, line in enumerate(lines) if line.startswith("TO "))
            return [line.split()[:2] for line in lines[top + 1:top + 3]]

        hub.send("p20", "large", bytes(1_000_000))
        eventually(lambda: first_two() == [["p23", "infeasible"], ["p20", "protected"]], "they came first")
        self.assertLess(len(status()), 40)
        self.assertEqual(sum(line.startswith("and 16 more") for line in status()), 2)
        self.assertEqual(sum(line[:3] in PEERS for line in status("--all")), 2 * len(PEERS))
