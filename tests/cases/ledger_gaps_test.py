"""docs/operators/billing.md: the bill has each byte once, or else names the time that it lacks, and bounds it."""

import os
import time
from pathlib import Path

from billing import Controller, disputed, pages_of, rows_of
from nodes import Node, WallClock, clock_out_by
from operator_tools import samples
from plain_mesh import CaseTest, Mesh, star
from waiting import DAY_S, awaited, day, written

CLOSE_BYTES = 10_000_000


def sent_to_r1(gateway: Node) -> int:
    return int(sum(count for labels, count in samples(gateway.api, "link_sent_bytes_total").items() if "r1" in labels))


def sign_yesterday(mesh: Mesh) -> Path:
    return mesh.sign(mesh.folder / "next-map", clock_out_by(-DAY_S))


class LedgerGapsTest(CaseTest):
    def two_routes(self) -> Mesh:
        """So that r1 carries every byte."""
        return self.mesh(star(relays=2))

    def test_a_page_that_is_refused_while_its_gateways_clock_is_wrong_is_billed_once(self) -> None:
        """The gateway returns from a crash four days behind, while the coordinator's disk is full."""
        mesh = self.mesh()
        a, controller = mesh["a"], Controller(mesh, day(-6))
        self.mount_small_disk(mesh.coordinator.data, 32)
        mesh.start()
        a.channel("b").deliver("close", os.urandom(CLOSE_BYTES))
        controller.await_billing("a", int(2.9 * CLOSE_BYTES))
        before = controller.billed_bytes("a")

        a.kill()
        filler = mesh.coordinator.data / "filler"
        with self.assertRaises(OSError):
            filler.write_bytes(bytes(32 << 20))
        a.environment = clock_out_by(-4 * DAY_S)
        a.start()
        awaited(lambda: "ledger_page_refused" in a.log(), "the coordinator refused the page")
        filler.unlink()
        awaited(lambda: a.metric("unposted_ledger_pages") == 0, "the gateway had posted its pages")
        controller.stop_banks("a")
        self.assertLess(controller.billed_bytes("a"), 1.5 * before, "the close is billed twice")

    def test_a_page_that_is_dated_again_twice_is_in_one_bill(self) -> None:
        """The clocks are 20 days ahead at the close, then right, and then 10 days behind."""
        mesh = self.mesh()
        a = mesh["a"]
        mesh.sign(environment=clock_out_by(-30 * DAY_S))
        mesh.start()
        for node in mesh.nodes.values():
            node.stop()
            node.environment = clock_out_by(20 * DAY_S)
        mesh.start("coordinator")["a"].channel("b").deliver("close", os.urandom(CLOSE_BYTES))
        for node in mesh.nodes.values():
            if node.is_running():
                node.stop()

        def billed_on(offset: int) -> int:
            bill = mesh.operate("bill", "--from", day(offset - 1), "--to", day(offset + 1), "--by", "bank")
            return sum(int(row["bytes"]) for row in rows_of(bill) if row["bank"] == "a")

        for offset in (0, -10):
            for node in (mesh.coordinator, a):
                node.environment = clock_out_by(offset * DAY_S)
            mesh.coordinator.restart() if mesh.coordinator.is_running() else mesh.coordinator.start()
            a.start()
            awaited(lambda: billed_on(offset) > 2 * CLOSE_BYTES, "the close was dated again", 0.3)
            a.stop()
        self.assertLess(billed_on(0), CLOSE_BYTES, "the close is in both bills")

    def test_a_map_that_is_signed_ahead_hides_no_missing_page(self) -> None:
        """It ends the banks' sessions. Before it is published, they make a last close with the coordinator down."""
        mesh = self.mesh()
        controller = Controller(mesh)
        mesh.sign(environment=clock_out_by(-2 * DAY_S))
        mesh.network.sessions = []
        next_map = sign_yesterday(mesh)
        mesh.coordinator.start()
        mesh.coordinator.stop()
        mesh.start("coordinator")["a"].channel("b").deliver("last-close", os.urandom(CLOSE_BYTES))
        for bank in "ab":
            mesh[bank].stop()
        mesh.coordinator.start()
        mesh.publish(next_map)
        done = controller.bill("--by", "bank", "--most-unknown-dollars", 0)
        self.assertTrue(done.returncode != 0 or controller.billed_bytes("a") >= CLOSE_BYTES,
                        "the bill passes without the last close")

    def test_the_bound_on_a_gap_has_the_links_of_the_map_in_use(self) -> None:
        """The next map, signed ahead, gives up r1. Before it is published, a gateway loses unposted pages."""
        network = star(relays=1)
        for relay in ("r2", "r3"):
            network.nodes.append((relay, "relay", relay, relay, 100_000))
            for bank in "ab":
                network.connect(bank, relay, price=0.1)
        mesh = self.mesh(network)
        a, controller = mesh["a"], Controller(mesh)
        mesh.sign(environment=clock_out_by(-2 * DAY_S))
        network.links = [link for link in network.links if "r1" not in link]
        next_map = sign_yesterday(mesh)
        mesh.start()
        a.channel("b").deliver("first", os.urandom(100_000))
        controller.await_billing("a", 100_000)

        mesh.coordinator.stop()
        a.channel("b").deliver("close", os.urandom(3 * CLOSE_BYTES))
        carried = awaited(lambda: (count := sent_to_r1(a)) > CLOSE_BYTES and count, "r1 carried its share")
        a.wipe()
        mesh.start().publish(next_map)
        controller.stop_banks("a", "b")
        self.assertEqual(disputed(controller.check_invoice([("a", "r1", carried)])), [], "a true invoice is disputed")

    def test_a_crash_and_a_restart_within_one_second_leave_a_gap(self) -> None:
        """The gateway's clock stands still, from its last save until it runs again, so that this fits in a second."""
        mesh = self.two_routes()
        a, controller, clock = mesh["a"], Controller(mesh), WallClock(mesh.folder / "clock")
        a.environment = clock.environment
        to_b = mesh.start()["a"].channel("b")
        to_b.deliver("first")
        second = int(time.time()) + 3
        awaited(lambda: time.time() >= second, "the first start was long enough ago")
        clock.freeze(second)

        def crashes_before_saving() -> bool:
            before = pages_of(a)
            to_b.deliver(os.urandom(8).hex(), os.urandom(100_000))
            saved = awaited(lambda: (pages := pages_of(a)) != before and pages, "the gateway saved its page", 0.01)
            to_b.deliver(os.urandom(8).hex(), os.urandom(1_000_000))
            carried.append(sent_to_r1(a))
            a.pause()
            is_unsaved = pages_of(a) == saved
            a.kill() if is_unsaved else a.resume()
            return is_unsaved

        carried: list[int] = []
        awaited(crashes_before_saving, "the gateway crashed with counts that it had not saved")
        mesh.start()
        before = pages_of(a)
        to_b.deliver("after", os.urandom(20_000))
        awaited(lambda: pages_of(a) != before, "the next run had a page")
        clock.set(second + 1)
        controller.stop_banks("b", "a")
        stops = controller.declare_stops(gap for gap in controller.gaps() if gap["bank"] == "b" or gap["kind"] ==
                                         "not_yet_posted" or gap["until"] < written(second, "%FT%TZ"))
        checked = controller.check_invoice([("a", "r1", carried[-1])], "--stops", stops, "--allowance-mb", 0.2)
        self.assertEqual(disputed(checked), [], "a true invoice is disputed")

    def test_a_bill_passes_if_its_gaps_sum_to_less_than_the_limit(self) -> None:
        """A page is known to be missing: its bank lost its disk, after its peer had heard that run."""
        mesh = self.mesh()
        a, controller = mesh["a"], Controller(mesh)
        mesh.start()
        controller.stop_banks("a")
        mesh.coordinator.stop()
        # Pages cover whole seconds, so the lost run must not share one with another.
        time.sleep(2)
        mesh.start("coordinator")
        before = pages_of(mesh["b"])
        a.channel("b").deliver("close", os.urandom(1_000_000))
        awaited(lambda: pages_of(mesh["b"]) != before, "the peer saved its page")
        mesh["b"].stop()
        a.wipe()
        time.sleep(2)
        mesh.start()
        a.channel("b").deliver("next")
        controller.stop_banks("a", "b")
        done = controller.bill("--unknown", "--most-unknown-dollars", 1_000_000)
        self.assertTrue(0 < sum(float(row["most_dollars"]) for row in rows_of(done)) < 1_000_000, done.stdout)
        self.assertEqual(done.returncode, 0, f"the bill fails within the limit: {done.stderr}")
