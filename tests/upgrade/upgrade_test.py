"""Every node moves to a later release, one at a time, and then the map turns its version on."""

import os
import subprocess
from functools import partial
from itertools import product

from fixture import PATIENCE_S, PROGRAM, ROOT, MeshTest, Workload, eventually, relaymesh
from operator_tools import Operator, Traffic, metric, samples

NEXT = os.environ.get("RELAYMESH_NEXT", str(ROOT / "build" / "relaymesh_next"))
NEAR, FAR = ["n1", "n2", "n3"], ["f1", "f2", "f3"]


def two_layers() -> Workload:
    """Relays meet relays of the other release. One session has no surplus, so it loses whatever a relay does."""
    network = Workload(nodes=[(bank, "site", "", bank, 100_000) for bank in "ab"])
    network.nodes += [(relay, "relay", relay, "between", 100_000) for relay in NEAR + FAR]
    network.sessions = [("a", "b", 50, 1), ("b", "a", 50, 0)]
    for one, other in [*product("a", NEAR), *product(NEAR, FAR), *product(FAR, "b")]:
        network.connect(one, other, latency_ms=2)
    return network


class UpgradeTest(MeshTest):
    def setUp(self) -> None:
        self.lab = self.start(two_layers())
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def restart(self, name: str, program: str) -> None:
        """As a service manager does. Returns once its links are up, and a gateway takes batches."""
        node = self.lab.nodes()[name]
        if name in self.processes:
            self.processes[name].terminate()
            self.assertEqual(self.processes[name].wait(PATIENCE_S), 0)
        else:
            self.lab.fault("kill", name)
        with open(node["log"], "ab") as log:
            self.processes[name] = subprocess.Popen([program, node["role"], node["settings"]], stderr=log)
        self.addCleanup(self.processes[name].wait)
        self.addCleanup(self.processes[name].kill)
        links = sum(link[0] == name for link in two_layers().links)
        eventually(partial(self.has_links, name, links), f"{name} came back")
        if node["role"] == "gateway":
            eventually(lambda: metric(self.lab.gateway(name), "outbox_catching_up") == 0, f"{name} caught up")

    def has_links(self, name: str, links: int) -> bool:
        try:
            return metric(self.lab.gateway(name), "neighbours_up") == links
        except ConnectionError:
            return False

    def dropped(self, name: str, reason: str) -> float:
        return samples(self.lab.gateway(name), "dropped_frames_total")[f'{{reason="{reason}"}}']

    def resent(self) -> float:
        return sum(metric(self.lab.gateway(bank), "session_resent_generations_total") for bank in "ab")

    def test_relays_restart_in_turn_under_load_with_no_refusal_and_no_resend(self) -> None:
        for name in [*NEAR, *FAR, "a", "b"]:
            self.restart(name, PROGRAM)
        # A refusal fails the traffic.
        with Traffic(self.lab, "a", "b") as there, Traffic(self.lab, "b", "a") as back:
            there.await_more()
            back.await_more()
            resent = self.resent()
            for relay in NEAR + FAR:
                self.restart(relay, NEXT)
                there.await_more()
                back.await_more()
            self.assertEqual(self.resent(), resent)
        for bank in "ab":
            self.assertGreater(self.dropped(bank, "unknown_kind"), 0)
            for reason in ("malformed", "bad_mac", "bad_plan"):
                self.assertEqual(self.dropped(bank, reason), 0, reason)

        operator = Operator(self.lab, self.folder())
        self.restart("a", NEXT)
        with Traffic(self.lab, "a", "b") as there:
            there.await_more()
        self.restart("b", NEXT)
        self.restart("coordinator", NEXT)
        self.assertEqual(self.dropped("a", "muted"), 0)
        subprocess.run([NEXT, "map", "sign", operator.folder, "--previous", operator.map, "--wire-version", "6",
                        "--key", self.lab.dir / "operator.key", "--operator-key", self.lab.dir / "operator.pub",
                        "-o", operator.map], check=True, stdout=subprocess.DEVNULL)
        publish = partial(relaymesh, "map", "publish", operator.map, "--coordinator", operator.url, check=False)
        eventually(lambda: publish().returncode == 0, "the coordinator heard that every node speaks version 6")
        with Traffic(self.lab, "a", "b") as there:
            eventually(lambda: self.dropped("a", "muted") > 0, "the new version was in force")
            there.await_more()
