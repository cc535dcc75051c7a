"""docs/operators/operating.md: the operator asks before a relay stops, and sees who is one failure from refusal."""

import os
import signal
import subprocess

from browser import chromium
from fixture import Lab, MeshTest, eventually, parallel_paths, relaymesh
from operator_tools import Operator, Traffic, metric, samples


def ask(lab: Lab, *words: object) -> subprocess.CompletedProcess[str]:
    return relaymesh("may-stop", "--coordinator", lab.gateway("coordinator").url, *words, check=False)


def known(lab: Lab, *words: object) -> subprocess.CompletedProcess[str]:
    answers = []

    def is_known() -> bool:
        answers.append(ask(lab, *words))
        return answers[-1].returncode != 2

    eventually(is_known, "the answer was known", 0.2)
    return answers[-1]


def await_down(lab: Lab, *names: str) -> None:
    coordinator = lab.gateway("coordinator")
    eventually(lambda: coordinator.request("GET", "/v1/overview").json()["nodes"]["down"] == list(names),
               f"just {names} were down")


def restart_cleanly(lab: Lab, relay: str) -> None:
    os.kill(lab.nodes()[relay]["pid"], signal.SIGTERM)
    await_down(lab, relay)
    lab.fault("start", relay)
    await_down(lab)


class MayStopTest(MeshTest):
    def test_a_planned_restart_beside_a_dead_relay_waits_and_no_batch_is_refused(self) -> None:
        lab = self.start(parallel_paths(3))
        with Traffic(lab, "a", "b", 1000) as traffic:
            eventually(lambda: ask(lab, "r1").returncode == 0, "r1 could stop", 0.2)
            lab.fault("kill", "r3")
            refusal = known(lab, "r1")
            self.assertEqual((refusal.returncode, refusal.stdout), (1, ""))
            self.assertIn("2 sessions would be refused: a>b, b>a", refusal.stderr)
            none = known(lab, "--max", 2)
            self.assertEqual((none.returncode, none.stdout), (1, ""))
            self.assertRegex(none.stderr, "(?s)r1 must wait.*r2 must wait")
            self.assertEqual(known(lab, "r3").returncode, 0)
            traffic.await_more()

            lab.fault("start", "r3")
            eventually(lambda: ask(lab, "r1").returncode == 0, "r1 could stop", 0.2)
            self.assertEqual(known(lab, "r1", "r2").returncode, 1)
            self.assertEqual(known(lab, "--max", 2, "r1", "r2").stdout, "r1\n")
            restart_cleanly(lab, "r1")
            traffic.await_more()

    def test_no_yes_counts_on_a_relay_that_has_just_paused(self) -> None:
        lab = self.start(parallel_paths(3))
        eventually(lambda: ask(lab, "r1").returncode == 0, "r1 could stop", 0.2)
        lab.fault("pause", "r3")
        refusal = known(lab, "r1")
        self.assertEqual((refusal.returncode, refusal.stdout), (1, ""))
        self.assertIn("r1 must wait:\n  2 sessions would be refused: a>b, b>a", refusal.stderr)

    def test_no_yes_counts_on_a_relay_that_drops_everything_in_an_idle_mesh(self) -> None:
        lab = self.start(parallel_paths(3))
        eventually(lambda: ask(lab, "r1").returncode == 0, "r1 could stop", 0.2)
        lab.fault("misbehave", "r3", "drop")
        answer = known(lab, "r1")
        self.assertNotEqual(answer.returncode, 0, "the yes counted on r3")
        self.assertIn("r1 must wait", answer.stderr)

    def test_a_bank_that_is_down_holds_up_the_stop_of_its_own_relays_only(self) -> None:
        network = parallel_paths(3)
        network.nodes.append(("c", "site", "", "c", 100_000))
        network.sessions.append(("a", "c", 1, 1))
        for relay in ("r4", "r5", "r6"):
            network.nodes.append((relay, "relay", f"carrier-{relay}", "between", 100_000))
            for bank in "ac":
                network.connect(bank, relay)
        lab = self.start(network)
        lab.fault("kill", "b")
        await_down(lab, "b")
        eventually(lambda: ask(lab, "r4").returncode == 0, "r4 could stop", 0.2)

        def names_the_bank(*words: object) -> bool:
            answer = ask(lab, *words)
            self.assertNotEqual(answer.returncode, 0, "the yes counted on routes that nobody probed")
            return answer.returncode == 2 and "b is down" in answer.stderr

        eventually(lambda: names_the_bank("r1"), "it named b", 0.2)
        eventually(lambda: names_the_bank("--max", 2, "r1", "r2"), "it named b", 0.2)
        eventually(lambda: ask(lab, "--max", 2, "r1", "r4").stdout == "r4\n", "the wave had only r4", 0.2)

    def test_the_answer_is_not_known_without_a_fresh_view(self) -> None:
        lab = self.start(parallel_paths(3))
        self.assertEqual(known(lab, "r1").stdout, "r1 may stop\n")
        self.assertIn("no relay named", known(lab, "a").stderr)
        none = ask(lab, "--max", 0)
        self.assertEqual((none.returncode, none.stderr), (1, "relaymesh: --max must be 1 or more\n"))
        lab.fault("kill", "coordinator")
        self.assertEqual(ask(lab, "r1").returncode, 2)
        # A new coordinator has seen neither this failure nor anything else.
        lab.fault("kill", "r3")
        lab.fault("start", "coordinator")
        self.assertEqual(known(lab, "r1").returncode, 1)

    def test_the_dashboard_and_a_metric_name_the_bank_that_is_one_failure_from_refusal(self) -> None:
        network = parallel_paths(3)
        network.nodes.append(("spare", "relay", "carrier4", "between", 1000))
        network.connect("r1", "spare")
        network.connect("spare", "b")
        lab = self.start(network)
        browser = self.enterContext(chromium())
        browser.open(lab.gateway("coordinator").url + "/#a/b")
        browser.await_text("#session-facts", "1 more relay may fail")
        self.assertNotIn("One failure", browser.text("#protection"))
        lab.fault("kill", "r3")
        browser.await_text("#session-facts", "0 more relays may fail")
        browser.await_text("#protection", "One failure from refusal: a")
        browser.await_text("#at-risk", "a 2 sessions")
        eventually(lambda: samples(lab.gateway("coordinator"), "mesh_sessions_at_risk") == {'{bank="a"}': 2},
                   "only a was named")
        lab.fault("start", "r3")
        eventually(lambda: not browser.text("#at-risk"), "the warning ended")

    def test_publish_waits_for_every_node_or_names_those_that_lack_the_map(self) -> None:
        lab = self.start(parallel_paths(3))
        operator = Operator(lab, self.folder())
        await_down(lab)
        lab.fault("kill", "r2")
        operator.sign()
        publish = ("map", "publish", operator.map, "--coordinator", operator.url, "--wait")

        def names_only_r2() -> bool:
            late = relaymesh(*publish, "--timeout", 1, check=False)
            self.assertEqual(late.returncode, 1)
            return [line.split()[0] for line in late.stderr.splitlines()[1:]] == ["r2"]

        eventually(names_only_r2, "only r2 lacked the map")
        lab.fault("start", "r2")
        self.assertIn("Every node has it", relaymesh(*publish).stdout)
        self.assertEqual({metric(lab.gateway(name), "map_version") for name in lab.nodes()}, {2})
