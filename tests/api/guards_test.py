"""Every operation of docs/openapi.json meets each guard, so that a new one cannot forget it."""

import json
import shutil
import unittest
from concurrent.futures import ThreadPoolExecutor

import contract
from banks import Bank, Transfer, TwoBanks, contents_of
from fixture import eventually, parallel_paths
from operator_tools import Operator

OPERATIONS = {item[method]["operationId"]: (method.upper(), path)
              for path, item in contract.DOCUMENT["paths"].items() for method in item if method != "parameters"}
OPEN_TO_ANY = {"getHealth", "getReadiness", "getMemberNumber"}
#: What a bank that has sent one batch and received one is told about a second.
DENIALS = {"putBatch": "412 predecessor_missing", "postBatches": "412 predecessor_missing",
           "getReceipt": "404 unknown_batch", "getProof": "404 unknown_batch", "traceBatch": "404 unknown_batch",
           "getBatch": "204", "getBatches": "204", "markCollected": "409 forked", "getReceipts": "200",
           "listSent": "200", "lookUpSent": "200", "listBatches": "200", "listAllBatches": "200",
           "withdrawBatch": "404 unknown_batch"}
#: These tell of the gateway's own state, and deny no batch.
OTHERS = OPEN_TO_ANY | {"getCollected", "getFork", "resolveFork", "getSessions", "getPeers", "getMetrics",
                        "getArchive", "getSentArchive", "getReceivedArchive", "reportFolders", "getGroup",
                        "createGroup", "takeOver", "putMember", "deleteMember", "getLease", "takeLease", "renewLease",
                        "takeOverWithoutSender", "stateSent", "stateReceived"}
QUERIES = {"getReceipts": "after=1&wait=0", "listSent": "after=1", "listBatches": "after=1",
           "listAllBatches": "after=b:1", "putBatch": "wait=0", "postBatches": "wait=0"}
OPTIONS = {"putBatch": ["-d", "3", "-H", "After: other"],
           "postBatches": ["-F", "batch=3;filename=third", "-H", "After: other"],
           "lookUpSent": ["-d", '{"ids": ["second"]}'],
           "markCollected": ["-d", json.dumps({"through": 2, "chain": "0" * 64})]}
FOR_B, FOR_CARDS = "b" * 24, "c" * 24


class GuardsTest(TwoBanks):
    def setUp(self) -> None:
        self.files = self.folder()

    def start_banks(self, members: int = 0) -> None:
        network = parallel_paths(3)
        network.nodes.append(("c", "site", "", "c", 100_000))
        for relay in ("r1", "r2", "r3"):
            network.connect("c", relay)
        network.sessions = [("a", "b", 1, 1), ("b", "a", 1, 1), ("a", "c", 1, 1)]
        self.lab = self.start(network.set_channels("cards"), *(["--members", members] if members else []))
        first = ".1" if members else ""
        self.a, self.b = Bank(self.lab, "a" + first, "b"), Bank(self.lab, "b" + first, "a")

    def exchange(self, name: str) -> None:
        (self.files / name).write_text(name)
        for bank in (self.a, self.b):
            bank.command("send", bank.peer, self.files / name, "--channel", "cards")

    def remove_channel(self) -> None:
        def remove(operator: Operator) -> None:
            operator.network.set_channels("")

        self.change_map(remove)
        eventually(lambda: b"outbound_channels" not in self.ask("getPeers").body, "the bank took the map")

    def limit_tokens(self) -> None:
        (self.files / "tokens").write_text(f"one all {FOR_B} peers=b\ntwo all {FOR_CARDS} channels=cards\n")
        self.a.add_settings("api", tokens_file=str(self.files / "tokens"))
        self.a.restart_with()

    def ask(self, name: str, peer: str = "b", channel: str = "cards", token: str | None = None) -> Transfer:
        method, path = OPERATIONS[name]
        has_channel = channel and ("{peer}" in path or name == "listAllBatches")
        query = "&".join(filter(None, [QUERIES.get(name), f"channel={channel}" if has_channel else ""]))
        target = path.format(peer=peer, id="second", seq=2, member=2)
        return self.a.curl(method, f"{target}?{query}".rstrip("?"), *OPTIONS.get(name, []), token=token)

    def denials(self) -> dict[str, str]:
        with ThreadPoolExecutor(len(DENIALS)) as pool:
            return dict(zip(DENIALS, pool.map(lambda name: self.ask(name).outcome, DENIALS)))

    def look_up_first(self) -> Transfer:
        return self.a.curl("POST", "/v1/lookups/b?channel=cards", "-d", '{"ids": ["first"]}')

    def test_a_limited_token_opens_only_what_keeps_to_its_peer_or_channel(self) -> None:
        def opened(token: str, peer: str, channel: str) -> set[str]:
            return {name for name in OPERATIONS if self.ask(name, peer, channel, token).status != 403} - OPEN_TO_ANY

        self.start_banks()
        self.limit_tokens()
        about_one_peer = {name for name, (_, path) in OPERATIONS.items() if "{peer}" in path}
        self.assertEqual(opened(FOR_B, "b", "cards"), about_one_peer)
        self.assertEqual(opened(FOR_B, "c", "cards"), set())
        self.assertEqual(opened(FOR_CARDS, "b", "cards"), about_one_peer | {"listAllBatches"})
        self.assertEqual(opened(FOR_CARDS, "b", ""), set())

    def test_a_limited_token_is_not_shown_another_peers_files(self) -> None:
        def shown(target: str, token: str | None = None) -> list[bool]:
            return [f"for-{peer}.xml".encode() in self.a.curl("GET", target, token=token).body for peer in "bc"]

        self.start_banks()
        self.limit_tokens()
        for peer in "bc":
            (outbox := self.files / "a/outbox" / peer).mkdir(parents=True)
            (outbox / f"for-{peer}.xml").write_text("1")
            (outbox / f"for-{peer}.xml.sha256").write_text("0" * 64)
        self.serve_folders(self.a)
        eventually(lambda: shown("/v1/sessions") == [True, True], "both files were reported")
        self.assertEqual(shown("/v1/sessions?peer=b", FOR_B), [True, False])

    def test_a_peers_status_names_its_own_vanished_file(self) -> None:
        self.start_banks()
        self.limit_tokens()
        self.serve_folders(self.a)
        self.exchange("first")
        file = self.files / "a/inbox/b@cards/000000000001-first"
        eventually(lambda: b'"unread_files":1' in self.a.curl("GET", "/v1/sessions").body, "the file was reported")
        file.unlink()
        line = "vanished from inbox/b@cards: "
        eventually(lambda: line in self.a.curl("GET", "/v1/sessions").body.decode(), "it was missed")
        self.assertIn(line, self.a.curl("GET", "/v1/sessions?peer=b", token=FOR_B).body.decode())
        self.assertEqual(self.a.curl("GET", "/v1/sessions?peer=c").json["hot_folders"]["problems"], [])

    def test_a_problem_is_a_peers_only_if_the_folders_say_so(self) -> None:
        problems = ["b/x waits: for c", "in any words"]

        def report(**more: list[str]) -> int:
            body = json.dumps({"peers": [], "problems": problems, **more})
            return self.a.curl("POST", "/v1/folders", "-d", body).status

        def check(query: str, token: str | None, shown: list[str]) -> None:
            view = self.a.curl("GET", "/v1/sessions" + query, token=token).json
            self.assertEqual(view["hot_folders"]["problems"], shown)

        self.start_banks()
        self.limit_tokens()
        self.assertEqual(report(), 204)  # As 0.4.0 does.
        check("", None, problems)
        check("?peer=b", FOR_B, [])
        self.assertEqual(report(problem_peers=["c", "b"]), 204)
        check("?peer=b", FOR_B, problems[1:])
        self.assertEqual(report(problem_peers=["b"]), 400)

    def test_no_batch_is_denied_while_the_peer_is_silent(self) -> None:
        self.assertEqual(DENIALS.keys() | OTHERS, OPERATIONS.keys())
        self.start_banks()
        self.exchange("first")
        eventually(lambda: self.ask("listAllBatches").status == 200, "it had caught up")
        self.assertEqual(self.denials(), DENIALS)
        self.assertEqual(self.look_up_first().json["accepted_through"], 1)
        self.lab.fault("pause", "b")
        with ThreadPoolExecutor(1) as pool:
            page = pool.submit(self.look_up_first)
            self.assertEqual(self.denials(), dict.fromkeys(DENIALS, "503 catching_up"))
        self.assertEqual(len(page.result().json["batches"]), 1)
        self.assertNotIn("accepted_through", page.result().json)

    def lose_a_channels_whole_life(self) -> None:
        self.start_banks()
        self.exchange("first")
        self.remove_channel()
        self.a.kill()
        shutil.rmtree(self.a.data_dir / "store")
        self.a.start()
        eventually(lambda: self.a.curl("GET", "/v1/inbox").status == 200, "it had caught up")

    def test_no_batch_is_denied_by_a_poll_that_names_a_channel_of_which_the_disk_knows_nothing(self) -> None:
        self.lose_a_channels_whole_life()
        self.assertEqual(self.a.curl("GET", "/v1/inbox?channel=*&after=b@cards:0").outcome, "503 catching_up")

    def test_no_batch_is_denied_by_a_poll_of_all_channels_if_the_disk_knows_nothing_of_one(self) -> None:
        self.lose_a_channels_whole_life()
        self.assertNotEqual(self.a.curl("GET", "/v1/inbox?channel=*").json.get("batches"), [], "the poll is empty")
        self.assertIn("left the map", self.a.command("receive", "--all", self.files / "all", status=1))

    def lose_the_second_batch_and_the_channel(self) -> None:
        self.start_banks()
        self.exchange("first")
        self.a.back_up("old")
        self.exchange("second")
        self.remove_channel()
        self.a.kill()
        self.a.restore("old")
        self.a.start()
        eventually(lambda: self.a.curl("GET", "/v1/inbox/nobody").outcome == "404 unknown_peer", "it had the map")

    def test_no_batch_is_denied_by_an_old_disks_poll_that_names_no_bank(self) -> None:
        self.lose_the_second_batch_and_the_channel()
        chain = self.a.curl("GET", "/v1/inbox/b/1?channel=cards").headers["chain"]
        mark = json.dumps({"through": 1, "chain": chain})
        self.assertEqual(self.a.curl("POST", "/v1/inbox/b/collected?channel=cards", "-d", mark).status, 204)
        for channel in ("cards", "*"):
            self.assertEqual(self.a.curl("GET", f"/v1/inbox?channel={channel}").outcome, "503 catching_up")

    def test_a_disk_that_saw_a_channel_leave_has_no_doubt_after_a_restart(self) -> None:
        self.start_banks()
        self.exchange("first")
        self.a.command("receive", "--all", self.files / "all")
        self.remove_channel()
        self.a.command("send", "b", __file__)  # Its commit covers what the new map changed.
        self.a.kill()
        self.a.start()
        eventually(lambda: self.a.curl("GET", "/v1/inbox?channel=*").status == 200, "it was sure")

    def test_the_senders_statement_ends_the_doubt_of_a_sound_disk_that_was_stopped_as_a_channel_left(self) -> None:
        self.start_banks()
        self.exchange("first")
        self.a.command("receive", "--all", self.files / "all")
        self.a.back_up("whole")
        self.remove_channel()
        self.publish_statement(self.b, "to", "--channel", "cards")
        self.a.kill()
        self.a.restore("whole")
        self.a.start()
        eventually(lambda: self.a.curl("GET", "/v1/inbox?channel=*").status == 200, "it was sure")

    def test_no_batch_is_denied_by_an_old_disk_once_its_channel_has_left_the_map(self) -> None:
        self.lose_the_second_batch_and_the_channel()
        submissions = dict.fromkeys(("putBatch", "postBatches"), "404 unknown_channel")
        self.assertEqual(self.denials(), dict.fromkeys(DENIALS, "503 catching_up") | submissions)
        page = self.a.curl("GET", "/v1/outbox/b?channel=cards").json
        self.assertEqual(len(page["batches"]), 1)
        self.assertNotIn("accepted_through", page.keys() | self.look_up_first().json.keys())

    def test_a_poll_of_all_peers_finds_a_channel_that_has_left_the_map(self, members: int = 0) -> None:
        self.start_banks(members)
        self.exchange("first")
        self.remove_channel()
        news = self.a.curl("GET", "/v1/inbox?channel=cards")
        self.assertEqual(news.outcome, "200")
        self.assertEqual([batch["id"] for batch in news.json["batches"]], ["first"])
        self.a.command("receive", "--all", self.files / "all", "--channel", "cards")
        self.assertEqual(contents_of(self.files / "all/b@cards"), {"000000000001-first": b"first"})
        self.assertEqual(self.a.curl("GET", "/v1/inbox?channel=card").outcome, "404 unknown_channel")

    def test_a_groups_poll_of_all_peers_finds_a_channel_that_has_left_the_map(self) -> None:
        self.test_a_poll_of_all_peers_finds_a_channel_that_has_left_the_map(members=3)


if __name__ == "__main__":
    unittest.main()
