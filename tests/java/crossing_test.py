"""Messages cross between two brokers once, in order and with their properties, while everything is killed.

Two bridges overlap at each end. RELAYMESH_CROSSING="MESSAGES KILLS" sets the size, and RELAYMESH_SEED the faults.
With RELAYMESH_MEMBERS=3 each bank is a group.
"""

import os
import random
import signal
import time
import unittest
from typing import Any

from banks import Bank, TwoBanks
from fixture import eventually
from jvm import Bridge, Hub, Line

MESSAGES, KILLS = map(int, os.environ.get("RELAYMESH_CROSSING", "6000 8").split())
SEED = int(os.environ.get("RELAYMESH_SEED", random.randrange(1 << 32)))
MEMBERS = int(os.environ.get("RELAYMESH_MEMBERS", 1))
#: The broker drops a bridge that is silent for so long.
DROPS_THE_PAUSED = "wireFormat.maxInactivityDuration=5000&wireFormat.maxInactivityDurationInitalDelay=5000"


def payment(number: int) -> Any:
    noise = random.Random(number).randbytes(400).hex()
    return {"text" if number % 5 else "bytes": f"<Document><Nb>{number}</Nb><Nm>Müller</Nm>{noise}</Document>",
            "correlation": f"uetr-{number}", "type": "pacs.008",
            "properties": {"traceparent": f"00-{noise[:32]}-{noise[32:48]}-01", "number": number, "rate": number / 8,
                           "urgent": number % 2 == 0}}


class CrossingTest(TwoBanks):
    #: In each eight, in a random order.
    victims = ["out", "out", "out", "in", "in, as it delivers", "in, as it delivers", "gateway", "broker"]
    in_a_transaction = 1000

    def start_brokers(self) -> list[str]:
        """Gives the bridges' URLs for both."""
        self.source, self.sink = Hub(self), Hub(self)
        return [self.source.url, f"{self.sink.url}?{DROPS_THE_PAUSED}"]

    def setUp(self) -> None:
        self.urls = self.start_brokers()
        self.lab = self.start(self.network(), *(("--members", MEMBERS) if MEMBERS > 1 else ()))
        endings = [f".{number + 1}" for number in range(MEMBERS)] if MEMBERS > 1 else [""]
        self.gateways = [[Bank(self.lab, name + ending, peer) for ending in endings]
                         for name, peer in (("bank-a", "bank-b"), ("bank-b", "bank-a"))]
        self.a, self.b = (members[0] for members in self.gateways)
        self.ids: list[str] = []
        self.random = random.Random(SEED)

    def produce(self, through: int) -> None:
        while len(self.ids) < through:
            numbers = range(len(self.ids), min(len(self.ids) + 1000, through))
            self.ids += self.source.put("payments", [payment(number) for number in numbers], self.in_a_transaction)

    def await_arrivals(self, count: int) -> None:
        def have_come() -> bool:
            for bridge in [*self.senders, *self.readers]:
                self.assertIsNone(bridge.process.poll(), bridge.log())
            return self.sink.depth("payments") >= count

        eventually(have_come, f"{count} messages had crossed", pause_s=0.01)

    def holder(self, bridges: list[Bridge]) -> Bridge:
        found: list[Bridge] = []

        def is_known() -> bool:
            found[:] = filter(Bridge.holds_its_queue, bridges)
            return len(found) == 1

        eventually(is_known, "one bridge had the queue")
        return found[0]

    def kill(self, victim: str) -> None:
        if victim == "broker":
            self.random.choice([self.source, self.sink]).crash()
        elif victim == "gateway":
            bank = self.random.choice(self.random.choice(self.gateways))
            bank.kill()
            bank.start()
        else:
            bridge = self.holder(self.senders if victim == "out" else self.readers)
            if victim == "in, as it delivers":
                self.await_arrivals(min(self.sink.depth("payments") + 1, len(self.ids)))
            bridge.kill()
            bridge.start()

    def pause_the_reader(self) -> None:
        """Until the other has taken over. It may wake with a claim to make, or a transaction to commit."""
        paused = self.holder(self.readers)
        (other,) = set(self.readers) - {paused}
        paused.process.send_signal(signal.SIGSTOP)
        eventually(other.holds_its_queue, "the other reader took over")
        paused.process.send_signal(signal.SIGCONT)

    def test_each_message_crosses_once_and_in_order(self) -> None:
        print(f"RELAYMESH_SEED={SEED}")
        share = MESSAGES // (KILLS + 1)
        self.produce(share)
        began = time.monotonic()
        a, b = (",".join(member.api for member in members) for members in self.gateways)
        self.senders = [Bridge(self, "out", self.a, self.source, gateway=a, broker=self.urls[0]) for _ in range(2)]
        self.readers = [Bridge(self, "in", self.b, self.sink, gateway=b, broker=self.urls[1], name=number)
                        for number in range(2)]
        victims = [victim for _ in range(0, KILLS, 8) for victim in self.random.sample(self.victims, 8)][:KILLS]
        for number, victim in enumerate(victims, 1):
            self.await_arrivals((number - 1) * share + 1)
            self.produce((number + 1) * share)
            if number % 8 == 4:
                self.pause_the_reader()
            # So that kills fall in every step of a round.
            time.sleep(0 if victim == "in, as it delivers" else self.random.uniform(0, 0.3))
            print(f"{time.monotonic() - began:.1f} s: killing {victim}, with",
                  len(self.ids) - self.sink.depth("payments"), "on their way")
            self.kill(victim)
        self.produce(MESSAGES)
        self.await_arrivals(MESSAGES)
        seconds = time.monotonic() - began
        print(f"{MESSAGES} messages and {KILLS} kills took {seconds:.1f} s: {MESSAGES / seconds:.0f} a second")
        eventually(lambda: self.source.depth("payments") == 0, "the source was empty")
        eventually(lambda: self.b.curl("GET", "/v1/inbox/bank-a/collected").json.get("through") == MESSAGES,
                   "all were collected")
        self.check_arrivals()

    def check_arrivals(self) -> None:
        self.assertEqual(self.a.session()["accepted_through"], MESSAGES)
        for first in range(0, MESSAGES, 5000):
            numbers = range(first, min(first + 5000, MESSAGES))
            for number, message in zip(numbers, self.sink.take("payments", len(numbers)), strict=True):
                wanted = payment(number)
                wanted["properties"] |= {"relaymesh_from": "bank-a", "relaymesh_id": self.ids[number],
                                         "relaymesh_seq": number + 1}
                self.assertEqual(message, wanted)
        left = [hub.depth(queue) for hub in (self.source, self.sink)
                for queue in ("payments", "payments.failed", "ActiveMQ.DLQ")]
        self.assertEqual(left, [0] * 6)


class StrainedCrossingTest(CrossingTest):
    """The brokers have little memory and are restarted, and the bridges have `failover:` URLs and lines that flap."""

    victims = ["out", "in, as it delivers", "gateway", "broker", "restart", "line", "line", "line"]
    in_a_transaction = 100

    def start_brokers(self) -> list[str]:
        self.source, self.sink = (Hub(self, extends_prefetch=True, queue_bytes=size << 20) for size in (8, 2))
        self.lines = [Line(self, self.source), Line(self, self.sink)]
        options = "jms.producerWindowSize=1024000&jms.nonBlockingRedelivery=true"
        return [f"failover:({line.url}?{DROPS_THE_PAUSED})?{options}" for line in self.lines]

    def kill(self, victim: str) -> None:
        if victim == "restart":
            for hub in (self.source, self.sink):
                hub.kill(signal.SIGTERM)
                hub.start()
        elif victim == "line":
            for _ in range(2):
                self.holder(self.senders)
                time.sleep(self.random.uniform(0, 0.3))
                for line in self.lines:
                    line.reset()
        else:
            super().kill(victim)


if __name__ == "__main__":
    unittest.main()
