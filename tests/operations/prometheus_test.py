"""Debian's Prometheus scrapes every role, and the alert rules hold together."""

import json
import re
import subprocess
from typing import Any
from urllib.parse import quote

from fixture import ROOT, Api, MeshTest, eventually, parallel_paths
from operator_tools import free_port, serving

RULES = ROOT / "packaging" / "prometheus" / "alerts.yml"
# These have samples only while a relay is suspect, or a bank is a group.
SOMETIMES_ABSENT = {f"relaymesh_mesh_{name}" for name in ("suspect_accusers", "silent_members", "unserved_shards")}
SOMETIMES_ABSENT |= {f"relaymesh_group_{name}" for name in ("member_answers", "unserved_shards", "register_failing")}
SOMETIMES_ABSENT.update({"relaymesh_group_member_impaired", "relaymesh_group_sites_at_risk",
                         "relaymesh_group_member_has_leftovers"})
# This only while failures leave a session no slack.
SOMETIMES_ABSENT.add("relaymesh_mesh_sessions_at_risk")
# And these only with hot folders, or TLS.
SOMETIMES_ABSENT |= {f"relaymesh_folders_{name}_files" for name in ("failed", "waiting", "vanished")}
SOMETIMES_ABSENT.add("relaymesh_folders_report_age_seconds")
SOMETIMES_ABSENT.add("relaymesh_certificate_expiry_timestamp_seconds")


def query(prometheus: Api, expression: str) -> Any:
    answer = prometheus.request("GET", f"/api/v1/query?query={quote(expression)}")
    return answer.json()["data"]["result"] if answer.status == 200 else []


class PrometheusTest(MeshTest):
    def promtool(self, *words: object, page: bytes = b"") -> None:
        done = subprocess.run(["promtool", *map(str, words)], input=page, capture_output=True)
        self.assertEqual(done.returncode, 0, (done.stdout + done.stderr).decode())

    def test_rules_are_valid_fire_when_they_should_and_are_explained(self) -> None:
        self.promtool("check", "rules", RULES)
        self.promtool("test", "rules", ROOT / "tests" / "operations" / "alert_cases.yml")
        explained = re.findall(r"^\| `([A-Z]\w+)` \|", (ROOT / "docs/operators/operating.md").read_text(), re.M)
        self.assertEqual(re.findall(r"alert: (\w+)", RULES.read_text()), explained)

    def test_scrapes_every_role(self) -> None:
        network = parallel_paths(2)
        network.nodes.append(('odd "name\\', "relay", "c", "x", 1000))
        network.connect("a", 'odd "name\\')
        lab = self.start(network)
        lab.gateway("a").send("b", "first", b"hello")
        pages = [lab.gateway(name).request("GET", "/metrics").body for name in lab.nodes()]
        for page in pages:
            self.promtool("check", "metrics", page=page)

        folder = self.folder()
        jobs = [
            {
                "job_name": f"relaymesh-{number}",
                "authorization": {"credentials": node["token"]},
                "static_configs": [{"targets": [node["api"].removeprefix("http://")]}],
            }
            for number, node in enumerate(lab.nodes().values())
        ]
        pace = {"scrape_interval": "1s", "evaluation_interval": "1s"}
        settings = folder / "prometheus.yml"
        settings.write_text(json.dumps({"global": pace, "rule_files": [str(RULES)], "scrape_configs": jobs}))
        port = free_port()
        words = (f"--config.file={settings}", f"--storage.tsdb.path={folder}", f"--web.listen-address=127.0.0.1:{port}")
        prometheus = self.enterContext(serving("prometheus", *words, "--log.level=error", port=port))

        eventually(lambda: len(query(prometheus, "relaymesh_map_version")) == len(pages), "every node was scraped")
        for name in set(re.findall(r"\brelaymesh_\w+", RULES.read_text())) - SOMETIMES_ABSENT:
            self.assertTrue(query(prometheus, name), f"the rules use {name}, which no role serves")
        self.assertEqual(query(prometheus, 'ALERTS{alertstate="firing"}'), [])

        lab.fault("kill", "r1")
        lab.fault("kill", "r2")
        for alert in ("NodeDown", "SessionStopped", "CloseAtRisk"):
            eventually(lambda: query(prometheus, f'ALERTS{{alertname="{alert}"}}'), f"{alert} was raised")
