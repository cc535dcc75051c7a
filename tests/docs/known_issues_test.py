"""The known issues name exactly the tests that are marked as expected to fail."""

import re
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def marked_tests() -> set[str]:
    names = set()
    for file in ROOT.glob("tests/*/*_test.py"):
        names |= set(re.findall(r"(?s)@known_bug\(.*?def (test_\w+)", file.read_text()))
    for file in ROOT.glob("tests/*/*_test.cc"):
        for suite, name, body in re.findall(r"(?ms)^TEST\w*\(\s*(\w+),\s*(\w+)\)(.*?)(?=^TEST|\Z)", file.read_text()):
            if "known_bug(" in body and suite != "KnownBugMark":
                names.add(f"{suite}.{name}")
    return names


class KnownIssuesTest(unittest.TestCase):
    def test_the_known_issues_name_each_marked_test_and_no_other(self) -> None:
        section = (ROOT / "docs/known-issues.md").read_text()
        self.assertEqual(set(re.findall(r"`(test_\w+|[A-Z]\w+\.[A-Z]\w+)`", section)), marked_tests())


if __name__ == "__main__":
    unittest.main()
