"""What a gateway says of its batches while it hears nothing from its peer."""

import unittest
from concurrent.futures import ThreadPoolExecutor

from banks import TwoBanks, multipart
from fixture import eventually

OWN_RELAYS = ("relay-1", "relay-2", "relay-3")
PEERS_RELAYS = ("relay-4", "relay-5", "relay-6")
UNHEARD = "nothing is heard from it.* stored here, and none is being sent"


class UnheardTest(TwoBanks):
    def listed(self, batch_id: str, *options: str) -> tuple[str, str | None]:
        batch, = self.a.curl("GET", f"/v1/outbox/{self.a.peer}?id={batch_id}", *options).json["batches"]
        return batch["state"], batch.get("delivery")

    def fault(self, action: str, targets: tuple[str, ...], *argument: str) -> None:
        for target in targets:
            self.lab.fault(action, target, *argument)

    def test_a_gateway_does_not_call_undelivered_what_its_unheard_clone_has_delivered(self) -> None:
        self.send("first", b"1")
        self.b.kill()
        self.assertEqual(self.a.put("x", b"2", wait=0).status, 202)
        # Relays that run while the gateway does would tell it of its clone.
        self.fault("kill", OWN_RELAYS)
        self.lab.fault("pause", self.a.name)
        self.fault("start", OWN_RELAYS)
        self.b.start()
        self.start_clone()
        eventually(lambda: self.b.read(2).body == b"2", "the clone delivered it")
        self.fault("kill", OWN_RELAYS)
        self.lab.fault("resume", self.a.name)

        for answer in (self.a.curl("GET", self.a.outbox("x")), self.a.put("x", b"2", wait=0)):
            self.assertEqual((answer.status, answer.json.get("delivery")), (202, "unknown"))
        self.assertEqual(self.listed("x"), ("pending", "unknown"))
        self.assertEqual(self.listed("x", "--header", "Cache-Control: max-stale"), ("pending", "unknown"))

    def test_a_list_is_sure_of_a_pending_batch_when_the_peer_answers(self) -> None:
        self.send("first", b"1")
        self.fault("kill", OWN_RELAYS[:1])
        self.b.kill()
        self.assertEqual(self.a.put("x", b"2", wait=0).status, 202)
        self.fault("kill", OWN_RELAYS[1:2])
        self.b.start()
        eventually(lambda: self.listed("x") == ("pending", None), "the peer confirmed that it is pending")

    def test_batches_are_spooled_for_a_peer_whose_relays_all_drop_and_the_answers_say_so(self) -> None:
        self.send("first", b"1")
        self.fault("misbehave", PEERS_RELAYS, "drop")
        self.assertEqual(self.a.put("x", b"2", wait=0).status, 202)
        self.await_session("peer_down")
        one = self.a.put("y", b"3", wait=0)
        many = self.a.curl("POST", f"/v1/outbox/{self.a.peer}?wait=0", "--data-binary", "@-", "--header",
                           "Content-Type: multipart/mixed; boundary=frontier", stdin=multipart([("Batch-Id: z", b"4")]))
        for answer, batch in ((one, one.json), (many, many.json["batches"][0])):
            self.assertEqual((answer.status, batch.get("delivery")), (202, "unknown"))
            self.assertRegex(answer.json["problem"], UNHEARD)
        self.assertRegex(self.a.command("status"), UNHEARD)
        self.fault("behave", PEERS_RELAYS)
        self.assertEqual([self.b.read(seq).body for seq in (2, 3, 4)], [b"2", b"3", b"4"])

    def test_no_question_is_turned_away_for_a_batch_that_a_new_run_of_the_sender_brings(self) -> None:
        """To a new run, or a new owner, each pending batch is one that a clone of the receiver may have been sent."""
        self.send("first", b"1")
        self.fault("misbehave", PEERS_RELAYS, "drop")
        self.assertEqual(self.a.put("x", b"2", wait=0).status, 202)
        self.a.kill()
        self.fault("behave", PEERS_RELAYS)
        receiver = self.lab.gateway(self.b.name)

        def first_news(target: str) -> tuple[int, bytes]:
            """One question is always open, since the gateway holds each while the sender is silent."""
            while b"does not answer" in (answer := receiver.request("GET", target)).body:
                pass
            return answer.status, answer.body

        targets = ["inbox/bank-a/2", "inbox/bank-a/2?wait=0.2", "inbox/bank-a/2/receipt", "inbox/bank-a?after=1",
                   "inbox/bank-a?id=x", "inbox?after=bank-a:1"]
        with ThreadPoolExecutor(len(targets)) as pool:
            answers = pool.map(first_news, [f"/v1/{target}" for target in targets])
            self.a.start()
            for target, (status, body) in zip(targets, answers):
                self.assertEqual(status, 200, (target, body))
                self.assertRegex(body, b'^2$|"id": ?"x"', target)


if __name__ == "__main__":
    unittest.main()
