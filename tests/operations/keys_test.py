"""Commands that change one key file at once, and a rotation that a node misses."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from fixture import PROGRAM, MeshTest, eventually, is_running, parallel_paths, relaymesh
from operator_tools import Operator, metric


class KeysTest(MeshTest):
    def test_every_key_that_was_printed_is_kept_and_no_forgotten_one(self) -> None:
        folder = self.folder()
        file, link = folder / "keys" / "node.key", folder / "link.key"
        with ThreadPoolExecutor(16) as pool:
            first = list(pool.map(lambda _: relaymesh("key", "new", file).stdout.strip(), range(16)))
            self.assertCountEqual(relaymesh("key", "show", file).stdout.split(), first)

            link.symlink_to(file)
            commands = [words for key in first[1:] for words in (("new", link), ("forget", file, key))]
            later = "".join(pool.map(lambda words: relaymesh("key", *words).stdout, commands)).split()
        self.assertCountEqual(relaymesh("key", "show", file).stdout.split(), [first[0], *later])

    def test_a_gateway_that_missed_the_end_of_its_rotation_needs_no_coordinator(self) -> None:
        lab = self.start(parallel_paths(2))
        operator, node, sender = Operator(lab, self.folder()), lab.nodes()["a"], lab.gateway("a")
        new = relaymesh("key", "new", Path(node["settings"]).with_name("key")).stdout.strip()
        operator.enrolments["a"]["public_keys"] += f" {new}"
        operator.publish()
        sender.send("b", "before", b"1")
        lab.fault("kill", "a")
        eventually(lambda: not is_running(node["pid"]), "the gateway ends")
        operator.enrolments["a"]["public_keys"] = new
        operator.sign()
        relaymesh("map", "publish", operator.map, "--coordinator", operator.url)
        eventually(lambda: all(metric(lab.gateway(name), "map_version") == 3 for name in ("r1", "r2")), "it spread")
        lab.fault("kill", "coordinator")
        gateway = self.enterContext(subprocess.Popen([PROGRAM, "gateway", node["settings"]], stderr=subprocess.DEVNULL))
        self.addCleanup(gateway.kill)

        def delivers() -> bool:
            with suppress(ConnectionError):
                return sender.put("b", "after", b"2", wait=1).status == 200
            return False

        eventually(delivers, "it delivered")
        self.assertIsNone(gateway.poll())
