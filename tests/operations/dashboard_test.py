"""The dashboard in a real browser, while a mesh is attacked."""

import csv
import struct

from browser import chromium
from fixture import PROGRAM, Lab, MeshTest, Workload, eventually, parallel_paths, relaymesh
from operator_tools import Traffic, free_port, serving

SENDER = "<script>alert(1)</script>"
RECEIVER = "=b/\"'&#?%2F"
RELAY = "<img src=x onerror=alert(2)>"
CARRIER = "</svg><b>oak"


def hostile_network() -> Workload:
    """Four routes of three relays each. The middle ones are cross-connected, so they have neighbours to accuse them."""
    network = Workload(nodes=[(bank, "site", "", "x", 10_000) for bank in (SENDER, RECEIVER)])
    network.sessions = [(SENDER, RECEIVER, 10, 1), (RECEIVER, SENDER, 10, 1)]
    for lane in range(4):
        network.nodes += [(f"{RELAY}{place}{lane}", "relay", f"{CARRIER}{lane}", "x", 10_000) for place in "imo"]
        network.connect(SENDER, f"{RELAY}i{lane}")
        network.connect(f"{RELAY}o{lane}", RECEIVER)
        for other in range(4):
            network.connect(f"{RELAY}i{other}", f"{RELAY}m{lane}", 0.01 if other == lane else 0.011)
            network.connect(f"{RELAY}m{lane}", f"{RELAY}o{other}", 0.01 if other == lane else 0.011)
    return network


class DashboardTest(MeshTest):
    def test_shows_a_live_attack_and_keeps_names_as_text(self) -> None:
        lab = self.start(hostile_network())
        browser = self.enterContext(chromium())
        browser.open(lab.gateway("coordinator").url)
        with Traffic(lab, SENDER, RECEIVER), Traffic(lab, RECEIVER, SENDER):
            browser.await_text("#close", "Yes, on course")
            browser.await_text("#protection", "All 2 protected")
            browser.await_text("#cost", "of three copies")
            browser.await_text("#blame", "No suspects")

            browser.click("#busiest a")
            browser.await_text("#session-facts", "Thinnest cut")
            self.assertIn(SENDER, browser.text("#session-title"))
            self.assertIn(RELAY, browser.text("#session-drawing svg"))
            browser.click("#session button")

            lab.fault("misbehave", f"{RELAY}m0", "flip")
            browser.await_text("#suspects strong", f"{RELAY}m0")
            self.assertIn(f"{CARRIER}0", browser.text("#suspects"))
            self.assertTrue(browser.text("#suspects li"))
            # It spoils traces too, so it may be named for their silence before any gets through to show a forgery.
            browser.await_text("#history", "carried forged symbols")
            lab.fault("behave", f"{RELAY}m0")
            browser.await_text("#blame", "No suspects")
            browser.await_text("#history", "carried forged symbols")
            self.assert_evidence_exports(lab)

        for lane in (1, 2):
            lab.fault("kill", f"{RELAY}i{lane}")
        lab.fault("kill", f"{RELAY}i3")
        browser.await_text("#close", "blocked")
        browser.await_text("#unprotected", "infeasible")
        self.assertIn(RECEIVER, browser.text("#unprotected"))

        self.assertEqual(browser.run("return document.querySelectorAll('body img, body script, body b').length"), 0)
        self.assertEqual(browser.errors(), [])
        lab.fault("kill", "coordinator")
        browser.await_text("#freshness", "does not answer")

    def assert_evidence_exports(self, lab: Lab) -> None:
        file = lab.dir / "oak.incidents"
        trust = ("--operator-key", lab.dir / "operator.pub")
        export = ("incidents", "export", "--coordinator", lab.gateway("coordinator").url, *trust, "-o", file)
        self.assertIn("Saved 0 ", relaymesh(*export, "--carrier", f"{CARRIER}1").stdout)
        eventually(lambda: "Saved 0 " not in relaymesh(*export, "--carrier", f"{CARRIER}0").stdout, "it was kept")
        rows = list(csv.DictReader(relaymesh("incidents", "verify", file, *trust).stdout.splitlines()))
        self.assertEqual({row["relay"] for row in rows}, {f"{RELAY}m0"})
        self.assertIn("corrupt", {row["fault"] for row in rows})
        whole = file.read_bytes()
        self.assertNotIn(struct.pack("<d", 0.011), whole)
        for altered in (whole[:-1], whole[:-1] + bytes([whole[-1] ^ 1]), whole.replace(b"oak0", b"oak1")):
            file.write_bytes(altered)
            self.assertEqual(relaymesh("incidents", "verify", file, *trust, check=False).returncode, 1)

    def test_back_reopens_a_closed_page_and_the_title_and_focus_follow_links(self) -> None:
        lab = self.start(parallel_paths(2))
        browser = self.enterContext(chromium())
        browser.open(lab.gateway("coordinator").url, width=380)
        browser.await_text("title", "Yes, on course")
        self.assertGreaterEqual(browser.run("return document.querySelector('.swatches a').offsetWidth"), 24)
        browser.click(".swatches a")
        browser.await_text("title", "r1")
        browser.run("document.querySelector('#session-facts td a').focus()")
        browser.click("#session-facts td a")
        eventually(lambda: browser.text("#session-title") == "a", "the neighbour was shown")
        self.assertTrue(browser.run("return document.getElementById('session').contains(document.activeElement)"))
        browser.click("#session button")
        browser.await_text("title", "Yes, on course")
        browser.call("POST", "/back", {})
        eventually(lambda: browser.run("return document.getElementById('session').open"), "the page opened again")
        self.assertEqual(browser.text("#session-title"), "a")

    def test_asks_for_the_token_and_fits_a_phone(self) -> None:
        lab = self.start(parallel_paths(2))
        port = free_port()
        settings = lab.dir / "guarded.toml"
        settings.write_text(
            "data_dir = 'guarded'\noperator_key_file = 'operator.pub'\nmap_file = 'map'\n"
            f"[api]\nlisten = '127.0.0.1:{port}'\ntoken = 'right'\n"
        )
        coordinator = self.enterContext(serving(PROGRAM, "coordinator", settings, port=port))
        browser = self.enterContext(chromium())
        browser.open(coordinator.url, width=380)
        for token, selector, text in (("wrong", "#sign-in-fault", "not the operator"), ("right", "#close", "Cannot")):
            self.assertEqual(browser.text("#close"), "")
            browser.run("document.getElementById('token').value = arguments[0]", token)
            browser.click("#sign-in button")
            browser.await_text(selector, text)
        self.assertLessEqual(browser.run("return document.documentElement.scrollWidth"), 380)

    def test_a_server_with_no_token_refuses_a_foreign_host_name(self) -> None:
        coordinator = self.start(parallel_paths(2)).gateway("coordinator")
        self.assertEqual(coordinator.request("GET", "/v1/overview").status, 200)
        self.assertEqual(coordinator.request("GET", "/v1/overview", headers={"Host": "rebound.example"}).status, 401)
