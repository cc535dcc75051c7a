"""Marks the test of a bug that is still open. The known issues name each marked test."""

import functools
import re
import unittest
from collections.abc import Callable
from typing import TypeVar

Case = TypeVar("Case", bound=unittest.TestCase)
Test = Callable[[Case], None]


def known_bug(reason: str, by_chance: bool = False) -> Callable[[Test[Case]], Test[Case]]:
    """The test must fail an assertion whose text matches `reason`.

    Unlike with `unittest.expectedFailure`, any other failure counts. So does a pass, unless the bug shows by chance.
    """

    def mark(test: Test[Case]) -> Test[Case]:
        @functools.wraps(test)
        def marked(case: Case) -> None:
            try:
                test(case)
            except AssertionError as failure:
                if not re.search(reason, str(failure)):
                    raise
                print(f"expected failure: {failure}")
                return
            case.assertTrue(by_chance, "the known bug did not show: if it is fixed, take the mark off")

        return marked

    return mark
