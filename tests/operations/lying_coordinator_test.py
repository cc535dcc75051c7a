"""A coordinator that sends thin plans, stale maps or unsigned maps changes nothing but a warning."""

import shutil
import struct
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlsplit

from fixture import MeshTest, eventually, parallel_paths, relaymesh
from operator_tools import Operator, Traffic, metric, reconfigure, restart

SIGNATURE = slice(38, 102)


@contextmanager
def liar(url: str, answers: dict[str, bytes]) -> Iterator[None]:
    """Stands in for the lab's dead coordinator, and answers each path with what `answers` holds at the time."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = answers.get(urlsplit(self.path).path, b"")
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_: object) -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", urlsplit(url).port or 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


def thin_advice(honest: bytes) -> bytes:
    """Well-formed advice for the same map: one cheap stripe a > r1 > b, which does not survive r1."""
    a, b, r1 = 0, 1, 2
    heading = honest[:35]
    plan = bytes([0, 1, 2, a, r1, 1, r1, b, 1, 1, 3, a, r1, b, 1])
    no_busy_places = bytes([0])
    return heading + bytes([1, a, b]) + struct.pack("<3d", 1, 0.02, 2) + bytes([1]) + plan + no_busy_places


class LyingCoordinatorTest(MeshTest):
    def test_changes_nothing_but_a_warning(self) -> None:
        lab = self.start(parallel_paths(3))
        sender, coordinator = lab.gateway("a"), lab.gateway("coordinator")
        operator = Operator(lab, self.folder())
        stale = operator.map.read_bytes()
        operator.publish()
        eventually(lambda: coordinator.request("GET", "/v1/allocation").json()["gateways_advised"] == 2, "advice came")
        honest = coordinator.request("GET", "/v1/advice/a?wait=60").body

        operator.network.sessions = [("a", "b", 1, 0)]
        operator.sign_options = ["--accept-weaker"]
        relaymesh("key", "new", operator.folder / "liar.key")
        operator.sign(operator.folder / "liar.key")
        self_signed = operator.map.read_bytes()
        self.assertIn("not the operator's key", operator.sign(check=False).stderr)
        unsigned = bytearray(stale[: SIGNATURE.stop] + self_signed[SIGNATURE.stop:])
        unsigned[SIGNATURE] = bytes(64)

        plan = sender.session("b")["plan"]
        lab.fault("kill", "coordinator")
        answers: dict[str, bytes] = {}
        with liar(coordinator.url, answers), Traffic(lab, "a", "b") as traffic:
            for path, lie, nodes, warning in (
                ("/v1/advice/a", thin_advice(honest), ["a"], "advice_refused"),
                ("/v1/map", stale, ["a", "r1"], "the map is stale"),
                ("/v1/map", self_signed, ["a", "r1"], "not the operator's key"),
                ("/v1/map", bytes(unsigned), ["a", "r1"], "unsigned"),
            ):
                answers[path] = lie
                for node in nodes:
                    log = Path(lab.nodes()[node]["log"])
                    eventually(lambda: warning in log.read_text(), f"{node} warned: {warning}")
                    self.assertEqual(metric(lab.gateway(node), "map_version"), 2)
                traffic.await_more()
                session = sender.session("b")
                self.assertEqual((session["state"], session["z"], session["plan"]), ("protected", 1, plan))
        self.assertGreater(metric(sender, "refused_advice_total"), 0)
        self.assertGreater(metric(sender, "refused_maps_total"), 0)

        restart(lab, "a")
        sender.send("b", "after a restart with no coordinator", b"hello")
        self.assertEqual(metric(sender, "map_version"), 2)
        eventually(lambda: sender.session("b")["advised"], "the honest advice came back from the disk")
        self.assertEqual(sender.session("b")["plan"], plan)

    def test_cannot_bring_a_revoked_key_back_to_a_node_with_an_empty_disk(self) -> None:
        lab = self.start(parallel_paths(4))
        operator = Operator(lab, self.folder())
        old = operator.map.read_bytes()
        operator.enrolments["r1"]["state"] = "revoked"
        operator.publish()

        # The thief of r1's key runs it on the old map too.
        lab.fault("kill", "coordinator")
        with liar(lab.gateway("coordinator").url, {"/v1/map": old}):
            for name in ("r1", "b"):
                lab.fault("kill", name)
                shutil.rmtree(Path(lab.nodes()[name]["settings"]).parent / "data")
                reconfigure(lab, name, "map_file", "# map_file")
            receiver = lab.gateway("b")
            lab.gateway("a").send("b", "after the wipe", b"hello")
            self.assertEqual((metric(receiver, "map_version"), metric(receiver, "map_keys_version")), (1, 2))
            self.assertEqual(metric(receiver, "neighbours"), 3)
            self.assertIn("map_behind", Path(lab.nodes()["b"]["log"]).read_text())

    def test_cannot_get_batches_accepted_on_terms_that_relays_no_longer_take(self) -> None:
        lab = self.start(parallel_paths(3))
        operator = Operator(lab, self.folder())
        lab.fault("kill", "a")
        operator.network.sessions = [("a", "b", 2, 1)]
        for _ in range(2):
            operator.sign()
            relaymesh("map", "publish", operator.map, "--coordinator", operator.url)
        eventually(lambda: metric(lab.gateway("r1"), "map_version") == 3, "a relay took the map")
        lab.fault("kill", "coordinator")
        lab.fault("start", "a")
        sender = lab.gateway("a")
        eventually(lambda: "new terms" in str(sender.session("b")["problem"]), "it says why it is stuck")
        self.assertEqual([sender.session("b")[key] for key in ("state", "refusing")], ["degraded", "catching_up"])
        refused = sender.request("PUT", "/v1/outbox/b/stale?wait=0", b"hello")
        self.assertEqual((refused.status, refused.json()["error"]), (503, "catching_up"))
        lab.fault("start", "coordinator")
        eventually(lambda: metric(sender, "map_version") == 3, "it got its view")
        sender.send("b", "stale", b"hello")

    def test_cannot_keep_a_revocation_from_a_node_once_any_other_has_it(self) -> None:
        lab = self.start(parallel_paths(4))
        operator = Operator(lab, self.folder())
        operator.enrolments["r1"]["state"] = "revoked"
        operator.sign()
        lab.fault("kill", "coordinator")
        with Traffic(lab, "a", "b") as traffic:
            reconfigure(lab, "r2", "map_file", f'map_file = "{operator.map}" #')
            for name in ("a", "b", "r3", "r4"):
                eventually(lambda: metric(lab.gateway(name), "map_keys_version") == 2, f"{name} took the keys")
            eventually(lambda: metric(lab.gateway("r1"), "neighbours_up") == 0, "r1 was cut off")
            traffic.await_more()
