"""A gateway that does not hear its peer may have been replaced, so it denies no batch."""

import json
import unittest
from concurrent.futures import ThreadPoolExecutor

from banks import TwoBanks
from fixture import eventually


class IsolationTest(TwoBanks):
    def denials(self) -> list[str]:
        return [self.a.curl("GET", self.a.outbox("other")).outcome,
                self.b.curl("GET", "/v1/inbox/bank-a/2/receipt").outcome]

    def test_an_isolated_gateway_serves_what_it_has_and_denies_nothing(self) -> None:
        self.send("first", b"1")
        eventually(lambda: self.denials() == ["404 unknown_batch"] * 2, "both denied a batch")
        relays = [name for name, node in self.lab.nodes().items() if node["role"] == "relay"]
        for relay in relays:
            self.lab.fault("kill", relay)
        eventually(lambda: self.denials() == ["503 catching_up"] * 2, "neither denied it")
        self.assertEqual(self.b.read(2, wait=0).outcome, "503 catching_up")
        self.assertNotIn("stored_through", self.b.curl("GET", "/v1/inbox/bank-a").json)
        # Its replacement may have collected that batch.
        for target in ("/v1/inbox", "/v1/inbox/bank-a/collected"):
            self.assertEqual(self.b.curl("GET", target).outcome, "503 catching_up")
        self.assertEqual(self.b.read(1).body, b"1")
        self.assertEqual(self.a.curl("GET", self.a.outbox("first")).status, 200)

        with ThreadPoolExecutor(1) as pool:
            poll = pool.submit(self.b.curl, "GET", "/v1/inbox?wait=3600")
            for relay in relays:
                self.lab.fault("start", relay)
            self.assertEqual(poll.result().json["batches"][0]["id"], "first")
        eventually(lambda: self.denials() == ["404 unknown_batch"] * 2, "both denied it again")

    def test_an_isolated_gateway_does_not_refuse_for_a_closing_session_what_may_be_delivered(self) -> None:
        self.send("first", b"1")
        self.change_map(lambda operator: operator.enrolments["bank-b"].update(state="closing"))
        eventually(lambda: self.a.session()["closing"], "the session was closing")
        eventually(lambda: self.a.put("other", b"2").outcome == "409 session_closing", "it was refused")
        self.lab.fault("pause", self.b.name)
        self.assertEqual(self.a.put("other", b"2").outcome, "503 catching_up")

    def test_a_gateway_whose_peer_is_silent_denies_nothing_since_it_may_have_been_replaced(self) -> None:
        self.send("first", b"1")
        ahead = "0" * 64
        for bank, silent, last, denials in [
            (self.a, self.b, "accepted_through", [
                ("404 unknown_batch", "GET", "/v1/outbox/bank-b/other"),
                ("404 unknown_batch", "GET", "/v1/trace/bank-b/other"),
                ("412 predecessor_missing", "PUT", "/v1/outbox/bank-b/x", "-d", "x", "-H", "After: other"),
                ("200", "GET", "/v1/outbox/bank-b?id=other"),
                ("200", "GET", "/v1/outbox/bank-b?after=1"),
                ("409 id_conflict", "PUT", "/v1/outbox/bank-b/first", "-d", "2")]),
            (self.b, self.a, "stored_through", [
                ("204", "GET", "/v1/inbox/bank-a/2"),
                ("404 unknown_batch", "GET", "/v1/inbox/bank-a/2/receipt"),
                ("409 forked", "GET", "/v1/inbox/bank-a/3", "-H", f"Previous-Chain: {ahead}"),
                ("409 forked", "POST", "/v1/inbox/bank-a/collected", "-d", json.dumps({"through": 2, "chain": ahead})),
                ("200", "GET", "/v1/inbox/bank-a?id=other"),
                ("200", "GET", "/v1/inbox/bank-a?after=1"),
                ("200", "GET", "/v1/inbox?after=bank-a:1")]),
        ]:
            def outcomes(*options: str) -> list[str]:
                with ThreadPoolExecutor(len(denials)) as pool:
                    return list(pool.map(lambda each: bank.curl(*each[1:], *options).outcome, denials))

            usual, listing = [each[0] for each in denials], denials[4][2].split("?")[0]
            eventually(lambda: outcomes() == usual, "it denied them")
            self.lab.fault("pause", silent.name)
            with ThreadPoolExecutor(1) as pool:
                page = pool.submit(bank.curl, "GET", listing)
                self.assertEqual(outcomes(), ["503 catching_up"] * len(denials))
                self.assertEqual(len(page.result().json["batches"]), 1)
                self.assertNotIn(last, page.result().json)
            self.assertEqual(outcomes("-H", "Cache-Control: max-stale"), usual)
            self.lab.fault("resume", silent.name)


if __name__ == "__main__":
    unittest.main()
