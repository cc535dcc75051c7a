"""Every command takes its arguments as they were typed."""

import json
import os
import re
import subprocess
import threading
import unittest
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer

from banks import TwoBanks
from fixture import PATIENCE_S, PROGRAM, MeshTest, relaymesh


def valued_options(*command: str) -> Iterator[tuple[tuple[str, ...], str]]:
    """From the help of this command and of all beneath it."""
    options, _, subcommands = relaymesh(*command, "--help").stdout.partition("\nSubcommands:\n")
    for name in re.findall(r"^  (?:-\w,)?(--[\w-]+) [A-Z]{2}", options, re.MULTILINE):
        yield command, name
    for name in re.findall(r"^  ([\w-]+)", subcommands.split("\n\n")[0], re.MULTILINE):
        if name != "lab":
            yield from valued_options(*command, name)


class ValuesTest(MeshTest):
    """Against a gateway that has a fork, and nothing else."""

    def setUp(self) -> None:
        posted: list[dict[str, object]] = []

        class Forked(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response(200)
                self.end_headers()
                self.wfile.write(json.dumps({"forked": True, "in_doubt": [{"id": "7"}, {"id": "[7]"}]}).encode())

            def do_POST(self) -> None:
                posted.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
                self.send_response(204)
                self.end_headers()

        server = self.enterContext(HTTPServer(("127.0.0.1", 0), Forked))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        self.url, self.posted = f"http://127.0.0.1:{server.server_port}", posted

    def command(self, *words: str, **variables: str) -> "subprocess.CompletedProcess[str]":
        environment = {**os.environ, "RELAYMESH_GATEWAY": self.url, "RELAYMESH_COORDINATOR": self.url,
                       "RELAYMESH_TOKEN": "token", **variables}
        return subprocess.run([PROGRAM, *words], cwd=self.folder(), env=environment, capture_output=True, text=True,
                              timeout=PATIENCE_S)

    def refusal(self, *words: str) -> str:
        done = self.command(*words)
        self.assertNotEqual(done.returncode, 0, words)
        return done.stderr

    def test_a_batch_in_doubt_is_named_with_its_brackets(self) -> None:
        self.command("fork", "resolve", "peer", "--resend", "[7]").check_returncode()
        self.assertEqual([body["resend"] for body in self.posted], [["[7]"]])

    def test_no_option_takes_an_empty_value(self) -> None:
        options = list(valued_options())
        self.assertIn((("receipt", "verify"), "--batch"), options)
        for command, name in options:
            self.assertIn(f"{name}: the value is empty", self.refusal(*command, name, ""), command)

    def test_no_option_takes_an_empty_value_from_its_variable_unless_a_flag_wins(self) -> None:
        resolve = ("fork", "resolve", "peer", "--resend", "7")
        self.assertIn("RELAYMESH_CA_FILE: the value is empty", self.command(*resolve, RELAYMESH_CA_FILE="").stderr)
        self.assertEqual(self.posted, [])
        self.command(*resolve, "--gateway", self.url, RELAYMESH_GATEWAY="").check_returncode()

    def test_an_empty_value_is_refused_after_an_equals_sign_and_in_place_of_a_name(self) -> None:
        self.assertIn("--id: the value is empty", self.refusal("send", "--id=", "peer"))
        self.assertIn("MAP: the value is empty", self.refusal("map", "export", "", "folder"))


class OddNamesTest(TwoBanks):
    def test_a_name_is_never_a_list_or_a_separator(self) -> None:
        names = ["[x]", "[p,q]", "[]", "status", "a=", "%%", "++"]
        for name in (*names, "x", "p", "q"):
            (self.files / name).write_text(name)
        subprocess.run([PROGRAM, "send", "bank-b", *names], cwd=self.files, env=self.a.environment, check=True,
                       stdout=subprocess.DEVNULL, timeout=PATIENCE_S)
        self.a.command("send", "bank-b", self.files / "x", "--id=[k]", "--after", "++")
        batches = self.b.curl("GET", "/v1/inbox/bank-a").json["batches"]
        self.assertEqual([batch["id"] for batch in batches], [*names, "[k]"])


if __name__ == "__main__":
    unittest.main()
