"""The JMS bridge, with the URLs, names and limits that banks give their brokers."""

import signal
import subprocess
import unittest
from typing import Any
from unittest import mock

from banks import TwoBanks, multipart
from fixture import eventually
from jvm import BUILT, JAVA, Bridge, Hub, Line
from known_bug import known_bug
from operator_tools import free_port


class BrokerTest(TwoBanks):
    def send_many(self, ids: list[str]) -> None:
        self.assertEqual(self.a.post(multipart([(f"Batch-Id: {one}", b"x" * 2000) for one in ids])).status, 200)

    def collected(self) -> Any:
        return self.b.curl("GET", "/v1/inbox/bank-a/collected").json.get("through")

    def check_arrive_in_order(self, hub: Hub, ids: list[str]) -> None:
        eventually(lambda: hub.depth("payments") == 0, "all had crossed")
        arrived = [batch["id"] for after in range(0, len(ids), 1000)
                   for batch in self.b.curl("GET", f"/v1/inbox/bank-a?after={after}").json["batches"]]
        self.assertTrue(arrived == ids, "lost, doubled or out of order")

    def check_a_backlog_is_delivered(self, hub: Hub, options: str = "") -> None:
        """It is larger than the queue's memory, and nobody takes from the queue."""
        ids = [f"pay-{number}" for number in range(600)]
        self.send_many(ids)
        Bridge(self, "in", self.b, hub, broker=hub.url + options)
        eventually(lambda: self.collected() == len(ids), "all were collected")
        self.assertEqual(hub.depth("payments"), len(ids))
        self.assertEqual([one["properties"]["relaymesh_id"] for one in hub.take("payments", len(ids))], ids)

    def test_a_full_queue_loses_nothing_whatever_the_url_says_of_sends(self) -> None:
        self.check_a_backlog_is_delivered(Hub(self, queue_bytes=1 << 20),
                                          "?jms.producerWindowSize=10240000&jms.useAsyncSend=true")

    def test_a_backlog_passes_a_broker_that_refuses_what_has_no_room(self) -> None:
        self.check_a_backlog_is_delivered(Hub(self, queue_bytes=1 << 20, refuses=True))

    def test_a_full_queue_is_sent_one_copy_of_the_batch_that_waits(self) -> None:
        hub = Hub(self, queue_bytes=1 << 20)
        hub.fill("payments", 2 << 20)
        self.send("pay", b"")
        bridge = Bridge(self, "in", self.b, hub)
        eventually(lambda: hub.waiting("payments"), "it was waiting for room")
        # A later bridge's send times out meanwhile, since it waits for its own transaction.
        ids = [f"back-{number}" for number in range(600)]
        self.assertEqual(self.b.post(multipart([(f"Batch-Id: {one}", b"x" * 2000) for one in ids])).status, 200)
        Bridge(self, "in", self.a, hub, queue="other").says("no room")
        self.assertNotIn("no room", bridge.log())
        hub.make_room()
        eventually(lambda: self.collected() == 1, "it was delivered")
        self.assertEqual(hub.depth("payments"), 1)

    @known_bug("it held up the next")
    def test_a_message_that_cannot_cross_holds_up_no_other_though_the_store_is_full(self) -> None:
        hub = Hub(self)
        _, later = hub.put("payments", [{"text": "unfit", "properties": {"note": "n" * 5000}}, {"text": "later"}])
        self.assertTrue(hub.limit_store(1024))
        Bridge(self, "out", self.a, hub).says("raise its storeUsage")
        crossed = self.b.curl("GET", "/v1/inbox/bank-a").json["batches"]
        self.assertFalse(hub.limit_store(1 << 30))
        self.check_arrive_in_order(hub, [later])
        self.assertEqual(hub.depth("payments.failed"), 1)
        self.assertTrue(crossed, "it held up the next")

    def test_an_out_bridge_takes_its_settings_from_a_pipe(self) -> None:
        hub, token = Hub(self), self.folder() / "token"
        token.write_text(self.a.token)
        ids = hub.put("payments", [{"text": "payment"}])
        bridge = self.enterContext(subprocess.Popen([*JAVA, "-jar", BUILT / "relaymesh.jar", "/dev/stdin"], text=True,
                                                    stdin=subprocess.PIPE))
        self.addCleanup(bridge.kill)
        assert bridge.stdin
        with bridge.stdin as settings:
            settings.write(f"direction=out\ngateway={self.a.api}\ntoken_file={token}\npeer={self.a.peer}\n"
                           f"broker={hub.url}\nqueue=payments\n")
        self.check_arrive_in_order(hub, ids)

    def test_a_spare_with_no_way_to_the_gateway_gives_the_position_back(self) -> None:
        hub, line = Hub(self), Line(self, self.b)
        bridge = Bridge(self, "in", self.b, hub)
        bridge.says("delivering to")
        spare = Bridge(self, "in", self.b, hub, gateway=line.url)
        spare.says("standing by")
        line.cut()
        bridge.kill()
        spare.says("trying again")
        bridge.start()
        self.send("pay", b"")
        eventually(lambda: self.collected() == 1, "the sound bridge had delivered")

    def test_a_backlog_larger_than_the_brokers_memory_is_set_aside(self) -> None:
        hub = Hub(self, broker_bytes=8 << 20)
        unfit = {"text": "x" * 200_000, "properties": {"jms.body": "taken"}}
        ids = hub.put("payments", [*[unfit] * 60, {"text": "last"}], each=1)
        Bridge(self, "out", self.a, hub)
        self.check_arrive_in_order(hub, ids[-1:])
        self.assertEqual(hub.depth("payments.failed"), 60)

    def test_a_queues_option_does_not_make_it_its_own_failed_queue(self) -> None:
        hub = Hub(self)
        ids = hub.put("payments", [{}, {"text": "last"}])
        Bridge(self, "out", self.a, hub, queue="payments?consumer.exclusive=true&consumer.prefetchSize=1")
        self.check_arrive_in_order(hub, ids[-1:])
        self.assertEqual(hub.depth("payments.failed"), 1)

    def test_what_cannot_be_made_safe_is_refused_at_the_start(self) -> None:
        hub = Hub(self)
        wrong: list[tuple[str, str, str]] = [
            ("queue", "payments,reports", "one queue"), ("queue", "payments.>", "one queue"),
            ("gateway", self.a.api.replace("127.0.0.1", "0.0.0.0"), "in clear"),
            ("queue", "payments?consumer.selector=urgent", "consumer.selector"),
            ("failed_queue", "payments?consumer.exclusive=true", "must differ"),
            ("broker", f"fanout:(static:({hub.url}))", "fanout:"), ("broker", f"{hub.url}?soTimeuot=1", "soTimeuot")]
        for key, value, cause in wrong:
            self.assertRegex(Bridge(self, "out", self.a, hub, **{key: value}).refusal(), f"`{key}`.*{cause}")
        self.assertIn("allowLinkStealing", Bridge(self, "out", self.a, Hub(self, steals=True)).refusal())

    def test_a_failover_list_leads_to_the_broker_that_answers_and_a_spare_takes_over(self) -> None:
        hub = Hub(self)
        first, second = Line(self, hub), Line(self, hub)
        urls = f"tcp://127.0.0.1:{free_port()},{first.url},{second.url}"
        bridge = Bridge(self, "in", self.b, hub, lease_seconds=3600,
                        broker=f"failover:({urls})?randomize=false&nested.soTimeout=0&jms.clientID=hub")
        self.send("pay-1", b"")
        eventually(lambda: self.collected() == 1, "the first was delivered")
        first.cut()
        self.send("pay-2", b"")
        eventually(lambda: self.collected() == 2, "the second was delivered")
        Bridge(self, "in", self.b, hub).says("lease")
        swallowed = second.swallow()
        self.send("pay-3", b"")
        eventually(lambda: b"mark" in swallowed, "the bridge was waiting for the broker")
        second.cut()
        eventually(lambda: self.collected() == 3, "the spare had taken over")
        self.assertEqual([one["properties"]["relaymesh_seq"] for one in hub.take("payments", 3)], [1, 2, 3])
        self.assertIsNone(bridge.process.poll())

    def test_a_broker_that_is_stopping_gives_a_spare_nothing(self) -> None:
        hub = Hub(self, extends_prefetch=True)
        first = Bridge(self, "out", self.a, hub)
        eventually(lambda: hub.consumers("payments") == 1, "the first had come")
        spare = Bridge(self, "out", self.a, hub)
        eventually(lambda: hub.consumers("payments") == 2, "the spare had come")
        first.process.send_signal(signal.SIGSTOP)
        ids = hub.put("payments", [{"text": str(number)} for number in range(2500)])
        eventually(lambda: hub.held("payments") == 2100, "the first had its prefetch")
        hub.begin_to_stop()
        first.kill()
        spare.says("starting again")
        self.assertEqual(hub.dispatched("payments"), 2100)
        hub.crash()
        self.check_arrive_in_order(hub, ids)

    def test_no_option_of_the_url_lets_a_bridge_hold_more_than_the_next_can(self) -> None:
        hub = Hub(self, extends_prefetch=True)
        self.a.kill()
        options = "&".join(f"jms.{name}=true" for name in
                           ("transactedIndividualAck", "nonBlockingRedelivery", "messagePrioritySupported"))
        bridge = Bridge(self, "out", self.a, hub, broker=f"failover:({hub.url})?{options}")
        eventually(lambda: hub.consumers("payments") == 1, "it had come")
        ids = hub.put("payments", [{"text": str(number)} for number in range(3500)])
        for times in (1, 2):
            bridge.says("trying again", bridge.log().count("trying again") + 1)
            eventually(lambda: hub.held("payments") >= 2100, "it had its prefetch")
            self.assertEqual(hub.held("payments"), 2100)
            bridge.kill()
            if times == 2:
                self.a.start()
            bridge.start()
        self.check_arrive_in_order(hub, ids)

    def test_a_reader_starts_where_no_name_resolves(self) -> None:
        hub = Hub(self)
        self.send("pay", b"")
        (self.files / "hosts").write_text("")
        with mock.patch("jvm.JAVA", [*JAVA, f"-Djdk.net.hosts.file={self.files / 'hosts'}"]):
            bridge = Bridge(self, "in", self.b, hub)
        eventually(lambda: bridge.process.poll() or self.collected() == 1, "it had collected or exited")
        self.assertIsNone(bridge.process.poll())


if __name__ == "__main__":
    unittest.main()
