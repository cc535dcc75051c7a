"""Takeovers whose survivors rot and restart, among losses of sites and changes of members."""

import os
import re
import time
from contextlib import suppress
from pathlib import Path

from changing_group import REPLACEMENTS, ChangingGroupFaults
from gateways import Process
from group_faults import Holders
from group_views import view_of
from site_faults import OF_SITES
from takeover_faults import TakeoverFaults

BITS_IN_EACH_SEGMENT = 3
COMPARED_BYTES = 4096


class MixedFaults(TakeoverFaults, ChangingGroupFaults):
    KINDS = (*TakeoverFaults.KINDS, *OF_SITES, *REPLACEMENTS, "storm")

    def _victim(self, holders: Holders) -> Process:
        witness = self._gateways.originals[holders.bank][-1]
        while (victim := super()._victim(holders)) == witness:
            pass
        return victim

    def _take_over(self, holders: Holders, survivors: list[Process]) -> None:
        self._flip_bits(*self._chance.sample(survivors, 2))
        super()._take_over(holders, survivors)
        if self._chance.random() < 0.3:
            return
        time.sleep(self._chance.uniform(0, 0.5))
        with self._failed("kill", self._chance.choice(survivors).name):
            pass

        def is_over() -> bool:
            waits = [view_of(member).get("waits_for", "its start") for member in survivors]
            if any("the takeover to end" in (wait or "") for wait in waits):
                self._ask_to_take_over(holders, survivors, survivors[0])
            return not any(waits)

        self._phases.until(is_over, "the takeover ended, after a survivor's restart")

    def _flip_bits(self, member: Process, other: Process) -> None:
        """Only where the other has the same bytes, since a session stops for a batch that has no sound copy at all."""
        with self._recorded("rot", member.name):
            flipped = 0
            for segment in sorted(self._data_dir(member.name).rglob("shard-*.store.data-*")):
                for twin in self._data_dir(other.name).rglob(re.sub(r"-\w+\.store", "-*.store", segment.name)):
                    with suppress(FileNotFoundError):
                        flipped += self._flip_in(segment, twin.read_bytes())
            assert flipped, f"{member.name} has no segment to damage"

    def _flip_in(self, segment: Path, twin: bytes) -> int:
        with open(segment, "r+b") as file:
            own = file.read()
            shared = [page for page in range(0, len(own), COMPARED_BYTES)
                      if own[page:page + COMPARED_BYTES] == twin[page:page + COMPARED_BYTES]]
            # Space that was given back reads as zeros, and nothing would notice its damage.
            pages = [page for page in shared if own[page:page + COMPARED_BYTES].strip(b"\0")] or shared
            for page in self._chance.choices(pages, k=BITS_IN_EACH_SEGMENT) if pages else ():
                at = self._chance.randrange(page, min(len(own), page + COMPARED_BYTES))
                os.pwrite(file.fileno(), bytes([own[at] ^ 1]), at)
        return BITS_IN_EACH_SEGMENT if pages else 0
