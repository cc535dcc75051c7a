"""Draws every error that docs/openapi.json describes from a running gateway, and uses every operation."""

import http.client
import random
import socket
import sys
import time
import unittest
from urllib.parse import urlsplit

import contract
from banks import Bank, Transfer, TwoBanks, multipart
from fixture import PATIENCE_S, eventually
from operator_tools import Operator

LARGE = bytes(3_000_000)
# The tests of groups draw these.
GROUPS_ONLY = {"getGroup", "createGroup", "putMember", "deleteMember", "getMemberNumber", "takeOver",
               "group_unchanged", "no_owner", "in_doubt"}


class ErrorsTest(TwoBanks):
    def test_only_health_needs_no_token(self) -> None:
        for token in ("", "wrong", self.a.token[:-1], self.b.token):
            for method, target in [("GET", "/v1/sessions"), ("PUT", "/v1/outbox/nobody/x"), ("GET", "/v1/nothing"),
                                   ("GET", "/metrics")]:
                self.assertEqual(self.a.curl(method, target, token=token).outcome, "401 unauthorized")
        self.assertEqual(self.a.curl("GET", "/healthz", token="").status, 200)
        self.assertEqual(self.a.curl("GET", "/readyz", token="").status, 200)
        self.assertIn(b'relaymesh_api_refusals_total{code="unauthorized"} 12', self.a.curl("GET", "/metrics").body)
        self.a.kill()
        (self.files / "tokens").write_text("monitor status 0123456789abcdef\n")
        self.a.add_settings("api", tokens_file=str(self.files / "tokens"))
        self.a.start()
        self.assertEqual(self.a.curl("GET", "/metrics", token="0123456789abcdef").outcome, "403 forbidden")

    def test_a_load_balancer_checks_any_node_with_no_token_and_sees_it_fail_and_recover(self) -> None:
        def check(node: str, page: str) -> set[int]:
            """In each way that HAProxy, nginx and the clouds' balancers ask."""
            statuses = set()
            for request in ("OPTIONS {} HTTP/1.0", "HEAD {} HTTP/1.0", "GET {}?from=lb HTTP/1.1\r\nHost: lb"):
                address = urlsplit(self.lab.gateway(node).url)
                with socket.create_connection((address.hostname, address.port or 80), PATIENCE_S) as connection:
                    connection.sendall(f"{request.format(page)}\r\nConnection: close\r\n\r\n".encode())
                    head, _, body = connection.makefile("rb").read().partition(b"\r\n\r\n")
                self.assertEqual(body == b"", request.startswith("HEAD"))
                statuses.add(int(head.split()[1]))
            return statuses

        for node in ("bank-a", "relay-1", "coordinator"):
            self.assertEqual(check(node, "/healthz") | check(node, "/readyz"), {200})
        relays = ("relay-1", "relay-2", "relay-3")
        for relay in relays:
            self.lab.fault("kill", relay)
        eventually(lambda: check("bank-a", "/readyz") == {503}, "a gateway with no link was not ready")
        self.assertEqual(check("bank-a", "/healthz"), {200})
        for relay in relays:
            self.lab.fault("start", relay)
        eventually(lambda: check("bank-a", "/readyz") == {200}, "it was ready again")

    def test_the_archive_is_served_in_sealed_pages(self) -> None:
        self.send("x", b"1")
        self.assertEqual(self.a.curl("GET", "/v1/archive").status, 200)
        query = "?bundle=" + "0" * 64
        self.assertIn(b'"receipts":1', self.a.curl("GET", "/v1/archive/bank-b/sent" + query).body)
        self.assertIn(b'"receipts":1', self.b.curl("GET", "/v1/archive/bank-a/received" + query).body)
        for bad in ("", query + "0", query + "&after=7", query + "&first_day=31/01/2027"):
            self.assertEqual(self.a.curl("GET", "/v1/archive/bank-b/sent" + bad).outcome, "400 bad_request", bad)

    def test_bad_requests_are_named_and_take_no_number(self) -> None:
        for method, target, outcome in [
            ("PUT", "/v1/outbox/nobody/x", "404 unknown_peer"),
            ("PUT", "/v1/outbox/relay-1/x", "404 unknown_peer"),
            ("PUT", "/v1/outbox/bank-a/x", "404 unknown_peer"),
            ("GET", "/v1/inbox/%ff%0a/1", "404 unknown_peer"),
            ("PUT", "/v1/outbox/bank-b/x?channel=cards", "404 unknown_channel"),
            ("GET", "/v1/sessions?peer=nobody", "404 unknown_peer"),
            ("GET", "/v1/outbox/bank-b/x", "404 unknown_batch"),
            ("PUT", "/v1/outbox/bank-b/a/b", "404 not_found"),
            ("GET", "/v1/group", "404 no_group"),
            ("GET", "/v1/group/self", "404 no_group"),
            ("POST", "/v1/outbox/bank-b/x", "405 method_not_allowed"),
            *(("PUT", f"/v1/outbox/bank-b/{bad}", "400 bad_request")
              for bad in ("", "a%0d%0aX:%20y", "%00", "%ff", "%zz", "x" * 256, "x?wait=-1", "x?wait=nan", "x?wait=y")),
            *(("GET", f"/v1/inbox/bank-b{bad}", "400 bad_request")
              for bad in ("/0", "/-1", "/1.5", "/" + "9" * 30, "?after=x")),
        ]:
            self.assertEqual(self.a.curl(method, target).outcome, outcome, target)
        for members, outcome in [("1", "400 bad_request"), ('[{"member": 0, "address": "h:1"}]', "400 bad_request"),
                                 ('[{"member": 1, "address": "h:1"}]', "409 group_unchanged")]:
            self.assertEqual(self.a.curl("PUT", "/v1/group", "-d", f'{{"members": {members}}}').outcome, outcome)
        self.assertEqual(self.a.curl("POST", "/v1/group/takeover", "-d", '{"stopped": []}').outcome, "404 no_group")
        for through in (-1, 1.5, "1", None):
            self.assertEqual(self.b.post_collection(through=through, chain="0" * 64).outcome, "400 bad_request")
        self.assertEqual(self.b.post_collection(through=1).outcome, "400 bad_request")
        self.assertEqual(self.b.post_collection(through=1, chain="0" * 64).outcome, "409 forked")
        self.assertEqual(self.b.read(2, "--header", "Previous-Chain: 12").outcome, "400 bad_request")
        self.assertEqual(self.a.put("x", b"", "--header", "After: nothing").outcome, "412 predecessor_missing")
        self.assertEqual(self.a.put("x", b"", "--header", "After: %ff").outcome, "412 predecessor_missing")

        self.assertEqual(self.send("x", b"one")["seq"], 1)
        self.assertEqual(self.a.put("x", b"two").outcome, "409 id_conflict")
        self.assertEqual(self.send("y", b"two", "--header", "After: x")["seq"], 2)
        self.assertEqual(self.a.curl("GET", self.a.outbox("x")).json["seq"], 1)
        self.assertEqual(self.b.read(2, "--header", "Previous-Chain: " + "0" * 64).outcome, "409 forked")
        key = Operator(self.lab, self.folder()).enrolments["bank-b"]["public_keys"]
        self.assertEqual(self.a.curl("GET", "/v1/peers").json["peers"],
                         [{"name": "bank-b", "outbound": True, "inbound": True, "keys": [key]}])
        self.assertEqual(self.a.put("z", b"3", "--header", f"Peer-Keys: {'0' * 64}").outcome, "409 session_closing")
        self.assertEqual(self.send("z", b"3", "--header", f"Peer-Keys: {'0' * 64},{key}")["seq"], 3)

    def test_requests_for_many_batches_check_their_parameters(self) -> None:
        self.assertEqual(self.a.post(multipart([("Batch-Id: one", b"1")])).status, 200)
        for body, outcome in (('{"ids": ["none"]}', "200"), ('{"ids": "none"}', "400 bad_request")):
            self.assertEqual(self.a.curl("POST", "/v1/lookups/bank-b", "--data", body).outcome, outcome)
        for bank, target in ((self.a, "/v1/receipts/bank-b?after="), (self.b, "/v1/inbox/bank-a/1/onward?limit=")):
            self.assertEqual([bank.curl("GET", target + value).outcome for value in ("1", str(2**64 - 1), "-1")],
                             ["200", "200", "400 bad_request"])

    def test_lists_lookups_and_parts_of_a_batch(self) -> None:
        body = random.Random(1).randbytes(700_000)
        receipt = self.send("x~1", body, "--header", "Batch-Name: x%20y")
        self.send("y", b"")
        self.assertEqual(self.b.collect(1).status, 204)
        eventually(lambda: self.a.session()["collected_through"] == 1, "the sender heard of it")
        self.assertEqual(self.b.curl("GET", "/v1/inbox/bank-a/collected").json["through"], 1)
        self.assertEqual(self.b.curl("GET", "/v1/inbox/bank-a/1/receipt").json["sha256"], receipt["sha256"])
        for bank, target, seqs in [(self.a, "/v1/outbox/bank-b?after=1", [2]), (self.a, "/v1/outbox/bank-b?id=z", []),
                                   (self.b, "/v1/inbox/bank-a?id=x~1", [1]), (self.b, "/v1/inbox/bank-a?id=z", []),
                                   (self.b, "/v1/inbox", [2]), (self.b, "/v1/inbox?after=bank-a:0", [1, 2]),
                                   (self.b, "/v1/inbox?after=bank-a:2&wait=0.1", []),
                                   (self.b, "/v1/trace/bank-a/y", [2])]:
            self.assertEqual([batch["seq"] for batch in bank.curl("GET", target).json["batches"]], seqs, target)

        for asked, part in [("300000-600000", body[300_000:600_001]), ("699999-", body[-1:]), ("-5", body[-5:]),
                            ("0-9999999", body)]:
            answer = self.b.read(1, "--range", asked)
            self.assertTrue((answer.status, answer.body) == (206, part), asked)
        for asked in ("700000-", "5-4", "0-1,3-4", "-0"):
            self.assertEqual(self.b.read(1, "--range", asked).outcome, "416 bad_range", asked)
        head = self.lab.gateway("bank-b").request("HEAD", "/v1/inbox/bank-a/1").headers
        self.assertEqual((head["Content-Length"], head["Batch-Name"]), ("700000", "x%20y"))
        self.assertEqual(self.b.read(1, "-H", f"If-None-Match: {head['ETag']}").status, 304)
        self.assertEqual(self.b.read(2, "-H", f"If-Match: {head['ETag']}").outcome, "412 other_batch")
        self.assertEqual(self.b.read(1, "--range", "1-2", "-H", 'If-Range: "other"').status, 200)
        for report, status in (('{"peers": [], "problems": []}', 204), ('{"peers": [1], "problems": []}', 400)):
            self.assertEqual(self.a.curl("POST", "/v1/folders", "-d", report).status, status)

    def test_a_session_that_leaves_the_map_takes_no_batch_and_hides_none(self) -> None:
        self.send("stored", b"1")
        self.b.kill()
        self.assertEqual(self.a.put("pending", b"2", wait=0).status, 202)
        self.change_map(lambda operator: operator.enrolments["bank-b"].update(state="closing"))
        eventually(lambda: self.a.session()["closing"], "the session was closing")
        self.assertEqual(self.a.put("new", b"3", "-H", "Cache-Control: max-stale").outcome, "409 session_closing")
        self.change_map(lambda operator: setattr(operator.network, "sessions", [("bank-b", "bank-a", 1, 1)]))
        self.b.start()
        self.await_session("removed")
        self.assertEqual(self.a.put("new", b"3").outcome, "404 unknown_peer")
        self.assertEqual([batch["state"] for batch in self.a.curl("GET", "/v1/outbox/bank-b").json["batches"]],
                         ["receipted", "pending"])
        self.assertIn(b'outbox_pending_batches{to="bank-b"} 1', self.a.curl("GET", "/metrics").body)
        self.assertRegex(self.a.command("status"), r"bank-b +removed .* left the map")
        self.assertTrue(self.b.curl("GET", "/v1/peers").json["peers"][0]["inbound"])
        self.assertEqual(self.b.read(1).body, b"1")

    def test_a_statement_needs_a_session_that_has_ended_and_a_sound_number(self) -> None:
        def state(body: str, bank: Bank = self.b, direction: str = "received") -> Transfer:
            return bank.curl("POST", f"/v1/statements/{bank.peer}/{direction}", "-d", body)

        self.send("stored", b"1")
        self.assertEqual([state("{}").status, state("{}", self.a, "sent").status], [400, 400])
        self.change_map(lambda operator: setattr(operator.network, "sessions", []))
        eventually(lambda: state("{}").status == state("{}", self.a, "sent").status == 200, "both took the map")
        for last in ("0", "-1", "1.5", '"1"', "null", str(2 ** 63), '1, "other": 1'):
            self.assertEqual(state(f'{{"through": {last}}}').outcome, "400 bad_request", last)
        self.assertEqual(state('{"through": 1}', self.a, "sent").outcome, "400 bad_request")
        self.assertEqual(state("{}", self.b, "sent?channel=none").outcome, "404 unknown_channel")
        self.assertEqual(state("{}").json["receipted_through"], 1)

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
        self.assertEqual((refused.json["cut"], refused.json["cut_has_failed"]), (["relay-1", "relay-2"], True))
        self.assertEqual(self.a.put("small", b"").outcome, "422 infeasible")
        self.assertEqual(self.send("first", LARGE)["seq"], 1)

        self.b.kill()
        self.a.kill()
        self.a.start()
        eventually(lambda: self.a.put("small", b"").outcome == "422 infeasible", "it was refused as infeasible")
        self.assertTrue(self.a.session()["catching_up"])

    def test_a_stall_beyond_z_puts_the_routes_in_doubt(self) -> None:
        self.send("first", b"1")
        for relay in ("relay-1", "relay-2"):
            self.lab.fault("pause", relay)
        eventually(lambda: self.a.session()["refusing"] == "checking_routes", "the routes were in doubt")
        refused = self.a.put("second", LARGE, wait=0)
        self.assertEqual((refused.outcome, refused.uploaded_bytes), ("503 checking_routes", 0))
        self.assertEqual((refused.json["cut"], refused.json["cut_has_failed"]), (["relay-1", "relay-2"], True))
        self.assertEqual(self.send("first", b"1")["seq"], 1)
        session = self.a.session()
        self.assertEqual((session["state"], session["problem"]["cause"]), ("degraded", "checking_routes"))
        self.assertRegex(self.a.curl("GET", "/metrics").body, b'session_problem{.*"checking_routes"} 1')
        self.lab.fault("resume", "relay-1")
        self.assertEqual(self.send("third", b"3")["seq"], 2)

    def test_a_gateway_that_starts_beside_stalled_relays_does_not_take_them_for_dead(self) -> None:
        self.a.kill()
        stalled = time.monotonic()
        for relay in ("relay-1", "relay-2"):
            self.lab.fault("pause", relay)
        self.a.start()
        eventually(lambda: self.a.session()["state"] == "infeasible", "the session was infeasible")
        self.assertGreater(time.monotonic() - stalled, 10)

    def test_a_restarted_gateway_says_nothing_new_until_it_has_met_its_peer(self) -> None:
        self.b.kill()
        self.a.kill()
        self.a.start()
        self.assertEqual(self.a.put("x", b"", wait=0).outcome, "503 catching_up")
        self.assertEqual(self.a.read(1, wait=0).outcome, "503 catching_up")
        self.assertEqual(self.a.curl("GET", "/readyz").outcome, "503 not_ready")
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

    def test_a_lease_keeps_a_second_collector_waiting_and_fences_the_first(self) -> None:
        chain = self.send("x", b"1")["chain"]
        first, second = {"lease": 1, "collector": "first"}, {"lease": 2, "collector": "second"}
        self.assertEqual(self.b.lease("GET").json, {"lease": 0, "held_for_ms": 0})
        self.assertEqual(self.b.lease("POST", collector="first", seconds=3600, through=0).json["lease"], 1)
        refusal = self.b.lease("POST", collector="second")
        self.assertEqual((refusal.outcome, refusal.json["collector"]), ("409 leased", "first"))
        self.assertEqual(self.b.renew(**first, through=1, release=True).status, 204)
        grant = self.b.lease("POST", collector="second", after=1).json
        self.assertGreater(grant.pop("others_stamp"), 0)
        self.assertEqual(grant, {"lease": 2, "others_through": 1, "claimed_through": 0, "claimed_stamp": 0,
                                 "lost_through": 0})
        self.assertEqual(self.b.renew(**first).outcome, "409 lease_lost")
        self.assertEqual(self.b.post_collection(through=1, chain=chain, **first).outcome, "409 lease_lost")
        self.assertEqual(self.b.curl("GET", "/v1/inbox/bank-a/collected").json["through"], 0)
        self.assertEqual(self.b.post_collection(through=1, chain=chain, **second).status, 204)
        self.assertEqual(self.b.collect(1).status, 204)

    def test_a_malformed_request_about_a_lease_changes_nothing(self) -> None:
        chain = self.send("x", b"1")["chain"]
        takes: list[dict[str, object]] = [{"collector": ""}, {"collector": "a\n"}, {"collector": "x" * 256},
                                          {"collector": 1}, {"seconds": 0}, {"seconds": 3601}, {"seconds": "1"},
                                          {"through": -1}, {"after": 2**60}, {"other": 1}]
        for wrong in takes:
            self.assertEqual(self.b.lease("POST", **dict[str, object](collector="x") | wrong).status, 400, wrong)
        renewals: list[dict[str, object]] = [{"lease": 0}, {"release": True}, {"release": 1, "through": 0}, {"x": 1}]
        for wrong in renewals:
            self.assertEqual(self.b.renew(**{"lease": 1, "collector": "x", **wrong}).status, 400, wrong)
        halves: list[dict[str, object]] = [{"lease": 1}, {"collector": "x"}]
        for half in halves:
            self.assertEqual(self.b.post_collection(through=1, chain=chain, **half).status, 400, half)
        for body, status in (('{"x": 1}', 400), ("{}", 204)):
            self.assertEqual(self.b.curl("POST", "/v1/inbox/bank-a/lease/take-over", "--data", body).status, status)
        self.assertEqual(self.b.lease("GET").json["lease"], 0)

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
    unseen = contract.described() - GROUPS_ONLY - contract.OF_STOPPING - contract.seen if len(sys.argv) == 1 else set()
    if unseen:
        print(f"described, but never answered: {sorted(unseen)}")
    sys.exit(0 if result.wasSuccessful() and not unseen else 1)
