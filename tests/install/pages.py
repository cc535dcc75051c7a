"""Follows the manual's pages as an operator would: each script, on the machines that the page names, under load."""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import unittest
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from machines import PATIENCE_S, Site

DOCS = Path(__file__).parents[2] / "docs"
NEXT_PROGRAM = Path(os.environ["RELAYMESH_BUILD"]) / "relaymesh_next"
SKIPPED = 77

BANKS = ["bank-a", "bank-b"]
RELAYS = [f"relay-{number}" for number in range(1, 7)]
MEMBERS = ["gw1", "gw2", "gw3"]
EVERY_MACHINE = [*BANKS, *RELAYS, "coordinator", "desk"]
PLACES = {
    "On every machine": EVERY_MACHINE,
    "On each bank and relay, and the coordinator": [*BANKS, *RELAYS, "coordinator"],
    "On each bank and the coordinator": [*BANKS, "coordinator"],
    "On each bank and relay": BANKS + RELAYS,
    "On each bank": BANKS,
    "On each relay": RELAYS,
    "On each member": MEMBERS,
    "On the coordinator": ["coordinator"],
    "At the operator's desk": ["desk"],
}
IN_TURN = ", one at a time"

DESK_VARIABLES = "".join(re.findall(r"(?m)^export .*\n", (DOCS / "operators/deploying.md").read_text()))
CLIENT_VARIABLES = "set -a; [ ! -e /etc/relaymesh/folders.env ] || . /etc/relaymesh/folders.env; set +a\n"

# Each sends `$file` to `$peer`. Nothing here repeats a request, so one refusal fails the test.
WAYS = {
    "curl": """curl --fail-with-body -sS -T $file -w '%{http_code}' \\
      -H "Authorization: Bearer $(cat /etc/relaymesh/gateway.token)" http://127.0.0.1:7480/v1/outbox/$peer/ |
      grep '^200$' > /dev/null || { relaymesh status; relaymesh trace $peer $file; exit 1; }""",
    "send": "relaymesh send $peer $file > /dev/null",
    "folder": "sha256sum $file > $file.sha256; cp $file $file.sha256 /srv/relaymesh/outbox/$peer/",
}
LOAD = """
mkdir -p load; cd load
peer={peer} count=0
until [ -e /mnt/handover/stop-{tag} ]; do
  file=$(printf {tag}-%05d $((count + 1))) count=$((count + 1))
  head -c {size} /dev/urandom > $file
  {way}
  touch /mnt/handover/begun-{tag}
  sleep 0.1
done
for file in $(seq -f {tag}-%05.0f $count); do sha256sum $file; done
"""


@dataclass(frozen=True)
class Load:
    """A stream of files from one bank to the other, whose hot folders take them in."""

    way: str
    bank: str

    @property
    def peer(self) -> str:
        return BANKS[1 - BANKS.index(self.bank)]


def steps_of(page: str, heading: str) -> list[tuple[str, str]]:
    """The place and the script of each step in a section."""
    (file,) = DOCS.glob(f"*/{page}.md")
    sections = re.split(r"(?m)^## ", file.read_text())
    (section,) = (text for text in sections if text.startswith(heading))
    steps = re.findall(r"(?ms)^\*\*([^\n]+):\*\*\n\n```sh\n(.*?)^```", section)
    assert steps and len(steps) == section.count("```sh"), "each script must say where it runs"
    return steps


class PageTest(unittest.TestCase):
    names = EVERY_MACHINE
    #: Machines that some page calls by another name.
    aliases: dict[str, str] = {}

    def setUp(self) -> None:
        shared = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.handover, self.safe = shared / "handover", shared / "safe"
        for folder in (self.handover, self.safe):
            folder.mkdir(mode=0o755)
        (package,) = Path(os.environ["RELAYMESH_PACKAGES"]).glob("*.deb")
        self.package = Path(shutil.copy(package, self.handover))
        self.threads = self.enterContext(ThreadPoolExecutor(max_workers=16))
        self.site = Site(self.names, shared, self.aliases)
        self.addCleanup(self.site.close)
        self.addCleanup(lambda: print(self.logs()))
        self.loads = 0

    def on(self, name: str, script: str) -> str:
        return self.site.machines[self.aliases.get(name, name)].run(script)

    def logs(self) -> str:
        return "".join(self.on(name, f"cat /var/log/relaymesh-*.log 2>&1 | sed 's/^/{name}: /' || true")
                       for name in self.site.machines)

    def follow(self, page: str, *headings: str) -> str:
        return self.take([step for heading in headings for step in steps_of(page, heading)])

    def take(self, steps: list[tuple[str, str]]) -> str:
        """Gives the last step's output. A step on a new machine first destroys the old one."""
        for place, script in steps:
            print(time.strftime("%T"), place, script.splitlines()[-1], flush=True)
            names = re.findall(r"`(.+?)`", place) or PLACES[place.removesuffix(IN_TURN)]
            if place.startswith("On the new"):
                self.site.replace(*names)
            scripts = [DESK_VARIABLES + script if name == "desk" else script for name in names]
            if place.endswith(IN_TURN):
                outputs = list(map(self.on, names, scripts))
            else:
                outputs = list(self.threads.map(self.on, names, scripts))
        return outputs[-1]

    def deploy(self) -> str:
        output = self.follow("deploying", *(f"{number}. " for number in range(1, 7)))
        self.on("bank-b", "until curl -fsS http://127.0.0.1:7480/readyz; do sleep 0.2; done")
        return output

    def hand_over_a_later_release(self) -> None:
        """Its program speaks version 6 of the wire too."""
        tree = Path(self.enterContext(tempfile.TemporaryDirectory())) / "package"
        subprocess.run(["dpkg-deb", "--raw-extract", self.package, tree], check=True)
        subprocess.run(["strip", "-o", tree / "usr/bin/relaymesh", NEXT_PROGRAM], check=True)
        subprocess.run(["sed", "-i", "s/^Version: .*/&+next/", tree / "DEBIAN/control"], check=True)
        subprocess.run(["dpkg-deb", "-Znone", "--build", tree, self.package], check=True)

    def eventually(self, holds: Callable[[], object], what: str) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while not holds():
            self.assertLess(time.monotonic(), deadline, f"it never came about that {what}")
            time.sleep(0.2)

    @contextmanager
    def under(self, *loads: Load) -> Iterator[None]:
        """Afterwards, every file must have arrived exact, once and in order."""
        tags = {f"{load.way}{number}": load for number, load in enumerate(loads, self.loads)}
        self.loads += len(loads)
        running = {}
        try:
            for tag, load in tags.items():
                script = LOAD.format(tag=tag, peer=load.peer, way=WAYS[load.way],
                                     size=300_000 if load.way == "curl" else 30_000)
                running[tag] = self.threads.submit(self.on, load.bank, CLIENT_VARIABLES + script)
            self.eventually(lambda: all((self.handover / f"begun-{tag}").exists() or running[tag].done()
                                        for tag in tags), "the load began")
            yield
        finally:
            for tag in tags:
                (self.handover / f"stop-{tag}").touch()
        for tag, load in tags.items():
            self.check_arrived(load, tag, running[tag].result().splitlines())

    def check_arrived(self, load: Load, tag: str, sent: list[str]) -> None:
        def arrived() -> list[str]:
            sums = self.on(load.peer, f"""shopt -s nullglob; cd /srv/relaymesh/inbox/{load.bank} || exit 0
                for file in *-{tag}-*; do echo $file; done | xargs -r sha256sum""")
            return re.sub(r"  \d+-", "  ", sums).splitlines()

        self.eventually(lambda: len(arrived()) >= len(sent), f"all of {tag} arrived")
        self.assertEqual(arrived(), sent)
        self.assertEqual(self.on(load.bank, "find /srv/relaymesh/failed -type f"), "")

    def ask_coordinator(self, path: str) -> Any:
        return json.loads(self.on("desk", f"""{DESK_VARIABLES}curl -fsS --retry 8 --retry-all-errors \\
            --cacert $RELAYMESH_CA_FILE -H "Authorization: Bearer $(cat $RELAYMESH_COORDINATOR_TOKEN_FILE)" \\
            $RELAYMESH_COORDINATOR{path}"""))

    def await_whole_mesh(self) -> None:
        """Every node reports on the latest map, and both sessions are protected."""
        def is_whole() -> bool:
            view = self.ask_coordinator("/v1/nodes")
            nodes = [(node["state"], node.get("map_version")) for node in view["nodes"]]
            return nodes == [("up", view["map_version"])] * len(BANKS + RELAYS) and all(
                self.ask_coordinator(f"/v1/sessions/{one}/{other}")["state"] == "protected"
                for one, other in (BANKS, reversed(BANKS)))

        self.eventually(is_whole, "the mesh was whole")

    def await_certificate(self, address: str, issued: Path) -> None:
        def is_served() -> bool:
            return issued.read_text() in self.on("desk", f"openssl s_client -connect {address} 2> /dev/null || true")

        self.eventually(is_served, f"{address} served {issued.name}")

    def check_started_once(self, names: list[str]) -> None:
        for name in names:
            log = self.on(name, "cat /var/log/relaymesh-*.log")
            self.assertEqual(len(re.findall("event=(?:gateway|relay|coordinator)_started", log)), 1, name)


def main() -> None:
    if os.geteuid() != 0:
        print("Skipped: making namespaces and installing a package need root.")
        sys.exit(SKIPPED)
    unittest.main()
