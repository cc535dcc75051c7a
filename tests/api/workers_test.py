"""A lone gateway with several workers is one gateway to its clients, its peers and its operator."""

import json
import os
import random
import re
import signal
import subprocess
import unittest
from concurrent.futures import ThreadPoolExecutor
from itertools import permutations
from pathlib import Path

from banks import Bank, multipart
from fixture import PATIENCE_S, PROGRAM, MeshTest, Workload, eventually, relaymesh
from operator_tools import answers, metric, samples

PEERS = [f"p{number}" for number in range(5)]


def hub_network() -> Workload:
    network = Workload(nodes=[(bank, "site", "", bank, 100_000) for bank in ("hub", *PEERS)])
    network.sessions = [(*ends, 10, 1) for peer in PEERS for ends in permutations(("hub", peer))]
    for relay in ("r1", "r2", "r3"):
        network.nodes.append((relay, "relay", f"carrier-{relay}", "between", 100_000))
        for bank in ("hub", *PEERS):
            network.connect(bank, relay)
    return network


class WorkersTest(MeshTest):
    def setUp(self) -> None:
        self.lab = self.start(hub_network(), "--workers", 3)
        self.hub = self.lab.gateway("hub")
        self.bank = Bank(self.lab, "hub", PEERS[0])
        self.exchanged = 0

    def exchange(self, size: int = 3000) -> None:
        """One more batch each way with every peer, and all that went before can still be read."""
        def with_peer(peer: str) -> None:
            other, name = self.lab.gateway(peer), f"batch-{self.exchanged}"
            body = random.Random(peer + name).randbytes(size)
            for sender, to in ((self.hub, peer), (other, "hub")):
                eventually(lambda: sender.put(to, name, body).status == 200, f"{to} had {name}")
            self.assertTrue(other.read("hub", self.exchanged) == self.hub.read(peer, self.exchanged) == body)
            for seq in range(1, self.exchanged):
                self.assertEqual(self.hub.read(peer, seq)[:8], random.Random(f"{peer}batch-{seq}").randbytes(8))

        self.exchanged += 1
        with ThreadPoolExecutor() as pool:
            list(pool.map(with_peer, PEERS))

    def restart(self, workers: int, how: signal.Signals) -> None:
        os.kill(self.lab.nodes()["hub"]["pid"], how)
        eventually(lambda: not self.lab.nodes()["hub"]["running"], "the hub ended")
        settings = self.bank.settings_file
        settings.write_text(re.sub(r"workers = \d+", f"workers = {workers}", settings.read_text()))
        self.bank.start()
        self.assertEqual(metric(self.hub, "gateway_workers"), workers)

    def test_every_batch_outlasts_each_change_of_their_number(self) -> None:
        self.exchange(5_000_000)
        for workers, how in ((2, signal.SIGKILL), (1, signal.SIGTERM), (7, signal.SIGKILL), (3, signal.SIGTERM)):
            self.restart(workers, how)
            self.exchange()

    def test_check_and_salvage_read_the_store_of_every_worker_after_a_kill(self) -> None:
        self.exchange()
        self.bank.kill()
        report = relaymesh("store", "check", self.bank.data_dir).stdout
        self.assertEqual(sorted(re.findall(r"(?m)^to (\S+)", report)), PEERS)
        saved = self.folder() / "saved"
        relaymesh("store", "salvage", self.bank.data_dir, saved)
        self.assertEqual({path.name: path.read_bytes() for path in saved.iterdir()},
                         {f"{way}-{peer}-{1:012}": random.Random(f"{peer}batch-1").randbytes(3000)
                          for way in ("to", "from") for peer in PEERS})

    def test_the_loss_of_the_journal_that_names_the_parts_is_noticed_and_leaves_them_to_salvage(self) -> None:
        self.exchange()
        self.restart(3, signal.SIGTERM)
        self.exchange()
        store = self.bank.data_dir / "store"
        (store / "journal").unlink()
        for peer in PEERS:
            self.assertEqual(self.hub.put(peer, "late", b"1").status, 507)
        self.bank.kill()
        self.assertIn("other file is sound", relaymesh("store", "check", store, check=False).stderr)
        (store / "second-journal").unlink()
        saved = self.folder() / "saved"
        self.assertIn("may be missing", relaymesh("store", "salvage", store, saved, check=False).stderr)
        self.assertEqual(len(list(saved.glob(f"*-{1:012}"))), 2 * len(PEERS))

    def test_what_is_said_of_all_peers_covers_every_worker(self) -> None:
        self.exchange()
        self.assertEqual(self.hub.request("GET", "/readyz").status, 200)
        status = self.bank.curl("GET", "/v1/sessions").json
        self.assertEqual([(each["to"], each["receipted_through"]) for each in status["sessions"]],
                         [(peer, 1) for peer in PEERS])
        self.assertEqual([each["from"] for each in status["inbound"]], PEERS)
        self.assertEqual([peer["name"] for peer in self.bank.curl("GET", "/v1/peers").json["peers"]], PEERS)
        self.assertEqual(sorted(batch["from"] for batch in self.bank.curl("GET", "/v1/inbox").json["batches"]), PEERS)
        for peer in PEERS:
            self.assertEqual(self.hub.request("GET", f"/v1/outbox/{peer}/unheard-of").status, 404)
            self.assertEqual(self.hub.collect(peer, 1).status, 204)
        self.assertEqual(samples(self.hub, "api_refusals_total").get('{code="unknown_batch"}'), len(PEERS))
        self.assertEqual(metric(self.hub, "outbox_accepted_batches_total"), len(PEERS))
        self.assertEqual(metric(self.hub, "link_up"), 3)
        self.assertEqual(self.bank.curl("GET", "/v1/inbox?channel=other").outcome, "404 unknown_channel")
        nothing = self.bank.curl("GET", "/v1/inbox").json
        self.assertEqual((nothing["batches"], sorted(nothing["peers"])), ([], PEERS))

        def logged(action: str) -> list[str]:
            lines = map(json.loads, (self.bank.data_dir / "audit.log").read_text().split("\n")[:-1])
            return sorted(line["path"].rpartition("/")[2] for line in lines if line["action"] == action)

        eventually(lambda: logged("accepted") == logged("collected") == PEERS, "the audit log had every batch")

    def test_a_poll_of_all_inboxes_wakes_for_any_worker_and_denies_nothing_while_one_peer_is_silent(self) -> None:
        self.exchange()
        positions = dict.fromkeys(PEERS, 1)

        def poll(wait: int) -> str:
            return f"/v1/inbox?wait={wait}&after=" + ",".join(f"{peer}:{seq}" for peer, seq in positions.items())

        with ThreadPoolExecutor() as pool:
            for peer in PEERS:
                news = pool.submit(self.hub.request, "GET", poll(3600))
                eventually(lambda: metric(self.hub, "api_held_bytes") > 0, "the poll waited")
                self.lab.gateway(peer).send("hub", "second", b"2")
                self.assertEqual([(one["from"], one["seq"]) for one in news.result().json()["batches"]], [(peer, 2)])
                positions[peer] = 2
        self.lab.fault("kill", PEERS[-1])
        self.assertEqual(self.bank.curl("GET", poll(0)).outcome, "503 catching_up")

    def test_a_file_for_all_peers_is_kept_once(self) -> None:
        self.exchange()
        file = self.folder() / "rates"
        file.write_bytes(random.Random(1).randbytes(20_000_000))
        self.bank.command("send", "--all", file)
        for peer in PEERS:
            self.assertTrue(self.lab.gateway(peer).read("hub", 2) == file.read_bytes())
        self.assertLess(samples(self.hub, "store_limit_used")['{limit="spool_bytes"}'], 30_000_000)
        on_disk = sum(path.stat().st_blocks * 512 for path in self.bank.data_dir.glob("store/data-*"))
        self.assertTrue(20_000_000 <= on_disk < 60_000_000, on_disk)

    def test_a_stop_in_good_order_ends_the_requests_that_wait(self) -> None:
        self.exchange()
        self.lab.fault("kill", PEERS[0])
        with ThreadPoolExecutor() as pool:
            body = multipart([("Batch-Id: held", b"1")])
            waiting = [pool.submit(self.hub.request, "GET", "/v1/inbox/p1/2?wait=3600"),
                       pool.submit(self.hub.request, "POST", "/v1/outbox/p0?wait=3600", body,
                                   {"Content-Type": "multipart/mixed; boundary=frontier"})]
            eventually(lambda: self.hub.session("p0")["accepted_through"] == 2, "the batch was accepted")
            self.restart(3, signal.SIGTERM)
            for request in waiting:
                self.assertIsInstance(request.exception(PATIENCE_S), OSError)
        self.lab.fault("start", PEERS[0])
        eventually(lambda: answers(self.lab.gateway(PEERS[0])), "the peer was back")
        self.assertEqual(self.lab.gateway(PEERS[0]).read("hub", 2), b"1")

    def test_a_clone_displaces_every_worker(self) -> None:
        self.exchange()
        settings = self.bank.settings_file
        clone = settings.with_name("clone.toml")
        text = re.sub(r'listen = ".*"', 'listen = "127.0.0.1:0"', settings.read_text())
        clone.write_text('listen = "127.0.0.1:0"\n' + text.replace('data_dir = "data"', 'data_dir = "clone"'))
        process = self.enterContext(subprocess.Popen([PROGRAM, "gateway", clone], stderr=subprocess.DEVNULL))
        self.addCleanup(process.terminate)
        eventually(lambda: "event=displaced" in Path(self.lab.nodes()["hub"]["log"]).read_text(), "it was displaced")
        for peer in PEERS:
            self.assertEqual(self.hub.put(peer, "late", b"1").json()["error"], "displaced")
        self.assertEqual(metric(self.hub, "gateway_displaced"), 1)
        self.assertEqual(self.hub.request("GET", "/readyz").status, 503)


if __name__ == "__main__":
    unittest.main()
