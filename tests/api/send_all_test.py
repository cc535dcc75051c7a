"""A clearing house sends one report to every member."""

import hashlib
import json
import os
import subprocess
import unittest
from concurrent.futures import ThreadPoolExecutor

from banks import Bank, TwoBanks
from fixture import PATIENCE_S, eventually, parallel_paths
from operator_tools import Operator

MEMBERS = ["b", "c", "d", "e"]
REPORT = os.urandom(20_000_000)


class SendAllTest(TwoBanks):
    def setUp(self) -> None:
        self.files = self.folder()
        self.paths = [self.files / name for name in ("cover", "report", "annex")]
        for path, body in zip(self.paths, (b"first", REPORT, b"last")):
            path.write_bytes(body)

    def start_banks(self, *options: object, house: str = "a", z_to_e: int = 1) -> None:
        network = parallel_paths(3)
        for member in MEMBERS[1:]:
            network.nodes.append((member, "site", "", member, 100_000))
            network.sessions.append(("a", member, 1, z_to_e if member == "e" else 1))
            for relay in ("r1", "r2", "r3"):
                network.connect(member, relay)
        self.lab = self.start(network, *options)
        self.a = Bank(self.lab, house, "b")

    def test_a_shared_batch_is_not_called_empty_by_a_gateway_that_stops(self) -> None:
        body = REPORT[:100_000]
        self.start_banks()
        eventually(lambda: self.a.put("first", b"1").status == 200, "it had heard b")
        eventually(lambda: Bank(self.lab, "a", "c").put("report", body).status == 200, "c had the report")
        self.lab.fault("kill", "b")
        with ThreadPoolExecutor(1) as pool:
            shared = pool.submit(self.a.curl, "PUT", "/v1/outbox/b/report?body=spooled", "-H", "Content-Length: 0",
                                 "-H", f"Batch-Sha256: {hashlib.sha256(body).hexdigest()}")
            eventually(lambda: self.a.curl("GET", "/v1/outbox/b/report", "-H", "Cache-Control: max-stale").status
                       == 202, "it was accepted")
            self.start_clone()
        self.assertEqual((shared.result().status, shared.result().json.get("bytes", len(body))), (202, len(body)))

    def test_a_file_for_all_is_stored_once_and_a_down_or_infeasible_peer_holds_up_no_other(self) -> None:
        self.start_banks(z_to_e=3)
        down = Bank(self.lab, "b", "a")
        down.kill()
        self.assertIn("of 4 peers lack", self.a.command("send", "--all", *self.paths, "--wait", "0", status=1))
        table = self.a.command("send", "--to", "c", "--to", "d", *self.paths)
        self.assertRegex(table, r"c +3 of 3 +3 +stored\nd +3 of 3 +3 +stored")
        down.start()
        self.assertRegex(self.a.command("send", "--to", "b", *self.paths), r"b +3 of 3 +3 +stored")
        for member in MEMBERS[:3]:
            self.assertTrue(Bank(self.lab, member, "a").read(2).body == REPORT)
        copies = sum(path.read_bytes().count(REPORT[:64]) for path in self.a.data_dir.rglob("*") if path.is_file())
        self.assertEqual(copies, 1)
        self.assertIn("no session to x", self.a.command("send", "--to", "b", "--to", "x", __file__, status=1))
        self.assertEqual(self.a.session()["accepted_through"], 3)

    def test_a_send_to_all_survives_a_kill_of_the_command_and_of_the_gateway(self) -> None:
        self.start_banks()
        late = Bank(self.lab, "e", "a")
        late.kill()
        first = self.spawn(self.a, "send", "--all", *self.paths[:2])
        eventually(lambda: self.a.session()["accepted_through"], "it had begun")
        first.kill()
        second = self.spawn(self.a, "send", "--all", *self.paths)
        eventually(lambda: self.a.session()["accepted_through"] == 3, "the repeat had begun")
        self.a.kill()
        self.a.start()
        late.start()
        self.assertEqual(second.wait(), 0)
        for member in MEMBERS:
            batches = Bank(self.lab, member, "a").curl("GET", "/v1/inbox/a").json["batches"]
            self.assertEqual([batch["id"] for batch in batches], ["cover", "report", "annex"])

    def test_a_gateway_whose_map_is_old_does_not_take_its_peers_for_all(self) -> None:
        self.start_banks()
        operator = Operator(self.lab, self.folder())
        sessions = operator.network.sessions
        operator.network.sessions = [session for session in sessions if session[1] != "e"]
        operator.publish()
        eventually((self.a.data_dir / "maps" / "2.map").exists, "it had stored that map")
        self.a.back_up("old")
        operator.network.sessions = sessions
        operator.publish()
        self.lab.fault("kill", "coordinator")
        self.a.kill()
        self.a.restore("old")
        self.a.start()
        self.a.command("send", "--to", "b", "--to", "c", "--to", "d", self.paths[0])
        for peers in (["--all"], ["--to", "b", "--to", "e"]):
            errors = self.a.command("send", *peers, self.paths[0], "--wait", "1", "--json", status=1)
            self.assertIn("map may lack sessions", errors)
        self.assertIn("there may be more peers", self.a.command("send", "--all", self.paths[0], "--no-wait", status=1))
        bundle = self.files / "bundle"
        self.a.command("bundle", "export", "-o", bundle)
        self.assertIn("a to e: 0. The gateway had yet to catch up",
                      self.a.command("bundle", "verify", bundle, "--operator-key", self.lab.dir / "operator.pub"))

        waiting = self.spawn(self.a, "send", "--all", self.paths[2], "--wait", str(PATIENCE_S), stderr=subprocess.PIPE)
        assert waiting.stderr
        self.assertIn(b"Waiting for the newest map", waiting.stderr.readline())
        self.assertEqual(Bank(self.lab, "b", "a").read(2).body, b"last")
        self.lab.fault("start", "coordinator")
        self.assertEqual(waiting.wait(PATIENCE_S), 0)
        self.assertEqual(Bank(self.lab, "e", "a").read(1).body, b"last")

    def test_a_group_sends_to_the_peers_of_every_shard(self) -> None:
        self.start_banks("--members", 3, house="a.1")
        self.paths[1].write_bytes(REPORT[:100_000])
        receipts = self.a.command("send", "--all", self.paths[1], "--json").splitlines()
        self.assertEqual(sorted(json.loads(line)["to"] for line in receipts), MEMBERS)


if __name__ == "__main__":
    unittest.main()
