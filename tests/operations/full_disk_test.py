"""What a role keeps of its maps and keys while another program holds its disk full."""

import json
import os
import shutil
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from fixture import PROGRAM, MeshTest, eventually, is_running, parallel_paths, relaymesh
from known_bug import known_bug
from operator_tools import Operator, metric, reconfigure

UNSHARE = ["unshare", "--mount", "--map-root-user"]
SPARES = (".spare.1", ".spare.2")
WRITES_WITHOUT_PAUSE = """
import contextlib, sys
file = open(sys.argv[1], "ab", buffering=0)
while True:
    with contextlib.suppress(OSError):
        file.write(bytes(4096))
"""


class OwnDisk(MeshTest):
    unshare = UNSHARE
    mount = "mount -t tmpfs -o size=170m none"

    def start_on_its_own_disk(self, name: str, role: str, first: str = "true") -> None:
        """`first` is a command to run on that disk."""
        if subprocess.run([*self.unshare, "true"], capture_output=True).returncode != 0:
            self.skipTest("it needs a mount namespace")
        self.lab = self.start(parallel_paths(3))
        self.operator = Operator(self.lab, self.folder())
        node = self.lab.nodes()[name]
        self.lab.fault("kill", name)
        eventually(lambda: not is_running(node["pid"]), "it ended")
        on_its_own_disk = f'cd "$0" && {self.mount} "$0" && cp -a . "$0" && cd "$0"'
        self.gateway = self.enterContext(subprocess.Popen(
            [*self.unshare, "sh", "-c", f'{on_its_own_disk} && {first} && exec "$@"', node["data_dir"], PROGRAM,
             role, node["settings"]], stderr=subprocess.DEVNULL))
        self.addCleanup(self.gateway.kill)
        self.disk = Path(f"/proc/{self.gateway.pid}/root{node['data_dir']}")

        def answers() -> bool:
            with suppress(OSError):
                return self.lab.gateway(name).request("GET", "/healthz").status == 200
            return False

        eventually(answers, "it answered")


class CoordinatorTest(OwnDisk):
    def test_a_coordinator_keeps_its_new_audit_key_once_there_is_room(self) -> None:
        self.start_on_its_own_disk("coordinator", "coordinator", "rm -f audit.* && ! cat /dev/zero > filler")
        (self.disk / "filler").unlink()
        log = self.disk / "audit.log"
        eventually(lambda: log.exists() and "take_map" in log.read_text(), "it signed a line")
        self.assertIn(relaymesh("key", "show", self.disk / "audit.key").stdout.strip(), log.read_text())

    def test_a_publish_just_as_there_is_room_gets_a_signed_line(self) -> None:
        self.start_on_its_own_disk("coordinator", "coordinator", "rm -f audit.* && ! cat /dev/zero > filler")
        (self.disk / "filler").unlink()
        self.operator.publish()
        log, unsigned = self.disk / "audit.log", self.disk / "audit.log.unsigned"

        def has_it(file: Path) -> bool:
            return file.exists() and '"action":"publish"' in file.read_text()

        eventually(lambda: has_it(log) or has_it(unsigned), "it was logged")
        self.assertTrue(has_it(log), "the publish has no signed line")


class FullBtrfsTest(OwnDisk):
    unshare = ["unshare", "--mount"]

    def setUp(self) -> None:
        folder = self.folder()
        image = folder / "image"
        with open(image, "wb") as file:
            file.truncate(320 << 20)
        self.mount = f"mount -o loop {image}"
        if not shutil.which("mkfs.btrfs") or subprocess.run(
                [*self.unshare, "sh", "-c", f"mkfs.btrfs {image} && {self.mount} {folder}"],
                capture_output=True).returncode != 0:
            self.skipTest("it needs btrfs-progs, and the right to mount a loop device")
        self.start_on_its_own_disk("r1", "relay")
        self.publish()

    def fill(self) -> None:
        for size in (1 << 20, 1 << 20, 4096, 4096):
            with suppress(OSError), open(self.disk / "filler", "ab", buffering=0) as filler:
                while filler.write(os.urandom(size)):
                    pass
            subprocess.run(["sync", "--file-system", self.disk], check=True)

    def publish(self) -> None:
        before = (self.disk / "map").read_bytes()
        self.operator.publish()
        eventually(lambda: before != (self.disk / "map").read_bytes() == (self.disk / "map.copy").read_bytes(),
                   "the map was kept")

    def test_each_map_is_kept(self) -> None:
        for _ in range(4):
            self.fill()
            self.publish()

    @known_bug("lost their room")
    def test_each_map_is_kept_beside_a_writer_that_never_pauses(self) -> None:
        """The writer must win one race for the room, and each map starts another. It usually wins within three."""
        self.fill()
        writer = self.enterContext(subprocess.Popen(
            [sys.executable, "-c", WRITES_WITHOUT_PAUSE, self.disk / "filler"]))
        self.addCleanup(writer.kill)

        def has_room(spare: str) -> bool:
            with suppress(FileNotFoundError):
                return (self.disk / spare).stat().st_blocks > 0
            return False

        for _ in range(200):
            before = (self.disk / "map").read_bytes()
            self.operator.publish()
            eventually(lambda: (self.disk / "map").read_bytes() != before or not any(map(has_room, SPARES)),
                       "the map was kept, or there was no room for it")
            self.assertTrue((self.disk / "map").read_bytes() != before, "the spares have lost their room")


class FullDiskTest(OwnDisk):
    def setUp(self) -> None:
        self.start_on_its_own_disk("a", "gateway")
        self.publish()

    def fill(self) -> None:
        with suppress(OSError), open(self.disk / "filler", "ab", buffering=0) as filler:
            while filler.write(bytes(1 << 20)):
                pass

    def publish(self) -> None:
        before = (self.disk / "map").read_bytes()
        self.operator.publish()
        eventually(lambda: (self.disk / "map").read_bytes() != before, "the map was kept")

    def test_a_kill_loses_no_map(self) -> None:
        for _ in range(4):
            self.fill()
            self.publish()
        kept = (self.disk / "map").read_bytes()
        self.gateway.kill()
        self.gateway.wait()
        for name in self.lab.nodes().keys() - {"a"}:
            self.lab.fault("kill", name)
        Path(self.lab.nodes()["a"]["data_dir"], "map").write_bytes(kept)
        reconfigure(self.lab, "a", "", "")
        self.assertEqual(metric(self.lab.gateway("a"), "map_keys_version"), 6)

    def test_the_audit_log_gets_each_map_once_there_is_room(self) -> None:
        def loses_lines() -> bool:
            self.fill()
            self.lab.gateway("a").request("GET", "/v1/inbox/nobody/1")
            return metric(self.lab.gateway("a"), "audit_lost_lines_total") > 20

        def logged() -> list[int]:
            lines = map(json.loads, (self.disk / "audit.log").read_bytes().split(b"\n")[:-1])
            return [line["through"] for line in lines if line["action"] == "take_map"]

        for _ in range(2):
            eventually(loses_lines, "the log's last block was full")
            self.operator.publish()
        lost = metric(self.lab.gateway("a"), "audit_lost_lines_total")
        eventually(lambda: loses_lines() and metric(self.lab.gateway("a"), "audit_lost_lines_total") > lost + 20,
                   "later writes failed")
        (self.disk / "filler").unlink()
        eventually(lambda: 4 in logged(), "the log had the last map")
        self.assertEqual(logged(), [1, 2, 3, 4])
