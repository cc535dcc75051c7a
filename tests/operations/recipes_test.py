"""The recipes of docs/operators/operating.md for policy, price sheets, commits and what-ifs, with real commands."""

import csv
import json
import os
from pathlib import Path

from fixture import MeshTest, eventually, parallel_paths, relaymesh
from operator_tools import Operator, Traffic


def edit(path: Path, **columns: dict[str, str]) -> None:
    """Sets cells, by column and by the row's first cell."""
    rows = list(csv.DictReader(path.read_text().splitlines()))
    for row in rows:
        row |= {name: cells.get(next(iter(row.values())), row.get(name, "")) for name, cells in columns.items()}
    with open(path, "w", newline="") as file:
        table = csv.DictWriter(file, list(rows[0]))
        table.writeheader()
        table.writerows(rows)


class RecipesTest(MeshTest):
    def publish(self, operator: Operator, *words: object) -> None:
        key = operator.lab.dir / "operator.key"
        relaymesh("map", "sign", operator.folder, "--previous", operator.map, "--key", key, "-o", operator.map, *words)
        relaymesh("map", "publish", operator.map, "--coordinator", operator.url)

    def test_a_policy_moves_a_session_and_is_named_when_it_stops_one(self) -> None:
        lab = self.start(parallel_paths(4))
        operator, sender = Operator(lab, self.folder()), lab.gateway("a")
        edit(operator.folder / "nodes.csv", tags={"r2": "eu", "r3": "eu", "r4": "eu"})
        edit(operator.folder / "sessions.csv", only={"a": "eu"}, avoid={"a": "carrier:carrier4"})
        with Traffic(lab, "a", "b") as traffic:
            self.publish(operator)
            eventually(lambda: sender.plan_relays("b") == ["r2", "r3"], "the plan obeyed the policy")
            traffic.await_more()

        edit(operator.folder / "sessions.csv", avoid={"a": "carrier:carrier3 carrier:carrier4"})
        self.publish(operator, "--accept-infeasible")
        eventually(lambda: sender.session("b")["state"] == "infeasible", "the session stopped")
        refusal = sender.put("b", "refused", b"1")
        self.assertEqual(refusal.status, 422)
        self.assertIn("policy", refusal.json()["message"])
        (operator.folder / "token").write_text(sender.token)
        status = relaymesh("status", "--gateway", sender.url, "--token-file", operator.folder / "token", check=False)
        self.assertIn("policy", status.stdout)

    def test_no_byte_crosses_a_forbidden_relay_though_the_allowed_ones_fail(self) -> None:
        network = parallel_paths(5)
        for relay in ("r3", "r4", "r5"):
            network.connect("r1", relay, 0.001)
        network.trace = [(100 * step, *ends, 200_000) for step in range(40) for ends in ("ab", "ba")]
        network.faults = [(500, "kill", "r3", ""), (1500, "start", "r3", ""), (2500, "misbehave", "r4", "flip")]
        folder = network.write(self.folder() / "workload")
        edit(folder / "nodes.csv", tags={"r3": "eu", "r4": "eu", "r5": "eu"})
        edit(folder / "sessions.csv", only={"a": "eu", "b": "eu"})
        report = folder.with_name("report.json")
        relaymesh("lab", "run", folder, "--dir", folder.with_name("run"), "--report", report)
        self.assertEqual(json.loads(report.read_text())["violations"]["against_policy"], 0)

    def test_a_sheet_prices_links_and_a_commit_is_spent_and_forecast(self) -> None:
        lab = self.start(parallel_paths(4))
        operator = Operator(lab, self.folder())
        edit(operator.folder / "links.csv", price_per_gb={"r4": ""})
        sheet = "from_region,to_region,price_per_gb\nbetween,a,0.2\nbetween,b,0.2\n"
        (operator.folder / "prices.csv").write_text(sheet)
        self.publish(operator)
        eventually(lambda: "r4" not in lab.gateway("a").plan_relays("b"), "the plan left the dear relay")
        (operator.folder / "contracts.csv").write_text("carrier,commit_dollars_per_month\ncarrier4,1000000\n")
        self.publish(operator)
        eventually(lambda: "r4" in lab.gateway("a").plan_relays("b"), "the plan spent the commit")
        lab.gateway("a").send("b", "close", os.urandom(8_000_000))

        def is_forecast() -> bool:
            words = ("--coordinator", operator.url, "--operator-key", lab.dir / "operator.pub")
            rows = list(csv.DictReader(relaymesh("bill", "--commits", *words, check=False).stdout.splitlines()))
            return any(row["carrier"] == "carrier4" and float(row["payable_dollars"]) == 1_000_000
                       and 0 < float(row["used_dollars"]) <= float(row["forecast_dollars"]) for row in rows)

        eventually(is_forecast, "the bill showed the commit's use")

    def test_what_ifs_name_who_stalls(self) -> None:
        folder = parallel_paths(2).write(self.folder())
        self.assertRegex(relaymesh("plan", folder, "--each", "carrier").stdout, r"carrier1.*2.*\n")
        fullest = json.loads(relaymesh("plan", folder, "--scale", 500, "--json").stdout)["fullest_links"]
        self.assertGreaterEqual(fullest[0]["share"], 0.5)

    def test_a_bad_policy_contract_or_sheet_is_named_by_its_row(self) -> None:
        for name, text in (
            ("sessions.csv", "from,to,mbps,z,only\na,b,1,1,\nb,a,1,1,carrier:nobody\n"),
            ("sessions.csv", "from,to,mbps,z,avoid\na,b,1,1,\nb,a,1,1,untagged\n"),
            ("contracts.csv", "carrier,commit_dollars_per_month\ncarrier1,10\nnobody,10\n"),
            ("contracts.csv", "carrier,commit_dollars_per_month\ncarrier1,10\ncarrier2,-1\n"),
            ("prices.csv", "from_region,to_region,price_per_gb\na,between,1\nb,between,dear\n"),
            ("prices.csv", "from_region,to_region,price_per_gb\na,between,1\na,between,2\n"),
        ):
            folder = parallel_paths(3).write(self.folder())
            (folder / name).write_text(text)
            refused = relaymesh("plan", folder, check=False)
            self.assertEqual(refused.returncode, 1, text)
            self.assertRegex(refused.stderr, rf"{name}\W+(line )?3\b")
