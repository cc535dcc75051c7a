"""One channel's part of a record, indexed for the judge."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from itertools import accumulate
from typing import Any

from record import STATEMENTS, Bank, Exchange, Fault, Kind, Label, Record, Session


@dataclass
class Sighting:
    """An answer's word that the receiver has stored or stopped this batch under this number."""

    seq: int
    label: Label
    source: Exchange
    chain: str
    accepted_at: str | None
    entry: dict[str, Any]

    @property
    def outcome(self) -> str:
        return str(self.entry.get("outcome", "stored"))


class Watermark:
    """The highest number reached before a given time."""

    def __init__(self, reached: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(reached)
        self._times = [time for time, _ in ordered]
        self._highest: list[int] = list(accumulate((number for _, number in ordered), max, initial=0))

    def before(self, time: float) -> int:
        return self._highest[bisect.bisect_left(self._times, time)]


def sightings_in(exchange: Exchange) -> list[Sighting]:
    answer = exchange.answer
    if exchange.status != 200 or exchange.kind in ("take", *STATEMENTS):
        return []
    if exchange.kind == "read":
        return [Sighting(exchange.seq, Label.of(answer), exchange, answer["chain"], answer.get("accepted_at"),
                         answer)]
    return [Sighting(entry["seq"], Label.of(entry), exchange, entry["chain"], entry.get("accepted_at"), entry)
            for entry in answer.get("batches", [answer]) if entry.get("state") != "pending"]


class History:
    def __init__(self, record: Record, session: Session) -> None:
        self.session = session
        self.exchanges = sorted((e.plain() for e in record.exchanges if e.session == session), key=lambda e: e.end)
        self.routes = next((routes for routes in record.routes if routes.session.name == session.name), None)
        self.refills = record.refills
        self.resendings = [resending for resending in record.resendings if resending.session == session]
        self.changes = [fault for fault in record.faults if fault.planned]
        self._banks: dict[str, Bank] = {}
        for bank in record.banks:
            known = self._banks.get(bank.bank)
            self._banks[bank.bank] = replace(known, public_keys=known.public_keys + bank.public_keys,
                                             members=known.members + bank.members) if known else bank
        self._faults = [fault for fault in record.faults if not fault.planned]
        self._losses = [fault for fault in record.faults if fault.loses_disk]

        self.sightings = [sighting for exchange in self.exchanges for sighting in sightings_in(exchange)]
        self.first_at_seq = {s.seq: s for s in reversed(self.sightings)}
        self.first_of_id = {s.label.id: s for s in reversed(self.sightings)}
        #: As the receipts have them, in hexadecimal.
        self.more_details = {s.seq: s.entry.get("more_details", "") for s in self.sightings if "signature" in s.entry}
        self.stored = Watermark((s.source.end, s.seq) for s in self.first_at_seq.values())
        self.collect_begun = Watermark((e.start, e.seq) for e in self.of("collect") if not e.refused)

        self.puts: defaultdict[str, list[Exchange]] = defaultdict(list)
        self.acceptances: defaultdict[str, list[Exchange]] = defaultdict(list)
        for exchange, label in self.about_batches():
            if exchange.kind == "put":
                self.puts[label.id].append(exchange)
            if exchange.status in (200, 202):
                self.acceptances[label.id].append(exchange)

    def of(self, kind: Kind, status: int | None = None) -> list[Exchange]:
        return [e for e in self.exchanges if e.kind == kind and status in (None, e.status)]

    def bank(self, name: str) -> Bank:
        return self._banks.get(name, Bank(name, []))

    def about_batches(self) -> Iterator[tuple[Exchange, Label]]:
        """Every request that names a batch to its sender."""
        return ((exchange, exchange.label) for exchange in self.exchanges if exchange.label)

    def pending_claims(self) -> Iterator[tuple[Exchange, Label, int | None]]:
        """Every answer's word that a batch has a number, and no receipt yet."""
        for exchange in self.exchanges:
            if exchange.status == 202 and exchange.label:
                yield exchange, exchange.label, exchange.answer.get("seq")
            elif (exchange.kind, exchange.status) == ("outbox", 200):
                yield from ((exchange, Label.of(entry), entry["seq"])
                            for entry in exchange.answer["batches"] if entry["state"] == "pending")

    def submissions(self, label: Label) -> list[Exchange]:
        """The requests that could have put this batch in the session."""
        return [put for put in self.puts[label.id] if put.label == label and not put.refused]

    def stored_at(self, batch_id: str) -> float:
        first = self.first_of_id.get(batch_id)
        return first.source.end if first else math.inf

    def losses(self, bank: str, start: float, end: float) -> list[Fault]:
        return [fault for fault in self._losses if fault.target == bank and fault.start < end and start < fault.end]

    def faults(self, start: float, end: float) -> list[Fault]:
        return [fault for fault in self._faults if fault.start < end and start < fault.end]

    def clones(self, exchange: Exchange) -> list[Fault]:
        return [fault for fault in self.losses(exchange.bank, exchange.start, exchange.end) if fault.action == "clone"]

    def is_out_of_map(self, exchange: Exchange) -> bool:
        return any((fault.action, fault.target) == ("remove", self.session.name)
                   for fault in self.faults(exchange.start, exchange.end))

    def words_for_removed(self) -> list[str]:
        return ["unknown_peer", "unknown_channel"] if self.session.channel else ["unknown_peer"]

    def may_not_know_peer(self, exchange: Exchange) -> bool:
        """Whether the answer is `unknown_peer`, out of the map, from a lost disk that may have no batch."""
        return (exchange.error in self.words_for_removed() and self.is_out_of_map(exchange)
                and bool(self.losses(exchange.bank, -math.inf, exchange.end))
                and self._may_be_empty(exchange.bank, exchange.start))

    def _may_be_empty(self, bank: str, time: float) -> bool:
        loss = max(self.losses(bank, -math.inf, time), key=lambda loss: loss.end, default=None)
        if any(each.bank == bank and (not loss or loss.end < each.start) and each.end < time
               and each.kind not in ("collect", *STATEMENTS) and not each.collector and each.status in (200, 202, 204)
               and (sightings_in(each) or self.stored.before(each.start))
               for each in self.exchanges):
            return False
        if not loss or loss.action != "rollback":
            return True
        # Backups are made while a gateway is down.
        return any(self._may_be_empty(bank, outage.start) for outage in self.faults(-math.inf, loss.start)
                   if outage.target == bank and outage.action in ("kill", "stop"))

    def horizon(self, exchange: Exchange) -> float:
        """A batch that is accepted, or called pending, had no receipt before this. A clone may have given one since."""
        return min([exchange.start, *(clone.start for clone in self.clones(exchange))])

    def must_know(self, exchange: Exchange, batch_id: str) -> bool:
        """Whether the batch was stored, or was pending on a disk that the sender still has."""
        return self.stored_at(batch_id) < exchange.start or self.accepted_on_this_disk(exchange, batch_id)

    def accepted_on_this_disk(self, exchange: Exchange, batch_id: str) -> bool:
        return any(accepted.end < exchange.start and not self.losses(self.session.sender, accepted.start, exchange.end)
                   for accepted in self.acceptances[batch_id])
