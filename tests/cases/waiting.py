"""Waits and times."""

import datetime
import time
from collections.abc import Callable
from typing import TypeVar

from fixture import PATIENCE_S

Result = TypeVar("Result")
DAY_S = 86_400


def within(seconds: float, look: Callable[[], Result], pause_s: float = 0.1) -> Result:
    """The first true result, or else the last. For an event that a bug, or its fix, may keep from happening."""
    deadline = time.monotonic() + seconds
    while not (result := look()) and time.monotonic() < deadline:
        time.sleep(pause_s)
    return result


def awaited(look: Callable[[], Result | None], what: str, pause_s: float = 0.1) -> Result:
    """The first true result."""
    result = within(PATIENCE_S, look, pause_s)
    assert result, f"it never happened that {what}"
    return result


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def written(moment: float, form: str = "%FT%T.%fZ") -> str:
    return datetime.datetime.fromtimestamp(moment, datetime.UTC).strftime(form)


def moment_of(text: str) -> float:
    return datetime.datetime.fromisoformat(text).timestamp()


def day(days_from_now: int = 0) -> str:
    return written(time.time() + days_from_now * DAY_S, "%F")
