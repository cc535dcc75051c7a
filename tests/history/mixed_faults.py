"""Takeovers whose survivors rot and restart, among losses of sites and changes of members."""

import os
import time
from contextlib import suppress

from changing_group import REPLACEMENTS, ChangingGroupFaults
from gateways import Process
from group_faults import Holders
from group_views import view_of
from site_faults import OF_SITES
from takeover_faults import TakeoverFaults

BITS_IN_EACH_SEGMENT = 3


class MixedFaults(TakeoverFaults, ChangingGroupFaults):
    KINDS = (*TakeoverFaults.KINDS, *OF_SITES, *REPLACEMENTS, "storm")

    def _victim(self, holders: Holders) -> Process:
        witness = self._gateways.originals[holders.bank][-1]
        while (victim := super()._victim(holders)) == witness:
            pass
        return victim

    def _take_over(self, holders: Holders, survivors: list[Process]) -> None:
        self._flip_bits(self._chance.choice(survivors))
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

    def _flip_bits(self, member: Process) -> None:
        with self._recorded("rot", member.name):
            segments = sorted(self._data_dir(member.name).rglob("shard-*.store.data-*"))
            assert segments, f"{member.name} has no segment to damage"
            for segment in segments:
                with suppress(FileNotFoundError), open(segment, "r+b") as file:
                    size = file.seek(0, os.SEEK_END)
                    for offset in self._chance.sample(range(size), min(size, BITS_IN_EACH_SEGMENT)):
                        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
