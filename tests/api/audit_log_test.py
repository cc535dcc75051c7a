"""docs/banks/audit-log.md: every batch, collection and map is in a log that verifies, whatever crashes."""

import hashlib
import json
import os
import shutil
import signal
import unittest
from typing import Any

from banks import Bank, multipart
from fixture import MeshTest, eventually, is_running, parallel_paths, relaymesh
from operator_tools import Operator, metric, reconfigure


def lines_of(bank: Bank, action: str) -> list[Any]:
    log = bank.data_dir / "audit.log"
    lines = log.read_bytes().split(b"\n")[:-1] if log.is_file() else []
    return [line for line in map(json.loads, lines) if line["action"] == action]


def accepted(*banks: Bank) -> list[tuple[str, str]]:
    return [(batch["id"], batch["sha256"])
            for bank in banks for line in lines_of(bank, "accepted") for batch in line["batches"]]


class AuditLogTest(MeshTest):
    def post(self, bank: Bank, name: str, count: int) -> list[tuple[str, str]]:
        ids = [f"{name}-{number}" for number in range(count)]
        self.assertEqual(bank.post(multipart([(f"Batch-Id: {one}", one.encode()) for one in ids])).status, 200)
        return [(one, hashlib.sha256(one.encode()).hexdigest()) for one in ids]

    def stop(self, bank: Bank, how: signal.Signals = signal.SIGKILL) -> None:
        pid = self.lab.nodes()[bank.name]["pid"]
        bank.kill() if how == signal.SIGKILL else os.kill(pid, how)
        eventually(lambda: not is_running(pid), "it ended")

    def verdict(self, bank: Bank, *words: object) -> str:
        trust = words or ("--operator-key", self.lab.dir / "operator.pub")
        done = relaymesh("audit", "verify", bank.data_dir / "audit.log", *trust, check=False)
        return f"{done.returncode} {done.stdout}{done.stderr}"

    def test_what_a_power_loss_takes_from_the_log_comes_back_from_the_store(self) -> None:
        self.lab, earlier = self.start(parallel_paths(3)), self.folder()
        a, b = Bank(self.lab, "a", "b"), Bank(self.lab, "b", "a")
        sent = self.post(a, "early", 3)
        for bank in (a, b):
            eventually(lambda: lines_of(bank, "start"), "the log began")
            self.stop(bank)
            shutil.copytree(bank.data_dir, earlier / bank.name, ignore=shutil.ignore_patterns("[!a]*", "a[!u]*"))
            bank.start()
        eventually(lambda: not a.session()["catching_up"], "it caught up")
        sent += self.post(a, 'é"', 1000) + self.post(a, "late", 500)
        self.assertEqual(b.collect(700).status, 204)
        self.stop(b)
        self.assertEqual(a.put("pending", b"", wait=0).status, 202)
        sent.append(("pending", hashlib.sha256().hexdigest()))
        self.stop(a)
        for bank in (a, b):
            shutil.copytree(earlier / bank.name, bank.data_dir, dirs_exist_ok=True)
        a.start()
        eventually(lambda: len(accepted(a)) >= len(sent), "the log caught up, with the peer down")
        self.assertEqual(accepted(a), sent)
        b.start()
        eventually(lambda: [line["through"] for line in lines_of(b, "collected")] == [700], "it had the collection")
        self.assertRegex(self.verdict(a), "^0 Valid: lines 1 to")
        self.assertRegex(self.verdict(a, "--key", "ab" * 32), "(?s)^1 .*not among the keys")

        self.stop(a, signal.SIGTERM)
        head = shutil.copy(a.data_dir / "audit.head", earlier / "kept")
        log = a.data_dir / "audit.log"
        with_copy = shutil.copy(log, earlier / "copy"), "--operator-key", self.lab.dir / "operator.pub"
        self.assertRegex(self.verdict(a, *with_copy), "^0 Valid: lines 1 to")
        (earlier / "moved").write_text('{"action":"submit"}\n')
        self.assertRegex(self.verdict(a, earlier / "moved", *with_copy), "(?s)^3 .*Nothing signs the 1 lines")
        waived = earlier / "moved", *with_copy, "--accept-unsigned", 1
        self.assertRegex(self.verdict(a, *waived), "(?s)^0 Valid: .*Nothing signs the 1 lines")
        (earlier / "moved").write_text('{"action":"submit"}\n' * 2)
        self.assertRegex(self.verdict(a, *waived), "(?s)^3 Valid only in part.*--accept-unsigned 2")
        log.write_text(log.read_text().replace("late-7", "late-8", 1))
        self.assertRegex(self.verdict(a), r"(?s)^1 .*audit.log:\d+: the line was changed")
        self.assertRegex(self.verdict(a, *with_copy), r"(?s)^1 .*audit.log:\d+: the line was changed")
        shutil.copytree(earlier / "a", a.data_dir, dirs_exist_ok=True)
        self.assertRegex(self.verdict(a, "--operator-key", self.lab.dir / "operator.pub", "--head", head),
                         "(?s)^1 .*of the head cannot be found")

    def test_a_log_that_missed_a_forks_resolution_gets_the_new_chain(self) -> None:
        self.lab, earlier = self.start(parallel_paths(3)), self.folder()
        a, b = Bank(self.lab, "a", "b"), Bank(self.lab, "b", "a")
        self.post(a, "x", 4)
        eventually(lambda: len(accepted(a)) == 4, "the log had them")
        for bank in (a, b):
            self.stop(bank, signal.SIGTERM)
            bank.data_dir.rename(bank.data_dir.with_name("first"))
        for bank in (a, b):
            bank.start()
        eventually(lambda: not a.session()["catching_up"], "it caught up")
        self.post(a, "y", 2)
        self.stop(a)
        a.restore("first")
        shutil.copytree(a.data_dir, earlier / "a", ignore=shutil.ignore_patterns("[!a]*", "a[!u]*"))
        a.start()
        eventually(lambda: a.curl("GET", "/v1/forks/b").json.get("forked"), "it forked")
        resolved = a.curl("POST", "/v1/forks/b/resolve", "--data", '{"resend": ["x-1"]}')
        self.assertEqual(resolved.status // 100, 2, resolved.body)

        def named() -> list[str]:
            ids: list[str] = []
            for line in map(json.loads, (a.data_dir / "audit.log").read_bytes().split(b"\n")[:-1]):
                ids = ids[:line["through"]] if line["action"] == "renumber" else ids
                ids += [batch["id"] for batch in line.get("batches", [])]
            return ids

        # The new chain is shorter than the old, then as long, and then longer.
        chain = ["y-0", "y-1", "x-1"]
        for turn in range(3):
            self.stop(a)
            shutil.copytree(earlier / "a", a.data_dir, dirs_exist_ok=True)
            a.start()
            eventually(lambda: named() == chain, f"the log named {chain}")
            eventually(lambda: not a.session()["catching_up"], "it caught up")
            chain.append(self.post(a, f"z{turn}", 1)[0][0])

    def test_a_key_that_is_not_enrolled_signs_nothing(self) -> None:
        self.lab = self.start(parallel_paths(3))
        a = Bank(self.lab, "a", "b")
        key, aside = a.settings_file.with_name("key"), a.data_dir / "audit.log.unsigned"
        sent = self.post(a, "early", 1)
        for turn, restarts in enumerate((True, False), 1):
            self.stop(a, signal.SIGTERM)
            right = key.rename(key.with_name("right.key"))
            relaymesh("key", "new", key)
            a.start()
            self.assertGreaterEqual(a.curl("GET", f"/v1/inbox/nobody/{turn}").status, 400)
            eventually(lambda: any(f"nobody/{turn}" in log.read_text() for log in a.data_dir.glob("audit.log*")),
                       "the request had a line")
            right.replace(key)
            if restarts:
                self.stop(a, signal.SIGTERM)
                a.start()
            else:
                os.kill(self.lab.nodes()["a"]["pid"], signal.SIGHUP)
            eventually(lambda: not a.session()["catching_up"], "it caught up")
            sent += self.post(a, f"late{turn}", 1)
            eventually(lambda: sent[-1] in accepted(a), "the log went on")
            self.assertRegex(self.verdict(a), "^0 Valid: lines 1 to")
            self.assertIn(f"nobody/{turn}", aside.read_text())
        self.assertEqual(accepted(a), sent)

    def test_each_map_is_logged_with_its_signers(self) -> None:
        self.lab = self.start(parallel_paths(3))
        Operator(self.lab, self.folder()).publish()
        signers = (self.lab.dir / "operator.pub").read_text().split()
        coordinator = Bank(self.lab, "coordinator", "")
        for role in (Bank(self.lab, "a", "b"), coordinator):
            eventually(lambda: len(lines_of(role, "take_map")) == 2, "both maps were logged")
            self.assertEqual([(line["map_version"], line["signers"]) for line in lines_of(role, "take_map")],
                             [(1, signers), (2, signers)])
        self.assertEqual([line["detail"] for line in lines_of(coordinator, "begin")], ["publish"])
        key = relaymesh("key", "show", coordinator.data_dir / "audit.key").stdout.strip()
        self.assertRegex(self.verdict(coordinator, "--key", key), "^0 Valid")

        self.stop(coordinator, signal.SIGTERM)
        second = relaymesh("key", "new", coordinator.settings_file.with_name("second.key")).stdout.strip()
        coordinator.settings_file.write_text('key_file = "second.key"\n' + coordinator.settings_file.read_text())
        coordinator.start()
        eventually(lambda: len(lines_of(coordinator, "start")) == 2, "it went on under a key of its own")
        self.assertRegex(self.verdict(coordinator, "--key", key, "--key", second), "^0 Valid: lines 1 to")

    def test_a_coordinators_key_is_rotated_by_a_signal(self) -> None:
        self.lab = self.start(parallel_paths(3))
        coordinator = Bank(self.lab, "coordinator", "")
        key_file = coordinator.settings_file.with_name("own.key")
        keys = [relaymesh("key", *words).stdout.strip()
                for words in (("show", coordinator.data_dir / "audit.key"), ("new", key_file))]
        self.stop(coordinator, signal.SIGTERM)
        reconfigure(self.lab, "coordinator", "data_dir", 'key_file = "own.key"\ndata_dir')
        keys.append(relaymesh("key", "new", key_file).stdout.strip())
        os.kill(self.lab.nodes()["coordinator"]["pid"], signal.SIGHUP)
        eventually(lambda: "take_key" in (coordinator.data_dir / "audit.log").read_text(), "it took the key", 0)
        self.assertIn(keys[-1], (coordinator.data_dir / "audit.synced").read_text())
        relaymesh("key", "forget", key_file, keys[1])
        self.stop(coordinator, signal.SIGTERM)
        coordinator.start()
        eventually(lambda: len(lines_of(coordinator, "start")) == 3, "it went on without the old key")
        self.assertRegex(self.verdict(coordinator, *(f"--key={key}" for key in keys)), "^0 Valid: lines 1 to")

    def test_a_key_that_came_over_the_links_is_vouched_for(self) -> None:
        self.lab = self.start(parallel_paths(3))
        a, operator = Bank(self.lab, "a", "b"), Operator(self.lab, self.folder())
        self.lab.fault("kill", "coordinator")
        old = operator.enrolments["a"]["public_keys"]
        new = relaymesh("key", "new", a.settings_file.with_name("key")).stdout.strip()
        for version, keys in ((2, f"{old} {new}"), (3, new)):
            operator.enrolments["a"]["public_keys"] = keys
            operator.sign()
            reconfigure(self.lab, "r1", "map_file", f'map_file = "{operator.map}" #')
            eventually(lambda: metric(self.lab.gateway("a"), "map_keys_version") == version, "a took the keys")
        sent = self.post(a, "late", 1)
        eventually(lambda: sent[-1] in accepted(a), "the log went on")
        self.assertRegex(self.verdict(a), "^0 Valid: lines 1 to")

    def test_a_new_owner_logs_what_the_old_one_did_not(self) -> None:
        self.lab = self.start(parallel_paths(3), "--members", 3)
        members = [Bank(self.lab, f"a.{number}", "b") for number in (1, 2, 3)]
        early = self.post(members[0], "early", 20)
        for member in members:
            head = member.data_dir / "audit.synced"
            eventually(lambda: head.exists() and '"/v1/outbox/b":20' in head.read_text(), "each member had the mark")
        heads = [json.loads((member.data_dir / "audit.synced").read_text()) for member in members]
        self.assertEqual(len({head["fingerprints"]["/v1/outbox/b"] for head in heads}), 1)
        logged = accepted(*members)
        shards = members[0].curl("GET", "/v1/group").json["shards"]
        owner = members[next(shard["owner"] for shard in shards if "b" in shard["peers"]) - 1]
        log = owner.data_dir / "audit.log"
        aside = log.rename(log.with_name("aside"))
        log.mkdir()
        late = self.post(owner, "late", 30)
        self.stop(owner)
        log.rmdir()
        aside.rename(log)
        eventually(lambda: set(accepted(*members)) == {*early, *late}, "the logs had every batch")
        self.assertEqual([batch for batch in accepted(*members) if batch in early], logged)
        for member in members:
            self.assertRegex(self.verdict(member), "^0 Valid")


if __name__ == "__main__":
    unittest.main()
