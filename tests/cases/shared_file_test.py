"""`send --all` asks no more of the gateway's disk at once than it can read in time."""

import json
import threading

from buffering_proxy_test import BufferingProxy, Forwarder
from nodes import TOKEN, run
from plain_mesh import CaseTest, star

FILE_BYTES = 129 << 20


class SlowReader(BufferingProxy):
    """In the gateway's place, it takes a second over each request to share a spooled file, and then refuses it."""

    sharing = most_sharing = shared = 0
    changed = threading.Condition()


class Reading(Forwarder):
    server: SlowReader

    def share(self) -> None:
        assert "body=spooled" in self.path
        disk = self.server
        with disk.changed:
            disk.shared += 1
            disk.sharing += 1
            disk.most_sharing = max(disk.most_sharing, disk.sharing)
            disk.changed.notify_all()
            disk.changed.wait_for(lambda: disk.most_sharing > 1, 1)
            disk.sharing -= 1
        body = json.dumps({"error": "id_conflict", "message": "another batch has this id"}).encode()
        self.send_response_only(409)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_PUT = share


class SendAllTest(CaseTest):
    def test_a_large_file_is_shared_with_one_peer_at_a_time(self) -> None:
        mesh = self.mesh(star("abcd")).start()
        disk = self.enterContext(SlowReader(mesh["a"].api, Reading))
        self.addCleanup(disk.shutdown)
        with open(mesh.folder / "report", "wb") as file:
            file.truncate(FILE_BYTES)
        done = run("send", "--all", file.name, environment={"RELAYMESH_GATEWAY": disk.url, "RELAYMESH_TOKEN": TOKEN})
        self.assertEqual((disk.shared, disk.most_sharing), (3, 1), done.stdout + done.stderr)
