"""That the judge of random_maps.py can fail."""

import unittest

from random_maps import Fault, Map, Offer, judge

THREE_RELAYS = Map(1, [(bank, relay) for bank in "ab" for relay in "pqr"], list("pqr"))
ANSWERS = {202: "degraded", 503: "checking_routes", 422: "infeasible"}


def lawful_at(at: float, *faults: Fault) -> set[int]:
    return {status for status, word in ANSWERS.items()
            if not list(judge(THREE_RELAYS, list(faults), [Offer(at, at, status, word)]))}


class JudgeTest(unittest.TestCase):
    def test_z_relays_bring_about_neither_answer(self) -> None:
        self.assertEqual(lawful_at(20, Fault("kill", "p", 0)), {202})

    def test_an_attacker_that_moves_brings_about_no_refusal(self) -> None:
        self.assertEqual(lawful_at(6, Fault("flip", "p", 0, 5), Fault("flip", "q", 5)), {202, 503})

    def test_a_silence_is_doubted_and_then_refused_until_it_ends(self) -> None:
        faults = Fault("kill", "p", 0), Fault("pause", "q", 0, 30)
        self.assertEqual([lawful_at(at, *faults) for at in (2, 4, 11, 14, 33)],
                         [{202, 503}, {503}, {503, 422}, {422}, {202}])

    def test_only_after_starvation_may_the_refusal_come_later(self) -> None:
        faults = Fault("pause", "r", -5, -1), Fault("kill", "p", 0), Fault("pause", "q", 0, 30)
        self.assertEqual([lawful_at(at, *faults) for at in (14, 24)], [{503, 422}, {422}])
