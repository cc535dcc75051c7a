"""`relaymesh leftovers` against a group that lists the batch."""

import hashlib
import json
import os
import threading
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any
from unittest import mock

from fixture import MeshTest, relaymesh

BATCH = {"id": "x", "sha256": hashlib.sha256(b"sound").hexdigest(), "chain": "cd" * 32, "seq": 1, "bytes": 5}


class LeftoversTest(MeshTest):
    def keep(self, is_sent: bool, answer: dict[str, Any], **more: object) -> None:
        """Makes one leftover, and a group that answers every request alike, but for look-ups in a fork."""
        class Group(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response(409 if answer.get("forked") and "/lookups/" in self.path else 200)
                self.end_headers()
                self.wfile.write(json.dumps({"batches": [BATCH]} | answer).encode())

            def do_POST(self) -> None:
                self.rfile.read(int(self.headers["Content-Length"]))
                self.do_GET()

            def do_PUT(self) -> None:
                answer["forked"], answer["headers"] = False, dict(self.headers)
                self.do_POST()

        server = self.enterContext(HTTPServer(("127.0.0.1", 0), Group))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        self.enterContext(mock.patch.dict(os.environ, RELAYMESH_TOKEN="token"))
        data = self.folder()
        kept = data / "leftovers/one.kept"
        for folder in (data / "group", kept):
            folder.mkdir(parents=True)
        (kept / "file").write_text("sound")
        (kept / "index.json").write_text(json.dumps([{
            **BATCH, "sent": is_sent, "peer": "b", "channel": "", "name": "", "had_receipt": True,
            "file": "file", "problem": "", **more}]))
        self.file = kept / "file"
        self.options = ("--data-dir", data, "--gateway", f"http://127.0.0.1:{server.server_port}")

    def obstacles(self) -> list[str]:
        listed = relaymesh("leftovers", "list", "--json", *self.options)
        return [doubt["obstacle"] for doubt in json.loads(listed.stdout)["in_doubt"]]

    def test_one_is_deleted_only_once_its_shard_is_sound(self) -> None:
        shard = {"peers": ["b"], "served": True, "problem": "the owner's copy is damaged"}
        self.keep(False, {"shards": [shard | {"peers": ["c"]}, shard]})
        self.assertEqual(self.obstacles(), ["the group may have it: the owner's copy is damaged"])
        self.assertEqual(self.file.read_text(), "sound")
        shard["problem"] = ""
        self.assertEqual(self.obstacles(), [])
        self.assertFalse(self.file.exists())

    def test_and_its_outbox_has_more_than_the_name(self) -> None:
        answer: dict[str, Any] = {"shards": [], "to": "b", "collected_through": 0}
        self.keep(True, answer)
        for sessions in ([], [{"batches_to_fetch": 1}], [{"catching_up": True}], [{"state": "forked"}]):
            answer["sessions"] = sessions
            self.assertEqual(self.obstacles(), [""], sessions)
        answer["sessions"] = [{"state": "protected"}]
        self.assertEqual(self.obstacles(), [])
        self.assertFalse(self.file.exists())

    def test_one_that_a_fork_waits_for_can_be_sent(self) -> None:
        answer = {"shards": [], "to": "b", "collected_through": 0, "error": "forked", "forked": True,
                  "in_doubt": [BATCH], **BATCH}
        self.keep(True, answer)
        self.assertIn("Run this again", relaymesh("leftovers", "send", "--all", *self.options, check=False).stderr)
        self.assertFalse(answer["forked"])
        self.assertTrue(self.file.exists())

    def test_one_keeps_its_properties_and_expiry_and_is_not_sent_if_it_was_withdrawn(self) -> None:
        answer: dict[str, Any] = {"shards": [], "to": "b", "collected_through": 0, "batches": []}
        self.keep(True, answer, withdrawn=True)
        self.assertEqual(self.obstacles(), ["it was withdrawn"])
        self.keep(True, answer, more_details="010501016101620304e8070177")
        relaymesh("leftovers", "send", "--all", *self.options, check=False)
        self.assertEqual([answer["headers"].get(name) for name in ("Batch-Properties", "Batch-Expires", "After")],
                         ["a=b", "1970-01-01T00:00:01.000Z", "w"])


if __name__ == "__main__":
    unittest.main()
