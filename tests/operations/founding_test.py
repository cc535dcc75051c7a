"""A lone gateway becomes a group while it serves. No client here repeats a request, so one refusal fails a test."""

import http.client
import itertools
import os
import random
import re
import shutil
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch
from urllib.parse import urlsplit

from fixture import PATIENCE_S, PROGRAM, Api, eventually, relaymesh
from group_site import GroupSite
from operator_tools import Operator

#: Past what a member keeps of a body in order to send it again.
HUGE = 17_000_000


def content(name: str, size: int) -> bytes:
    return (random.Random(name).randbytes(min(size, 100_003)) * (size // 100_003 + 1))[:size]


class FoundingTest(GroupSite):
    def setUp(self) -> None:
        super().setUp()
        self.lab.fault("kill", "a")
        self.settings = self.settings_of(1)
        self.with_group = self.settings.read_text()
        self.settings.write_text(self.with_group.partition("[group]")[0])
        self.data = Path(self.lab.nodes()["a"]["data_dir"])
        self.api = self.apis[1]
        self.gateway = self.start_first()
        self.stopping = threading.Event()

    def start_first(self) -> "subprocess.Popen[bytes]":
        def is_ready() -> bool:
            try:
                return self.api.request("GET", "/readyz").status == 200
            except OSError:
                return False

        process = self.spawn(PROGRAM, "gateway", self.settings)
        eventually(is_ready, "the first machine was ready")
        return process

    def create(self) -> "subprocess.CompletedProcess[str]":
        access = ("--gateway", self.api.url, "--token-file", self.home / "token")
        return relaymesh("group", "create", *self.first_members, *access, check=False)

    def start_others(self) -> None:
        self.others = [self.spawn(PROGRAM, "gateway", self.settings_of(number)) for number in (2, 3)]

    def owners(self) -> set[int]:
        return {shard["owner"] for shard in self.api.request("GET", "/v1/group").json()["shards"]}

    def write(self, source: Api, to: str, size_of: Callable[[int], int], sent: list[bytes], pause: float) -> None:
        for seq in itertools.count(len(sent) + 1):
            body = content(f"{to}-{seq}", size_of(seq))
            self.assertEqual(source.send(to, f"batch-{seq}", body)["seq"], seq)
            sent.append(body)
            if self.stopping.wait(pause):
                return

    def follow(self, peer: str, read: list[bytes]) -> None:
        """By a poll of all peers, which waits for longer than the test would."""
        while not self.stopping.is_set():
            news = self.api.request("GET", f"/v1/inbox?after={peer}:{len(read)}&wait={2 * PATIENCE_S}")
            self.assertEqual((news.status, news.json()["batches"][0]["seq"]), (200, len(read) + 1))
            read.append(self.api.read(peer, len(read) + 1))
            mark = self.api.collect(peer, len(read))
            self.assertEqual(mark.status, 204, mark.body)

    def test_batches_for_a_peer_that_is_down_are_still_spooled(self) -> None:
        self.api.send("b", "before", b"one")
        self.lab.fault("kill", "b")
        self.settings.write_text(self.with_group)
        self.assertIn("holds the new group", self.create().stdout)
        answer = self.api.request("PUT", "/v1/outbox/b/after?wait=0", b"two")
        self.assertEqual(answer.status, 202, answer.body)

    def test_no_request_is_refused_and_no_batch_is_lost(self) -> None:
        sent: dict[str, list[bytes]] = {"b": [], "c": [], "a": []}
        read: list[bytes] = []
        self.start_others()
        with ThreadPoolExecutor() as pool:
            loads = [pool.submit(self.write, self.api, "b", lambda seq: seq * 7919 % 400_000, sent["b"], 0.01),
                     pool.submit(self.write, self.api, "c", lambda seq: HUGE if seq < 4 else 900, sent["c"], 0.3),
                     pool.submit(self.write, self.lab.gateway("b"), "a", lambda seq: 5000, sent["a"], 0.01),
                     pool.submit(self.follow, "b", read)]

            def goes_on(what: str) -> None:
                before = [len(done) for done in (*sent.values(), read)]
                eventually(lambda: any(load.done() for load in loads) or all(
                    len(done) > count for done, count in zip((*sent.values(), read), before)), what)

            try:
                goes_on("the lone gateway served, though the other members were started too soon")
                self.assertIn("has no [group] table", self.create().stderr)
                self.settings.write_text(self.with_group)
                self.assertIn("holds the new group", self.create().stdout)
                self.await_members(1, 2, 3)
                eventually(lambda: self.owners() == {1, 2, 3}, "the members shared the shards")
                goes_on("the group served")
            finally:
                self.stopping.set()
                # So that the poll has news.
                loads[2].exception()
                self.lab.gateway("b").send("a", "last", b"")
        for load in loads:
            load.result()
        self.assertTrue(read == sent["a"][:len(read)] or read == [*sent["a"], b""])
        self.assertIsNone(self.gateway.poll())

        self.gateway.kill()
        for peer in "bc":
            self.assertTrue([self.lab.gateway(peer).read("a", seq + 1) for seq in range(len(sent[peer]))] == sent[peer])
            eventually(lambda: self.apis[2].request("GET", f"/v1/outbox/{peer}/batch-1").status == 200, "it was kept")
        self.assertGreaterEqual(self.apis[3].request("GET", "/v1/inbox/b").json()["collected_through"], len(read))

    def test_no_question_is_refused_while_a_group_is_founded(self) -> None:
        def ask(method: str, target: str, body: bytes = b"") -> None:
            while not self.stopping.wait(0.002):
                answer = self.api.request(method, target, body or None)
                self.assertEqual(answer.status, 200, (target, answer.body))

        self.api.send("b", "known", b"1")
        eventually(lambda: self.api.request("GET", "/v1/inbox").status == 200, "it had heard every peer")
        self.settings.write_text(self.with_group)
        with ThreadPoolExecutor(5) as pool:
            asking = [pool.submit(ask, "GET", f"/v1/{target}")
                      for target in ("receipts/b", "trace/b/known", "forks/b", "inbox")]
            asking.append(pool.submit(ask, "POST", "/v1/lookups/b", b'{"ids": ["known"]}'))
            try:
                self.assertIn("holds the new group", self.create().stdout)
                self.api.send("b", "later", b"2")
            finally:
                self.stopping.set()
        for one in asking:
            one.result()

    def test_a_long_poll_from_before_does_not_hold_it_up(self) -> None:
        self.settings.write_text(self.with_group)
        poll = http.client.HTTPConnection(urlsplit(self.api.url).netloc, timeout=PATIENCE_S)
        self.addCleanup(poll.close)
        token = (self.home / "token").read_text().strip()
        poll.request("GET", "/v1/receipts/b?wait=3600", headers={"Authorization": f"Bearer {token}"})
        self.assertIn("holds the new group", self.create().stdout)
        self.api.send("b", "later", b"1")
        self.assertIn(b"later", poll.getresponse().read())

    def test_a_batch_that_waits_in_vain_for_its_predecessor_is_refused_and_not_in_doubt(self) -> None:
        statuses: list[int] = []

        def send_orphans(name: str) -> None:
            while not self.stopping.is_set():
                statuses.append(self.api.request("PUT", f"/v1/outbox/b/{name}", b"1", {"After": "never-sent"}).status)

        self.api.send("b", "first", b"1")
        self.settings.write_text(self.with_group)
        with ThreadPoolExecutor() as pool:
            senders = [pool.submit(send_orphans, name) for name in "xy"]
            try:
                eventually(lambda: statuses, "the lone gateway refused one")
                self.assertEqual(self.create().returncode, 0)
            finally:
                self.stopping.set()
            for sender in senders:
                sender.result()
        self.assertEqual(set(statuses), {412})

    def roll_back_to_before_the_group(self) -> None:
        """The other two members go on, and hold a pending batch."""
        self.settings.write_text(self.with_group)
        self.gateway.kill()
        self.gateway.wait()
        backup = shutil.copytree(self.data, self.home / "backup")
        self.gateway = self.start_first()
        self.assertEqual(self.create().returncode, 0)
        self.start_others()
        self.await_members(1, 2, 3)
        self.lab.fault("kill", "b")
        self.assertEqual(self.api.put("b", "pending", b"1", wait=0).status, 202)

        self.gateway.kill()
        self.gateway.wait()
        shutil.rmtree(self.data)
        shutil.copytree(backup, self.data)

    def test_a_backup_from_before_the_group_does_not_serve_alone(self) -> None:
        self.roll_back_to_before_the_group()
        self.assertEqual(self.spawn(PROGRAM, "gateway", self.settings).wait(PATIENCE_S), 1)
        self.assertIn("is from before the group", (self.home / "log").read_text())
        self.settings.write_text(self.with_group + "prefix = 'emptied/'\n")
        self.assertEqual(self.spawn(PROGRAM, "gateway", self.settings).wait(PATIENCE_S), 1)
        self.assertIn("is from before the group of member", (self.home / "log").read_text())
        self.settings.write_text(self.with_group)

        (self.data / "store").rename(self.data / "store.before-group")
        self.spawn(PROGRAM, "gateway", self.settings)
        self.await_members(1, 2, 3)
        self.lab.fault("start", "b")
        self.assertEqual(self.lab.gateway("b").read("a", 1), b"1")

    def see_the_whole_machines_backup_give_way(self) -> None:
        """Until it says so, it answers nothing but 503."""
        self.settings.write_text(self.with_group.partition("[group]")[0])
        self.spawn(PROGRAM, "gateway", self.settings)
        self.lab.fault("start", "b")

        def has_given_way() -> bool:
            with suppress(OSError):
                answer = self.api.request("GET", "/v1/outbox/b/pending?wait=0")
                self.assertEqual(answer.status, 503, "it denied the group's batch")
                return b"place" in answer.body
            return False

        eventually(has_given_way, "the lone gateway gave way")
        self.assertIn("its store is from before the group", (self.home / "log").read_text())

    def test_a_backup_of_the_whole_machine_does_not_deny_the_groups_batch(self) -> None:
        self.roll_back_to_before_the_group()
        self.see_the_whole_machines_backup_give_way()
        self.assertEqual(self.lab.gateway("b").read("a", 1), b"1")

    def test_a_backup_of_the_whole_machine_gives_way_to_a_down_group_after_every_relay_restarts(self) -> None:
        self.roll_back_to_before_the_group()
        for member in self.others:
            member.kill()
            member.wait()
        for relay in ("r1", "r2", "r3"):
            proofs = Path(self.lab.nodes()[relay]["data_dir"]) / "group-proofs"
            eventually(proofs.exists, "the relay wrote down that the bank is a group")
            self.lab.fault("kill", relay)
            self.lab.fault("start", relay)
        self.see_the_whole_machines_backup_give_way()

    def test_a_draft_that_a_kill_left_behind_is_never_taken_once_the_store_has_gone_on(self) -> None:
        self.gateway.kill()
        self.gateway.wait()
        # As if it had died just before the first rename.
        backup = shutil.copytree(self.data, self.home / "backup")
        self.settings.write_text(self.with_group)
        relaymesh("group", "create", self.settings, *self.first_members)
        (self.data / "group").rename(backup / "group.new")
        shutil.rmtree(self.data)
        shutil.copytree(backup, self.data)
        self.settings.write_text(self.with_group.partition("[group]")[0])
        self.gateway = self.start_first()
        self.api.send("b", "later", b"1")

        self.gateway.kill()
        self.gateway.wait()
        shutil.rmtree(self.data / "store")
        self.start_first()
        self.assertFalse((self.data / "group").exists())
        self.assertEqual(self.api.send("b", "later", b"1")["seq"], 1)

    def test_a_bank_goes_back_to_one_gateway_under_a_new_key(self) -> None:
        self.settings.write_text(self.with_group)
        self.assertEqual(self.create().returncode, 0)
        self.api.send("b", "first", b"1")
        self.lab.gateway("b").collect("a", 1)
        self.gateway.terminate()
        self.gateway.wait()

        operator = Operator(self.lab, self.folder())
        enrolment = operator.enrolments["a"]
        new_key = relaymesh("key", "new", self.lone.with_name("key")).stdout.strip()
        enrolment["public_keys"] = f"{new_key} {enrolment['public_keys']}"
        operator.sign()
        relaymesh("map", "publish", operator.map, "--coordinator", operator.url)
        shutil.rmtree(self.data)
        alone = self.with_group.partition("[group]")[0]
        self.settings.write_text(re.sub(r"(?m)^map_file.*", f"map_file = '{operator.map}'", alone))
        self.start_first()
        self.assertEqual(self.api.send("b", "second", b"2")["seq"], 2)

    def test_the_token_is_not_needed_once_the_gateway_has_begun_to_change(self) -> None:
        files = self.folder()
        (files / "conf").write_text(f"directories.tokendir = {self.folder()}\n")
        self.enterContext(patch.dict(os.environ, SOFTHSM2_CONF=str(files / "conf")))
        subprocess.run(["softhsm2-util", "--init-token", "--free", "--label", "bank", "--pin", "4711", "--so-pin",
                        "officer"], check=True, capture_output=True)
        pin, key = files / "pin", self.home / "etcd.key"
        uri = f"pkcs11:token=bank;object=etcd?pin-source={pin}"
        pin.write_text("4711")
        subprocess.run([PROGRAM, "key", "import", uri], input=key.read_bytes(), check=True, capture_output=True)
        self.gateway.terminate()
        self.gateway.wait()
        self.start_first()
        self.settings.write_text(self.with_group.replace(str(key), uri))
        # Any login but the first then hangs.
        pin.unlink()
        os.mkfifo(pin)
        self.spawn(shutil.which("sh"), "-c", 'echo 4711 > "$0"', pin)
        self.assertEqual(self.create().returncode, 0)

    def test_a_kill_at_any_step_loses_no_batch(self) -> None:
        self.lab.fault("kill", "b")
        self.settings.write_text(self.with_group)
        bodies = [content(str(seq), 2_000_000) for seq in range(10)]
        for seq, body in enumerate(bodies):
            self.assertEqual(self.api.put("b", f"batch-{seq}", body, wait=0).status, 202)

        with ThreadPoolExecutor() as pool:
            pool.submit(self.create)
            while not any((self.data / name).exists() for name in ("group.new", "group")):
                time.sleep(0.001)
            self.gateway.kill()
            self.gateway.wait()
        if (self.data / "store").is_dir():
            self.gateway = self.start_first()
            self.assertEqual(self.create().returncode, 0)
            self.gateway.kill()
            self.gateway.wait()
        # As if it had died between the two renames.
        if (self.data / "group").exists():
            (self.data / "store").unlink()
            (self.data / "group").rename(self.data / "group.new")
        shutil.rmtree(self.data / "store.before-group")
        self.spawn(PROGRAM, "gateway", self.settings)
        self.start_others()
        self.lab.fault("start", "b")
        self.assertTrue([self.lab.gateway("b").read("a", seq + 1) for seq in range(len(bodies))] == bodies)
