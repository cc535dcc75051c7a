"""Draws every error that docs/openapi.json describes from a running gateway, and uses every operation."""

import http.client
import random
import re
import shutil
import socket
import subprocess
import sys
import time
import unittest

import contract
from banks import TwoBanks
from fixture import PATIENCE_S, PROGRAM, eventually

LARGE = bytes(3_000_000)


class ErrorsTest(TwoBanks):
    def test_only_health_and_metrics_need_no_token(self) -> None:
        for token in ("", "wrong", self.a.token[:-1], self.b.token):
            for method, target in [("GET", "/v1/sessions"), ("PUT", "/v1/outbox/nobody/x"), ("GET", "/v1/nothing")]:
                self.assertEqual(self.a.curl(method, target, token=token).outcome, "401 unauthorized")
        self.assertEqual(self.a.curl("GET", "/healthz", token="").status, 200)
        self.assertIn(b'relaymesh_api_refusals_total{code="unauthorized"} 12',
                      self.a.curl("GET", "/metrics", token="").body)

    def test_bad_requests_are_named_and_take_no_number(self) -> None:
        for method, target, outcome in [
            ("PUT", "/v1/outbox/nobody/x", "404 unknown_peer"),
            ("PUT", "/v1/outbox/relay-1/x", "404 unknown_peer"),
            ("PUT", "/v1/outbox/bank-a/x", "404 unknown_peer"),
            ("GET", "/v1/inbox/%ff%0a/1", "404 unknown_peer"),
            ("GET", "/v1/sessions?peer=nobody", "404 unknown_peer"),
            ("GET", "/v1/outbox/bank-b/x", "404 unknown_batch"),
            ("PUT", "/v1/outbox/bank-b/a/b", "404 not_found"),
            ("DELETE", "/v1/outbox/bank-b/x", "405 method_not_allowed"),
            *(("PUT", f"/v1/outbox/bank-b/{bad}", "400 bad_request")
              for bad in ("", "a%0d%0aX:%20y", "%00", "%ff", "%zz", "x" * 256, "x?wait=-1", "x?wait=nan", "x?wait=y")),
            *(("GET", f"/v1/inbox/bank-b{bad}", "400 bad_request")
              for bad in ("/0", "/-1", "/1.5", "/" + "9" * 30, "?after=x")),
        ]:
            self.assertEqual(self.a.curl(method, target).outcome, outcome, target)
        for through in (-1, 1.5, "1", None, 1):
            self.assertEqual(self.b.collect(through).outcome, "400 bad_request", through)
        self.assertEqual(self.b.read(2, "--header", "Previous-Chain: 12").outcome, "400 bad_request")
        self.assertEqual(self.a.put("x", b"", "--header", "After: nothing").outcome, "412 predecessor_missing")
        self.assertEqual(self.a.put("x", b"", "--header", "After: %ff").outcome, "412 predecessor_missing")

        self.assertEqual(self.send("x", b"one")["seq"], 1)
        self.assertEqual(self.a.put("x", b"two").outcome, "409 id_conflict")
        self.assertEqual(self.send("y", b"two", "--header", "After: x")["seq"], 2)
        self.assertEqual(self.a.curl("GET", self.a.outbox("x")).json["seq"], 1)
        self.assertEqual(self.b.read(2, "--header", "Previous-Chain: " + "0" * 64).outcome, "409 forked")
        self.assertEqual(self.a.curl("GET", "/v1/peers").json["peers"],
                         [{"name": "bank-b", "outbound": True, "inbound": True}])

    def test_limits_refuse_before_the_body_and_room_returns_after_retention(self) -> None:
        self.a.restart_with(max_batch_bytes=len(LARGE), max_spool_bytes=5_000_000, retention_seconds=0)
        self.b.restart_with(retention_seconds=0)
        self.await_session()
        refused = self.a.put("huge", LARGE + b"!")
        self.assertEqual((refused.outcome, refused.uploaded_bytes), ("413 too_large", 0))
        self.assertEqual(self.a.put("huge", LARGE * 10, "--header", "Expect:").outcome, "413 too_large")
        self.assertEqual(self.a.pipe("huge", LARGE * 10).outcome, "413 too_large")

        self.send("first", LARGE)
        refused = self.a.put("second", LARGE)
        self.assertEqual((refused.outcome, refused.uploaded_bytes), ("429 spool_full", 0))
        self.assertEqual(self.b.collect(1).status, 204)
        eventually(lambda: self.a.put("second", LARGE).status == 200, "the spool had room")
        eventually(lambda: self.b.read(1).outcome == "410 expired", "the batch expired")
        self.assertEqual([batch["seq"] for batch in self.b.curl("GET", "/v1/inbox/bank-a").json["batches"]], [2])

    def test_infeasible_wins_over_a_full_spool_and_catching_up(self) -> None:
        self.a.restart_with(max_spool_bytes=5_000_000)
        self.await_session()
        self.send("first", LARGE)
        for relay in ("relay-1", "relay-2"):
            self.lab.fault("kill", relay)
        self.await_session("infeasible")
        refused = self.a.put("second", LARGE)
        self.assertEqual((refused.outcome, refused.uploaded_bytes), ("422 infeasible", 0))
        self.assertIn(refused.json["cut"], (["relay-3"], ["relay-6"]))
        self.assertEqual(self.a.put("small", b"").outcome, "422 infeasible")
        self.assertEqual(self.send("first", LARGE)["seq"], 1)

        self.b.kill()
        self.a.kill()
        self.a.start()
        eventually(lambda: self.a.put("small", b"").outcome == "422 infeasible", "it was refused as infeasible")
        self.assertTrue(self.a.session()["catching_up"])

    def test_a_restarted_gateway_says_nothing_new_until_it_has_met_its_peer(self) -> None:
        self.b.kill()
        self.a.kill()
        self.a.start()
        self.assertEqual(self.a.put("x", b"", wait=0).outcome, "503 catching_up")
        self.assertEqual(self.a.read(1, wait=0).outcome, "503 catching_up")
        self.b.start()
        self.await_session()
        self.assertEqual(self.send("x", b"")["seq"], 1)

    def test_an_old_disk_says_neither_nothing_newer_nor_still_pending(self) -> None:
        self.send("first", b"1")
        self.b.back_up("old")
        self.b.kill()
        self.assertEqual(self.a.put("second", b"2", wait=0).status, 202)
        self.a.back_up("old")
        self.b.start()
        self.send("second", b"2")
        for bank in (self.a, self.b):
            bank.kill()
            bank.restore("old")
        self.a.start()
        self.assertEqual(self.a.curl("GET", self.a.outbox("second")).outcome, "503 catching_up")
        self.a.kill()
        self.b.start()
        page = self.b.curl("GET", f"/v1/inbox/{self.b.peer}").json
        self.assertEqual([batch["id"] for batch in page["batches"]], ["first"])
        self.assertNotIn("stored_through", page)

    def test_a_damaged_batch_is_an_error_and_never_wrong_bytes(self) -> None:
        body = random.Random(1).randbytes(50_000)
        self.send("x", body)
        self.b.kill()
        for path in (path for path in self.b.data_dir.rglob("*") if path.is_file()):
            path.write_bytes(path.read_bytes().replace(body[100:132], bytes(32)))
        self.b.start()
        self.assertEqual(self.b.read(1).outcome, "507 disk_failed")

    def test_a_fork_lists_its_doubts_and_can_be_resolved(self) -> None:
        self.send("agreed", b"1")
        self.a.back_up("early")
        self.b.back_up("early")
        self.await_session()
        self.send("resent", b"2")
        self.send("dropped", b"3")
        self.a.back_up("late")
        for bank in (self.a, self.b):
            bank.kill()
            bank.restore("early")
        for bank in (self.a, self.b):
            bank.start()
        self.await_session()
        self.send("other", b"4")
        self.assertIn("not forked", self.a.command("fork", "list", "bank-b"))
        self.a.kill()
        self.a.restore("late")
        self.a.start()

        self.await_session("forked")
        self.assertEqual(self.a.put("new", b"5").outcome, "409 forked")
        in_doubt = self.a.curl("GET", "/v1/forks/bank-b").json["in_doubt"]
        self.assertEqual([batch["id"] for batch in in_doubt], ["resent", "dropped"])
        self.assertRegex(self.a.command("fork", "list", "bank-b"), r"2 +1 B +yes +yes +\w{16} +resent")
        self.assertIn("typo", self.a.command("fork", "resolve", "bank-b", "--resend", "typo", status=1))
        self.assertEqual(self.a.curl("POST", "/v1/forks/bank-b/resolve", "--data", "{}").outcome, "400 bad_request")
        decision = '{"resend": ["resent"]}'
        self.assertEqual(self.a.curl("POST", "/v1/forks/bank-b/resolve", "--data", decision).status, 204)

        self.await_session()
        self.send("new", b"5")
        self.assertEqual([self.b.read(seq).body for seq in range(1, 5)], [b"1", b"4", b"2", b"5"])

    def start_clone(self) -> None:
        clone = self.a.settings_file.parent.with_name("clone")
        shutil.copytree(self.a.settings_file.parent, clone)
        with socket.create_server(("127.0.0.1", 0)) as links:
            address = f"127.0.0.1:{links.getsockname()[1]}"
        settings = clone / self.a.settings_file.name
        with_own_api = re.sub(r'listen = ".*"', 'listen = "127.0.0.1:0"', settings.read_text())
        settings.write_text(f'listen = "{address}"\n{with_own_api}')
        process = self.enterContext(subprocess.Popen([PROGRAM, "gateway", settings], stderr=subprocess.DEVNULL))
        self.addCleanup(process.terminate)

    def test_a_displaced_gateway_stops_and_reports(self) -> None:
        self.send("x", b"1")
        self.start_clone()
        eventually(lambda: self.a.curl("GET", "/v1/peers").outcome == "503 displaced", "it was displaced")
        self.assertEqual(self.a.put("y", b"2").outcome, "503 displaced")
        self.assertIn(b"relaymesh_gateway_displaced 1", self.a.curl("GET", "/metrics").body)

    def test_uploads_that_arrive_with_the_news_of_a_clone_are_not_called_infeasible(self) -> None:
        self.send("x", b"1")
        connections = [http.client.HTTPConnection(self.a.api.removeprefix("http://"), timeout=PATIENCE_S)
                       for _ in range(8)]
        for connection in connections:
            self.addCleanup(connection.close)
            connection.request("GET", "/healthz")
            connection.getresponse().read()
        self.lab.fault("pause", self.a.name)
        self.start_clone()
        for number, connection in enumerate(connections):
            connection.request("PUT", self.a.outbox(f"y{number}") + "?wait=0", b"2",
                               {"Authorization": f"Bearer {self.a.token}"})
            time.sleep(0.15)  # So that some queue behind the relays' word that the clone has taken their links.
        self.lab.fault("resume", self.a.name)
        self.assertLessEqual({connection.getresponse().status for connection in connections}, {202, 503})
        eventually(lambda: self.a.curl("GET", "/v1/peers").outcome == "503 displaced", "it was displaced")


if __name__ == "__main__":
    result = unittest.main(exit=False).result
    unseen = contract.described() - contract.seen if len(sys.argv) == 1 else set()
    if unseen:
        print(f"described, but never answered: {sorted(unseen)}")
    sys.exit(0 if result.wasSuccessful() and not unseen else 1)
