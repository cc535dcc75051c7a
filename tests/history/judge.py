"""Judges a record against docs/promises.md. It knows nothing of the product but that page and the ones it links to."""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from datetime import datetime
from itertools import count, pairwise, takewhile

import chain
from cuts import LONGEST_STALL_S, explains_refusal, only_stalled
from history import History, Watermark
from outcomes import may_refuse_terms, one_outcome, rightly_stopped, true_expiry, true_properties
from record import NO_ANSWER, STATEMENTS, Exchange, Label, Record, Session
from timing import GRACE_S, calm_waits, p99, pauses, resumptions, spared_waits

Findings = Iterator[tuple[str, Exchange]]
LAWFUL_ERRORS = {
    "put": {(409, "id_conflict"), (412, "predecessor_missing"), (422, "infeasible"), (429, "spool_full"),
            (503, "checking_routes"), (412, "predecessor_stopped")},
    "ask": {(404, "unknown_batch")},
    "read": {(410, "expired")},
    "proof": {(404, "unknown_batch")},
    "take": {(409, "leased")},
    # A gateway that was away may have yet to take the map that ends the session.
    "sent": {(400, "bad_request")},
    "received": {(400, "bad_request")},
}
FLAW_ERRORS = {"wrong_hash": (400, "bad_request"), "wrong_token": (401, "unauthorized"),
               "unknown_parameter": (400, "bad_request"), "far_ahead": (409, "forked"),
               "no_chain": (400, "bad_request")}
MAP_ERRORS = {"close": (409, "session_closing"), "remove": (404, "unknown_peer")}
UNAVAILABLE = {(503, "catching_up"), (503, "displaced")}
SUCCESSES = {"put": (200, 202), "ask": (200, 202), "outbox": (200,), "read": (200, 204), "proof": (200,),
             "list": (200,), "collect": (204,), "take": (200,), "claim": (204,), "release": (204,),
             "sent": (200,), "received": (200,)}
# One batch that is sent again crosses several links, so it comes to several times its size.
MOST_RESENT_SHARE = 0.5
# A time of acceptance is in whole milliseconds.
CLOCK_STEP_S = 0.002


@dataclass
class Violation:
    check: str
    what: str
    witness: Exchange


def exact_bytes(history: History) -> Findings:
    for sighting in history.sightings:
        label, source = sighting.label, sighting.source
        if not any(put.label == label and put.start < source.end for put in history.puts[label.id]):
            yield f"batch {sighting.seq} is {label}, which nobody had submitted", source
        if source.answer.get("stated_sha256", label.sha256) != label.sha256:
            yield f"batch {sighting.seq} came with the hash of other bytes", source


def one_history(history: History) -> Findings:
    for sighting in history.sightings:
        earlier = history.first_at_seq[sighting.seq].label
        if earlier != sighting.label:
            yield f"batch {sighting.seq} was {earlier}, and is now {sighting.label}", sighting.source


def no_duplicates(history: History) -> Findings:
    for seq, sighting in history.first_at_seq.items():
        earlier = history.first_of_id[sighting.label.id].seq
        if earlier != seq:
            yield f"{sighting.label.id} is both batch {earlier} and batch {seq}", sighting.source


def no_gaps(history: History) -> Findings:
    for seq, sighting in history.first_at_seq.items():
        if seq != 1 and seq - 1 not in history.first_at_seq:
            yield f"batch {seq} follows no batch", sighting.source
    for page in history.of("list", 200):
        listed = [entry["seq"] for entry in page.answer["batches"]]
        may_have_expired = history.collect_begun.before(page.end)
        ends = listed or [max(page.seq, page.answer.get("stored_through", 0)) + 1]
        for before, seq in pairwise([page.seq, *ends]):
            if not before < seq <= max(before, may_have_expired) + 1:
                yield f"a list goes from {before} to {seq}", page


def sound_receipts(history: History) -> Findings:
    unbroken = takewhile(lambda seq: seq in history.first_at_seq, count(1))
    accepted = {seq: sighting.accepted_at for seq, sighting in history.first_at_seq.items()}
    more = {seq: history.more_details.get(seq) or chain.more_details(sighting.entry)
            for seq, sighting in history.first_at_seq.items()}
    labels = (history.first_at_seq[seq].label for seq in unbroken)
    links = dict(enumerate(chain.links(history.session, labels, accepted, more)))
    for sighting in history.sightings:
        seq, source, answer = sighting.seq, sighting.source, sighting.source.answer
        if seq in links and sighting.chain != links[seq]:
            yield f"the chain at batch {seq} is not that of the batches up to it", source
        if source.kind not in ("put", "ask", "proof"):
            continue
        is_the_one = sighting.label == source.label if source.label else seq == source.seq
        if Session(answer["from"], answer["to"], answer.get("channel", "")) != history.session or not is_the_one:
            yield "the receipt is for another batch", source
        if chain.proven_head(seq, sighting.label, answer["proof"]) != links.get(answer["head_seq"]):
            yield "the receipt's proof does not lead to the chain's head", source
        elif (answer["version"] != (4 if "exceptions" in answer else 3 if history.session.channel else 2)
              or answer["other_links"] != chain.other_links(links, answer["head_seq"])):
            yield "the receipt does not hold the chain's checkpoint", source
        else:
            for verb, bank in (("sent", answer["from"]), ("stored", answer["to"])):
                keys, message = history.bank(bank).public_keys, chain.statement(answer, verb, links[answer["head_seq"]])
                if keys and not any(chain.is_signed(message, answer[chain.SIGNATURES[verb]], key) for key in keys):
                    yield f"{bank} has not signed that it {verb} the batch", source


def true_acceptance(history: History) -> Findings:
    error_s = CLOCK_STEP_S + history.bank(history.session.sender).clock_error_s

    def was_open(put: Exchange, at: float) -> bool:
        since_start = at - put.unix_start
        return -error_s <= since_start and (put.status == NO_ANSWER or put.status >= 500
                                            or since_start <= put.end - put.start + error_s)

    for sighting in history.sightings:
        first, label = history.first_at_seq[sighting.seq], sighting.label
        if label == first.label and sighting.accepted_at != first.accepted_at:
            yield f"batch {sighting.seq} was accepted at {first.accepted_at}, and now at {sighting.accepted_at}", \
                sighting.source
    for seq, first in history.first_at_seq.items():
        if first.accepted_at is None:
            continue
        at = datetime.fromisoformat(first.accepted_at).timestamp()
        was_resent = any(run.label == first.label and run.unix_start - CLOCK_STEP_S <= at <= run.unix_end
                         for run in history.resendings)
        if not was_resent and not any(was_open(put, at) for put in history.submissions(first.label)):
            yield f"batch {seq} was accepted at {first.accepted_at}, when nobody was submitting it", first.source


def numbers_stand(history: History) -> Findings:
    for source, label, seq in history.pending_claims():
        first = history.first_of_id.get(label.id)
        # A gateway that was displaced during the request can no longer tell the number.
        if seq is None and source.answer.get("state") == "displaced" and history.clones(source):
            continue
        if seq is None or (source.status == 202 and Label.of(source.answer) != label):
            yield f"{label.id} is pending, and the answer does not describe it", source
        elif first and first.seq != seq:
            span = (min(source.start, first.source.start), max(source.end, first.source.end))
            if not history.losses(history.session.sender, *span):
                yield f"{label.id} was pending as batch {seq}, and is batch {first.seq}", source


def submission_order(history: History) -> Findings:
    latest_begun, latest_id = -math.inf, ""
    for seq, sighting in sorted(history.first_at_seq.items()):
        batch_id = sighting.label.id
        stored_at = history.stored_at(batch_id)
        placed_at = min([stored_at, *(accepted.end for accepted in history.acceptances[batch_id]
                                      if not history.losses(history.session.sender, accepted.start, stored_at))])
        if placed_at < latest_begun:
            yield f"batch {seq}, {batch_id}, was answered before {latest_id} began, and is behind it", sighting.source
        begun = min((put.start for put in history.submissions(sighting.label)), default=-math.inf)
        latest_begun, latest_id = max((latest_begun, latest_id), (begun, batch_id))


def after_order(history: History) -> Findings:
    for sighting in history.first_at_seq.values():
        for after in {put.after for put in history.submissions(sighting.label) if put.after}:
            if after not in history.first_of_id or history.first_of_id[after].seq >= sighting.seq:
                yield f"{sighting.label.id} is not behind {after}", sighting.source


def never_lost(history: History) -> Findings:
    for read in history.of("read", 410):
        if read.seq > history.collect_begun.before(read.end):
            yield f"batch {read.seq} is gone, and was never collected", read
    for ask, label in history.about_batches():
        if ask.error == "unknown_batch" and history.must_know(ask, label.id):
            yield f"the sender has forgotten {label.id}", ask


def never_stale(history: History) -> Findings:
    pages = history.of("list", 200)
    claims = [(read, read.seq - 1) for read in history.of("read", 204)]
    claims += [(proof, proof.seq - 1) for proof in history.of("proof", 404)
               if not history.may_not_know_peer(proof)]
    claims += [(page, page.answer["accepted_through"]) for page in history.of("outbox", 200)
               if "accepted_through" in page.answer]
    claims += [(page, page.seq) for page in history.of("outbox", 200)
               if "accepted_through" not in page.answer and not page.answer["batches"]]
    claims += [(page, page.answer["stored_through"]) for page in pages if "stored_through" in page.answer]
    claims += [(page, max(page.seq, history.collect_begun.before(page.end)))
               for page in pages if not page.answer["batches"]]
    for exchange, claimed in claims:
        if claimed < (stored := history.stored.before(exchange.start)):
            yield f"nothing newer than {claimed}, when {stored} was stored", exchange
    for pending, label, _ in history.pending_claims():
        # Only a list that the peer has confirmed says more than that this gateway has no receipt.
        is_sure = "accepted_through" in pending.answer and not history.is_out_of_map(pending)
        if any(receipt.status == 200 and receipt.end < (pending.start if is_sure else history.horizon(pending))
               and not (history.is_out_of_map(pending) and history.losses(pending.bank, receipt.start, pending.end))
               for receipt in history.acceptances[label.id]):
            yield f"{label.id} is pending, after its receipt", pending


def collection_stands(history: History) -> Findings:
    confirmed = history.of("collect", 204)
    for page in history.of("list", 200):
        since = max((loss.end for loss in history.losses(page.bank, -math.inf, page.end)), default=-math.inf)
        least = max((e.seq for e in confirmed if since < e.start and e.end < page.start), default=0)
        most = history.collect_begun.before(page.end)
        if not least <= page.answer["collected_through"] <= most:
            yield f"collected through {page.answer['collected_through']}, and not {least} to {most}", page
    for page in history.of("outbox", 200):
        if page.answer["collected_through"] > history.collect_begun.before(page.end):
            yield f"the sender has {page.answer['collected_through']} as collected, and it is not", page


def true_statements(history: History) -> Findings:
    receipted = Watermark((s.source.end, s.seq) for s in history.sightings if s.source.bank == history.session.sender)
    for statement in (each for kind in STATEMENTS for each in history.of(kind, 200)):
        last, collected = statement.answer["receipted_through"], statement.answer["collected_through"]
        # The receiver may have released a batch whose receipt was still on its way.
        least = (receipted if statement.kind == "sent" else history.stored).before(statement.start)
        if last < least:
            yield f"{statement.bank} states that the session ended at batch {last}, after batch {least}", statement
        if collected > min(last, history.collect_begun.before(statement.end)):
            yield f"{statement.bank} states that batch {collected} is collected, and it is not", statement


def one_collector(history: History) -> Findings:
    """The collectors of a record give back no claim when they release a lease."""
    grants = history.of("take", 200)
    uses = [e for e in history.exchanges if e.lease and e.kind != "release" and e.status == 204]
    for first in grants:
        number, name = first.answer["lease"], first.collector
        # A lost disk has lost its leases too.
        until = min((loss.start for loss in history.losses(first.bank, first.start, math.inf)), default=math.inf)
        own = [use for use in uses if (use.collector, use.lease) == (name, number) and first.start < use.start
               and use.end < until]
        claimed = max((use.seq for use in own if use.kind == "claim"), default=0)
        last_use = max(own, key=lambda use: use.start, default=None)
        for grant in grants:
            if grant is first or grant.end > until or history.losses(first.bank, grant.start, first.end):
                continue
            if grant.answer["lease"] == number or (grant.answer["lease"] < number and first.end < grant.start):
                yield f"lease {grant.answer['lease']} was granted after lease {number}", grant
            if grant.answer["lease"] <= number:
                continue
            if last_use and grant.end < last_use.start:
                yield f"lease {number} was used after lease {grant.answer['lease']} was granted", last_use
            if grant.collector != name and grant.answer["others_through"] < claimed:
                yield f"{name} had claimed batch {claimed}, and {grant.collector} is not told", grant


def refusals_have_no_effect(history: History) -> Findings:
    for seq, sighting in history.first_at_seq.items():
        tries = [put for put in history.puts[sighting.label.id] if put.label == sighting.label]
        if tries and all(put.refused or put.start > sighting.source.end for put in tries):
            yield f"{sighting.label.id} was only ever refused, and is batch {seq}", tries[0]
    for source, label, _ in history.pending_claims():
        if not any(put.start < source.end for put in history.submissions(label)):
            yield f"{label.id} is pending, and was never submitted or only refused", source


def ids_name_one_batch(history: History) -> Findings:
    for put, label in history.about_batches():
        first = history.first_of_id.get(label.id)
        if put.status in (200, 202) and first and first.label != label and first.source.end < history.horizon(put):
            yield f"{label.id} was accepted again with other bytes", put


def lawful_answers(history: History) -> Findings:
    ends = (history.session.name, history.session.sender, history.session.receiver)
    for exchange in history.exchanges:
        lawful = UNAVAILABLE | LAWFUL_ERRORS.get(exchange.kind, set())
        if exchange.lease:
            lawful.add((409, "lease_lost"))
        if exchange.flaw in FLAW_ERRORS:
            lawful.add(FLAW_ERRORS[exchange.flaw])
        if exchange.status == 400 and may_refuse_terms(history, exchange):
            lawful.add((400, "bad_request"))
        if history.bank(exchange.bank).members:
            lawful |= {(503, "no_owner"), (504, "in_doubt")}
        if exchange.withdraws or exchange.kind == "claim":
            lawful.add((504, "in_doubt"))
        if exchange.kind == "put":
            lawful |= {MAP_ERRORS[fault.action] for fault in history.faults(exchange.start, exchange.end)
                       if fault.action in MAP_ERRORS and fault.target in ends}
        if history.may_not_know_peer(exchange):
            lawful.add(MAP_ERRORS["remove"])
        if MAP_ERRORS["remove"] in lawful:
            lawful |= {(404, word) for word in history.words_for_removed()}
        if exchange.status not in (NO_ANSWER, *(() if exchange.flaw else SUCCESSES[exchange.kind])):
            if (exchange.status, exchange.error) not in lawful:
                yield f"the answer was {exchange.status} {exchange.error}", exchange
    for put, label in history.about_batches():
        if put.error == "id_conflict" and all(other.label == label for other in history.puts[label.id]):
            yield f"{label.id} conflicts with itself", put
        if put.error == "predecessor_missing" and (not put.after or history.must_know(put, put.after)):
            yield f"{put.after} is called missing, and was accepted", put


def rightly_infeasible(history: History) -> Findings:
    for put, label in history.about_batches():
        if put.error not in ("infeasible", "checking_routes"):
            continue
        if history.accepted_on_this_disk(put, label.id):
            yield f"{label.id} is refused as {put.error}, and was accepted", put
        faults = history.faults(put.start - GRACE_S, put.end)
        # A gateway's links return one by one.
        gateways = {name for bank in (history.session.sender, history.session.receiver)
                    for name in (bank, *history.bank(bank).members)}
        if put.status == 503 and any(fault.target in gateways for fault in faults):
            continue
        causes = ", ".join(f"{fault.action} {fault.target}" for fault in faults) or "no fault"
        if history.routes and put.status == 422:
            stalled = only_stalled(history.routes, history.faults(put.start - LONGEST_STALL_S, put.end), put.end)
            faults = [fault for fault in faults if fault.target not in stalled]
        if history.routes and not explains_refusal(history.routes, faults):
            yield f"{label.id} is refused as {put.error}, after {causes}", put


def fencing(history: History) -> Findings:
    displaced_at: dict[tuple[str, float], float] = {}
    for exchange in history.exchanges:
        clones = history.clones(exchange)
        if exchange.error == "displaced" and not clones:
            yield "a gateway with no clone was displaced", exchange
        for clone in clones:
            process = (exchange.process, clone.start)
            if exchange.error == "displaced":
                displaced_at.setdefault(process, exchange.end)
            elif displaced_at.get(process, math.inf) < exchange.start and exchange.end < clone.end:
                if exchange.status in SUCCESSES[exchange.kind]:
                    yield "a displaced gateway went on answering", exchange


def delivered_in_the_end(history: History) -> Findings:
    read = {Label.of(exchange.answer) for exchange in history.of("read", 200)}
    collected = Watermark((e.end, e.seq) for e in history.of("collect", 204)).before(math.inf)
    for batch_id, acceptances in history.acceptances.items():
        receipt = next((accepted for accepted in acceptances if accepted.status == 200), None)
        if acceptances and not receipt:
            yield f"{batch_id} was accepted, and never got a receipt", acceptances[-1]
        elif receipt and (receipt.label not in read or receipt.answer["seq"] > collected):
            yield f"{batch_id} has a receipt, and could not be read and collected", receipt
    if not read:
        yield "the session delivered nothing", history.exchanges[-1]


def _first_after(history: History, moment: float) -> Exchange:
    return next((e for e in history.exchanges if e.end > moment), history.exchanges[-1])


def receipts_resume(history: History) -> Findings:
    for fault, wait, bank in resumptions(history):
        if wait > bank.resume_s:
            yield f"a new receipt took {wait:.2f} s after {fault}", _first_after(history, fault.start)


def no_stop(history: History) -> Findings:
    for change, wait, bank in pauses(history):
        if wait > bank.resume_s:
            yield f"a new receipt took {wait:.2f} s during {change}", _first_after(history, change.start)
        for exchange in history.exchanges if change.action == "group-create" else ():
            if exchange.process == change.target and change.start < exchange.end and exchange.start < change.end:
                if not exchange.flaw and exchange.status in (NO_ANSWER, 503, 504):
                    yield f"a request was turned away during {change}", exchange


def others_keep_pace(history: History) -> Findings:
    for fault, waits in spared_waits(history):
        calm = p99(calm_waits(history))
        if p99(waits) > calm + history.bank(history.session.sender).spared_s:
            slowest = max(waits, key=lambda wait: wait.seconds)
            yield f"p99 was {p99(waits):.2f} s, from {calm:.2f} s, during {fault}", slowest.put


def refill_is_free(history: History) -> Findings:
    for refill in history.refills:
        if refill.resent_share > MOST_RESENT_SHARE and refill.member in history.bank(history.session.sender).members:
            yield f"the links carried batches again: {refill}", _first_after(history, refill.start)


CHECKS: list[Callable[[History], Findings]] = [
    exact_bytes, one_history, no_duplicates, no_gaps, sound_receipts, numbers_stand, submission_order, after_order,
    never_lost, never_stale, collection_stands, one_collector, refusals_have_no_effect, ids_name_one_batch,
    lawful_answers, rightly_infeasible, fencing, delivered_in_the_end, receipts_resume, no_stop, others_keep_pace,
    refill_is_free, true_acceptance, true_statements, true_properties, true_expiry, one_outcome, rightly_stopped,
]


def histories_in(record: Record) -> list[History]:
    return [History(record, session) for session in dict.fromkeys(exchange.session for exchange in record.exchanges)]


def judge(record: Record) -> list[Violation]:
    return [Violation(check.__name__, *found)
            for history in histories_in(record) for check in CHECKS for found in check(history)]
