"""The soak's judge of growth, on made-up samples."""

import random
import sys
import unittest
from collections.abc import Callable
from typing import Any

from fixture import ROOT

sys.path.insert(0, str(ROOT / "bench" / "soak"))
from trend import ROLES, trends_in  # noqa: E402


def hour_with(role: str, measure: str, value_at: Callable[[int], float]) -> list[Any]:
    """One sample a minute, of ten processes in each role. All else stays level."""
    samples: list[Any] = []
    for minute in range(60):
        level = {name: {"processes": 10, "rss_mb": 1000.0, "descriptors": 1000.0, "disk_mb": 1000.0} for name in ROLES}
        level[role][measure] = value_at(minute)
        samples.append({"at_ms": minute * 60_000, **level})
    return samples


def growing(samples: list[Any]) -> list[tuple[str, str]]:
    return [(trend.role, trend.measure) for trend in trends_in(samples) if trend.grows]


class TrendTest(unittest.TestCase):
    def test_a_leak_is_found_under_noise(self) -> None:
        draw = random.Random(1)
        for role, measure in zip(ROLES, ("rss_mb", "descriptors", "disk_mb")):
            samples = hour_with(role, measure, lambda minute: 1000 + 2.5 * minute + draw.uniform(-30, 30))
            self.assertEqual(growing(samples), [(role, measure)])

    def test_filling_up_and_bursts_are_not_growth(self) -> None:
        self.assertEqual(growing(hour_with("gateways", "disk_mb", lambda minute: min(1000, 60 * minute))), [])
        self.assertEqual(growing(hour_with("relays", "rss_mb", lambda minute: 5000 if minute > 56 else 1000)), [])

    def test_dead_processes_do_not_hide_a_leak(self) -> None:
        samples = hour_with("relays", "rss_mb", lambda minute: 1000)
        for minute, sample in enumerate(samples):
            sample["relays"].update(processes=100 - minute, descriptors=100 - minute, disk_mb=0)
        self.assertEqual(growing(samples), [("relays", "rss_mb")])

    def test_too_few_samples_are_refused(self) -> None:
        with self.assertRaisesRegex(ValueError, "run for a minute or more"):
            trends_in(hour_with("relays", "rss_mb", float)[:7])
