"""`cmake --install` under a prefix of one's own."""

import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path


class PrefixTest(unittest.TestCase):
    def install(self) -> Path:
        prefix = Path(self.enterContext(tempfile.TemporaryDirectory()))
        subprocess.run(["cmake", "--install", os.environ["RELAYMESH_BUILD"], "--prefix", prefix], check=True)
        return prefix

    def test_every_link_in_the_installed_manual_resolves(self) -> None:
        subprocess.run([sys.executable, "-B", Path(__file__).parents[1] / "docs/links_test.py"], check=True,
                       env={**os.environ, "RELAYMESH_MANUAL": str(self.install() / "share/doc/relaymesh")})

    def test_the_units_name_the_installed_program_and_systemd_accepts_them(self) -> None:
        prefix = self.install()
        subprocess.run([prefix / "bin/relaymesh", "--version"], check=True)
        subprocess.run([prefix / "bin/relaymesh", "lab", "run", "--help"], check=True, stdout=subprocess.DEVNULL)

        units = sorted((prefix / "lib/systemd/system").iterdir())
        self.assertEqual(len(units), 4)
        for unit in units:
            self.assertIn(f"\nExecStart={prefix}/bin/relaymesh ", unit.read_text())
            self.assertIn("\nUser=relaymesh", unit.read_text())
        verdict = subprocess.run(["systemd-analyze", "verify", *units], capture_output=True, text=True, check=True)
        self.assertNotIn("relaymesh", verdict.stdout + verdict.stderr)


if __name__ == "__main__":
    unittest.main()
