"""A node's crash ends a run that would otherwise go on for an hour, and the run names the node."""

import os
import signal
import subprocess
import sys
import unittest
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "mesh"))

from fixture import PATIENCE_S, Lab, MeshTest, eventually, parallel_paths  # noqa: E402


class CrashTest(MeshTest):
    def test_a_member_crashes(self) -> None:
        folder = self.folder()
        words = [sys.executable, "-B", str(Path(__file__).with_name("check.py")), "lab", "--members", "3", "--only",
                 "cut", "--seconds", "3600", "--network", str(parallel_paths(3).write(folder / "network"))]
        settings = os.environ | {"TMPDIR": str(folder)}
        with subprocess.Popen(words, stdout=subprocess.PIPE, text=True, env=settings) as run:
            try:
                eventually(lambda: any('"pause"' in each.read_text() for each in folder.glob("*/record.jsonl")),
                           "the run was under way")
                os.kill(Lab(next(folder.glob("*/run"))).nodes()["a.2"]["pid"], signal.SIGABRT)
                self.assertIn("a.2 crashed", run.communicate(timeout=PATIENCE_S)[0])
            finally:
                run.send_signal(signal.SIGINT)
        self.assertEqual(run.returncode, 1)


if __name__ == "__main__":
    unittest.main()
