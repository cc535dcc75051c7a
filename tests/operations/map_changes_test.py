"""Each change that docs/operators/operating.md lists, made under load with no restart."""

import json
import os
from functools import partial
from pathlib import Path

from fixture import PROGRAM, Api, MeshTest, eventually, parallel_paths, relaymesh
from operator_tools import Operator, Traffic, free_port, metric, serving


def has_caught_up(gateway: Api, peer: str) -> bool:
    return not gateway.session(peer)["catching_up"]


class MapChangesTest(MeshTest):
    def setUp(self) -> None:
        self.lab = self.start(parallel_paths(4))
        self.operator = Operator(self.lab, self.folder())
        self.sender = self.lab.gateway("a")
        pids = {name: node["pid"] for name, node in self.lab.nodes().items()}
        self.addCleanup(lambda: self.assertEqual({name: node["pid"] for name, node in self.lab.nodes().items()}, pids))

    def await_relays(self, *relays: str) -> None:
        eventually(lambda: self.sender.plan_relays("b") == list(relays), f"the plan used {relays}")

    def enrol(self, name: str, kind: str) -> tuple[Path, int]:
        """Adds a node to the operator's files. Returns its settings and the port of its API."""
        folder, port = self.folder(), free_port()
        key = relaymesh("key", "new", folder / "key").stdout.strip()
        self.operator.network.nodes.append((name, kind, name, "x", 1000))
        self.operator.enrolments[name] = {"id": name, "address": f"127.0.0.1:{free_port()}", "public_keys": key}
        (folder / "settings.toml").write_text(
            f"name = '{name}'\ndata_dir = 'data'\nkey_file = 'key'\noperator_key_file = '{self.lab.dir}/operator.pub'\n"
            f"[api]\nlisten = '127.0.0.1:{port}'\ntoken = 'secret'\n[coordinator]\nurl = '{self.operator.url}'\n"
        )
        return folder / "settings.toml", port

    def test_prices_draining_and_revoking_move_the_plan(self) -> None:
        network, enrolments = self.operator.network, self.operator.enrolments
        with Traffic(self.lab, "a", "b") as traffic:
            self.await_relays("r1", "r2", "r3", "r4")
            network.links = [link for link in network.links if link[:2] != ["r1", "b"]] + [("r1", "b", 1, 1000, 1)]
            self.assertIn("link r1>b: price_per_gb 0.0101 -> 1", self.operator.publish())
            self.await_relays("r2", "r3", "r4")

            enrolments["r2"]["state"] = "draining"
            self.operator.publish()
            self.await_relays("r3", "r4")
            traffic.await_more()

            enrolments["r3"]["state"] = "revoked"
            self.operator.publish()
            self.await_relays("r1", "r4")
            eventually(lambda: metric(self.lab.gateway("r3"), "neighbours_up") == 0, "the revoked relay was cut off")
            traffic.await_more()

        enrolments["r2"]["state"] = "revoked"
        enrolments["r4"]["state"] = "draining"
        self.assertIn("a>b cannot do without r4", self.operator.publish())
        enrolments["r4"]["state"] = "revoked"
        refused = self.operator.sign(check=False)
        self.assertEqual(refused.returncode, 1)
        self.assertIn("a>b at z=1 is limited by the cut r1", refused.stdout)

    def test_keys_rotate_and_old_receipts_still_verify(self) -> None:
        with Traffic(self.lab, "a", "b") as traffic:
            traffic.await_more()
            key_files = {name: Path(self.lab.nodes()[name]["settings"]).with_name("key") for name in ("a", "b", "r1")}
            old = {name: self.operator.enrolments[name]["public_keys"] for name in key_files}
            new = {name: relaymesh("key", "new", path).stdout.strip() for name, path in key_files.items()}
            for listing in ("{old} {new}", "{new}"):
                for name in key_files:
                    self.operator.enrolments[name]["public_keys"] = listing.format(old=old[name], new=new[name])
                self.operator.publish()
                traffic.await_more()
            for name, path in key_files.items():
                relaymesh("key", "forget", path, old[name])

            operator_key = relaymesh("key", "new", self.lab.dir / "operator.key").stdout
            with open(self.lab.dir / "operator.pub", "a") as file:
                file.write(operator_key)
            self.operator.publish()
            traffic.await_more()
            self.await_relays("r1", "r2", "r3", "r4")

        for receipt in (traffic.receipts[0], traffic.receipts[-1]):
            path = self.operator.folder / "receipt.json"
            path.write_text(json.dumps(receipt))
            trust = ("--map", self.operator.map, "--operator-key", self.lab.dir / "operator.pub")
            relaymesh("receipt", "verify", path, *trust)

    def test_fetching_replaces_neither_a_newer_map_nor_another_file(self) -> None:
        self.operator.sign()
        fetch = ("map", "fetch", "--coordinator", self.operator.url, "--operator-key", self.lab.dir / "operator.pub")
        for path in (self.operator.map, self.lab.dir / "operator.key"):
            before = path.read_bytes()
            self.assertEqual(relaymesh(*fetch, "-o", path, check=False).returncode, 1)
            self.assertEqual(path.read_bytes(), before)

    def test_a_relay_and_a_bank_join(self) -> None:
        network = self.operator.network
        relay_settings, relay_port = self.enrol("r5", "relay")
        bank_settings, bank_port = self.enrol("c", "site")
        for ends in (("a", "r5"), ("b", "r5"), ("c", "r5"), ("c", "r1")):
            network.connect(*ends)
        network.sessions += [("a", "c", 1, 1), ("c", "a", 1, 1)]
        with Traffic(self.lab, "a", "b") as traffic:
            self.operator.publish()
            self.enterContext(serving(PROGRAM, "relay", relay_settings, port=relay_port))
            newcomer = Api(self.enterContext(serving(PROGRAM, "gateway", bank_settings, port=bank_port)).url, "secret")
            self.await_relays("r1", "r2", "r3", "r4", "r5")
            traffic.await_more()
        batch = os.urandom(300_000)
        eventually(lambda: self.sender.session("c")["state"] == "protected", "the new session was protected")
        # Until then the API's answer is 503.
        for gateway, peer in ((self.sender, "c"), (newcomer, "a")):
            eventually(partial(has_caught_up, gateway, peer), "the banks compared their chains")
        self.assertEqual(newcomer.read("a", self.sender.send("c", "welcome", batch)["seq"]), batch)
        self.assertEqual(self.sender.read("c", newcomer.send("a", "thanks", batch)["seq"]), batch)
