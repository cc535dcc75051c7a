"""A gateway that has lost every link may have been replaced, so it denies no batch."""

import unittest

from banks import TwoBanks
from fixture import eventually


class IsolationTest(TwoBanks):
    def denials(self) -> list[str]:
        return [self.a.curl("GET", self.a.outbox("other")).outcome,
                self.b.curl("GET", "/v1/inbox/bank-a/2/receipt").outcome]

    def test_it_serves_what_it_has_and_denies_nothing(self) -> None:
        self.send("first", b"1")
        eventually(lambda: self.denials() == ["404 unknown_batch"] * 2, "both denied a batch")
        relays = [name for name, node in self.lab.nodes().items() if node["role"] == "relay"]
        for relay in relays:
            self.lab.fault("kill", relay)
        eventually(lambda: self.denials() == ["503 catching_up"] * 2, "neither denied it")
        self.assertEqual(self.b.read(2, wait=0).outcome, "503 catching_up")
        self.assertNotIn("stored_through", self.b.curl("GET", "/v1/inbox/bank-a").json)
        self.assertEqual(self.b.read(1).body, b"1")
        self.assertEqual(self.a.curl("GET", self.a.outbox("first")).status, 200)

        for relay in relays:
            self.lab.fault("start", relay)
        eventually(lambda: self.denials() == ["404 unknown_batch"] * 2, "both denied it again")


if __name__ == "__main__":
    unittest.main()
