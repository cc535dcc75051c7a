"""A client that a real generator makes of docs/openapi.json sends a batch whose size needs more than 31 bits."""

import json
import shutil
import subprocess
import unittest
from pathlib import Path

from banks import TwoBanks
from fixture import ROOT

MODULES = ROOT / "build" / "generator" / "node_modules"
BATCH_BYTES = 3_000_000_000


class GeneratedClientTest(TwoBanks):
    def run_tool(self, *command: object) -> str:
        done = subprocess.run(list(map(str, command)), cwd=self.files, capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        return done.stdout

    def test_a_generated_client_sends_3_gb(self) -> None:
        self.assertTrue(MODULES.exists(), "run scripts/setup --tests")
        shutil.copy(Path(__file__).with_name("generated_client") / "send_large.ts", self.files)
        self.run_tool(MODULES / ".bin/openapi-ts", "--input", ROOT / "docs/openapi.json", "--output", "generated")
        self.run_tool(MODULES / ".bin/tsc", "--strict", "--skipLibCheck", "--target", "es2022", "--module", "commonjs",
                      "--typeRoots", MODULES / "@types", "send_large.ts")
        seen = json.loads(self.run_tool("node", "send_large.js", BATCH_BYTES, self.a.api, self.a.token,
                                        self.b.api, self.b.token))
        for batch in (seen["receipt"], *seen["listed"]["batches"]):
            self.assertEqual((batch["id"], batch["bytes"], batch["sha256"]),
                             ("close of 5 January", BATCH_BYTES, seen["sha256"]))
        self.assertEqual(seen["end"], "block at 2999000000".ljust(1_000_000, "\0"))
        self.assertEqual(self.b.curl("GET", "/v1/inbox/bank-a").json["collected_through"], 1)


if __name__ == "__main__":
    unittest.main()
