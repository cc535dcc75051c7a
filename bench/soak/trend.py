"""Tells growth from noise in the samples of a `lab run` report."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import combinations
from statistics import median
from typing import Any

ROLES = ("relays", "gateways", "coordinator")
# For each measure, the growth of one process that is too small to tell from its rounding.
LEAST_GROWTH = {"rss_mb": 0.1, "descriptors": 1.0, "disk_mb": 0.1}
MOST_GROWTH_SHARE = 0.05
# Retention, plan tables and the allocator's free lists fill up in this part of a run.
WARM_UP_SHARE = 1 / 3
LEAST_SAMPLES = 6


@dataclass(frozen=True)
class Trend:
    """Of one measure, for the mean process of one role, after the warm-up."""

    role: str
    measure: str
    level: float
    growth: float

    @property
    def grows(self) -> bool:
        return self.growth > max(MOST_GROWTH_SHARE * self.level, LEAST_GROWTH[self.measure])


def growth_over(points: Sequence[tuple[float, float]]) -> float:
    """From the first point to the last, by the median slope of all pairs, which a few bursts cannot tilt."""
    slope = median((y2 - y1) / (x2 - x1) for (x1, y1), (x2, y2) in combinations(points, 2))
    return slope * (points[-1][0] - points[0][0])


def trends_in(samples: Sequence[Any]) -> list[Trend]:
    judged = samples[round(len(samples) * WARM_UP_SHARE):]
    trends = []
    for role in ROLES:
        running = [sample for sample in judged if sample[role]["processes"] > 0]
        if len(running) < LEAST_SAMPLES:
            raise ValueError(f"there are {len(running)} samples of the {role} after the warm-up, and a trend needs "
                             f"{LEAST_SAMPLES}: run for a minute or more")
        for measure in LEAST_GROWTH:
            points = [(sample["at_ms"], sample[role][measure] / sample[role]["processes"]) for sample in running]
            trends.append(Trend(role, measure, median(value for _, value in points), growth_over(points)))
    return trends
