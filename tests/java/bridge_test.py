"""The JMS bridge, where messages or positions are out of the ordinary."""

import re
import signal
import time
import unittest

from banks import TwoBanks
from fixture import PATIENCE_S, Workload, eventually
from forking import fork
from jvm import Bridge, Hub, Line

POSITION = "relaymesh.position.bank-a"
PREFETCH = 2100


class BridgeTest(TwoBanks):
    def network(self) -> Workload:
        return super().network().set_channels("pay", "pay")

    def setUp(self) -> None:
        self.hub = Hub(self, extends_prefetch=True)
        super().setUp()

    def await_collected(self, through: int) -> None:
        eventually(lambda: self.b.curl("GET", "/v1/inbox/bank-a/collected").json.get("through") == through,
                   f"{through} were collected")

    def check_stops(self, bridge: Bridge, cause: str) -> None:
        self.assertEqual(bridge.process.wait(PATIENCE_S), 1)
        self.assertIn(cause, bridge.log())

    def test_unfit_messages_are_set_aside_and_a_peer_cannot_steer_the_broker(self) -> None:
        self.send("plain", b"plain")
        steering = ("JMSExpiration=1,AMQ_SCHEDULED_REPEAT=9,relaymesh_id=x,n=many,jms.types=n:Long m:Odd,m=1,"
                    "jms.body=text,jms.expiration=soon,content-length=0").replace(" ", "%20")
        self.lab.gateway("bank-a").request("PUT", self.a.outbox("steering"), b"\xff", {"Batch-Properties": steering})
        began_ms = time.time() * 1000
        ids = self.hub.put("out", [{}, {"text": "", "properties": {"long": "x" * 5000}},
                                   {"text": "mortal", "life_ms": 3_600_000, "properties": {"JMSXGroupID": "g"}}])
        Bridge(self, "out", self.a, self.hub, queue="out")
        Bridge(self, "in", self.b, self.hub)

        plain, steered, mortal = self.hub.take("payments", 3)
        self.assertEqual(plain["bytes"], "plain")
        self.assertEqual(steered, {"bytes": "\ufffd", "properties": {
            "peer_JMSExpiration": "1", "peer_AMQ_SCHEDULED_REPEAT": "9", "peer_relaymesh_id": "x", "n": "many",
            "peer_content-length": "0",
            "m": "1", "relaymesh_from": "bank-a", "relaymesh_id": "steering", "relaymesh_seq": 2}})
        self.assertEqual((mortal["text"], mortal["properties"]["JMSXGroupID"]), ("mortal", "g"))
        self.assertTrue(began_ms <= mortal["expiration"] - 3_600_000 <= time.time() * 1000)
        failed = [message["properties"] for message in self.hub.take("out.failed", 2)]
        self.assertEqual([(one["relaymesh_id"], one["relaymesh_error"]) for one in failed],
                         [(ids[0], "unfit"), (ids[1], "unfit")])
        self.assertEqual(failed[1]["long"], "x" * 5000)

    def test_a_text_that_cannot_be_decoded_is_set_aside_and_no_property_is_dropped(self) -> None:
        unreadable = ["\U00020bb7".encode().hex(), "Müller".encode("latin-1").hex()]
        properties = {"JMSXGroupSeq": -1, "JMSXAppID": "hub", "AMQ_SCHEDULED_REPEAT": 2}
        grouped = properties | {"JMSXGroupID": "g"}
        self.hub.put("out", [{"raw_text": text, "properties": grouped} for text in unreadable])
        self.hub.put("out", [{"text": "last", "properties": grouped}])
        Bridge(self, "out", self.a, self.hub, queue="out")
        Bridge(self, "in", self.b, self.hub)
        (last,) = self.hub.take("payments", 1)
        self.assertEqual({name: last["properties"].get(f"peer_{name}") for name in properties}, properties)
        failed = self.hub.take("out.failed", 2)
        self.assertEqual([(one["raw_text"], one["properties"]["relaymesh_error"]) for one in failed],
                         [(text, "unfit") for text in unreadable])
        kept = failed[0]["properties"]
        self.assertEqual((kept["JMSXAppID"], kept["original_AMQ_SCHEDULED_REPEAT"]), ("hub", 2))

    def test_a_backlog_with_expiries_goes_in_lists(self) -> None:
        line = Line(self, self.a, keeps=True)
        self.hub.put("out", [{"text": "pay", "life_ms": 3_600_000}] * 200)
        Bridge(self, "out", self.a, self.hub, queue="out", channel="pay", stoppable="true", gateway=line.url)
        eventually(lambda: self.hub.depth("out") == 0, "all had crossed")
        self.assertLess(line.passed.count(b"PUT /v1/outbox/"), 100, "the backlog went singly")

    def test_a_message_that_expires_on_its_way_is_void_at_both_banks(self) -> None:
        Bridge(self, "out", self.a, self.hub, queue="out", channel="pay", stoppable="true")
        Bridge(self, "in", self.b, self.hub, channel="pay")
        self.hub.put("out", [{"text": "first", "life_ms": 3_600_000}])
        self.assertNotIn("expiration", self.hub.take("payments", 1)[0])
        # What may have reached a receiver that then restarts is in doubt, and not void.
        self.b.kill()
        self.a.put("in flight", b"", wait=0)
        self.await_session("peer_down")
        (late,) = self.hub.put("out", [{"text": "late", "life_ms": 3000}])
        expiry = time.time() + 3
        eventually(lambda: time.time() > expiry, "it had expired")
        self.hub.put("out", [{"text": "last"}])
        self.b.start()
        (last,) = self.hub.take("payments", 1)
        self.assertEqual(last["text"], "last")
        # On a starved machine it may expire in the broker, or in the bridge's buffer.
        if last["properties"]["relaymesh_seq"] == 2:
            queues = ("ActiveMQ.DLQ", "out.failed")
            eventually(lambda: any(map(self.hub.depth, queues)), "it was set aside")
            self.assertEqual([one["text"] for queue in queues for one in self.hub.take(queue, self.hub.depth(queue))],
                             ["late"])
        else:
            failed = self.hub.take("out.failed", 1)[0]["properties"]
            self.assertEqual((failed["relaymesh_id"], failed["relaymesh_error"]), (late, "void"))

    def test_a_message_that_went_with_other_details_is_not_set_aside_and_one_may_live_for_ever(self) -> None:
        ids = self.hub.put("out", [{"text": "pay", "life_ms": 3_600_000}, {"text": "ever", "life_ms": 2**63 - 1},
                                   {"text": "long", "life_ms": 10**15}, {"text": "clash"}])
        for batch_id, body in ((ids[0], "pay"), (ids[3], "other bytes")):
            self.assertEqual(self.a.curl("PUT", f"/v1/outbox/bank-b/{batch_id}?channel=pay", "-d", body).status, 200)
        bridge = Bridge(self, "out", self.a, self.hub, queue="out", channel="pay", stoppable="true")
        eventually(lambda: self.hub.depth("out") == 0 or bridge.process.poll(), "the round had ended")
        self.assertEqual([one["id"] for one in self.b.curl("GET", "/v1/inbox/bank-a?channel=pay").json["batches"]],
                         [ids[0], ids[3], ids[1], ids[2]])
        eventually(lambda: self.hub.depth("out.failed") > 0, "the clash was set aside")
        self.assertEqual(self.hub.take("out.failed", 1)[0]["text"], "clash")

    def test_a_message_outlives_many_killed_bridges_and_a_fork_that_drops_it(self) -> None:
        self.await_session()
        self.b.kill()
        ids = self.hub.put("payments", [{"text": "dropped"}, {"text": "resent"}])
        bridge = Bridge(self, "out", self.a, self.hub)
        eventually(lambda: self.a.session()["accepted_through"] > 0, "the first round was accepted")
        bridge.kill()
        # That round may have ended before the second message. If not, this only repeats it.
        self.assertEqual(self.a.put(ids[1], b"resent", "-H", "Batch-Properties: jms.body=text", wait=0).status, 202)
        self.b.start()
        eventually(lambda: self.a.session()["receipted_through"] == 2, "both had receipts")
        fork(self)
        # ActiveMQ's default is to give up after six redeliveries.
        for _ in range(8):
            bridge.start()
            self.check_stops(bridge, "forked")
        self.assertEqual(len(re.findall("(?m)^forked", bridge.log())), 8)
        self.a.command("fork", "resolve", "bank-b", "--resend", ids[1])
        bridge.start()
        (failed,) = self.hub.take("payments.failed", 1)
        self.assertEqual((failed["text"], failed["properties"]["relaymesh_error"]), ("dropped", "dropped"))
        self.assertEqual((self.a.session()["accepted_through"], self.b.read(2).body), (2, b"resent"))

    def test_order_holds_if_a_sender_dies_in_a_round_and_its_spare_too(self) -> None:
        ids = self.hub.put("payments", [{"text": str(number)} for number in range(3000)])
        first = Bridge(self, "out", self.a, self.hub)
        eventually(lambda: self.hub.depth("payments") == 0, "it was warm enough to gather a full round")
        self.a.kill()
        ids += self.hub.put("payments", [{"text": str(number)} for number in range(4000)])
        eventually(lambda: "trying again" in first.log(), "a round had begun")
        self.kill_with_its_spare(first)
        self.a.start()
        self.check_all_cross_in_order(first, ids)

    def test_order_holds_if_messages_expire_in_a_sender_that_then_dies_with_its_spare(self) -> None:
        ids = self.hub.put("payments", [{"text": str(number)} for number in range(3000)])
        first = Bridge(self, "out", self.a, self.hub)
        eventually(lambda: self.hub.depth("payments") == 0, "it was warm enough to gather a full round")
        first.process.send_signal(signal.SIGSTOP)
        self.a.kill()
        mortal = [{"text": "mortal", "life_ms": 3000}] * 1040
        ids += self.hub.put("payments", [*mortal, *({"text": str(number)} for number in range(4000))])[len(mortal):]
        expiry = time.time() + 3
        eventually(lambda: time.time() > expiry, "they had expired")
        first.process.send_signal(signal.SIGCONT)
        eventually(lambda: "trying again" in first.log(), "a round had begun")
        self.kill_with_its_spare(first)
        self.a.start()
        self.check_all_cross_in_order(first, ids)

    def kill_with_its_spare(self, first: Bridge) -> None:
        spare = Bridge(self, "out", self.a, self.hub)
        eventually(lambda: self.hub.consumers("payments") == 2, "the spare had come")
        first.kill()
        eventually(lambda: self.hub.consumers("payments") == 1 and self.hub.held("payments") >= PREFETCH,
                   "the spare had the messages")
        spare.kill()
        eventually(lambda: self.hub.consumers("payments") == 0, "the broker had dropped the spare")

    def check_all_cross_in_order(self, bridge: Bridge, ids: list[str]) -> None:
        bridge.start()
        eventually(lambda: self.hub.depth("payments") == 0, "all had crossed")
        arrived = [batch["id"] for after in range(0, len(ids), 1000)
                   for batch in self.b.curl("GET", f"/v1/inbox/bank-a?after={after}").json["batches"]]
        self.assertTrue(sorted(arrived) == sorted(ids), "lost or doubled")
        self.assertTrue(arrived == ids, "out of order")

    def test_a_reader_guesses_nothing_when_its_position_and_the_gateway_disagree(self) -> None:
        self.send("first", b"first")
        bridge = Bridge(self, "in", self.b, self.hub, name="bridge")
        self.await_collected(1)
        bridge.kill()

        self.send("taken", b"taken")
        self.assertEqual(self.b.collect(2).status, 204)
        bridge.start()
        self.check_stops(bridge, "batches 2 to 2 are collected")

        eventually(lambda: self.hub.consumers(POSITION) == 0, "the broker had dropped the bridge")
        self.hub.take(POSITION, self.hub.depth(POSITION))
        self.send("claimed", b"claimed")
        self.assertEqual(self.b.lease("POST", collector="bridge", through=3).status, 200)
        bridge.start()
        self.check_stops(bridge, "batches 3 to 3 from bank-a are not collected")
        bridge.start("--again")
        self.await_collected(3)
        self.assertEqual([one["bytes"] for one in self.hub.take("payments", self.hub.depth("payments"))],
                         ["first", "claimed"])

        self.check_stops(Bridge(self, "in", self.b, self.hub, chanel="x"), "`chanel` is not a setting")


if __name__ == "__main__":
    unittest.main()
