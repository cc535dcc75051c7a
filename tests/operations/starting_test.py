"""How roles start: checked first, under a signal, out of the map, and with only their part of it."""

import os
import re
import shutil
import signal
import socket
import struct
import subprocess
from contextlib import suppress
from pathlib import Path

from fixture import PROGRAM, Api, MeshTest, eventually, is_running, parallel_paths, relaymesh
from operator_tools import Operator, free_port, metric, reconfigure


class StartingTest(MeshTest):
    def setUp(self) -> None:
        self.lab = self.start(parallel_paths(3))
        self.operator = Operator(self.lab, self.folder())

    def file_of(self, name: str, file: str = "") -> Path:
        settings = Path(self.lab.nodes()[name]["settings"])
        return settings.parent / file if file else settings

    def renamed(self, name: str, other: str) -> Path:
        settings = self.file_of(name, "renamed.toml")
        settings.write_text(self.file_of(name).read_text().replace(f'"{name}"', f'"{other}"'))
        return settings

    def test_check_opens_every_file_that_a_start_needs(self) -> None:
        peers = 'peers = ["https://127.0.0.1:1"]\n'
        group = '[group]\nmember = 1\nlisten = "127.0.0.1:1"\netcd = ["https://127.0.0.1:1"]\n'
        for name, more in (("coordinator", 'key_file = "gone"'), ("coordinator", peers + 'peers_ca_file = "gone"'),
                           ("coordinator", peers + 'peers_certificate_file = "gone"\npeers_key_file = "gone"'),
                           ("a", group + 'etcd_ca_file = "gone"'),
                           ("a", group + 'etcd_certificate_file = "gone"\netcd_key_file = "gone"'),
                           ("a", group + 'etcd_user = "bank"\netcd_password_file = "gone"')):
            settings = self.file_of(name, "more.toml")
            settings.write_text(self.file_of(name).read_text().replace("\n[", f"\n{more}\n[", 1))
            with self.subTest(more):
                done = relaymesh("gateway" if name == "a" else name, settings, "--check", check=False)
                self.assertEqual(done.returncode, 1)
                self.assertIn("/gone", done.stderr)

    def test_a_caller_who_poses_as_a_node_with_a_wrong_token_is_in_the_audit_log(self) -> None:
        coordinator = self.lab.gateway("coordinator")
        answer = Api(coordinator.url, "a-wrong-token-for-nodes").request("GET", "/v1/advice/posing",
                                                                         headers={"Relaymesh-Keys": "none"})
        self.assertEqual(answer.status, 401)
        log = Path(self.lab.nodes()["coordinator"]["data_dir"], "audit.log")
        eventually(lambda: "/v1/advice/posing" in log.read_text(), "the refusal had its line")

    def test_check_names_what_is_wrong_and_disturbs_no_running_role(self) -> None:
        for role, name in (("gateway", "a"), ("relay", "r1"), ("coordinator", "coordinator")):
            self.assertIn("is sound", relaymesh(role, self.file_of(name), "--check").stdout)
        self.lab.gateway("a").send("b", "after the check", b"hello")

        def fault() -> str:
            done = relaymesh("relay", self.file_of("r1"), "--check", check=False)
            self.assertEqual(done.returncode, 1)
            return done.stderr

        self.assertIn("a is a site", relaymesh("relay", self.renamed("r1", "a"), "--check", check=False).stderr)
        self.file_of("r1", "key").unlink()
        key = relaymesh("key", "new", self.file_of("r1", "key")).stdout.strip()
        self.assertIn(key, fault())
        self.file_of("r1").write_text("lisen = 'x'\n" + self.file_of("r1").read_text())
        self.assertIn("`lisen` is not a setting", fault())

    def test_a_reload_during_start_up_does_not_kill_a_role(self) -> None:
        self.lab.fault("kill", "coordinator")
        pipe = self.file_of("coordinator", "slow.toml")
        os.mkfifo(pipe)
        with subprocess.Popen([PROGRAM, "coordinator", pipe], stderr=subprocess.PIPE, text=True) as role:
            with open(pipe, "w") as settings:
                role.send_signal(signal.SIGHUP)
                settings.write(self.file_of("coordinator").read_text())
            assert role.stderr
            self.assertTrue(any("coordinator_started" in line for line in role.stderr))
            role.terminate()
            role.communicate()
        self.assertEqual(role.returncode, 0)

    def test_a_gateway_from_a_backup_denies_no_session_that_only_a_later_map_has(self) -> None:
        data_dir, backup = Path(self.lab.nodes()["a"]["data_dir"]), self.folder() / "backup"
        self.lab.fault("kill", "a")
        shutil.copytree(data_dir, backup)
        self.lab.fault("start", "a")
        key = relaymesh("key", "new", self.folder() / "d.key").stdout.strip()
        self.operator.enrolments["d"] = {"id": "d", "address": f"127.0.0.1:{free_port()}", "public_keys": key}
        self.operator.network.nodes.append(("d", "site", "", "d", 1000))
        for relay in ("r1", "r2", "r3"):
            self.operator.network.connect("d", relay)
        self.operator.network.sessions.append(("d", "a", 1, 1))
        self.operator.publish()
        for name in ("coordinator", "a"):
            self.lab.fault("kill", name)
        shutil.rmtree(data_dir)
        backup.rename(data_dir)
        self.lab.fault("start", "a")
        gateway = self.lab.gateway("a")

        def knows_that_it_is_behind() -> bool:
            with suppress(OSError):
                is_behind = metric(gateway, "map_keys_version") == 2
                for target in ("/v1/inbox/d/1", "/v1/inbox"):
                    self.assertEqual(gateway.request("GET", target).status, 503)
                return is_behind
            return False

        eventually(knows_that_it_is_behind, "its relays showed it the later map")
        eventually(lambda: gateway.request("GET", "/v1/inbox/b/1").status == 204, "its one known peer had answered")
        (token := self.folder() / "token").write_text(gateway.token)
        done = relaymesh("receive", "--all", self.folder(), "--gateway", gateway.url, "--token-file", token,
                         check=False)
        self.assertEqual((done.returncode, "may lack sessions" in done.stderr), (1, True), done.stderr)
        self.lab.fault("start", "coordinator")
        eventually(lambda: gateway.request("GET", "/v1/sessions?peer=d").status == 200, "it had that map")
        self.assertEqual(gateway.request("GET", "/v1/inbox/e/1").status, 404)

    def test_a_gateway_from_a_backup_denies_no_batch_of_a_session_that_a_later_map_brought_back(self) -> None:
        a, b = self.lab.gateway("a"), self.lab.gateway("b")
        data_dir, backup = Path(self.lab.nodes()["a"]["data_dir"]), self.folder() / "backup"
        a.send("b", "first", b"1")
        b.send("a", "first", b"1")
        sessions, self.operator.network.sessions = self.operator.network.sessions, []
        self.operator.publish()
        self.lab.fault("kill", "a")
        shutil.copytree(data_dir, backup)
        self.lab.fault("start", "a")
        self.operator.network.sessions = sessions
        self.operator.publish()
        eventually(lambda: a.put("b", "second", b"2").status == 200, "the session was back")
        for name in ("coordinator", "a"):
            self.lab.fault("kill", name)
        shutil.rmtree(data_dir)
        backup.rename(data_dir)
        self.lab.fault("start", "a")

        def knows_that_it_is_behind() -> bool:
            with suppress(OSError):
                return metric(a, "map_keys_version") == 3
            return False

        eventually(knows_that_it_is_behind, "its relays showed it the later map")
        self.assertEqual(a.put("b", "second", b"2", wait=0).status, 503)
        self.assertEqual(a.request("GET", "/v1/inbox/b/collected").status, 503)
        self.assertNotIn("accepted_through", a.request("GET", "/v1/outbox/b").json())
        self.assertEqual(a.request("GET", "/v1/inbox/b/1").status, 200)
        self.lab.fault("start", "coordinator")
        eventually(lambda: a.put("b", "second", b"2").status == 200, "it had that map")
        self.assertEqual(a.send("b", "second", b"2")["seq"], 2)

    def test_a_node_that_stopped_out_of_the_map_starts_once_it_is_back(self) -> None:
        network, enrolment = self.operator.network, self.operator.enrolments.pop("r3")
        nodes, links = network.nodes, network.links
        network.nodes, network.links = ([row for row in rows if "r3" not in row[:2]] for rows in (nodes, links))
        self.operator.publish()
        self.lab.fault("kill", "r3")
        network.nodes, network.links, self.operator.enrolments["r3"] = nodes, links, enrolment
        self.operator.sign()
        relaymesh("map", "publish", self.operator.map, "--coordinator", self.operator.url)
        self.lab.fault("start", "r3")
        eventually(lambda: "r3" in self.lab.gateway("a").plan_relays("b") and self.is_linked("r3"), "r3 was in use")

    def test_a_node_moves_to_its_new_port_with_no_restart(self) -> None:
        self.operator.enrolments["r1"]["address"] = f"127.0.0.1:{free_port()}"
        self.operator.publish()
        host, port = self.operator.enrolments["r1"]["address"].split(":")
        with socket.socket(type=socket.SOCK_DGRAM) as probe, self.assertRaises(OSError):
            probe.bind((host, int(port)))
        self.lab.fault("kill", "a")
        self.lab.fault("start", "a")
        eventually(lambda: metric(self.lab.gateway("a"), "neighbours_up") == 3, "a reached r1 there")

    def test_a_bank_that_has_left_still_starts_and_reads_what_it_holds(self) -> None:
        self.lab.gateway("a").send("b", "uncollected", b"hello")
        network = self.operator.network
        network.nodes = [row for row in network.nodes if row[0] != "b"]
        network.links = [row for row in network.links if "b" not in row[:2]]
        network.sessions = []
        del self.operator.enrolments["b"]
        self.operator.publish()
        self.lab.fault("kill", "b")
        self.lab.fault("start", "b")
        self.assertEqual(self.lab.gateway("b").read("a", 1), b"hello")

    def is_linked(self, relay: str) -> bool:
        try:
            return metric(self.lab.gateway(relay), "neighbours_up") == 2
        except OSError:
            return False

    def test_a_relay_works_on_a_view_that_has_no_price_and_no_rate(self) -> None:
        price, rate = 0.0123456, 7.65432
        self.operator.network.links = [(*link[:2], price, *link[3:]) for link in self.operator.network.links]
        self.operator.network.sessions = [("a", "b", rate, 2)]
        self.operator.publish()
        self.lab.gateway("a").send("b", "under views", os.urandom(300_000))
        view = self.operator.folder / "r1.map"
        relaymesh("map", "view", self.operator.map, "r1", "-o", view)
        eventually(lambda: self.file_of("r1", "data/map").read_bytes() == view.read_bytes(), "r1 kept its view")
        for secret in (price, rate):
            self.assertIn(struct.pack("<d", secret), self.operator.map.read_bytes())
            self.assertNotIn(struct.pack("<d", secret), view.read_bytes())
        self.assertIn("only a node's view", relaymesh("map", "export", view, self.folder(), check=False).stderr)

    def test_a_coordinator_that_has_just_started_hears_the_nodes_before_it_takes_a_wire_version(self) -> None:
        words = ("--previous", self.operator.map, "--key", self.lab.dir / "operator.key", "-o", self.operator.map)
        relaymesh("map", "sign", self.operator.folder, *words, "--wire-version", 1000)
        reconfigure(self.lab, "coordinator", "", "")
        refused = relaymesh("map", "publish", self.operator.map, "--coordinator", self.operator.url, check=False)
        self.assertRegex(refused.stderr, "do not speak.*a, b")

    def test_a_coordinator_hears_the_nodes_before_it_takes_the_wire_version_of_its_map_file(self) -> None:
        words = ("--previous", self.operator.map, "--key", self.lab.dir / "operator.key")
        for name, wire in (("unspoken", 1000), ("spoken", 4)):
            relaymesh("map", "sign", self.operator.folder, *words, "-o", self.lab.dir / name, "--wire-version", wire)
        coordinator, log = self.lab.gateway("coordinator"), Path(self.lab.nodes()["coordinator"]["log"])
        reconfigure(self.lab, "coordinator", "../../map", "../../unspoken")
        eventually(lambda: "do not speak" in log.read_text() or metric(coordinator, "map_version") > 1, "it decided")
        self.assertEqual(metric(coordinator, "map_version"), 1)
        reconfigure(self.lab, "coordinator", "../../unspoken", "../../spoken")
        eventually(lambda: metric(self.lab.gateway("a"), "map_version") == 2, "it took a map that all can read")

    def test_status_says_while_no_coordinator_answers(self) -> None:
        a = self.lab.gateway("a")

        def warns() -> bool:
            return "no coordinator answers" in str(a.request("GET", "/v1/sessions").json()["problems"])

        self.lab.fault("kill", "coordinator")
        eventually(warns, "it warned")
        self.lab.fault("start", "coordinator")
        eventually(lambda: not warns(), "the warning had gone")

    def test_an_unusable_node_token_fails_the_coordinators_reload(self) -> None:
        token = self.file_of("coordinator", "node.token")
        token.write_text("n" * 24)
        reconfigure(self.lab, "coordinator", "", 'node_token_file = "node.token"\n')
        token.write_text("two words")
        os.kill(self.lab.nodes()["coordinator"]["pid"], signal.SIGHUP)
        eventually(lambda: metric(self.lab.gateway("coordinator"), "credentials_reload_failed") == 1, "it said so")

    def test_the_node_token_never_becomes_the_operators_and_its_withdrawal_ends_polls(self) -> None:
        coordinator = Api(self.operator.url, "o" * 24)
        nodes, own = (self.file_of("coordinator", name) for name in ("node.token", "own.token"))
        nodes.write_text("n" * 24)
        own.write_text(coordinator.token)
        settings = self.file_of("coordinator")
        settings.write_text(settings.read_text().replace("[api]\n", '[api]\ntoken_file = "own.token"\n'))
        reconfigure(self.lab, "coordinator", "", 'node_token_file = "node.token"\n')
        reconfigure(self.lab, "r1", "[coordinator]\n", f'[coordinator]\ntoken = "{"n" * 24}"\n')
        eventually(lambda: metric(self.lab.gateway("r1"), "coordinator_reachable") == 1, "r1 was answered")
        log = Path(self.lab.nodes()["coordinator"]["log"])

        own.write_text("n" * 24)
        os.kill(self.lab.nodes()["coordinator"]["pid"], signal.SIGHUP)
        eventually(lambda: "must differ" in log.read_text(), "it refused")
        self.assertEqual(Api(coordinator.url, "n" * 24).request("GET", "/v1/overview").status, 401)
        self.assertEqual(coordinator.request("GET", "/v1/overview").status, 200)

        own.write_text(coordinator.token)
        nodes.write_text("m" * 24)
        os.kill(self.lab.nodes()["coordinator"]["pid"], signal.SIGHUP)
        eventually(lambda: "credentials_reloaded" in log.read_text(), "it reloaded")
        self.operator.sign()
        relaymesh("map", "publish", self.operator.map, "--coordinator", self.operator.url, "--token-file", own)
        eventually(lambda: metric(self.lab.gateway("r1"), "coordinator_reachable") == 0, "r1 was turned away")
        self.assertEqual(metric(self.lab.gateway("r1"), "map_version"), 1)

    def test_nodes_go_on_and_log_it_when_a_thiefs_map_that_added_a_bank_is_undone(self) -> None:
        self.undo_a_thiefs_map()

    def test_nodes_go_on_when_a_thiefs_map_is_undone_and_another_bank_gets_the_added_place(self) -> None:
        self.undo_a_thiefs_map(newcomer="d")

    def add_bank(self, operator: Operator, name: str) -> None:
        operator.network.nodes.append((name, "site", "", name, 100_000))
        for relay in ("r1", "r2", "r3"):
            operator.network.connect(name, relay)
        operator.network.sessions += [("a", name, 1, 1), (name, "a", 1, 1)]
        operator.enrolments[name] = {"id": name, "address": f"127.0.0.1:{free_port()}",
                                     "public_keys": relaymesh("key", "new", operator.folder / name).stdout.strip()}

    def undo_a_thiefs_map(self, newcomer: str = "") -> None:
        nodes, operator = self.lab.nodes(), self.operator
        operator.publish()  # It names the mesh.
        processes = {}
        for name in nodes.keys() - {"coordinator"}:
            self.lab.fault("kill", name)
            eventually(lambda: not is_running(nodes[name]["pid"]), "it ended")
            words = [PROGRAM, "gateway" if name in "ab" else "relay", self.file_of(name)]
            processes[name] = self.enterContext(subprocess.Popen(list(map(str, words)), stderr=subprocess.DEVNULL))
            self.addCleanup(processes[name].kill)

        def have_taken(signer: str) -> bool:
            self.assertEqual({process.poll() for process in processes.values()}, {None})
            line = re.compile(f'"take_map".*"through":3.*{signer.strip()}')
            return all(line.search(self.file_of(name, "data/audit.log").read_text()) for name in "ab")

        keys, thief = self.lab.dir / "operator.pub", Operator(self.lab, self.folder())
        for relay in ("r1", "r2", "r3"):
            eventually(lambda: self.is_linked(relay), "it was linked")
        self.add_bank(thief, "c")
        thief.publish()
        eventually(lambda: have_taken(keys.read_text()), "they logged the thief's map")

        new_key = relaymesh("key", "new", operator.folder / "new").stdout
        if newcomer:
            self.add_bank(operator, newcomer)
        operator.sign(operator.folder / "new")
        keys.write_text(new_key)
        for process in processes.values():
            process.send_signal(signal.SIGHUP)
        relaymesh("map", "publish", operator.map, "--coordinator", operator.url)
        eventually(lambda: have_taken(new_key), "they logged the operator's map")
        eventually(lambda: self.lab.gateway("a").put("b", "after", b"1").status == 200, "a batch got its receipt")
        self.assertTrue(have_taken(new_key))
        self.assertRegex(self.file_of("a", "data/audit.log").read_text(), '"start".*"map_version":3')

    def test_a_new_wire_version_waits_for_every_node(self) -> None:
        words = ("--previous", self.operator.map, "--key", self.lab.dir / "operator.key", "-o", self.operator.map)
        relaymesh("map", "sign", self.operator.folder, *words, "--wire-version", 1000)
        refused = relaymesh("map", "publish", self.operator.map, "--coordinator", self.operator.url, check=False)
        self.assertRegex(refused.stderr, "do not speak.*a, b")
