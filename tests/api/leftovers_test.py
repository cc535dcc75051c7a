"""`relaymesh leftovers` against a group that lists the batch."""

import json
import os
import threading
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer
from unittest import mock

from fixture import MeshTest, relaymesh

BATCH = {"id": "x", "sha256": "ab" * 32, "chain": "cd" * 32}


class LeftoversTest(MeshTest):
    def test_one_is_deleted_only_once_its_shard_is_sound(self) -> None:
        shard = {"peers": ["b"], "served": True, "problem": "the owner's copy is damaged"}
        unrelated = shard | {"peers": ["c"]}

        class Group(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response(200)
                self.end_headers()
                self.wfile.write(json.dumps({"shards": [unrelated, shard], "batches": [BATCH]}).encode())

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
            **BATCH, "sent": False, "peer": "b", "channel": "", "seq": 1, "name": "", "bytes": 5, "had_receipt": True,
            "file": "file", "problem": ""}]))

        def obstacles() -> list[str]:
            listed = relaymesh("leftovers", "list", "--json", "--data-dir", data, "--gateway",
                               f"http://127.0.0.1:{server.server_port}")
            return [doubt["obstacle"] for doubt in json.loads(listed.stdout)["in_doubt"]]

        self.assertEqual(obstacles(), ["the group may have it: the owner's copy is damaged"])
        self.assertEqual((kept / "file").read_text(), "sound")
        shard["problem"] = ""
        self.assertEqual(obstacles(), [])
        self.assertFalse((kept / "file").exists())


if __name__ == "__main__":
    unittest.main()
