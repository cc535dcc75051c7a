"""docs/operators/quorum.md on a running mesh."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

from fixture import PROGRAM, MeshTest, eventually, is_running, parallel_paths, relaymesh
from operator_tools import Operator, Traffic, export_bundle, free_port, metric, reconfigure

Done = subprocess.CompletedProcess[str]


class QuorumTest(MeshTest):
    def setUp(self) -> None:
        self.lab, self.desk = self.start(parallel_paths(4)), self.folder()
        self.operator = Operator(self.lab, self.folder())
        self.first_keys, self.draft = self.lab.dir / "operator.pub", self.desk / "draft.map"
        shutil.copy(self.lab.dir / "operator.key", self.desk / "a")
        self.public = {name: relaymesh("key", "new", self.desk / name).stdout for name in "bcd"}
        self.public["a"] = self.first_keys.read_text()
        for names in ("abc", "bcd"):
            (self.desk / names).write_text("".join(self.public[name] for name in names) + "threshold 2\n")

    def countersign(self, name: str, *words: object) -> Done:
        return relaymesh("map", "countersign", self.draft, "--key", self.desk / name, "--yes", *words, check=False)

    def sign(self, names: str, *words: object) -> None:
        self.draft.unlink(missing_ok=True)
        self.operator.write()
        relaymesh("map", "sign", self.operator.folder, "--previous", self.operator.map, "--key", self.desk / names[0],
                  "--operator-key", self.first_keys, "-o", self.draft, *words)
        for name in names[1:]:
            done = self.countersign(name)
            self.assertEqual(done.returncode, 0, done.stderr)

    def refusal(self) -> str:
        return relaymesh("map", "publish", self.draft, "--coordinator", self.operator.url, check=False).stderr

    def publish(self, version: int, away: str = "") -> None:
        self.assertEqual(self.refusal(), "")
        shutil.copy(self.draft, self.operator.map)
        for name in self.lab.nodes().keys() - {away}:
            eventually(lambda: metric(self.lab.gateway(name), "map_version") == version, f"{name} took the map")

    def fetch(self, keys: Path, output: Path, *words: object) -> Done:
        return relaymesh("map", "fetch", "--coordinator", self.operator.url, "--operator-key", keys, "-o", output,
                         *words, check=False)

    def test_a_lost_key_is_replaced_after_a_handover(self) -> None:
        (self.desk / "b.pub").write_text(self.public["b"])
        self.sign("ab", "--hand-over-to", self.desk / "b.pub")
        self.publish(2)
        with self.assertRaisesRegex(AssertionError, "would not count.*--start-over"):
            self.sign("c")
        self.sign("c", "--start-over")
        old = relaymesh("map", "keys", self.operator.map, "--operator-key", self.first_keys).stdout
        self.first_keys.write_text(self.public["c"] + old)
        self.assertRegex(self.refusal(), "older quorum.*operator_key_file")
        self.first_keys.write_text(self.public["c"] + "until 2\n" + old)
        self.publish(3)
        for version in "123":
            self.assertEqual(self.fetch(self.first_keys, self.desk / version, "--map-version", version).stderr, "")

    def test_a_new_quorum_starts_over_with_the_old_file(self) -> None:
        self.sign("ab", "--hand-over-to", self.desk / "abc")
        self.publish(2)
        new = self.public["d"] + relaymesh("key", "new", self.desk / "e").stdout + "threshold 2\n"
        old_file = ("--operator-key", self.desk / "abc")
        for first, words in (("a", old_file), ("d", ()), ("d", old_file)):
            # By the file of the first keys, "a" alone would rule again.
            self.sign(first, "--start-over", *(["--accept-weaker"] if first == "a" else []))
            done = self.countersign("e", *words)
            self.assertEqual(done.stderr, "")
            self.assertRegex(done.stdout, "(?s)STARTS OVER(?!.*not ready)")
        self.first_keys.write_text(new + "until 2\n" + relaymesh("map", "keys", self.operator.map, *old_file).stdout)
        self.sign("d", "--start-over")
        self.assertIn("would not count", self.countersign("a", "--operator-key", self.first_keys).stderr)
        self.assertNotRegex(self.countersign("e", "--operator-key", self.first_keys).stdout, "WARNING|not ready")
        self.publish(3)

    def test_maps_from_before_a_handover_verify_with_later_keys(self) -> None:
        self.first_keys.write_text(self.public["a"] + self.public["b"])
        self.sign("b")
        self.publish(2)
        self.sign("bc", "--hand-over-to", self.desk / "bcd")
        self.publish(3)
        new = self.desk / "new.pub"
        new.write_text(relaymesh("map", "keys", self.draft, "--operator-key", self.first_keys).stdout)
        self.assertEqual(relaymesh("map", "keys", self.draft, "--operator-key", new).stdout, new.read_text())
        self.assertEqual(self.fetch(new, self.desk / "1", "--map-version", 1).stderr, "")
        self.assertEqual(self.fetch(self.desk / "bcd", self.desk / "2", "--map-version", 2).stderr, "")

    def test_fetch_keeps_a_map_whose_handover_the_coordinators_ignores(self) -> None:
        self.sign("abc", "--mesh", "m", "--hand-over-to", self.desk / "bcd")
        held = self.draft.rename(self.desk / "held.map")
        before = held.read_bytes()
        for version in (2, 3):
            self.sign("a", "--mesh", "m")
            self.publish(version)
        self.assertIn("older quorum", self.fetch(self.first_keys, held).stderr)
        self.assertEqual(held.read_bytes(), before)

    def test_a_damaged_map_on_disk_undoes_no_handover(self) -> None:
        self.sign("abc", "--hand-over-to", self.desk / "bcd")
        self.publish(2)
        nodes = self.lab.nodes()
        for node in nodes.values():
            os.kill(node["pid"], signal.SIGTERM)
            eventually(lambda: not is_running(node["pid"]), "it ended")
        for name in ("r1", "a", "coordinator"):
            kept = Path(nodes[name]["data_dir"], "map")
            damaged = bytearray(kept.read_bytes())
            damaged[len(damaged) // 2] ^= 1
            kept.write_bytes(damaged)
            reconfigure(self.lab, name, "", "")
            self.assertEqual(metric(self.lab.gateway(name), "map_version"), 2, name)
            self.lab.fault("kill", name)

    def test_a_coordinator_that_starts_with_only_the_new_keys_still_hears_the_nodes(self) -> None:
        self.sign("abc", "--hand-over-to", self.desk / "bcd", "--wire-version", 1000)
        node, coordinator = self.lab.nodes()["coordinator"], self.lab.gateway("coordinator")
        settings, log = Path(node["settings"]), Path(node["log"])
        settings.write_text(settings.read_text().replace("../../operator.pub", str(self.desk / "bcd")))
        reconfigure(self.lab, "coordinator", "../../map", str(self.draft))
        eventually(lambda: "do not speak" in log.read_text() or metric(coordinator, "map_version") > 1, "it decided")
        self.assertEqual(metric(coordinator, "map_version"), 1)

    def test_nodes_on_another_map_of_its_version_do_not_speak_for_a_waiting_one(self) -> None:
        node, coordinator = self.lab.nodes()["coordinator"], self.lab.gateway("coordinator")
        kept, log, first = Path(node["data_dir"], "map"), Path(node["log"]), self.operator.map.read_bytes()
        self.sign("a", "--wire-version", 1000)
        self.operator.publish()
        self.lab.fault("kill", "coordinator")
        eventually(lambda: not is_running(node["pid"]), "it ended")
        kept.write_bytes(first)
        reconfigure(self.lab, "coordinator", "../../map", str(self.draft))
        eventually(lambda: "do not speak" in log.read_text() or metric(coordinator, "map_version") > 1, "it decided")
        self.assertEqual(metric(coordinator, "map_version"), 1)

    def test_no_earlier_version_unseats_a_waiting_handover(self) -> None:
        first = self.operator.map.read_bytes()
        self.operator.sign()
        self.sign("abc", "--hand-over-to", self.desk / "bcd", "--wire-version", 1000)
        reconfigure(self.lab, "coordinator", "../../map", str(self.draft.rename(self.desk / "waiting.map")))
        self.operator.map.write_bytes(first)
        self.operator.network = parallel_paths(5)
        key = relaymesh("key", "new", self.desk / "r5").stdout.strip()
        self.operator.enrolments["r5"] = {"id": "r5", "address": "127.0.0.1:1", "public_keys": key, "state": "active"}
        self.operator.sign()
        shutil.copy(self.operator.map, self.draft)
        self.assertIn("does not lead to it", self.refusal())

    def test_a_map_file_that_could_not_be_kept_is_tried_again(self) -> None:
        reconfigure(self.lab, "coordinator", "../../map", str(self.operator.map))
        node = self.lab.nodes()["coordinator"]
        obstacle = Path(node["data_dir"], "maps/2.map")
        obstacle.mkdir()
        self.operator.sign()
        os.kill(node["pid"], signal.SIGHUP)
        eventually(lambda: "map_refused" in Path(node["log"]).read_text(), "it failed")
        obstacle.rmdir()
        eventually(lambda: metric(self.lab.gateway("coordinator"), "map_version") == 2, "it took the map")

    def restore_coordinator(self, *down: str, newcomer: str = "") -> None:
        """From a backup of version 1, with version 2 as its `map_file`. That hands the map over."""
        self.lab.down()
        lab = self.lab = self.start(parallel_paths(3), "--members", 3)
        self.operator = Operator(lab, self.folder())
        data_dir = Path(lab.nodes()["coordinator"]["data_dir"])
        backup = (data_dir / "map").read_bytes()
        self.first_keys = lab.dir / "operator.pub"
        shutil.copy(lab.dir / "operator.key", self.desk / "a")
        (self.desk / "first.map").write_bytes(backup)
        if newcomer:
            self.operator.network.nodes.append((newcomer, "site", "", newcomer, 100_000))
            self.operator.enrolments[newcomer] = {
                "id": newcomer, "address": f"127.0.0.1:{free_port()}", "state": "active",
                "public_keys": relaymesh("key", "new", self.desk / newcomer).stdout.strip()}
            for relay in ("r1", "r2", "r3"):
                self.operator.network.connect(newcomer, relay, 0.01, 1000, 1)
        self.sign("abc", "--hand-over-to", self.desk / "bcd", "--wire-version", 5)
        self.publish(2, away="etcd")
        pid = lab.nodes()["coordinator"]["pid"]
        for name in (*down, "coordinator"):
            lab.fault("kill", name)
        eventually(lambda: not is_running(pid), "it ended")
        (data_dir / "map").write_bytes(backup)
        reconfigure(lab, "coordinator", "../../map", str(self.operator.map))

    def test_a_restored_coordinator_takes_the_map_in_use_though_a_member_is_down(self) -> None:
        self.restore_coordinator("a.3")
        eventually(lambda: metric(self.lab.gateway("coordinator"), "map_version") == 2, "it took the map in use")

    def test_a_restored_coordinator_takes_the_map_in_use_though_it_adds_a_bank(self) -> None:
        self.restore_coordinator("a.3", newcomer="late")
        eventually(lambda: metric(self.lab.gateway("coordinator"), "map_version") == 2, "it took the map in use")

    def test_a_restored_coordinator_waits_for_late_relays_and_a_retired_key_publishes_nothing(self) -> None:
        relays = ("r1", "r2", "r3")
        self.restore_coordinator("a.3", *relays)
        relaymesh("map", "sign", self.operator.folder, "--previous", self.desk / "first.map", "--key", self.desk / "a",
                  "-o", self.desk / "forged")
        shutil.copy(self.desk / "forged", self.draft)
        self.assertIn("older quorum", self.refusal())
        eventually(lambda: "silent member" in Path(self.lab.nodes()["coordinator"]["log"]).read_text(), "it waited")
        for name in relays:
            self.lab.fault("start", name)
        eventually(lambda: metric(self.lab.gateway("coordinator"), "map_version") == 2, "it took the map in use")

    def test_a_mesh_moves_to_a_quorum_and_replaces_a_key_with_no_visit(self) -> None:
        lab, first_map, receipt = self.lab, self.desk / "first.map", self.desk / "receipt"
        shutil.copy(self.operator.map, first_map)
        lab.gateway("a").send("b", "early", b"1")
        receipt.write_bytes(lab.gateway("a").request("GET", "/v1/outbox/b/early").body)
        away = lab.nodes()["r4"]["pid"]
        lab.fault("kill", "r4")
        eventually(lambda: not is_running(away), "r4 ended")
        with Traffic(lab, "a", "b") as traffic:
            self.sign("a", "--hand-over-to", self.desk / "abc")
            self.assertIn("too few signatures: 1 of the 2", self.refusal())
            self.assertIn("already signed", self.countersign("a").stderr)
            self.assertIn("would not count", self.countersign("d").stderr)
            self.assertIn(f"key {self.public['c'].strip()} is ADDED", self.countersign("b").stdout)
            self.publish(2, away="r4")
            under_abc = self.draft.read_bytes()

            self.sign("bc", "--hand-over-to", self.desk / "bcd")
            self.publish(3, away="r4")
            self.operator.network.sessions[0] = ("a", "b", 7, 1)
            self.sign("d")
            self.assertIn("would not count", self.countersign("a").stderr)
            self.assertRegex(self.countersign("c").stdout, r"(?s)1 change\..*session a>b: mbps \S+ -> 7(?!.*WARNING)")
            self.publish(4, away="r4")
            traffic.await_more()
            reconfigure(lab, "r4", "", "")
            eventually(lambda: metric(lab.gateway("r4"), "map_version") == 4, "r4 followed both handovers")

        new_keys = self.desk / "operator.pub"
        new_keys.write_text(relaymesh("map", "keys", self.draft, "--operator-key", self.first_keys).stdout)
        bundle = export_bundle(lab.gateway("a"), self.desk / "bundle")
        for keys in (self.first_keys, new_keys):
            relaymesh("bundle", "verify", bundle, "--operator-key", keys)
            for signed_map in (first_map, self.draft):
                relaymesh("receipt", "verify", receipt, "--map", signed_map, "--operator-key", keys)
        bill = ("bill", "--coordinator", self.operator.url, "--operator-key", self.desk / "bcd")
        eventually(lambda: relaymesh(*bill, check=False).returncode == 0, "the bill was whole and verified")

        self.operator.map.write_bytes(under_abc)
        for _ in range(3):
            self.sign("ab")
            shutil.copy(self.draft, self.operator.map)
        self.assertIn("an older quorum", self.refusal())
        refused = relaymesh("receipt", "verify", receipt, "--map", self.draft, "--operator-key", new_keys, check=False)
        self.assertIn("replaced after version 2", refused.stderr)

    def test_a_threshold_in_the_file_is_enough_and_the_signer_is_asked(self) -> None:
        (self.desk / "abc").replace(self.first_keys)
        self.sign("a")
        self.assertIn("too few signatures", self.refusal())
        unsigned = self.draft.read_bytes()
        for answer in ("", "n\n", "y\n"):
            self.assertEqual(self.draft.read_bytes(), unsigned)
            done = subprocess.run([PROGRAM, "map", "countersign", self.draft, "--key", self.desk / "c"],
                                  input=answer, text=True, capture_output=True)
            self.assertEqual(done.returncode, 0 if answer == "y\n" else 1, done.stderr)
            self.assertRegex(done.stdout, r"(?s)WARNING.*bank a joins.*Sign version 2\?")
        self.publish(2)
        self.lab.gateway("a").send("b", "after", b"1")


class WireVersionTest(MeshTest):
    def test_a_member_that_may_be_too_old_holds_it_back_though_it_is_down(self) -> None:
        lab = self.start(parallel_paths(3), "--members", 3)
        operator = Operator(lab, self.folder())
        operator.sign_options = ["--wire-version", "5"]
        operator.sign()
        lab.fault("kill", "a.3")
        reconfigure(lab, "coordinator", "", "")
        publish = ("map", "publish", operator.map, "--coordinator", operator.url)
        self.assertIn("a's silent member 3", relaymesh(*publish, check=False).stderr)
        lab.fault("start", "a.3")
        eventually(lambda: relaymesh(*publish, check=False).returncode == 0, "the coordinator heard it")
