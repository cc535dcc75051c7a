"""What every command owes to the shell or the container that runs it."""

import os
import signal
import socket
import subprocess
import unittest
from pathlib import Path

from fixture import PATIENCE_S, PROGRAM, ROOT, MeshTest, eventually

NETWORK = ROOT / "packaging" / "examples" / "network"


class ProgramTest(MeshTest):
    def dead_url(self) -> str:
        reserved = self.enterContext(socket.socket())
        reserved.bind(("127.0.0.1", 0))
        return f"http://127.0.0.1:{reserved.getsockname()[1]}"

    def test_a_flag_wins_over_a_variable_which_wins_over_the_default(self) -> None:
        by_flag, by_variable = self.dead_url(), self.dead_url()
        environment = {**os.environ, "RELAYMESH_GATEWAY": by_variable, "RELAYMESH_TOKEN": "token"}
        commands = [["status"], ["fork", "list", "peer"], ["fork", "resolve", "peer", "--drop-all"]]
        for command in commands:
            cases: list[tuple[list[str], str]] = [(["--gateway", by_flag], by_flag), ([], by_variable)]
            for flags, url in cases:
                done = subprocess.run([PROGRAM, *command, *flags], env=environment, capture_output=True, text=True)
                self.assertIn(url, done.stderr, command)

    def test_a_command_fails_if_its_output_is_lost(self) -> None:
        for command in (["--version"], ["plan", "--help"], ["plan", str(NETWORK)], ["plan", str(NETWORK), "--json"]):
            for redirection, status in ((">/dev/null", 0), (">/dev/full", 1), (">&-", 1)):
                done = subprocess.run(["sh", "-c", f'exec "$@" {redirection}', "sh", PROGRAM, *command],
                                      capture_output=True, text=True)
                self.assertEqual(done.returncode, status, (command, redirection, done.stderr))
                self.assertEqual("cannot write" in done.stderr, status == 1)

    def test_the_first_process_of_a_container_ends_when_it_is_told_to(self) -> None:
        unshare = ["unshare", "--pid", "--fork", "--kill-child"]
        if subprocess.run([*unshare, "true"], capture_output=True).returncode != 0:
            self.skipTest("it needs a process namespace")
        root = self.folder()
        process = self.enterContext(subprocess.Popen(
            [*unshare, PROGRAM, "folders", root, "--gateway", self.dead_url()],
            env={**os.environ, "RELAYMESH_TOKEN": "token"}, stderr=subprocess.DEVNULL))
        self.addCleanup(process.kill)
        eventually((root / "outbox").exists, "it started")
        os.kill(int(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()), signal.SIGTERM)
        self.assertEqual(process.wait(PATIENCE_S), 128 + signal.SIGTERM)


if __name__ == "__main__":
    unittest.main()
