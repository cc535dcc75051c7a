"""docs/operators/operating.md: after a yes from `may-stop`, no session is refused that was taking batches."""

import os

from channel import Channel
from fixture import Workload
from member_group import Group
from plain_mesh import CaseTest, Mesh, star
from waiting import awaited, within

# A bank's blame, and a link's failure, take 30 s to reach their last state.
SETTLING_S = 60


def network_of(pairs: list[tuple[str, str]], sessions: list[str], carriers: dict[str, str]) -> Workload:
    """Banks have names of one letter, and a session is named by its two."""
    network = Workload(sessions=[(session[0], session[1], 10, 1) for session in sessions])
    for name in sorted({end for pair in pairs for end in pair}):
        kind, carrier = ("site", "") if len(name) == 1 else ("relay", carriers.get(name, f"carrier-{name}"))
        network.nodes.append((name, kind, carrier, f"city-{name}", 100_000))
    for pair in pairs:
        network.connect(*pair)
    return network


def keep_busy(*channels: Channel) -> bool:
    """Offers a batch in each, and says whether the first took it."""
    return [channel.put(os.urandom(8).hex(), os.urandom(2000)).status in (200, 202) for channel in channels][0]


def allowed(mesh: Mesh, *words: object) -> bool:
    return mesh.operate("may-stop", *words).returncode == 0


class MayStopYesTest(CaseTest):
    def test_a_degraded_session_takes_batches_after_a_stop_that_was_allowed(self) -> None:
        """Bank a has three relays. Bank b has two, of which one is dead."""
        near, far = ("r1", "r2", "r3"), ("r4", "r5")
        pairs = [("a", one) for one in near] + [(one, other) for one in near for other in far]
        mesh = self.mesh(network_of(pairs + [(other, "b") for other in far], ["ab"], {})).start()
        to_b = mesh["a"].channel("b")
        to_b.deliver("first")
        mesh["r5"].kill()
        awaited(lambda: keep_busy(to_b) and to_b.state() == "degraded", "the session was degraded")
        if within(SETTLING_S, lambda: keep_busy(to_b) and allowed(mesh, "r2", "r3"), 0.3):
            for relay in ("r2", "r3"):
                mesh[relay].stop()
            self.assertFalse(within(25, lambda: to_b.put(os.urandom(8).hex()).status == 422),
                             "the session is refused after a yes")

    def assert_no_refusal_after_a_yes(self, pairs: list[tuple[str, str]], dead: str, relay: str) -> None:
        mesh = self.mesh(network_of(pairs, ["ab"], {})).start()
        to_b = mesh["a"].channel("b")
        to_b.deliver("first")
        mesh[dead].kill()
        awaited(lambda: keep_busy(to_b) and to_b.state() == "degraded", "the session was degraded")
        awaited(lambda: keep_busy(to_b) and mesh.operate("may-stop", relay).returncode != 2, "it was known", 0.3)
        if within(SETTLING_S, lambda: keep_busy(to_b) and allowed(mesh, relay), 0.3):
            mesh[relay].stop()
            self.assertFalse(within(25, lambda: to_b.put(os.urandom(8).hex()).status == 422),
                             "the session is refused after a yes")

    def test_no_refusal_follows_a_yes_to_an_uplink_that_leads_only_to_a_dead_relay(self) -> None:
        pairs = [("a", "r1"), ("a", "r2"), ("a", "r3"), ("r1", "r3"), ("r2", "b"), ("r3", "b")]
        self.assert_no_refusal_after_a_yes(pairs, "r3", "r1")

    def test_no_refusal_follows_a_yes_to_one_of_several_relays_that_lead_to_a_dead_one(self) -> None:
        near, far = ("r1", "r2", "r3"), ("r4", "r5")
        pairs = [("a", one) for one in near] + [(one, other) for one in near for other in far]
        self.assert_no_refusal_after_a_yes(pairs + [(other, "b") for other in far], "r5", "r2")

    def assert_no_refusal_after_a_late_yes(self, mesh: Mesh, dead: str, relay: str) -> None:
        """It asks once the failure has settled, so that the answer does not depend on the moment."""
        to_b = mesh["a"].channel("b")
        to_b.deliver("first")
        mesh[dead].kill()
        awaited(lambda: keep_busy(to_b) and to_b.state() == "degraded", "the session was degraded")

        def is_refused() -> bool:
            return to_b.put(os.urandom(8).hex(), os.urandom(2000)).status == 422

        self.assertFalse(within(35, is_refused, 0.3), "the failure alone refuses it")
        if within(SETTLING_S, lambda: keep_busy(to_b) and allowed(mesh, relay), 0.3):
            mesh[relay].stop()
            self.assertFalse(within(SETTLING_S, is_refused, 0.3), "the session is refused after a yes")

    def test_no_refusal_follows_a_yes_that_counts_on_a_route_that_is_never_tested(self) -> None:
        """Without r3, the link from r1 to the dead r2 can be reached only through r4."""
        pairs = [("a", "r2"), ("a", "r3"), ("a", "r4"), ("b", "r2"), ("b", "r4"), ("r1", "r2"), ("r1", "r3"),
                 ("r1", "r4")]
        self.assert_no_refusal_after_a_late_yes(self.mesh(network_of(pairs, ["ab"], {})).start(), "r2", "r3")

    def test_no_refusal_follows_a_yes_beside_a_dead_relay_if_z_counts_carriers(self) -> None:
        pairs = [("a", "r1"), ("a", "r4"), ("a", "r6"), ("b", "r1"), ("b", "r2"), ("b", "r3"), ("b", "r5"),
                 ("r1", "r3"), ("r1", "r5"), ("r1", "r6"), ("r2", "r5"), ("r2", "r6"), ("r4", "r5"), ("r5", "r6")]
        carriers = {"r1": "c3", "r2": "c1", "r3": "c3", "r4": "c1", "r5": "c3", "r6": "c0"}
        mesh = self.mesh(network_of(pairs, ["ab"], carriers), {"unit": "carrier"}).start()
        self.assert_no_refusal_after_a_late_yes(mesh, "r6", "r1")

    def test_a_group_keeps_its_relays_though_one_member_has_lost_its_line(self) -> None:
        """Its shards have moved, and the session is protected."""
        mesh = self.mesh()
        owner, second, _ = Group(mesh).start().roles()
        to_b = second.channel("b")
        to_b.deliver("first")
        mesh.firewall.cut(owner, mesh["r1"], mesh["r2"], mesh["r3"])
        to_b.deliver("through-another-member")

        def is_offered_two() -> bool:
            keep_busy(to_b)
            return len(mesh.operate("may-stop", "--max", 3).stdout.split()) > 1

        self.assertFalse(within(SETTLING_S, is_offered_two, 0.3), "more than one of its three relays may stop")

    def test_a_group_with_several_workers_probes_for_all_its_peers(self) -> None:
        mesh = self.mesh(star("abcd"))
        group = Group(mesh)
        for member in group.members:
            member.configure(workers=2)
        group.start()
        awaited(lambda: allowed(mesh, "r1"), "r1 could stop", 0.3)


class DarkCarrierTest(CaseTest):
    """The six relays of oak are dead. Each had a link to r1, which runs, and carries a's batches to b beside r2."""

    def darken(self, *sessions: str) -> tuple[Mesh, list[Channel]]:
        oak = [f"r{number}" for number in range(3, 9)]
        pairs = [(bank, relay) for bank in "ab" for relay in ("r1", "r2", "r3")] + [("r2", "c")]
        pairs += [(end, relay) for end in ("r1", "c") for relay in oak]
        mesh = self.mesh(network_of(pairs, list(sessions), dict.fromkeys(oak, "oak"))).start()
        channels = [mesh[session[0]].channel(session[1]) for session in sessions]
        for channel in channels:
            channel.deliver("first")
        for relay in oak:
            mesh[relay].kill()
        return mesh, channels

    def test_a_needed_relay_must_wait_though_its_neighbours_are_dead(self) -> None:
        mesh, channels = self.darken("ab", "ac")
        awaited(lambda: keep_busy(*channels) and "r3" in mesh.coordinator.api.request(
            "GET", "/v1/overview").json()["nodes"]["down"], "the coordinator missed r3")
        self.assertFalse(within(SETTLING_S, lambda: keep_busy(*channels) and allowed(mesh, "r1")), "r1 may stop")

    def test_a_sound_relay_is_no_suspect_though_its_neighbours_are_dead(self) -> None:
        mesh, channels = self.darken("ab", "ac", "bc")

        def is_suspect() -> bool:
            keep_busy(*channels)
            suspects = mesh.coordinator.api.request("GET", "/v1/overview").json()["suspects"]
            return "r1" in [row["relay"] for row in suspects]

        self.assertFalse(within(SETTLING_S, is_suspect), "r1 is a suspect")
