"""The judge's checks of properties, expiry and withdrawal."""

import math
from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime

import chain
from history import History, Sighting
from record import Exchange

Findings = Iterator[tuple[str, Exchange]]
# A bank that has lost its signed heads gets back only the last of each second.
HEAD_STEP_S = 1.1


def _unix(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def _final(history: History) -> dict[int, Sighting]:
    """What the sending bank was first told of each batch."""
    return {s.seq: s for s in reversed(history.sightings) if s.source.bank == history.session.sender}


def _was_given(history: History, sighting: Sighting, term: str) -> bool:
    """Only an earlier release may drop a term."""
    shown = sighting.entry.get(term) or None
    tries = history.submissions(sighting.label)
    # Whether it was submitted at all is another check's matter.
    return not tries or any((getattr(put, term) or None) == shown or (put.releases == "mixed" and not shown)
                            for put in tries)


def true_properties(history: History) -> Findings:
    for sighting in history.sightings:
        shown, first = sighting.entry.get("properties") or {}, history.first_at_seq[sighting.seq]
        if not _was_given(history, sighting, "properties") or shown != (first.entry.get("properties") or {}):
            yield f"batch {sighting.seq} has the properties {shown!s:.200}", sighting.source
        if "signature" in sighting.entry:
            afters = {None, *(put.after for put in history.puts[sighting.label.id])}
            forms = {chain.more_details(sighting.entry, True, after) for after in afters}
            if sighting.entry.get("more_details", "") not in {chain.more_details(sighting.entry), *forms}:
                yield f"batch {sighting.seq} shows other terms than were signed", sighting.source


def true_expiry(history: History) -> Findings:
    stored_at: defaultdict[int, float] = defaultdict(lambda: math.inf)
    for sighting in history.sightings:
        if not _was_given(history, sighting, "expires_at"):
            yield f"batch {sighting.seq} expires at {sighting.entry.get('expires_at')}", sighting.source
        if "stored_at" in sighting.entry:
            stored_at[sighting.seq] = min(stored_at[sighting.seq], _unix(sighting.entry["stored_at"]))
    for seq, told in _final(history).items():
        expiry = max((_unix(put.expires_at) if put.expires_at and put.releases != "mixed" else math.inf
                      for put in history.submissions(told.label)), default=math.inf)
        if told.outcome == "stored" and expiry + HEAD_STEP_S < stored_at[seq] < math.inf:
            yield f"batch {seq} was stored {stored_at[seq] - expiry:.1f} s after it expired", told.source


def one_outcome(history: History) -> Findings:
    """Only a disk that was lost may have shown another, and the batch is then in doubt."""
    final = _final(history)
    has_lost_disk = bool(history.losses(history.session.receiver, -math.inf, math.inf))
    for sighting in history.sightings:
        told, source = final.get(sighting.seq), sighting.source
        if told and told.outcome != sighting.outcome:
            if not (told.outcome == "in_doubt" and source.bank == history.session.receiver and has_lost_disk):
                yield f"batch {sighting.seq} is both {told.outcome} and {sighting.outcome}", source
        if "signature" in sighting.entry and (
                chain.stopped_in(sighting.entry).get(sighting.seq, "stored") != sighting.outcome
                or sighting.entry.get("exceptions", {}).get("last", 0) >= sighting.seq):
            yield f"nothing proves that batch {sighting.seq} is {sighting.outcome}", source


def rightly_stopped(history: History) -> Findings:
    final = {told.label.id: told for told in _final(history).values()}
    wishes: defaultdict[str, float] = defaultdict(lambda: math.inf)
    for exchange, label in history.about_batches():
        if exchange.withdraws:
            wishes[label.id] = min(wishes[label.id], exchange.start)

    def is_stopped(batch_id: str | None) -> bool:
        return batch_id in final and final[batch_id or ""].outcome != "stored"

    for batch_id, told in final.items():
        tries, source = history.submissions(told.label), told.source
        answered_at = source.unix_start + source.end - source.start
        follows_stopped = any(is_stopped(put.after) for put in tries)
        has_expired = any(put.expires_at and _unix(put.expires_at) <= answered_at for put in tries)
        if told.outcome != "stored" and not (follows_stopped or has_expired or wishes[batch_id] < source.end):
            yield f"{batch_id} is {told.outcome}, and nothing stopped it", source
        if told.outcome == "stored" and follows_stopped:
            yield f"{batch_id} is stored, and is after a batch that was stopped", source
    for put in history.of("put", 412):
        if put.error == "predecessor_stopped" and not is_stopped(put.after):
            yield f"{put.after} is called stopped, and is not", put


def may_refuse_terms(history: History, exchange: Exchange) -> bool:
    """Whether its batch may not have been able to have them."""
    if exchange.withdraws and exchange.label:
        first = history.first_of_id.get(exchange.label.id)
        return (any(put.releases for put in history.puts[exchange.label.id]) or not first
                or history.more_details.get(first.seq) == chain.more_details(first.entry))
    if not exchange.properties and not exchange.expires_at:
        return False
    # A gateway refuses them until it has heard that no other runs an earlier release. With none, it must come to that.
    carried = [sighting.source.end for sighting in history.sightings if sighting.entry.get("more_details")]
    return bool(exchange.releases) or exchange.start <= min(carried, default=-math.inf)
