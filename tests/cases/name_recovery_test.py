"""docs/limits.md: a sender that has lost its disk fetches its names back from its peer, and then takes batches."""

from channel import PAYMENT
from plain_mesh import STOPPABLE, CaseTest
from waiting import within


class NameRecoveryTest(CaseTest):
    def test_properties_do_not_stall_the_recovery_of_names(self) -> None:
        """They come at 3 MB/s. No fewer will do: these 285 MB just pass the least that a peer may fetch in an hour."""
        mesh = self.mesh(terms=STOPPABLE).start()
        pay = mesh["a"].channel("b", "pay")
        pay.deliver("first")
        properties = {"Batch-Properties": "remittance=" + "x" * 4080}
        for request in range(86):
            pay.submit_many((f"payment-{request}-{number}", PAYMENT, properties) for number in range(800))
            pay.outcome(f"payment-{request}-799")
        mesh["a"].wipe()
        mesh["a"].start()
        self.assertTrue(within(125, lambda: pay.put("next", wait=1).status == 200, 1), "the sender takes no batch")
