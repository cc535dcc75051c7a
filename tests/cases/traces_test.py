"""`trace` tells the staff why a batch was not accepted, or not delivered."""

from channel import expiring_in, insist
from plain_mesh import STOPPABLE, CaseTest


class TracesTest(CaseTest):
    def test_trace_does_not_say_that_a_refused_upload_ended_early(self) -> None:
        mesh = self.mesh().start()
        a, to_b = mesh["a"], mesh["a"].channel("b")
        to_b.deliver("first")
        mesh["r1"].stop()
        mesh["r2"].stop()
        to_b.await_state("infeasible")
        insist(lambda: to_b.put("payment"), 422, passing=(503,))
        mesh.start()
        to_b.deliver("later")
        said = a.command("trace", "b", "payment").stderr
        self.assertIn("not accepted", said)
        self.assertNotIn("ended early", said, "the refusal is blamed on the client")

    def test_trace_fails_for_a_batch_in_doubt(self) -> None:
        a = self.mesh(terms=STOPPABLE).start()["a"]
        pay = a.channel("b", "pay")
        pay.deliver("first")
        insist(lambda: pay.decide("payment", headers=expiring_in(-1) | {"Batch-Sent-Before": "true"}), 410)
        self.assertEqual(a.command("trace", "b", "first", "--channel", "pay").returncode, 0)
        for form in ((), ("--json",)):
            done = a.command("trace", "b", "payment", "--channel", "pay", *form)
            self.assertEqual((done.returncode, "in_doubt" in done.stdout), (1, True))
