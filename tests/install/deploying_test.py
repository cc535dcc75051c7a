"""Follows docs/deploying.md with the package, on ten machines made of namespaces."""

import json
import os
import re
import subprocess
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from machines import Site

BUILD = Path(os.environ["RELAYMESH_BUILD"])
PAGE = Path(__file__).parents[2] / "docs" / "deploying.md"
SKIPPED = 77

BANKS = ["bank-a", "bank-b"]
RELAYS = [f"relay-{number}" for number in range(1, 7)]
PLACES = {
    "On every machine": [*BANKS, *RELAYS, "coordinator", "desk"],
    "On each bank and relay": BANKS + RELAYS,
    "On each bank": BANKS,
    "On each relay": RELAYS,
    "On the coordinator": ["coordinator"],
    "At the operator's desk": ["desk"],
    "On `bank-a`": ["bank-a"],
    "On `bank-b`": ["bank-b"],
}

# Until told to stop, with no retries: every request must end in a receipt.
LOAD = """
mkdir load
count=0
until [ -e /mnt/handover/stop ]; do
  count=$((count + 1))
  head -c 300000 /dev/urandom > load/curl-$count
  curl --fail-with-body -sS -T load/curl-$count -w '%{http_code}' \\
    -H "Authorization: Bearer $(cat /etc/relaymesh/gateway.token)" http://127.0.0.1:7480/v1/outbox/bank-b/ |
    grep '^200$'
  head -c 30000 /dev/urandom | tee load/file-$count > /srv/relaymesh/outbox/bank-b/file-$count
  sleep 0.05
done
until [ -e /srv/relaymesh/sent/bank-b/file-$count ]; do sleep 0.2; done
"""


def steps_of_section(number: int) -> list[tuple[list[str], str]]:
    """The machines and the script of each of its steps."""
    section = re.split(r"^## ", PAGE.read_text(), flags=re.MULTILINE)[number]
    steps = re.findall(r"^\*\*([^\n]+):\*\*\n\n```sh\n(.*?)^```", section, flags=re.MULTILINE | re.DOTALL)
    assert len(steps) == section.count("```sh"), "each script must say where it runs"
    return [(PLACES[place], script) for place, script in steps]


class DeployingTest(unittest.TestCase):
    def setUp(self) -> None:
        self.handover = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.handover.chmod(0o755)
        subprocess.run(["cpack", "--config", BUILD / "CPackConfig.cmake", "-B", self.handover], check=True)
        self.threads = self.enterContext(ThreadPoolExecutor(max_workers=4))
        self.site = Site(PLACES["On every machine"], self.handover)
        self.addCleanup(self.site.close)
        self.addCleanup(lambda: print(self.logs()))

    def on(self, name: str, script: str) -> str:
        return self.site.machines[name].run(script)

    def logs(self) -> str:
        return "".join(self.on(name, f"cat /var/log/relaymesh-*.log 2>&1 | sed 's/^/{name}: /' || true")
                       for name in self.site.machines)

    def follow(self, section: int) -> str:
        """Gives the last step's output."""
        for names, script in steps_of_section(section):
            outputs = list(self.threads.map(self.on, names, [script] * len(names)))
        return outputs[-1]

    def test_the_page_gives_a_working_mesh(self) -> None:
        for section in range(1, 6):
            self.follow(section)
        self.assertEqual(self.follow(6), "by curl\nby hot folder\n")
        self.assertIn("relay-1", self.on("bank-a", "relaymesh status bank-b"))

        load = self.threads.submit(self.on, "bank-a", LOAD)
        try:
            self.assertIn("first.txt", self.follow(7))
            self.on("bank-a", "until relaymesh status --json | grep '\"map_version\":3'; do sleep 0.2; done; sleep 1")
        finally:
            (self.handover / "stop").touch()
        load.result()

        self.check_the_load_arrived()
        self.check_the_changes_hold()
        self.check_secrets_stayed_home()

    def check_the_load_arrived(self) -> None:
        sent = self.on("bank-a", "cd load; sha256sum *").splitlines()
        arrived = self.on("bank-b", f"""cd /srv/relaymesh/inbox/bank-a
            until [ $(ls | wc -l) -ge {len(sent) + 2} ]; do sleep 0.2; done; sha256sum *""").splitlines()[2:]
        arrived = [re.sub(r"  \d+-", "  ", line) for line in arrived]
        self.assertCountEqual(arrived, sent)
        for way in ("curl", "file"):
            numbers = [int(line.rsplit("-", 1)[1]) for line in arrived if f"  {way}-" in line]
            self.assertEqual(numbers, sorted(numbers))

    def check_the_changes_hold(self) -> None:
        session = json.loads(self.on("bank-a", "relaymesh status --json"))["sessions"][0]
        self.assertEqual(session["state"], "protected")
        self.assertNotIn("relay-1", [link["to"] for link in session["plan"]["links"]])
        keys = self.on("bank-b", "runuser -u relaymesh -- relaymesh key show /etc/relaymesh/keys/node.key")
        self.assertEqual(keys, (self.handover / "bank-b.new.pub").read_text())
        for name in BANKS + RELAYS:
            starts = re.findall("event=(?:gateway|relay)_started", self.on(name, "cat /var/log/relaymesh-*.log"))
            self.assertEqual(len(starts), 1)

    def check_secrets_stayed_home(self) -> None:
        logs = self.logs()
        public = logs + "".join(path.read_text(errors="replace") for path in self.handover.iterdir() if path.is_file())
        for name in BANKS + RELAYS:
            self.assertEqual(self.on(name, "stat -c '%U %a' /etc/relaymesh/keys/node.key"), "relaymesh 600\n")
            for key in re.findall(r"[0-9a-f]{64}", self.on(name, "grep -v '^#' /etc/relaymesh/keys/node.key")):
                self.assertNotIn(key, public)
            for token in self.on(name, "cat /etc/relaymesh/*.token").split():
                self.assertNotIn(token, logs)
        self.assertNotIn("by curl", logs)


if __name__ == "__main__":
    if os.geteuid() != 0:
        print("Skipped: making namespaces and installing a package need root.")
        sys.exit(SKIPPED)
    unittest.main()
