"""An instant channel works while its relays and either gateway run 0.6.0, which knows no such channels."""

import os
import unittest
from concurrent.futures import ThreadPoolExecutor

from banks import Bank, TwoBanks
from fixture import PATIENCE_S, eventually, parallel_paths
from operator_tools import Operator, samples
from releases import MixedLab, released_program

RELEASED = released_program("0.6.0")


class MixedInstantTest(TwoBanks):
    def test_payments_and_files_cross_between_releases(self) -> None:
        self.lab = mixed = MixedLab(self.folder() / "run")
        mixed.up(RELEASED, parallel_paths(4).set_channels("pay").write(self.folder()))
        self.addCleanup(self._stop, self.lab)
        upgraded = Bank(self.lab, "a", "b")
        upgraded.kill()
        mixed.install("a")
        upgraded.start()
        operator = Operator(self.lab, self.folder())
        operator.network.set_channels("pay", "pay")
        self.assertIn("instant [] -> [pay]", operator.publish())
        for bank in "ab":
            eventually(lambda: max(samples(self.lab.gateway(bank), "map_version").values()) == 2, "it had the map")

        for sender, receiver in (("a", "b"), ("b", "a")):
            source, sink = self.lab.gateway(sender), self.lab.gateway(receiver)
            eventually(lambda: source.request("GET", f"/v1/outbox/{receiver}?channel=pay").status == 200,
                       "the channel had caught up since the restart")
            file = os.urandom(20_000_000)
            with ThreadPoolExecutor() as threads:
                receipt = threads.submit(source.send, receiver, "file", file)
                for seq in range(1, 21):
                    payment, query = os.urandom(2000), f"?channel=pay&wait={PATIENCE_S}"
                    answer = source.request("PUT", f"/v1/outbox/{receiver}/{seq}{query}", payment)
                    self.assertEqual(answer.status, 200, f"payment {seq} from {sender}: {answer.body!r}")
                    self.assertEqual(sink.request("GET", f"/v1/inbox/{sender}/{seq}{query}").body, payment)
                self.assertTrue(sink.read(sender, receipt.result()["seq"]) == file)
            self.assertEqual(sum(samples(sink, "inbox_undecodable_generations_total").values()), 0)
        self.assertIn(b'outbox_receipt_wait_seconds_bucket{channel="pay",le="+Inf"} 20\n',
                      upgraded.curl("GET", "/metrics").body)


if __name__ == "__main__":
    unittest.main()
