"""`relaymesh leftovers` against a group that lists the batch."""

import hashlib
import json
import os
import re
import threading
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any
from unittest import mock
from urllib.parse import urlsplit

from fixture import PATIENCE_S, Answer, MeshTest, eventually, parallel_paths, relaymesh

BATCH = {"id": "x", "sha256": hashlib.sha256(b"sound").hexdigest(), "chain": "cd" * 32, "seq": 1, "bytes": 5}
#: Times in milliseconds, as varints.
IN_1970, IN_2109 = "e807", "80808080808001"


def stop_terms(expiry: str, after: str = "") -> str:
    """As a leftover's `more_details` has them."""
    return f"03{len(expiry) // 2 + 1 + len(after):02x}{expiry}{len(after):02x}{after.encode().hex()}"


class LeftoversTest(MeshTest):
    def keep(self, is_sent: bool, answer: dict[str, Any], **more: object) -> None:
        """Makes one leftover, and a group that answers every request alike, but for look-ups in a fork."""
        class Group(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                is_pending = self.command == "PUT" and "state" in answer
                self.send_response(409 if answer.get("forked") and "/lookups/" in self.path else
                                   202 if is_pending else 200)
                self.end_headers()
                body = answer | {"batches": []} if is_pending else {"batches": [BATCH]} | answer
                self.wfile.write(json.dumps(body).encode())

            def do_POST(self) -> None:
                self.rfile.read(int(self.headers["Content-Length"]))
                self.do_GET()

            def do_PUT(self) -> None:
                answer["forked"], answer["headers"] = False, dict(self.headers)
                answer["id"] = urlsplit(self.path).path.rpartition("/")[2]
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

    def test_an_outgoing_leftover_is_deleted_only_once_the_outbox_has_more_than_its_name(self) -> None:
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
        self.assertIn('"had_receipt":false', relaymesh("leftovers", "list", "--json", *self.options).stdout)
        answer["batches"] = [BATCH | {"id": "w"}]
        self.keep(True, answer, more_details="01050101610162" + stop_terms(IN_2109, "w"))
        relaymesh("leftovers", "send", "--all", *self.options, check=False)
        self.assertEqual([answer["headers"].get(name) for name in ("Batch-Properties", "Batch-Expires", "After")],
                         ["a=b", "2109-05-15T07:35:11.104Z", "w"])

    def test_one_that_has_expired_is_not_sent_to_be_signed_as_void(self) -> None:
        for had_receipt in (True, False):
            answer: dict[str, Any] = {"shards": [], "to": "b", "collected_through": 0, "batches": []}
            self.keep(True, answer, more_details=stop_terms(IN_1970), had_receipt=had_receipt)
            sent = relaymesh("leftovers", "send", "--all", *self.options, check=False)
            self.assertNotIn("headers", answer)
            self.assertEqual(sent.returncode, 1)
            self.assertIn("not sent: it has expired. Ask b whether it imported it", sent.stdout)
            self.assertTrue(self.file.exists())

    def test_those_that_can_never_go_hold_up_only_those_that_are_after_them(self) -> None:
        answer: dict[str, Any] = {"shards": [], "to": "b", "collected_through": 0, "batches": [], **BATCH,
                                  "state": "pending", "expires_at": "2109"}
        self.keep(True, answer, withdrawn=True)
        index = self.file.with_name("index.json")
        entries = json.loads(index.read_text())
        for name, terms in (("after-x", stop_terms(IN_2109, "x")), ("late", stop_terms(IN_1970)),
                            ("after-that", stop_terms(IN_2109, "after-x")), ("free", stop_terms(IN_2109)),
                            ("after-free", stop_terms(IN_2109, "free"))):
            self.file.with_name(name).write_text("sound")
            entries.append(entries[0] | {"id": name, "file": name, "more_details": terms})
            del entries[-1]["withdrawn"]
        index.write_text(json.dumps(entries))
        self.assertEqual([obstacle[:14] for obstacle in self.obstacles()],
                         ["it was withdra", 'it is After "x', "it has expired", 'it is After "a', "", ""])
        sent = relaymesh("leftovers", "send", "--all", *self.options, check=False)
        self.assertEqual(re.findall(r"(\S+) to b: accepted", sent.stdout), ["free", "after-free"], sent.stdout)
        self.assertEqual(sent.returncode, 1)
        relaymesh("leftovers", "drop", "b", "x", *self.options)
        self.assertIn("which the group lacks", self.obstacles()[0])

    def test_one_that_is_after_a_void_batch_holds_up_no_other(self) -> None:
        answer: dict[str, Any] = {"shards": [], "to": "b", "collected_through": 0, **BATCH, "state": "pending",
                                  "batches": [BATCH | {"id": "w", "outcome": "void"}], "expires_at": "2109"}
        self.keep(True, answer, more_details=stop_terms(IN_2109, "w"))
        index = self.file.with_name("index.json")
        [first] = json.loads(index.read_text())
        self.file.with_name("free").write_text("sound")
        index.write_text(json.dumps([first, first | {"id": "free", "file": "free", "more_details": ""}]))
        self.assertEqual(self.obstacles(), ['it is After "w", which was stopped', ""])
        sent = relaymesh("leftovers", "send", "--all", *self.options, check=False)
        self.assertEqual(re.findall(r"(\S+) to b: accepted", sent.stdout), ["free"], sent.stdout)

    def test_one_that_the_bank_has_resent_is_kept_while_the_resend_is_pending_or_void(self) -> None:
        resend = BATCH | {"chain": "ef" * 32, "state": "pending"}
        answer: dict[str, Any] = {"shards": [], "to": "b", "collected_through": 0, **resend, "batches": [resend],
                                  "sessions": [{"state": "protected"}]}
        self.keep(True, answer, more_details=stop_terms(IN_1970))
        self.assertEqual(self.obstacles(), [""])
        relaymesh("leftovers", "send", "--all", *self.options)
        self.assertEqual(answer["headers"]["Batch-Sent-Before"], "true")
        resend["state"] = resend["outcome"] = "void"
        self.assertEqual(self.obstacles(),
                         ["only its resend is void. Ask b whether it imported it, before you pay again"])
        resend["chain"] = BATCH["chain"]
        self.assertEqual(self.obstacles(), [])

    def test_one_that_is_named_waits_for_the_earlier_ones_of_an_ordinary_channel(self) -> None:
        self.keep(True, {"shards": [], "to": "b", "collected_through": 0, "batches": [], **BATCH, "state": "pending"})
        index = self.file.with_name("index.json")
        [first] = json.loads(index.read_text())
        self.file.with_name("later").write_text("sound")
        index.write_text(json.dumps([first, first | {"id": "later", "file": "later", "seq": 2}]))
        early = relaymesh("leftovers", "send", "b", "later", *self.options, check=False)
        self.assertIn('not sent: it follows "x"', early.stdout)
        relaymesh("leftovers", "drop", "b", "x", *self.options)
        self.assertIn("later to b: accepted", relaymesh("leftovers", "send", "b", "later", *self.options).stdout)

    def test_so_does_one_of_a_stoppable_channel_unless_they_can_never_go(self) -> None:
        """With `After-Outcome: any` it has kept no `After`, so no gateway could refuse it."""
        answer = {"shards": [], "to": "b", "collected_through": 0, "batches": [], **BATCH, "state": "pending",
                  "expires_at": "2109"}
        for expiry, said in ((IN_2109, 'not sent: it follows "x"'), (IN_1970, "later to b: accepted")):
            self.keep(True, answer, more_details=stop_terms(expiry))
            index = self.file.with_name("index.json")
            [first] = json.loads(index.read_text())
            self.file.with_name("later").write_text("sound")
            later = first | {"id": "later", "file": "later", "seq": 2, "more_details": stop_terms(IN_2109)}
            index.write_text(json.dumps([first, later]))
            self.assertIn(said, relaymesh("leftovers", "send", "b", "later", *self.options, check=False).stdout)

    def test_one_that_the_group_may_have_forgotten_or_dropped_goes_only_if_it_is_named(self) -> None:
        answer: dict[str, Any] = {"shards": [], "to": "b", "collected_through": 1, "forgotten_through": 1,
                                  "batches": [], **BATCH, "state": "pending", "lines": "", "may_lack_some": True}
        self.keep(True, answer)
        self.assertIn("may have delivered", relaymesh("leftovers", "send", "--all", *self.options, check=False).stdout)
        answer |= {"may_lack_some": False, "dropped": [BATCH["sha256"]]}
        self.assertIn("was dropped", relaymesh("leftovers", "send", "--all", *self.options, check=False).stdout)
        self.assertNotIn("headers", answer)
        self.assertIn("x to b: accepted", relaymesh("leftovers", "send", "b", "x", *self.options).stdout)

    def test_one_whose_receipt_is_in_the_vault_is_deleted_though_its_id_is_forgotten(self) -> None:
        lab = self.start(parallel_paths(3), "--members", 3, "--retention", 1, "--name-retention", 1)
        a = lab.gateway("a.1")
        for batch_id in ("x", "later"):
            eventually(lambda: a.put("b", batch_id, b"sound").status == 200, "it was delivered")
        lab.gateway("b.1").collect("a", 2)
        eventually(lambda: a.request("GET", "/v1/outbox/b").json().get("forgotten_through"), "its id was forgotten")
        self.keep(True, {})
        os.environ["RELAYMESH_TOKEN"] = a.token
        self.assertEqual(relaymesh("leftovers", "send", "--all", *self.options[:2], "--gateway", a.url).stdout, "")
        self.assertFalse(self.file.exists())

        # A later batch of the same id and bytes, such as a standing order, is not the one in the vault.
        # Nor can it be told from a repeat, even once the leftover whose number that took has been dropped.
        self.keep(True, {}, seq=3)
        index = self.file.with_name("index.json")
        [order] = json.loads(index.read_text())
        index.write_text(json.dumps([order | {"id": "dropped", "file": "dropped", "seq": 1}, order]))
        os.environ["RELAYMESH_TOKEN"] = a.token
        held = relaymesh("leftovers", "send", "--all", *self.options[:2], "--gateway", a.url, check=False)
        self.assertIn("may have delivered", held.stdout)
        self.assertTrue(self.file.exists())

        # One that is After a forgotten batch can go, but not if that is only a namesake of one that was dropped.
        for was_dropped in (False, True):
            self.keep(True, {}, id="credit", seq=4, more_details=stop_terms(IN_2109, "x"))
            index = self.file.with_name("index.json")
            dropped = [order | {"file": "dropped"}] if was_dropped else []
            index.write_text(json.dumps(dropped + json.loads(index.read_text())))
            os.environ["RELAYMESH_TOKEN"] = a.token
            listed = relaymesh("leftovers", "list", "--json", *self.options[:2], "--gateway", a.url).stdout
            self.assertEqual([doubt["can_send"] for doubt in json.loads(listed)["in_doubt"]], [not was_dropped])

    def test_a_leftover_that_had_a_receipt_and_is_stopped_after_it_was_sent_is_in_doubt(self) -> None:
        lab = self.start(parallel_paths(3).set_channels("pay", "pay"), "--members", 3)
        a = lab.gateway("a.1")

        def ask(method: str, batch_id: str, wait: float = 0) -> Answer:
            return a.request(method, f"/v1/outbox/b/{batch_id}?channel=pay&wait={wait}", b"")

        eventually(lambda: ask("PUT", "first", PATIENCE_S).status == 200, "the channel worked")
        lab.fault("kill", "b")
        ask("PUT", "in-flight")
        eventually(lambda: a.session("b")["state"] == "peer_down", "the sender knew")
        self.keep(True, {}, channel="pay")
        os.environ["RELAYMESH_TOKEN"] = a.token
        relaymesh("leftovers", "send", "--all", *self.options[:2], "--gateway", a.url)
        self.assertEqual([ask("DELETE", "x").status, ask("PUT", "new").status, ask("DELETE", "new").status], [202] * 3)
        lab.fault("start", "b")
        eventually(lambda: ask("GET", "x", PATIENCE_S).status == 410, "it was stopped")
        self.assertEqual(ask("GET", "x").json()["error"], "stopped_in_doubt")
        eventually(lambda: ask("GET", "new", PATIENCE_S).status == 410, "the next was stopped")
        self.assertEqual(ask("GET", "new").json()["error"], "void")


if __name__ == "__main__":
    unittest.main()
