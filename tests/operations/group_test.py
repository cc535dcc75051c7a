"""docs/banks/groups.md, step by step: a lone gateway that is stopped becomes a group, and members come and go."""

import datetime
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

from fixture import PROGRAM, ROOT, Answer, eventually, relaymesh, wrong_clock
from group_site import GroupSite
from operator_tools import export_bundle, samples

RULES = ROOT / "packaging" / "prometheus" / "alerts.yml"


class GroupTest(GroupSite):
    def test_follows_the_page(self) -> None:
        peer, coordinator = self.lab.gateway("b"), self.lab.gateway("coordinator")
        receipt = self.lab.gateway("a").send("b", "receipted", b"1")
        peer.send("a", "uncollected", b"2")
        self.lab.fault("kill", "b")
        self.assertEqual(self.lab.gateway("a").put("b", "pending", b"3", wait=0).status, 202)
        members = self.first_members
        self.assertIn("in use", relaymesh("group", "create", self.settings_of(1), *members, check=False).stderr)
        self.lab.fault("kill", "a")
        relaymesh("group", "create", self.settings_of(1), *members)
        self.assertEqual(relaymesh("gateway", self.lone, check=False).returncode, 1)

        running = {number: self.spawn(PROGRAM, "gateway", self.settings_of(number)) for number in (1, 2, 3)}
        self.lab.fault("start", "b")
        self.await_members(1, 2, 3)
        self.assertEqual(peer.read("a", 2), b"3")
        self.assertEqual(self.apis[2].read("b", 1), b"2")
        self.assertEqual(self.apis[3].send("b", "receipted", b"1")["seq"], receipt["seq"])
        again = relaymesh("group", "create", self.settings_of(4), *members, check=False)
        self.assertIn("already has a group", again.stderr)

        served = "".join(api.request("GET", "/metrics").body.decode() for api in (coordinator, self.apis[2]))
        for name in re.findall(r"relaymesh_(?:group_\w+|mesh_\w+_(?:members|shards))", RULES.read_text()):
            self.assertIn(f"\n{name}", served)

        running[1].kill()
        eventually(lambda: samples(coordinator, "mesh_silent_members") == {'{bank="a"}': 1}, "the operator was told")
        self.assertRegex(self.group("status"), r"(?s)does not answer.*only 2 of 3 copies")
        self.assertEqual(coordinator.request("GET", "/v1/overview").json()["close"]["outlook"], "on_course")
        self.spawn(PROGRAM, "gateway", self.settings_of(4))
        self.assertIn("is listed", self.group("add", f"4={self.addresses[4]}"))
        self.assertIn("handing", self.group("remove", 1))
        self.await_members(2, 3, 4)
        eventually(lambda: samples(coordinator, "mesh_silent_members") == {'{bank="a"}': 0}, "the alert cleared")

        batch = os.urandom(2_000_000)
        self.assertEqual(peer.read("a", self.apis[4].send("b", "after", batch)["seq"]), batch)
        bundle = export_bundle(self.apis[2], self.home / "bundle")
        verified = relaymesh("bundle", "verify", bundle, "--operator-key", self.lab.dir / "operator.pub").stdout
        self.assertRegex(verified, r"(?s)a to b: 3, .*b to a: 1, .*Valid")

        def billed() -> bool:
            rows = coordinator.request("GET", "/v1/bill/today").json()["banks"]
            return any(row["name"] == "a" and row["bytes"] > 3 * len(batch) for row in rows)

        eventually(billed, "a member's bytes were in its bank's bill")

    def files_with(self, batch: bytes, number: int) -> list[Path]:
        folder = self.lone.with_name(f"data-{number}" if number > 1 else "data") / "group"
        return [path for path in folder.glob("*.data-*") if batch in path.read_bytes()]

    def read_from_an_owner(self, number: int) -> Answer:
        """Damage moves the shard. If that outlasts the member's patience, api.md has the client ask again."""
        answers: list[Answer] = []

        def is_served() -> bool:
            answers.append(self.apis[number].request("GET", "/v1/inbox/b/1"))
            return answers[-1].status != 503 or answers[-1].json()["error"] != "no_owner"

        eventually(is_served, "the shard had an owner")
        self.assertEqual(answers[-1].status, 200, answers[-1].body[:500])
        return answers[-1]

    def test_a_damaged_copy_is_replaced_by_a_sound_one(self) -> None:
        self.lab.fault("kill", "a")
        relaymesh("group", "create", self.settings_of(1), *self.first_members)
        running = {number: self.spawn(PROGRAM, "gateway", self.settings_of(number)) for number in (1, 2, 3)}
        self.await_members(1, 2, 3)
        batch = os.urandom(100_000)
        self.lab.gateway("b").send("a", "payments", batch)
        self.lab.fault("kill", "b")

        def restart_all() -> None:
            for number in running:
                running[number] = self.spawn(PROGRAM, "gateway", self.settings_of(number))
            self.await_members(1, 2, 3)

        for damaged in (1, 2, 3):
            for process in running.values():
                process.send_signal(signal.SIGSTOP)
            for process in running.values():
                process.kill()
                process.wait()
            for path in self.files_with(batch, damaged):
                path.write_bytes(path.read_bytes().replace(batch, batch[::-1]))
            restart_all()
            self.assertEqual(self.read_from_an_owner(damaged).body, batch)

    def test_a_read_that_meets_the_damage_is_answered_from_a_sound_copy(self) -> None:
        self.lab.fault("kill", "a")
        relaymesh("group", "create", self.settings_of(1), *self.first_members)
        for number in (1, 2, 3):
            self.spawn(PROGRAM, "gateway", self.settings_of(number))
        self.await_members(1, 2, 3)
        batch = os.urandom(100_000)
        self.lab.gateway("b").send("a", "payments", batch)

        # The first read takes the batch out of the owner's memory.
        (path,) = self.files_with(batch, int(self.read_from_an_owner(1).headers["Relaymesh-Owner"]))
        with path.open("r+b") as file:
            file.seek(file.read().index(batch))
            file.write(batch[::-1])
        self.assertEqual(self.read_from_an_owner(1).body, batch)

    def bill_command(self) -> list[str]:
        yesterday = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=1)
        return ["bill", "--coordinator", self.lab.gateway("coordinator").url, "--operator-key",
                str(self.lab.dir / "operator.pub"), "--from", str(yesterday)]

    def has_posted_every_page(self, number: int) -> bool:
        """Byte for byte, so as it was closed."""
        kept = Path(self.lab.nodes()["coordinator"]["data_dir"]) / "ledger"
        posted = b"".join(path.read_bytes() for path in kept.rglob("*") if path.is_file())
        pages = list((self.lone.with_name(f"data-{number}" if number > 1 else "data") / "ledger").glob("*.page"))
        return bool(pages) and all(page.read_bytes() in posted for page in pages)

    def test_a_shard_that_is_handed_on_has_all_its_payload_in_the_statement(self) -> None:
        self.lab.fault("kill", "a")
        relaymesh("group", "create", self.settings_of(1), *self.first_members)
        running = {number: self.spawn(PROGRAM, "gateway", self.settings_of(number)) for number in (1, 2, 3)}
        self.await_members(1, 2, 3)
        sent = 0
        for number, process in running.items():
            for peer in "bc":
                self.apis[number].send(peer, f"before-{number}", os.urandom(100_000))
                sent += 100_000
            process.terminate()
            process.wait()
            self.assertTrue(self.has_posted_every_page(number))
            self.spawn(PROGRAM, "gateway", self.settings_of(number))
            self.await_members(1, 2, 3)

        def is_stated() -> bool:
            words = ("--statement", "--by", "bank", "--accept-incomplete")
            return f"\na,{sent}," in relaymesh(*self.bill_command(), *words, check=False).stdout

        eventually(is_stated, "every receipt was in the statement")
        eventually(lambda: relaymesh(*self.bill_command(), check=False).returncode == 0, "the restarts passed")

    def test_a_bill_lacks_a_listed_member_that_no_other_has_heard(self) -> None:
        self.lab.fault("kill", "a")
        relaymesh("group", "create", self.settings_of(1), *self.first_members)
        for number in (1, 2):
            self.spawn(PROGRAM, "gateway", self.settings_of(number))

        def missing() -> str:
            return str(self.lab.gateway("coordinator").request("GET", "/v1/bill/today").json()["missing"])

        eventually(lambda: "a: member 3 has no page for" in missing(), "the bill lacked it")
        self.spawn(PROGRAM, "gateway", self.settings_of(3))
        eventually(lambda: missing() == "[]", "its first start passed")

    def names_a_run_of_the_first(self) -> bool:
        done = subprocess.run([PROGRAM, *self.bill_command()], env=wrong_clock("+6m"), capture_output=True, text=True)
        return "Missing: a: member 1 ran at " in done.stderr

    def lose_a_short_run_of_the_first(self) -> "list[subprocess.Popen[bytes]]":
        """Leaves it stopped, with a backup from before that run, and returns the others."""
        self.lab.fault("kill", "a")
        relaymesh("group", "create", self.settings_of(1), *self.first_members)
        running = {number: self.spawn(PROGRAM, "gateway", self.settings_of(number)) for number in (1, 2, 3)}
        self.await_members(1, 2, 3)

        def stop(number: int) -> None:
            running[number].terminate()
            running[number].wait()

        self.apis[1].send("b", "before", b"1")
        stop(1)
        self.assertTrue(self.has_posted_every_page(1))
        shutil.copytree(self.lone.with_name("data"), self.home / "backup")
        self.lab.fault("kill", "coordinator")
        running[1] = self.spawn(PROGRAM, "gateway", self.settings_of(1))
        self.await_members(1, 2, 3)
        eventually(lambda: self.apis[2].request("GET", "/v1/group").json()["members"][0]["answers"], "2 heard it")
        stop(2)
        stop(1)
        self.lab.fault("start", "coordinator")
        running[2] = self.spawn(PROGRAM, "gateway", self.settings_of(2))
        eventually(self.names_a_run_of_the_first, "the bill lacked that run")
        return [running[2], running[3]]

    def test_a_bill_lacks_a_members_short_run_that_never_reached_the_coordinator(self) -> None:
        self.lose_a_short_run_of_the_first()
        self.spawn(PROGRAM, "gateway", self.settings_of(1))
        eventually(lambda: not self.names_a_run_of_the_first(), "the bill had that run")

    def check_that_the_next_run_hides_nothing(self, others: "list[subprocess.Popen[bytes]]") -> None:
        member = self.spawn(PROGRAM, "gateway", self.settings_of(1))
        self.await_members(1, 2, 3)
        for process in (member, *others):
            process.terminate()
            process.wait()
        self.assertTrue(self.names_a_run_of_the_first(), "the run was forgotten")

    def test_a_bill_still_lacks_that_run_once_the_member_has_an_empty_disk(self) -> None:
        others = self.lose_a_short_run_of_the_first()
        shutil.rmtree(self.lone.with_name("data"))
        self.check_that_the_next_run_hides_nothing(others)

    def test_a_bill_still_lacks_a_members_lost_run_once_it_is_restored_from_a_backup(self) -> None:
        others = self.lose_a_short_run_of_the_first()
        shutil.rmtree(self.lone.with_name("data"))
        shutil.copytree(self.home / "backup", self.lone.with_name("data"))
        self.check_that_the_next_run_hides_nothing(others)
