"""docs/operators/coordinator.md: SIGTERM stops the coordinator, and its restart is an outage until it has."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from fixture import ROOT, relaymesh
from nodes import Node
from plain_mesh import CaseTest, write_table
from waiting import awaited, within


def new_public_key() -> str:
    return Ed25519PrivateKey.generate().public_key().public_bytes(Encoding.Raw, PublicFormat.Raw).hex()


def processor_seconds(node: Node) -> float:
    """It must not have been waited for."""
    assert node.process is not None
    fields = Path(f"/proc/{node.process.pid}/stat").read_text().rpartition(") ")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class BigMapTest(CaseTest):
    def test_the_coordinator_of_a_big_map_stops_soon_after_sigterm(self) -> None:
        """It has begun to find each session's slack. Processor time is counted, so a busy machine changes nothing."""
        self.use_two_processors()
        folder = self.folder()
        network = folder / "network"
        subprocess.run([sys.executable, ROOT / "bench/planner/shapes.py", "mesh", network, "--relays", "6000",
                        "--banks", "90", "--mbps", "20000"], check=True, stdout=subprocess.DEVNULL)
        names = [line.split(",")[0] for line in (network / "nodes.csv").read_text().splitlines()[1:]]
        write_table(network / "enrolments.csv", "id,address,public_keys",
                    [(name, f"127.0.0.1:{30_000 + place}", new_public_key()) for place, name in enumerate(names)])
        (folder / "operator.pub").write_text(relaymesh("key", "new", folder / "operator.key").stdout)
        relaymesh("map", "sign", network, "--key", folder / "operator.key", "-o", folder / "map")
        coordinator = Node(folder / "coordinator", "coordinator", 0)
        self.addCleanup(coordinator.kill)
        coordinator.start()
        # It begins on a timer of 2 s, and needs about 10 s of one processor.
        time.sleep(3)
        begun = processor_seconds(coordinator)
        within(10, lambda: processor_seconds(coordinator) > begun + 1, 0.02)
        coordinator.pause()
        limit = processor_seconds(coordinator) + 2
        coordinator.send_signal(signal.SIGTERM)
        coordinator.resume()
        awaited(lambda: not coordinator.is_running() or processor_seconds(coordinator) > limit, "it ended", 0.02)
        self.assertFalse(coordinator.is_running(), "it goes on computing, 2 s of processor time after SIGTERM")
