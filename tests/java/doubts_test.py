"""What a JMS bridge asks the staff, and what their answer covers."""

import shutil
import unittest
from typing import Any

from banks import TwoBanks, multipart
from fixture import eventually
from forking import fork
from jvm import Bridge, Hub

POSITION = "relaymesh.position.bank-a"


class DoubtsTest(TwoBanks):
    def setUp(self) -> None:
        self.hub = Hub(self)
        super().setUp()


class ReaderTest(DoubtsTest):
    def await_collected(self, through: int) -> None:
        eventually(lambda: self.b.curl("GET", "/v1/inbox/bank-a/collected").json.get("through") == through,
                   f"{through} were collected")

    def deliver(self, name: str) -> None:
        self.await_collected(self.send(name, b"")["seq"])

    def take_all(self) -> list[str]:
        return [one["properties"]["relaymesh_id"] for one in self.hub.take("payments", self.hub.depth("payments"))]

    def check_asks(self, bridge: Bridge, words: str) -> None:
        before = self.hub.depth("payments")
        eventually(lambda: bridge.process.poll() or self.hub.depth("payments") > before, "it had asked or delivered")
        self.assertEqual(self.hub.depth("payments"), before)
        self.assertIn(words, bridge.refusal())

    def stop(self, bridge: Bridge) -> None:
        bridge.kill()
        eventually(lambda: self.hub.consumers(POSITION) == 0, "the broker had dropped the bridge")

    def claim_as(self, collector: str, through: int, **more: object) -> None:
        eventually(lambda: self.b.lease("POST", collector=collector, seconds=1, through=through, **more).status == 200,
                   "another collector had claimed")

    def test_what_another_collector_has_had_is_held_and_the_answer_covers_no_more(self) -> None:
        bridge = Bridge(self, "in", self.b, self.hub)
        self.deliver("own")
        self.stop(bridge)
        for name in ("arrived", "lacking", "unnamed"):
            self.send(name, b"")
        self.claim_as("folders", 3)
        bridge.start()
        self.check_asks(bridge, "batches 2 to 3 from bank-a are not collected")
        self.claim_as("folders", 4)
        bridge.start("--again")
        self.check_asks(bridge, "batches 2 to 4")
        bridge.start()
        self.check_asks(bridge, "batches 2 to 4")
        self.assertEqual(self.b.collect(2).status, 204)
        bridge.start("--again")
        self.await_collected(4)
        self.assertEqual(self.take_all(), ["own", "lacking", "unnamed"])

    def test_an_answer_does_not_cover_a_second_restore_even_if_the_option_stays(self) -> None:
        bridge = Bridge(self, "in", self.b, self.hub)
        self.deliver("first")
        self.take_all()
        self.hub.back_up()
        self.deliver("lost")
        self.stop(bridge)
        self.hub.restore()
        bridge.start()
        self.check_asks(bridge, "batches 2 to 2 are collected")
        bridge.start("--again")
        self.deliver("paid")
        self.assertEqual(self.take_all(), ["lost", "paid"])
        self.hub.restore()
        self.send("next", b"")
        for _ in range(3):
            self.check_asks(bridge, "batches 2 to 3 are collected")
            bridge.start("--again")

    def test_an_option_that_was_left_on_does_not_answer_a_spares_question(self) -> None:
        bridge = Bridge(self, "in", self.b, self.hub)
        self.deliver("first")
        self.stop(bridge)
        self.send("payment", b"")
        self.claim_as("another", 2)
        self.check_asks(Bridge(self, "in", self.b, self.hub), "batches 2 to 2")
        bridge.start("--again")
        self.check_asks(bridge, "run without it first")

    def test_its_steps_after_a_restore_leave_the_bank_only_what_it_lacks(self) -> None:
        bridge = Bridge(self, "in", self.b, self.hub)
        self.deliver("first")
        self.take_all()
        self.hub.back_up()
        for name in ("lacking", "arrived", "lacking too"):
            self.deliver(name)
        self.stop(bridge)
        self.hub.restore()
        bridge.start()
        self.check_asks(bridge, "stop the consumers of payments, and afterwards remove those that the bank had")
        bridge.start("--again")
        eventually(lambda: self.hub.depth("payments") == 3, "all were delivered")
        self.hub.remove_where("payments", "relaymesh_seq = 3")
        self.assertEqual(self.take_all(), ["lacking", "lacking too"])

    def test_a_restored_question_is_not_answered_by_the_bridges_own_collection(self) -> None:
        bridge = Bridge(self, "in", self.b, self.hub)
        self.deliver("first")
        self.stop(bridge)
        self.send("payment", b"")
        self.claim_as("another", 2)
        bridge.start()
        self.check_asks(bridge, "batches 2 to 2 from bank-a are not collected")
        self.hub.back_up()
        bridge.start("--again")
        self.await_collected(2)
        self.stop(bridge)
        self.hub.restore()
        self.send("next", b"")
        bridge.start()
        self.check_asks(bridge, "batches 2 to 2 are collected")

    def test_a_claim_that_a_restored_broker_has_forgotten_is_held(self) -> None:
        bridge = Bridge(self, "in", self.b, self.hub, name="bridge")
        self.deliver("first")
        self.stop(bridge)
        self.send("delivered, and not collected", b"")
        self.claim_as("bridge", 2, stamp=0x5eed)
        self.assertEqual(self.b.renew(collector="bridge", lease=self.b.lease("GET").json["lease"], through=2,
                                      stamp=0x5eed).status // 100, 2)
        for _ in range(2):
            bridge.start()
            self.check_asks(bridge, "batches 2 to 2 from bank-a are not collected")

    def test_a_gateway_that_restarts_while_the_sender_is_away_is_waited_for_and_raises_no_doubt(self) -> None:
        bridge = Bridge(self, "in", self.b, self.hub)
        self.deliver("first")
        self.stop(bridge)
        self.send("waiting", b"")
        self.a.kill()
        self.b.kill()
        self.b.start()
        spare = Bridge(self, "in", self.b, self.hub)
        eventually(lambda: "trying again" in spare.log() or self.hub.depth("payments") == 2 or spare.process.poll(),
                   "it had met the gateway")
        self.a.start()
        self.await_session()
        self.deliver("last")
        self.assertEqual(self.take_all(), ["first", "waiting", "last"])

    def test_a_position_of_0_7_0_goes_on_though_its_bridge_died_after_a_claim(self) -> None:
        chain = self.send("delivered", b"")["chain"]
        self.send("claimed", b"")
        self.claim_as("old", 2)
        self.hub.put(POSITION, [{"properties": {"mark": "a marker"}},
                                {"properties": {"mark": "its own", "chain": chain}, "longs": {"seq": 1}}])
        bridge = Bridge(self, "in", self.b, self.hub, name="old")
        self.await_collected(2)
        self.stop(bridge)
        self.b.kill()
        self.b.start()
        Bridge(self, "in", self.b, self.hub, name="its spare")
        self.deliver("next")
        self.assertEqual(self.take_all(), ["claimed", "next"])


class SenderTest(DoubtsTest):
    def drop_all_and_lose_the_list(self, messages: list[Any], others: int = 0) -> Any:
        """The messages have crossed, and are still in the queue of a broker that does not know they were tried."""
        ids = self.hub.put("payments", messages)
        for batch_id, message in zip(ids, messages):
            self.send(batch_id, message["bytes"].encode())
        for first in range(0, others, 1000):
            parts = [(f"Batch-Id: other-{number}", b"") for number in range(first, min(first + 1000, others))]
            self.assertEqual(self.a.post(multipart(parts)).status, 200)
        fork(self)
        self.a.command("fork", "resolve", "bank-b", "--drop-all")
        self.a.kill()
        shutil.rmtree(self.a.data_dir)
        self.a.start()
        return ids

    def arrived(self) -> list[str]:
        return [batch["id"] for batch in self.b.curl("GET", "/v1/inbox/bank-a").json["batches"]][1:]

    def named(self, bridge: Bridge, ids: list[str]) -> list[str]:
        eventually(lambda: bridge.process.poll() or self.hub.depth("payments") == 0, "it had asked or sent all")
        if bridge.process.poll() is None:
            return []
        words = bridge.refusal().split()
        return [one for one in ids if one in words]

    def test_an_answer_covers_only_the_messages_that_were_named(self) -> None:
        # No round holds more than the first.
        ids = self.drop_all_and_lose_the_list([{"bytes": "x" * 5_000_000}, {"bytes": "arrived"}])
        bridge = Bridge(self, "out", self.a, self.hub)
        self.assertEqual(self.named(bridge, ids), ids[:1])
        for _ in range(2):
            bridge.start("--again")
            self.assertEqual(self.named(bridge, ids), ids[1:])
        self.assertEqual(self.arrived(), ids[:1])

    def test_only_the_bridge_that_asked_can_answer(self) -> None:
        ids = self.drop_all_and_lose_the_list([{"bytes": "lacking"}])
        bridge = Bridge(self, "out", self.a, self.hub)
        self.assertEqual(self.named(bridge, ids), ids)
        spare = Bridge(self, "out", self.a, self.hub)
        self.assertEqual(self.named(spare, ids), ids)
        bridge.start("--again")
        self.assertEqual(self.named(bridge, ids), ids)
        self.assertEqual(self.arrived(), [])

    def test_a_message_that_the_broker_calls_new_is_held_and_later_ones_are_not(self) -> None:
        ids = self.drop_all_and_lose_the_list([{"bytes": "lacking"}], others=2100)
        bridge = Bridge(self, "out", self.a, self.hub)
        self.assertEqual(self.named(bridge, ids), ids)
        ids += self.hub.put("payments", [{"bytes": "since the question"}])
        bridge.start("--again")
        self.assertEqual(self.named(bridge, ids), [])
        bridge.kill()
        bridge.start()
        eventually(bridge.holds_its_queue, "it had the queue")
        ids += self.hub.put("payments", [{"bytes": "since the start"}])
        self.assertEqual(self.named(bridge, ids), [])
        self.assertEqual(self.arrived(), ids)


if __name__ == "__main__":
    unittest.main()
