"""docs/operators/operating.md: after an outage and a coordinator's restart, the command and dashboard tell of it."""

import json
import re
from typing import Any

from browser import chromium
from fixture import MeshTest, Workload, eventually, relaymesh
from operator_tools import Traffic, reconfigure

CITY = "<b>rome"


def three_cities() -> Workload:
    """Three carriers have a relay in each city. Bank c reaches only those of one city, and a and b all the others."""
    network = Workload(nodes=[(bank, "site", "", "x", 10_000) for bank in "abc"])
    network.sessions = [("a", "b", 1, 1), ("a", "c", 1, 1)]
    for carrier in ("oak", "elm", "fir"):
        for city in (CITY, "oslo", "lima"):
            network.nodes.append((f"{carrier}-{city}", "relay", carrier, city, 10_000))
        for ends in (("a", "oslo"), ("b", "lima"), ("c", CITY)):
            network.connect(ends[0], f"{carrier}-{ends[1]}")
        for other in ("oak", "elm", "fir"):
            for city in ("lima", CITY):
                network.connect(f"{carrier}-oslo", f"{other}-{city}")
    return network


class HistoryTest(MeshTest):
    def test_names_the_carrier_the_city_and_the_bank_that_waited_and_shows_a_restart_as_a_gap(self) -> None:
        lab = self.start(three_cities())
        command = ("history", "--coordinator", lab.gateway("coordinator").url)

        def await_episode(what: str, has_ended: bool, waited: str = "") -> Any:
            found: list[Any] = []

            def is_told() -> bool:
                found[:] = [episode for episode in json.loads(relaymesh(*command, "--json").stdout)["episodes"]
                            if what in episode["what"] and episode["has_ended"] == has_ended
                            and waited in episode["effect"]]
                return bool(found)

            eventually(is_told, f"the history told of {what}", 0.5)
            return found[-1]

        with Traffic(lab, "a", "b"):
            lab.fault("kill", "carrier:oak")
            await_episode("carrier oak: 3 of 3 relays down", False)
            lab.fault("start", "carrier:oak")
            self.assertGreater(await_episode("carrier oak", True)["billed_dollars"], 0)

        in_the_city = [f"{carrier}-{CITY}" for carrier in ("oak", "elm", "fir")]
        for relay in in_the_city:
            lab.fault("kill", relay)
        eventually(lambda: lab.gateway("a").put("c", "held", b"1", wait=0).status in (202, 422), "a batch was held")
        await_episode(f"region {CITY}: 3 of 3 relays down", False, "c (1 session")
        for relay in in_the_city:
            lab.fault("start", relay)
        await_episode(f"region {CITY}", True)

        reconfigure(lab, "coordinator", "", "")
        eventually(lambda: re.search(f"(?s)region {CITY}.*gap", relaymesh(*command).stdout), "the gap showed", 0.5)
        text = relaymesh(*command).stdout
        self.assertRegex(text, f"(?s)carrier oak: 3 of 3.*region {CITY}: 3 of 3[^\n]*\n *Waited: [^\n]*c \\(1 session")
        self.assertLess(len(text.splitlines()), 20, text)
        self.assertNotIn("carrier", relaymesh(*command, "--from", "2020-01-01", "--to", "2020-01-02T10:00").stdout)
        self.assertEqual(relaymesh(*command, "--from", "yesterday", check=False).returncode, 1)

        browser = self.enterContext(chromium())
        browser.open(lab.gateway("coordinator").url, width=380)
        for what in ("carrier oak", f"region {CITY}"):
            episode = await_episode(what, True)
            browser.await_text("#timeline", f"{episode['what']} · {episode['length']}{episode['effect']}")
        left, width = browser.run("const bar = document.querySelector('#timeline .waits');"
                                  "return [bar.offsetLeft, bar.offsetWidth]")
        self.assertGreater(left, 0)
        self.assertGreater(width, 3)
        self.assertGreater(browser.run("return document.querySelector('#timeline .gap').offsetLeft"), left)
        self.assertEqual(browser.run("return document.querySelectorAll('body b').length"), 0)
        self.assertLessEqual(browser.run("return document.documentElement.scrollWidth"), 380)
        self.assertEqual(browser.errors(), [])
