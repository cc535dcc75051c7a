"""Two applications share a peer, by HTTP, by command and by hot folder."""

import json
import unittest
from typing import Any

from banks import Bank, TwoBanks, contents_of, drop_file, mark_done, multipart
from fixture import PATIENCE_S, eventually, parallel_paths, relaymesh
from operator_tools import Operator


class ChannelsTest(TwoBanks):
    def setUp(self) -> None:
        self.files = self.folder()

    def start_banks(self, channels: str = "cards pay", members: int = 0, instant: str = "") -> None:
        network = parallel_paths(3).set_channels(channels, instant)
        self.lab = self.start(network, *(["--members", members] if members else []))
        first = ".1" if members else ""
        self.a, self.b = Bank(self.lab, "a" + first, "b"), Bank(self.lab, "b" + first, "a")

    def send_in(self, channel: str, *names: str) -> str:
        for name in names:
            (self.files / name).write_text(f"{name} in {channel}")
        options = ["--channel", channel] if channel else []
        return self.a.command("send", "b", *(self.files / name for name in names), *options, "--json")

    def test_no_reader_sees_or_collects_anothers_batches(self) -> None:
        self.start_banks()
        for channel in ("", "cards", "pay"):
            receipt = json.loads(self.send_in(channel, "same"))
            query = f"?channel={channel}" if channel else ""
            self.assertEqual((receipt["seq"], receipt.get("channel", "")), (1, channel))
            self.assertEqual(self.a.curl("GET", f"/v1/outbox/b/same{query}").json, receipt)
            self.assertEqual(self.b.curl("GET", f"/v1/inbox/a/1{query}").body.decode(), f"same in {channel}")
            listed = self.b.curl("GET", f"/v1/inbox{query}").json["batches"]
            self.assertEqual([batch["sha256"] for batch in listed], [receipt["sha256"]])
            self.assertFalse(self.a.curl("GET", f"/v1/forks/b{query}").json["forked"])
        self.send_in("cards", "second", "third")
        self.b.command("receive", "a", self.files / "cards", "--channel", "cards")
        self.assertEqual(list(contents_of(self.files / "cards").values()),
                         [b"same in cards", b"second in cards", b"third in cards"])
        left = self.b.curl("GET", "/v1/inbox?channel=*").json["batches"]
        self.assertEqual([batch.get("channel") for batch in left], [None, "pay"])
        self.assertEqual(len(self.a.curl("GET", "/v1/outbox/b?channel=cards").json["batches"]), 3)

        self.assertIn("receive a --channel pay", self.b.command("trace", "a", "same", "--channel", "pay"))
        self.assertIn("Batch 3 from a@cards", self.b.command("trace", "a", "third"))
        self.assertRegex(self.b.command("status"), r"a@cards +connected +3 +3")
        self.assertEqual([channel["receipted_through"] for channel in self.a.session()["channels"]], [3, 1])
        self.assertIn(b'inbox_uncollected_batches{from="a",channel="pay"} 1', self.b.curl("GET", "/metrics").body)

        self.b.command("receive", "--all", self.files / "all")
        self.assertEqual(contents_of(self.files / "all/a"), {"000000000001-same": b"same in "})
        self.assertEqual(contents_of(self.files / "all/a@pay"), {"000000000001-same": b"same in pay"})

    def test_a_name_that_the_map_lacks_is_refused(self) -> None:
        self.start_banks()
        for target in ("/v1/inbox/a/1?", "/v1/inbox?", "/v1/outbox/b?", "/v1/trace/b/x?", "/v1/sessions?peer=b&"):
            bank = self.b if "inbox" in target else self.a
            self.assertEqual(bank.curl("GET", f"{target}channel=").outcome, "400 bad_request")
            for name in ("card", "PAY", "%ff%0a", "x" * 300):
                self.assertEqual(bank.curl("GET", f"{target}channel={name}").outcome, "404 unknown_channel")
        self.assertIn("only cards, pay", self.a.command("send", "b", __file__, "--channel", "card", status=1))
        self.assertIn("unknown_channel", self.b.command("receive", "--all", self.files, "--channel", "card", status=1))
        operator = Operator(self.lab, self.folder())
        for names, fault in [("Pay", "small letters"), ("pay pay", "twice"), ("../x", "small letters"),
                             (" ".join(f"c{n}" for n in range(17)), "over 16")]:
            operator.network.set_channels(names)
            self.assertIn(fault, operator.sign(check=False).stderr)

    def test_an_auditor_gets_every_channel_even_one_that_has_left_the_map(self) -> None:
        self.start_banks("")
        self.send_in("", "old")
        operator = Operator(self.lab, self.folder())
        operator.network.set_channels("cards pay")
        self.assertIn("wire version", operator.publish())
        self.send_in("cards", "one", "two")
        receipt = self.files / "receipt.json"
        receipt.write_text(self.send_in("pay", "one"))
        operator.network.set_channels("cards")
        self.assertIn("loses its channel pay", operator.publish())
        self.assertEqual(self.b.curl("GET", "/v1/peers").json["peers"][0]["inbound_channels"], ["cards", "pay"])
        self.b.command("receive", "--all", self.files / "all")
        self.assertEqual(contents_of(self.files / "all/a@pay"), {"000000000001-one": b"one in pay"})

        key, bundle = ("--operator-key", self.lab.dir / "operator.pub"), self.files / "bundle"
        self.assertIn("Saved 4 receipts", self.a.command("bundle", "export", "-o", bundle))
        self.assertIn('a to b, in channel "cards": 2,', self.a.command("bundle", "verify", bundle, *key))
        self.assertIn("Saved 1 receipt ", self.b.command("bundle", "export", "-o", bundle, "--channel", "pay"))
        self.assertIn('held, in channel "pay"', self.b.command("bundle", "verify", bundle, *key))
        self.assertIn("channel pay", self.a.command("receipt", "verify", receipt, "--map", operator.map, *key))
        receipt.write_text(receipt.read_text().replace('"pay"', '"cards"'))
        self.a.command("receipt", "verify", receipt, "--map", operator.map, *key, status=1)

    def test_one_that_a_peer_has_yet_to_open_leaves_the_gateway_ready(self) -> None:
        self.start_banks("")
        operator = Operator(self.lab, self.folder())
        operator.network.set_channels("pay")
        operator.sign()
        eventually(lambda: not self.lab.gateway("a").inbound("b")["catching_up"], "it had caught up")
        self.b.kill()
        relaymesh("map", "publish", operator.map, "--coordinator", operator.url)
        eventually(lambda: "channels" in self.a.session(), "it had the map")
        self.assertEqual(self.a.curl("GET", "/readyz").status, 200)

    def test_hot_folders_serve_every_channel(self) -> None:
        self.start_banks()
        for bank in (self.a, self.b):
            self.serve_folders(bank)
        for suffix in ("", "@cards", "@pay"):
            eventually((self.files / f"a/outbox/b{suffix}").is_dir, "the folder was made")
            drop_file(self.files / f"a/outbox/b{suffix}/daily", f"for {suffix}".encode())
        for suffix in ("", "@cards", "@pay"):
            arrived = self.files / f"b/inbox/a{suffix}/000000000001-daily"
            eventually(arrived.exists, "the file arrived")
            self.assertEqual(arrived.read_text(), f"for {suffix}")
            eventually(lambda: contents_of(self.files / f"a/receipts/b{suffix}"), "its receipt was filed")
        mark_done(arrived)
        eventually(lambda: self.b.curl("GET", "/v1/inbox/a/collected?channel=pay").json["through"], "it was collected")
        self.assertEqual(len(self.b.curl("GET", "/v1/inbox?channel=*").json["batches"]), 2)

    def test_a_group_keeps_channels_apart_through_the_loss_of_both_owners(self) -> None:
        self.start_banks(members=3)
        for channel in ("", "pay"):
            self.send_in(channel, "before")
        survivors = []
        for bank in (self.a, self.b):
            def shard() -> dict[str, int]:
                return next(one for one in bank.curl("GET", "/v1/group").json["shards"] if one["peers"])
            eventually(lambda: shard()["copies"] == 3, "every member had a copy")
            owner = shard()["owner"]
            self.lab.fault("kill", f"{bank.name[0]}.{owner}")
            survivors.append(Bank(self.lab, f"{bank.name[0]}.{owner % 3 + 1}", bank.peer))
        self.a, self.b = survivors
        for channel in ("", "pay"):
            self.assertEqual(json.loads(self.send_in(channel, "after"))["seq"], 2)
        news = self.b.curl("GET", f"/v1/inbox?channel=*&after=a:1,a@pay:1&wait={PATIENCE_S}").json["batches"]
        self.assertEqual([(batch.get("channel"), batch["seq"]) for batch in news], [(None, 2), ("pay", 2)])
        eventually(lambda: self.b.curl("GET", "/v1/inbox?channel=cards").status == 200, "it was sure of nothing new")
        self.b.command("receive", "--all", self.files / "all")
        self.assertEqual(list(contents_of(self.files / "all/a@pay").values()), [b"before in pay", b"after in pay"])

    def test_every_member_polls_all_that_the_peers_own_list_says_of_a_batch(self) -> None:
        self.start_banks("pay", members=3, instant="pay")

        def pay(batch_id: str, year: int) -> int:
            return self.a.curl("PUT", f"/v1/outbox/b/{batch_id}?channel=pay&wait={PATIENCE_S}", "--data-binary", "1",
                               "-H", f"Batch-Expires: {year}-01-01T00:00:00Z", "-H", "Batch-Properties: uetr=1").status

        def batches_at(member: int, target: str) -> Any:
            asked, pages = Bank(self.lab, f"b.{member}", "a"), []

            def is_listed() -> bool:
                pages.append(asked.curl("GET", target).json.get("batches", []))
                return len(pages[-1]) >= 2

            eventually(is_listed, "the member listed two batches or more")
            return pages[-1]

        eventually(lambda: pay("stored", 2999) == 200, "it was stored")
        eventually(lambda: pay("late", 2020) == 410, "it was void")
        own = batches_at(1, "/v1/inbox/a?channel=pay")
        self.assertEqual([(each.get("outcome"), each["properties"], each["expires_at"][:4]) for each in own],
                         [(None, {"uetr": "1"}, "2999"), ("void", {"uetr": "1"}, "2020")])
        for member in (1, 2, 3):
            self.assertEqual(batches_at(member, "/v1/inbox?channel=pay"),
                             [each | {"channel": "pay", "from": "a"} for each in own])

        # As JSON these take 18 MB, which is more than one message between members holds.
        longest = "Batch-Properties: k=" + "%01" * 4000
        for first in (0, 250, 500):
            body = multipart([(f"Batch-Id: {first + i}\r\n{longest}", b"1") for i in range(250)])
            eventually(lambda: self.a.post(body).status == 200, "they were stored")
        for member in (1, 2, 3):
            page = batches_at(member, "/v1/inbox")
            self.assertEqual([(each["seq"], each["properties"]) for each in page],
                             [(seq + 1, {"k": "\x01" * 4000}) for seq in range(len(page))])


if __name__ == "__main__":
    unittest.main()
