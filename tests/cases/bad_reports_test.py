"""docs/promises.md: one bank's reports can neither change what is said of another, nor stop the operator's work."""

import os
import signal
import subprocess
import time

from billing import Controller, rows_of
from fixture import PROGRAM
from known_bug import known_bug
from nodes import clock_out_by
from plain_mesh import CaseTest, star
from reports import EARLIER_RUNS, MAP_VERSION, PAYLOAD, RUNS, Reporter, closed_page, listed, place_of, sized, varints
from waiting import DAY_S, day


class BadReportsTest(CaseTest):
    def expect_no_gap_on_the_word_of(self, bank: str) -> None:
        """That bank says that it heard a run of a that never happened."""
        network = star("abc")
        network.sessions = [("a", "b", 100, 1), ("b", "c", 100, 1)]
        mesh = self.mesh(network)
        controller = Controller(mesh)
        mesh.start()["a"].channel("b").deliver("close", os.urandom(1_000_000))
        heard = int(time.time()) + 1
        time.sleep(4)
        controller.stop_banks(*"abc")
        stops = controller.declare_stops()

        def finding() -> tuple[str, bool]:
            """As of ten minutes later, since a page may be on its way for five."""
            checked = controller.check_invoice([("a", "r1", 100_000_000)], "--stops", stops,
                                               environment=clock_out_by(600))
            return rows_of(checked)[0]["finding"], "Missing: a:" in checked.stderr

        self.assertEqual(finding(), ("too_many_bytes", False))
        runs = varints(0) + listed([varints(place_of(mesh, "a"), heard * 1_000_000)])
        Reporter(mesh, bank).post_page(closed_page(1, heard, {MAP_VERSION: varints(1), RUNS: runs}))
        self.assertEqual(finding(), ("too_many_bytes", False), "one bank's word shields the overcharge")

    def test_a_banks_word_makes_no_gap_for_one_that_it_has_no_session_with(self) -> None:
        self.expect_no_gap_on_the_word_of("c")

    @known_bug("shields the overcharge")
    def test_a_banks_false_word_makes_no_gap_for_its_peer(self) -> None:
        self.expect_no_gap_on_the_word_of("b")

    def test_a_page_that_names_a_map_without_its_bank_leaves_the_others_their_statement(self) -> None:
        """Bank c joined in version 2, and its page names version 1."""
        network = star("abc")
        network.nodes.sort(key=lambda row: row[0] == "c")
        mesh = self.mesh(network)
        controller = Controller(mesh)
        mesh.network = star()
        mesh.start("c")["a"].channel("b").deliver("close", os.urandom(1_000_000))
        mesh.network = network
        mesh.publish()
        controller.stop_banks("a", "b")
        payload = listed([varints(place_of(mesh, "a"), 1000)])
        Reporter(mesh, "c").post_page(closed_page(1, int(time.time()), {MAP_VERSION: varints(1), PAYLOAD: payload}))
        done = controller.bill("--statement", "--by", "bank", "--accept-incomplete")
        self.assertGreaterEqual(done.returncode, 0, "the statement died of signal")
        self.assertIn("a", [row["bank"] for row in rows_of(done) if int(row["payload_bytes"]) >= 1_000_000])

    def test_pages_within_one_nodes_limits_do_not_stall_the_bill(self) -> None:
        """Each says that its bank heard thousands of earlier runs. As many bytes of anything else take under 1 s."""
        days, pages_a_day, cpu_s = 5, 990, 5
        mesh = self.mesh(star("abc")).start()
        mesh["a"].channel("b").deliver("close", os.urandom(100_000))
        Controller(mesh).stop_banks(*"abc")
        reporter, first = Reporter(mesh, "c"), (int(time.time()) // DAY_S - days) * DAY_S
        runs = listed(varints(place_of(mesh, "c"), 20_000 + run) for run in range(1000))
        for number in range(days * pages_a_day):
            second = first + number // pages_a_day * DAY_S + number % pages_a_day
            reporter.post_page(closed_page(number + 1, second, {MAP_VERSION: varints(1), EARLIER_RUNS: runs}))
        done = subprocess.run(["prlimit", f"--cpu={cpu_s}:{cpu_s + 1}", "--core=0", PROGRAM, "bill", "--coordinator",
                               mesh.coordinator.api.url, "--operator-key", str(mesh.operator_key), "--from",
                               day(-days - 1), "--by", "bank", "--accept-incomplete"], capture_output=True, text=True)
        self.assertNotEqual(done.returncode, -signal.SIGXCPU, "the bill has used up its processor time")
        self.assertIn("a", [row["bank"] for row in rows_of(done)])

    def test_statuses_within_one_nodes_limits_do_not_fill_the_coordinator(self) -> None:
        """Each member's status repeats one piece of evidence 400,000 times, on a map of 18 links."""
        mesh = self.mesh(star("abc"))
        mesh.sign()
        mesh.coordinator.start()
        before, members = mesh.coordinator.memory_mib(), range(1, 17)
        relays = [place_of(mesh, relay) for relay in ("r1", "r2", "r3")]

        def evidence(relay: int) -> bytes:
            return listed([varints(place_of(mesh, "c"), relay, 0, 1)] * 100_000)

        opening = sized(b"0.7.0") + varints(3, 10 ** 10, 1) + bytes(32) + listed() + sized(b"") + bytes(9)
        suspects = listed(sized(varints(relay) + evidence(relay)) for relay in relays)
        ending = listed() + listed() + evidence(relays[0]) + suspects + listed()
        for member in members:
            group = varints(member) + listed(map(varints, members)) + bytes(2)
            Reporter(mesh, "c").post_status(opening + group + ending)
        grown = mesh.coordinator.memory_mib() - before
        self.assertLess(grown, 100, f"the coordinator holds {grown} MiB more")
