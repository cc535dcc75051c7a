"""The mark excuses one failure, and nothing else."""

import unittest

from known_bug import known_bug


class KnownBugTest(unittest.TestCase):
    def run_marked(self, fault: Exception | None, by_chance: bool = False) -> None:
        def test(_: unittest.TestCase) -> None:
            if fault:
                raise fault

        known_bug("the reason", by_chance)(test)(self)

    def test_excuses_the_bugs_own_failure(self) -> None:
        self.run_marked(AssertionError("1 != 2 : the reason"))

    def test_excuses_no_other_failure(self) -> None:
        self.assertRaisesRegex(AssertionError, "another", self.run_marked, AssertionError("another"), True)
        self.assertRaises(OSError, self.run_marked, OSError("the reason"), True)

    def test_a_pass_fails_unless_the_bug_shows_by_chance(self) -> None:
        self.assertRaisesRegex(AssertionError, "did not show", self.run_marked, None)
        self.run_marked(None, by_chance=True)
