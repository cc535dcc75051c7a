"""A bank of three machines answers as one, through whichever member is asked and whichever is lost."""

import hashlib
import http.client
import json
import os
import random
import signal
import socket
import subprocess
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from urllib.parse import urlsplit

from banks import Bank, contents_of, multipart
from fixture import PATIENCE_S, PROGRAM, MeshTest, eventually, is_running, parallel_paths, relaymesh
from operator_tools import Operator, metric


class MembersTest(MeshTest):
    def setUp(self) -> None:
        network = parallel_paths(3)
        network.nodes.append(("c", "site", "", "c", 100_000))
        for relay in ("r1", "r2", "r3"):
            network.connect("c", relay)
        network.sessions += [("c", "b", 1, 1), ("b", "c", 1, 1)]
        self.lab = self.start(network, "--members", 3)
        self.a = [Bank(self.lab, f"a.{number}", "b") for number in (1, 2, 3)]
        self.b = [Bank(self.lab, f"b.{number}", "a") for number in (1, 2, 3)]

    def shard(self, asked: Bank) -> Any:
        return next(shard for shard in asked.curl("GET", "/v1/group").json["shards"] if asked.peer in shard["peers"])

    def owner_and_others(self, members: list[Bank]) -> tuple[Bank, list[Bank]]:
        eventually(lambda: self.shard(members[0])["copies"] == 3, "every member had a copy")
        owner = members[self.shard(members[0])["owner"] - 1]
        return owner, [member for member in members if member is not owner]

    def test_a_member_that_may_lack_the_newest_map_denies_no_bank(self) -> None:
        asked, poll = self.a[0], "/v1/inbox?after=newcomer:0"
        eventually(lambda: asked.curl("GET", poll).status == 400, "it was sure of its map")
        for other in self.a[1:]:
            other.kill()
        eventually(lambda: not asked.curl("GET", "/v1/peers").json["complete"], "it had missed the others")
        self.assertEqual([asked.curl("GET", target).status for target in (poll, "/v1/archive")], [503, 503])

    def test_trace_warns_of_a_waiting_file_that_the_folders_reported_to_another_member(self) -> None:
        _, (asked, _) = self.owner_and_others(self.a)
        self.assertEqual(asked.put("EOD.csv", b"yesterday").status, 200)
        counts: dict[str, Any] = {"waiting_files": 1, "sending_files": 0, "failed_files": 0, "unread_files": 0}
        report = {"peers": [{"peer": "b", "oldest_unread": "", **counts}], "problems": ["b/EOD.csv waits: no marker"]}
        self.assertEqual(asked.curl("POST", "/v1/folders", "-d", json.dumps(report)).status, 204)
        self.assertIn("EOD.csv waits", asked.command("trace", "b", "EOD.csv"))

    def test_trace_warns_of_leftovers_when_it_finds_no_batch(self) -> None:
        asked, keeper, _ = self.a
        self.owner_and_others(self.a)
        keeper.kill()
        (keeper.data_dir / "leftovers/one.kept").mkdir(parents=True)
        keeper.start()

        def warns() -> bool:
            answer = asked.curl("GET", "/v1/trace/b/lost")
            return answer.status == 404 and "member 2 has batches from before a takeover" in answer.json["message"]

        eventually(warns, "trace named the member")

    def test_the_commands_go_straight_to_the_owner_until_it_falls_silent(self) -> None:
        owner, (first, third) = self.owner_and_others(self.a)
        first.environment["RELAYMESH_GATEWAY"] = ",".join(member.api for member in (first, third, owner))
        file = self.lab.dir / "large"
        file.write_bytes(bytes(5_000_000))
        first.command("send", "b", file, "--id", "straight")
        eventually(lambda: "straight" in (owner.data_dir / "audit.log").read_text(), "the owner had the client")
        self.lab.fault("pause", owner.name)
        first.command("send", "b", file, "--id", "round")
        self.assertEqual(self.b[0].read(2).body, file.read_bytes())

    def test_a_takeover_needs_the_staffs_word_and_tells_them_what_may_be_lost(self) -> None:
        owner, others = self.owner_and_others(self.a)
        self.assertEqual(owner.put("before", b"1").status, 200)
        follower = next(each for each in others if each is not self.a[self.shard(owner)["second"] - 1])
        lost = [each.name[-1] for each in self.a if each is not follower]
        self.assertIn("answers", follower.command("group", "take-over", "--stopped-member", *lost, status=1))
        for body in ("{}", '{"stopped": [0]}', '{"stopped": ["1"]}', '{"stopped": [], "force": true}'):
            self.assertEqual(follower.curl("POST", "/v1/group/takeover", "-d", body).outcome, "400 bad_request")
        for member in self.a:
            member.kill()
        self.lab.fault("kill", "etcd")
        follower.start()
        self.assertIn(f"--stopped-member {lost[1]}",
                      follower.command("group", "take-over", "--stopped-member", lost[0], status=1))
        self.assertRegex(follower.command("group", "take-over", "--stopped-member", *lost),
                         rf"(?s)no receipt.*Member {lost[0]} at \S+ was left behind")
        eventually(lambda: follower.put("before", b"1").status == 200, "it had compared chains")
        self.assertEqual(follower.put("after", b"2").json["seq"], 2)

    def test_any_member_answers_any_request(self) -> None:
        bodies = [random.Random(size).randbytes(size) for size in (0, 900, 20_000_000)]
        for sender in self.a:
            for body in bodies:
                receipt = sender.put(f"{sender.name}-{len(body)}", body).json
                self.assertEqual(receipt["sha256"], hashlib.sha256(body).hexdigest())
            self.assertEqual(sender.pipe(f"{sender.name}-piped", bodies[2]).status, 200)
            self.assertEqual(sender.put("a.1-0", b"other").outcome, "409 id_conflict")
        for receiver in self.b:
            self.assertTrue([receiver.read(seq).body for seq in (1, 2, 3)] == bodies)
            self.assertEqual(receiver.read(3, "--range", "-5").body, bodies[2][-5:])
            head = self.lab.gateway(receiver.name).request("HEAD", "/v1/inbox/a/3")
            self.assertEqual(head.headers["Content-Length"], "20000000")
            self.assertEqual([session["to"] for session in receiver.curl("GET", "/v1/sessions").json["sessions"]],
                             ["a", "c"])
            self.assertEqual(len(receiver.curl("GET", "/v1/peers").json["peers"]), 2)
            self.assertIn("not_collected", receiver.command("trace", "a", "a.2-900"))
            self.assertEqual(receiver.curl("POST", "/v1/folders", "-d", '{"peers": [], "problems": []}').status, 204)
        with ThreadPoolExecutor() as pool:
            polls = [pool.submit(member.curl, "GET", "/v1/inbox?after=a:12&wait=100") for member in self.b]
            self.lab.gateway("c.1").send("b", "from-c", b"1")
            self.assertEqual([poll.result().json["batches"][0]["id"] for poll in polls], ["from-c"] * 3)
        self.assertEqual(self.b[1].collect(12).status, 204)
        audit = self.b[1].data_dir / "audit.log"
        eventually(lambda: "through 12" in audit.read_text(), "the member that was asked recorded it")

    def test_many_batches_go_through_any_member_and_outlive_their_owner(self) -> None:
        owner, (asked, _) = self.owner_and_others(self.a)
        contents = [random.Random(number).randbytes(3000) for number in range(1000)]
        bodies = [multipart([(f"Batch-Id: {name}-{i}", content) for i, content in enumerate(contents)])
                  for name in "wxyz"]
        answers = [sender.post(body) for sender, body in zip(self.a, bodies)]
        for receiver in self.b:
            read = receiver.curl("GET", "/v1/inbox/a/1001/onward")
            parts = read.body.split(b"\r\n--" + read.headers["content-type"].split("=")[1].encode())[1:-1]
            self.assertTrue([part.split(b"\r\n\r\n", 1)[1] for part in parts] == contents)
        with ThreadPoolExecutor() as pool:
            last = pool.submit(asked.post, bodies[3])
            owner.kill()
            answers.append(last.result())
        self.assertEqual([verdict["receipt"]["seq"] for answer in answers for verdict in answer.json["batches"]],
                         list(range(1, 4001)))
        self.assertEqual(len(asked.curl("GET", "/v1/receipts/b?after=3500").json["receipts"]), 500)

    def test_no_request_fails_while_the_owner_is_stopped_killed_or_paused(self) -> None:
        sent = 0
        for fault in ("stop", "kill", "pause"):
            owner, others = self.owner_and_others(self.a)
            done = threading.Event()

            def send(first: int) -> int:
                while not done.is_set():
                    first += 1
                    # A repeat is the client's part if the change of owner outlasts the member's patience.
                    while (answer := others[0].put(f"x{first}", bytes(100_000))).status != 200:
                        self.assertIn(answer.outcome, ("503 no_owner", "503 catching_up", "504 in_doubt"))
                        self.assertNotEqual(fault, "stop", answer.body)
                    self.assertEqual(answer.json["seq"], first)
                return first

            with ThreadPoolExecutor() as pool:
                load = pool.submit(send, sent)
                try:
                    pid = self.lab.nodes()[owner.name]["pid"]
                    if fault == "stop":
                        os.kill(pid, signal.SIGTERM)
                        eventually(lambda: not is_running(pid), "it stopped")
                    else:
                        self.lab.fault(fault, owner.name)
                    eventually(lambda: self.shard(others[0])["owner"] != self.a.index(owner) + 1, "the owner changed")
                    self.assertEqual(others[1].curl("GET", "/v1/sessions").json["sessions"][0]["to"], "b")
                finally:
                    done.set()
                sent = load.result()
            self.lab.fault("resume", owner.name) if fault == "pause" else owner.start()
        self.assertEqual(self.b[0].curl("GET", "/v1/inbox/a").json["stored_through"], sent)

    def test_a_batch_that_an_owner_had_when_it_was_cut_off_is_in_doubt_and_not_refused(self) -> None:
        owner, others = self.owner_and_others(self.a)
        for member in self.b:
            self.lab.fault("pause", member.name)
        with ThreadPoolExecutor() as pool:
            waiting = pool.submit(owner.put, "x", b"1")
            eventually(lambda: others[0].curl("GET", owner.outbox("x")).status == 202, "it was accepted")
            self.lab.fault("cut", owner.name)
            self.assertEqual(waiting.result().outcome, "504 in_doubt")
        self.assertEqual(owner.curl("GET", "/readyz").status, 503)
        self.assertEqual(owner.put("y", b"2").outcome, "503 no_owner")
        for member in self.b:
            self.lab.fault("resume", member.name)
        eventually(lambda: others[0].curl("GET", owner.outbox("x")).status == 200, "it was delivered")
        self.assertEqual(others[0].curl("GET", owner.outbox("y")).outcome, "404 unknown_batch")

    def test_an_upload_that_is_turned_away_in_a_blip_gives_back_its_room(self) -> None:
        owner, others = self.owner_and_others(self.a)
        eventually(lambda: owner.put("before", b"1").status == 200, "it had a receipt")

        def spooled() -> list[int]:
            return [each["spool_bytes"] for each in owner.curl("GET", "/v1/sessions?peer=b").json.get("sessions", [])]

        before = spooled()
        upload = http.client.HTTPConnection(urlsplit(owner.api).netloc, timeout=PATIENCE_S)
        self.addCleanup(upload.close)
        upload.request("PUT", owner.outbox("large"), b"start",
                       {"Authorization": f"Bearer {owner.token}", "Content-Length": "20000000"})
        eventually(lambda: spooled() > before, "it had its room")
        for member in others:
            self.lab.fault("pause", member.name)
        self.assertEqual(upload.getresponse().status, 503)
        for member in others:
            self.lab.fault("resume", member.name)
        eventually(lambda: spooled() == before, "the room was free")

    def test_a_new_owner_goes_on_spooling_for_a_peer_that_is_down(self) -> None:
        owner, (asked, _) = self.owner_and_others(self.a)
        eventually(lambda: asked.put("old", b"1").status == 200, "it had a receipt")
        eventually(lambda: asked.curl("GET", "/v1/inbox").status == 200, "the inbox had caught up")
        for member in self.b:
            member.kill()
        self.assertEqual(asked.put("before", b"2", wait=0).status, 202)
        pid = self.lab.nodes()[owner.name]["pid"]
        os.kill(pid, signal.SIGTERM)
        eventually(lambda: not is_running(pid), "it stopped")
        eventually(lambda: asked.put("after", b"3", wait=0).status == 202, "the new owner spooled")
        self.assertEqual([asked.curl("GET", asked.outbox(name)).status for name in ("old", "before")], [200, 202])
        self.assertEqual(asked.curl("GET", "/v1/inbox").status, 200)
        for member in self.b:
            self.lab.fault("start", member.name)
        eventually(lambda: asked.curl("GET", asked.outbox("after")).json.get("seq") == 3, "all was delivered")

    def test_a_long_poll_follows_a_peer_to_a_member_that_was_away_when_it_began(self) -> None:
        owner, others = self.owner_and_others(self.b)
        number = self.b.index(owner) + 1
        owner.kill()
        eventually(lambda: self.shard(others[0])["owner"] not in (number, None), "the owner changed")
        with ThreadPoolExecutor() as pool:
            poll = pool.submit(others[0].curl, "GET", "/v1/inbox?wait=100")
            owner.start()
            eventually(lambda: self.shard(others[0])["owner"] == number, "the peer moved back")
            eventually(lambda: self.a[0].put("x", b"1").status == 200, "it was stored")
            self.assertEqual([batch["id"] for batch in poll.result().json["batches"]], ["x"])

    def test_a_wait_does_not_start_again_with_another_owner(self) -> None:
        owner, (asked, _) = self.owner_and_others(self.b)
        eventually(lambda: asked.read(1, wait=0).status == 204, "the inbox was served")
        with ThreadPoolExecutor() as pool:
            early = pool.submit(asked.read, 1, wait=4)
            asked.read(1, wait=3)
            owner.kill()
            eventually(lambda: asked.read(1, wait=0).status == 204, "another member served it")
            asked.read(1, wait=3)
            self.assertTrue(early.done(), "it outlasted a read that began later and had longer to go")

    def test_an_owner_that_was_cut_off_lists_no_batch_that_has_been_collected_since(self) -> None:
        owner, others = self.owner_and_others(self.b)
        eventually(lambda: self.a[0].put("x", b"1").status == 200, "it was stored")
        chain = others[0].curl("GET", "/v1/inbox/a").json["batches"][0]["chain"]
        self.lab.fault("cut", owner.name)
        eventually(lambda: others[0].post_collection(through=1, chain=chain).status == 204, "it was collected")
        self.assertEqual(owner.curl("GET", "/v1/inbox").outcome, "503 no_owner")

    def test_a_change_of_owner_hides_no_batch_of_a_session_that_has_left_the_map(self) -> None:
        eventually(lambda: self.a[0].put("x", b"1").status == 200, "it was stored")
        operator = Operator(self.lab, self.folder())
        operator.network.sessions = [session for session in operator.network.sessions if session[0] != "a"]
        operator.sign()
        relaymesh("map", "publish", operator.map, "--coordinator", operator.url)
        for member in self.b:
            eventually(lambda: metric(self.lab.gateway(member.name), "map_version") == 2, "it took the map")
        owner, others = self.owner_and_others(self.b)
        self.lab.fault("pause", "etcd")
        owner.kill()
        self.assertEqual(others[0].curl("GET", "/v1/inbox").outcome, "503 no_owner")
        self.lab.fault("resume", "etcd")
        eventually(lambda: others[0].curl("GET", "/v1/inbox").status == 200, "the shard had an owner")
        self.assertEqual([batch["id"] for batch in others[0].curl("GET", "/v1/inbox").json["batches"]], ["x"])
        statement = json.loads(others[1].command("statement", "from", "a"))
        self.assertEqual((statement["receipted_through"], statement["collected_through"]), (1, 0))

    def test_a_group_that_starts_as_a_whole_offers_no_batch_of_a_session_that_has_left_the_map(self) -> None:
        """Its disks may all be from a backup."""
        eventually(lambda: self.a[0].put("x", b"1").status == 200, "it was stored")
        self.owner_and_others(self.b)
        for member in self.b:
            member.kill()
        operator = Operator(self.lab, self.folder())
        operator.network.sessions = [session for session in operator.network.sessions if session[0] != "a"]
        operator.sign()
        relaymesh("map", "publish", operator.map, "--coordinator", operator.url)
        for member in self.b:
            member.start()
        eventually(lambda: self.b[0].curl("GET", "/v1/inbox/a/collected").status == 200, "it had the map")
        self.assertEqual(self.b[0].curl("GET", "/v1/inbox/a/collected").json.get("awaited_through"), 1)
        self.assertEqual(self.b[0].curl("GET", "/v1/inbox").status, 503)

    def test_commands_move_to_a_member_that_answers(self) -> None:
        files = self.folder()
        (files / "x").write_bytes(b"1")
        for members in (self.a, self.b):
            self.owner_and_others(members)
            members[0].environment["RELAYMESH_GATEWAY"] = ",".join(member.api for member in members)
            members[0].kill()
        self.assertEqual(json.loads(self.a[0].command("send", "b", files / "x", "--json"))["seq"], 1)
        eventually(lambda: subprocess.run([PROGRAM, "receive", "--all", files / "in"], env=self.b[0].environment,
                                          capture_output=True).returncode == 0, "it was received")
        self.assertEqual(contents_of(files / "in/a"), {"000000000001-x": b"1"})

    def test_a_change_of_members_passes_over_one_that_is_empty(self) -> None:
        self.owner_and_others(self.a)
        empty, other, _ = self.a
        address = other.curl("GET", "/v1/group").json["members"][0]["address"]
        reserved = self.enterContext(socket.socket())
        reserved.bind(("127.0.0.1", 0))
        nowhere = f"127.0.0.1:{reserved.getsockname()[1]}"
        self.lab.fault("wipe", empty.name)
        other.command("group", "add", f"1={nowhere}")
        eventually(lambda: nowhere in self.a[2].curl("GET", "/v1/group").body.decode(), "nobody called it")
        self.lab.fault("start", empty.name)
        asked = empty.curl("PUT", "/v1/group/members/1", "-d", json.dumps({"address": address}))
        self.assertEqual(asked.outcome, "503 catching_up")
        empty.environment["RELAYMESH_GATEWAY"] = ",".join(member.api for member in self.a)
        empty.command("group", "add", f"1={address}")
        eventually(lambda: empty.curl("GET", "/v1/group").json["waits_for"] == "", "it caught up")

    def test_a_member_alone_says_so_and_the_roster_can_be_changed(self) -> None:
        self.owner_and_others(self.a)
        members = "/v1/group/members"
        self.assertEqual(self.a[0].curl("PUT", f"{members}/33", "-d", '{"address": "x:1"}').status, 400)
        self.assertEqual(self.b[0].curl("DELETE", f"{members}/3").outcome, "409 group_unchanged")
        reserved = self.enterContext(socket.socket())
        reserved.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reserved.getsockname()[1]}"
        self.assertEqual(self.b[0].curl("PUT", f"{members}/4", "-d", json.dumps({"address": address})).status, 204)
        eventually(lambda: address in self.b[1].curl("GET", "/v1/group").body.decode(), "another member heard of it")
        self.assertEqual(self.b[0].curl("DELETE", f"{members}/4").status, 204)
        for member in self.a[1:]:
            member.kill()
        eventually(lambda: self.a[0].curl("GET", "/readyz").status == 503, "it was not ready")
        self.assertEqual(self.a[0].put("x", b"1").outcome, "503 no_owner")
        self.assertIn("not served", self.a[0].command("status"))


class OneWayTest(MeshTest):
    def test_a_shard_whose_sender_is_away_is_not_moved_to_even_the_load(self) -> None:
        network = parallel_paths(2)
        network.nodes.append(("c", "site", "", "c", 100_000))
        for relay in ("r1", "r2"):
            network.connect("c", relay)
        # The first is so light beside the second that its owner has other shards too.
        network.sessions = [("a", "b", 0.001, 1), ("c", "b", 1, 1)]
        lab = self.start(network, "--members", 3)
        members = [Bank(lab, f"b.{number}", "a") for number in (1, 2, 3)]

        def shards(asked: Bank) -> Any:
            return asked.curl("GET", "/v1/group").json["shards"]

        def is_whole(asked: Bank) -> bool:
            return all(shard.get("copies") == 3 for shard in shards(asked))

        eventually(lambda: is_whole(members[0]), "every member had a copy")
        eventually(lambda: lab.gateway("a.1").put("b", "x", b"1").status == 200, "it was stored")
        home = next(shard["owner"] for shard in shards(members[0]) if "a" in shard["peers"])
        others = [place for place, shard in enumerate(shards(members[0]))
                  if shard["owner"] == home and not shard["peers"]]
        self.assertTrue(others)
        asked = members[home % 3]
        members[home - 1].kill()
        eventually(lambda: asked.read(2, wait=0).status == 204, "another member had caught up")
        lab.fault("kill", "a")
        members[home - 1].start()
        eventually(lambda: is_whole(asked) and all(shards(asked)[place]["owner"] == home for place in others),
                   "the other shards moved back")
        self.assertEqual([batch["id"] for batch in asked.curl("GET", "/v1/inbox").json.get("batches", [])], ["x"])


if __name__ == "__main__":
    unittest.main()
