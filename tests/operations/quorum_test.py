"""docs/quorum.md on a running mesh."""

import shutil
import subprocess

from fixture import PROGRAM, MeshTest, eventually, is_running, parallel_paths, relaymesh
from operator_tools import Operator, Traffic, export_bundle, metric, reconfigure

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

    def countersign(self, name: str) -> Done:
        return relaymesh("map", "countersign", self.draft, "--key", self.desk / name, "--yes", check=False)

    def sign(self, names: str, *words: object) -> None:
        self.draft.unlink(missing_ok=True)
        self.operator.network.write(self.operator.folder)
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
