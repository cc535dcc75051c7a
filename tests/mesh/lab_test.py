"""The lab itself: its processes, its faults, its emulation, and that its verdict can be a failure."""

import json
import os
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fixture import PATIENCE_S, PROGRAM, Lab, MeshTest, eventually, is_running, parallel_paths, relaymesh

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]


def pids_of(lab: Lab) -> list[int]:
    return [node["pid"] for node in lab.nodes().values()]


def has_started(lab: Lab) -> bool:
    return (lab.dir / "lab.json").exists() and len(lab.nodes()) > 1


def free_ports(count: int, addresses: list[str]) -> int:
    """The first of some consecutive ports, below those that the kernel hands out."""
    for first in range(10_000 + os.getpid() % 500 * count, 30_000, count):
        try:
            for address in addresses:
                for port in range(first, first + count):
                    socket.create_server((address, port)).close()
            return first
        except OSError:
            continue
    raise AssertionError("no ports are free")


class ProcessTest(MeshTest):
    def begin(self, *words: object) -> "subprocess.Popen[str]":
        command = [PROGRAM, "lab", *map(str, words)]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self.enterContext(process)
        self.addCleanup(process.kill)
        return process

    def test_lab_json_follows_each_process(self) -> None:
        lab = self.start(parallel_paths(3))
        first = lab.nodes()["a"]
        lab.fault("wipe", "a")
        self.assertFalse(is_running(first["pid"]) or lab.nodes()["a"]["running"] or Path(first["data_dir"]).exists())
        lab.fault("start", "a")
        self.assertEqual(lab.gateway("a").request("GET", "/healthz").status, 200)

        os.kill(lab.nodes()["r1"]["pid"], signal.SIGKILL)
        eventually(lambda: not lab.nodes()["r1"]["running"], "the lab saw the relay end")
        lab.fault("start", "r1")
        lab.fault("pause", "r2")
        pids = pids_of(lab)
        self.assertTrue(all(map(is_running, pids)))
        lab.down()
        self.assertFalse(any(map(is_running, pids)))
        self.assertIn("is down", relaymesh("lab", "fault", "--dir", lab.dir, "kill", "r1", check=False).stderr)

    def test_a_command_runs_as_a_lone_bank_or_as_a_group(self) -> None:
        for options in ((), ("--members", 3)):
            with self.subTest(options):
                lab, files = self.start(parallel_paths(3), *options), self.folder()
                (files / "[pay]").write_text("1")
                as_bank = ("lab", "as", "--dir", lab.dir)
                receipt = relaymesh(*as_bank, "a", "send", "b", files / "[pay]", "--json").stdout
                self.assertEqual(json.loads(receipt)["id"], "[pay]")
                saved = relaymesh(*as_bank, "b", "receive", "a", files / "in").stdout.strip()
                self.assertEqual(Path(saved).read_text(), "1")
                self.assertIn("has no bank 'r1'", relaymesh(*as_bank, "r1", "status", check=False).stderr)

    def test_an_interrupted_run_leaves_no_process(self) -> None:
        workload = parallel_paths(2)
        workload.trace = [(3_600_000, "a", "b", 1)]
        for number in (signal.SIGINT, signal.SIGKILL):
            with self.subTest(number.name):
                lab = Lab(self.folder())
                run = self.begin("run", workload.write(self.folder()), "--dir", lab.dir)
                eventually(lambda: has_started(lab), "the nodes started")
                run.send_signal(number)
                self.assertNotEqual(run.wait(), 0)
                eventually(lambda: not any(map(is_running, pids_of(lab))), "every node ended")

    def test_an_interrupted_start_leaves_no_process(self) -> None:
        lab, hosts = Lab(self.folder()), ["127.0.0.1", "127.0.0.2"]
        # It is never ready, since the other host never comes.
        options = ("--hosts", ",".join(hosts), "--key-seed", "test", "--first-port", free_ports(4, hosts))
        up = self.begin("up", parallel_paths(2).write(self.folder()), "--dir", lab.dir, *options)
        eventually(lambda: has_started(lab), "the nodes started")
        up.kill()
        eventually(lambda: not any(map(is_running, pids_of(lab))), "every node ended")

    def play_on_hosts(self, processes: int, first_port: int, *options: object) -> None:
        workload, folder = parallel_paths(3), self.folder()
        workload.trace = [(at_ms, *pair, 300_000) for at_ms in range(0, 1000, 100) for pair in ("ab", "ba")]
        workload.faults = [(0, "misbehave", "thinnest-cut:a>b", "flip"), (400, "behave", "thinnest-cut:a>b", "")]
        workload.faults += [(500, "cut", "r1", "")]
        files = workload.write(folder / "workload")
        shared = ["--hosts", ",".join(HOSTS), "--key-seed", "test", "--first-port", first_port, *options]
        # Hosts cannot wait for each other, so the start leaves them as long to get ready as any other wait would.
        shared += ["--start-at", time.time() + PATIENCE_S, "--patience", 5]
        records = [folder / f"record{host}" for host in range(3)]
        runs = [
            self.begin("run", files, "--dir", folder / f"run{host}", "--host", host, "--record", record, *shared)
            for host, record in enumerate(records)
        ]
        for run in runs:
            complaints = run.communicate()[1]
            self.assertEqual(run.returncode, 0, complaints)
        relaymesh("lab", "merge", files, *records, "--report", folder / "report.json")
        report = json.loads((folder / "report.json").read_text())
        self.assertEqual((report["batches"]["acknowledged"], len(report["hosts"])), (20, 3))
        self.assertEqual(report["processes"], processes)
        for record in records:
            self.assertIn('"flip"', record.read_text(), "every host knows whom the attacker takes")
        self.assertEqual((report["responses"]["cut"]["faults"], report["responses"]["flip"]["faults"]), (1, 1))
        self.assertAlmostEqual(report["kernel"]["meters_over_kernel"], 1, delta=0.02)
        self.assertIn("host 2 has 0 records", relaymesh("lab", "merge", files, *records[:2], check=False).stderr)

    def test_hosts_play_their_shares_and_their_records_merge(self) -> None:
        """With lone gateways, and with each bank's members on several hosts. The two share the wait for the start."""
        first_port = free_ports(32, HOSTS)
        with ThreadPoolExecutor() as pool:
            lone = pool.submit(self.play_on_hosts, 5, first_port)
            self.play_on_hosts(9, first_port + 16, "--members", 3)
            lone.result()

    def test_a_batch_from_nowhere_fails_the_run(self) -> None:
        workload, lab = parallel_paths(3), Lab(self.folder())
        workload.trace = [(0, "a", "b", 1000), (4000, "a", "b", 1000)]
        options = ("--dir", lab.dir, "--report", lab.dir / "report.json", "--patience", 2)
        run = self.begin("run", workload.write(self.folder()), *options)
        assert run.stderr is not None
        next(line for line in run.stderr if "mesh_ready" in line)
        lab.gateway("a").send("b", "batch-1", b"not what the trace says")
        self.assertNotEqual(run.wait(), 0)
        self.assertEqual(json.loads((lab.dir / "report.json").read_text())["violations"]["wrong_bytes"], 1)


class FaultTest(MeshTest):
    def test_links_are_as_slow_as_the_map_says(self) -> None:
        sender = self.start(parallel_paths(3, mbps=16, latency_ms=50)).gateway("a")
        for name, size, least_s in (("short", 1, 0.2), ("long", 4_000_000, 1.2)):
            began = time.monotonic()
            sender.send("b", name, os.urandom(size))
            self.assertGreater(time.monotonic() - began, least_s)

    def test_a_mesh_is_not_ready_while_a_slow_link_is_taken_for_down(self) -> None:
        workload = parallel_paths(3)
        workload.links = [(*link[:4], 400 if "r3" in link else 1) for link in workload.links]
        self.assertEqual(self.start(workload).gateway("a").status()["failing_links"], [])

    def test_a_link_may_differ_from_the_map(self) -> None:
        folder = parallel_paths(1, z=0).write(self.folder())
        lab = Lab(folder / "run")
        (folder / "real_links.csv").write_text("from,to,latency_ms\nr1,r1,300\n")
        refusal = relaymesh("lab", "up", folder, "--dir", lab.dir, check=False).stderr
        self.assertRegex(refusal, 'real_links.csv.*2.*no link from "r1" to "r1"')

        (folder / "real_links.csv").write_text("from,to,latency_ms,capacity_mbps\nr1,b,300,\na,,,8\n")
        relaymesh("lab", "up", folder, "--dir", lab.dir)
        self.addCleanup(lab.down)
        for name, size, least_s in (("short", 1, 0.3), ("long", 1_000_000, 1.3)):
            began = time.monotonic()
            lab.gateway("a").send("b", name, os.urandom(size))
            self.assertGreater(time.monotonic() - began, least_s)

    def test_a_cut_lets_nothing_through_until_it_heals(self) -> None:
        lab = self.start(parallel_paths(1, z=0))
        lab.fault("cut", "r1>b")
        self.assertEqual(lab.gateway("a").put("b", "held", b"held", wait=0.3).status, 202)
        own_disk = {"Cache-Control": "max-stale"}
        self.assertEqual(lab.gateway("b").request("GET", "/v1/inbox/a/1?wait=0", headers=own_disk).status, 204)
        lab.fault("heal", "r1>b")
        self.assertEqual(lab.gateway("b").read("a", 1), b"held")

    def test_the_thinnest_cut_follows_the_plan(self) -> None:
        lab = self.start(parallel_paths(4))
        sender = lab.gateway("a")
        self.assertEqual(lab.fault("kill", "thinnest-cut:a>b"), ["r1"])

        def dead() -> list[str]:
            sender.send("b", os.urandom(8).hex(), os.urandom(100_000))
            return [name for name, node in lab.nodes().items() if not node["running"]]

        eventually(lambda: dead() == ["r2"], "the fault moved on")
        lab.fault("start", "thinnest-cut:a>b")
        self.assertEqual(dead(), [])


class VerdictTest(MeshTest):
    def test_a_batch_with_no_receipt_fails_the_run(self) -> None:
        workload = parallel_paths(3)
        workload.trace, workload.faults = [(500, "a", "b", 1000)], [(0, "kill", "b", "")]
        report = self.replay(workload, "--patience", 3, passes=False)
        self.assertEqual(report["batches"]["unacknowledged"], 1)

    def test_refusing_an_infeasible_session_passes(self) -> None:
        workload = parallel_paths(1)
        workload.trace = [(0, "a", "b", 1000), (1, "a", "b", 1000)]
        report = self.replay(workload, "--patience", 1)
        self.assertEqual((report["batches"]["refused"], report["payload_bytes"]), (2, 0))
        self.assertIn("promises 1 to 3, since no batch was delivered", report["skipped"])

    def test_the_meters_wait_for_the_slowest_surplus(self) -> None:
        workload = parallel_paths(2)
        workload.links = [(*link[:4], 600 if "r2" in link else 1) for link in workload.links]
        workload.trace = [(0, "a", "b", 2_000_000)]
        report = self.replay(workload, "--mtu", 65535)
        self.assertGreater(report["dollars"]["billed"], report["dollars"]["optimum"])
        self.assertGreater(report["dollars"]["on_the_wire"], 1.02 * report["dollars"]["billed"])

    def test_symbols_that_never_arrive_are_thin_unless_the_lab_killed_the_relay_that_held_them(self) -> None:
        workload = parallel_paths(3)
        # The second only keeps the run going past the kill, so it must not wait for the narrow link.
        workload.trace = [(0, "a", "b", 2_000_000), (4500, "b", "a", 1)]
        for relay, passes in (("r1", False), ("r3", True)):
            with self.subTest(relay):
                workload.faults = [(4000, "kill", relay, "")]
                folder = workload.write(self.folder())
                (folder / "real_links.csv").write_text("from,to,capacity_mbps,latency_ms\nr3,b,1,200\n")
                done = relaymesh("lab", "run", folder, "--dir", folder / "run", "--no-replanning", check=passes)
                if not passes:
                    self.assertIn("with a thin surplus", done.stderr)
                    self.assertRegex(done.stdout, "Those for r3>b were ready at")

    def test_bad_input_is_named_before_anything_starts(self) -> None:
        workload, folder = parallel_paths(2), self.folder()
        workload.faults = [(0, "kill", "r1", ""), (1, "kill", "r9", "")]
        done = relaymesh("lab", "run", workload.write(folder), "--dir", folder / "run", check=False)
        self.assertRegex(done.stderr, r'faults.csv.*3.*unknown target "r9"')
        self.assertFalse((folder / "run").exists())

    def test_a_folder_in_use_or_with_other_files_is_left_alone(self) -> None:
        network, other = parallel_paths(2).write(self.folder()), self.folder()
        (other / "nodes").mkdir()
        for folder, cause in ((self.start(parallel_paths(2)).dir, "is running"), (other, "not made by a lab")):
            self.assertIn(cause, relaymesh("lab", "up", network, "--dir", folder, check=False).stderr)
