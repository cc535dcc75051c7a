"""The two banks of one channel, as concurrent clients. They judge nothing."""

import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from typing import Literal

from collectors import NAMES, Rival
from fixture import PATIENCE_S, eventually
from gateways import Batch, Gateways, Process
from payments import add_terms, withdraw
from record import Flaw, Label, Session

WRITERS = 3
UNATTENDED_BATCHES = 3
RETRY_S = 0.05
PUT_FLAWS: tuple[Flaw, ...] = ("wrong_hash", "wrong_token", "unknown_parameter")
# The largest span several stored chunks and several generations.
SIZE_LIMITS, SIZE_WEIGHTS = (1, 2_000, 60_000, 600_000, 3_000_000), (3, 55, 30, 10, 2)
SMALL = "-small"
BULK_WRITERS = ("bulk0", "bulk1", "bulk2", "bulk3")
BULK_BYTES = range(1_000_000, 24_000_000)
# Bounds the disk, and how long a sender takes to fetch back what it has lost.
MOST_UNCOLLECTED_BYTES = 150_000_000
BALLAST, BALLAST_BYTES = "-ballast", 8_000_000
PULSE_S = 0.05
PAYER = "payer"
# Only then can a batch be withdrawn, and the run may end there.
GROUPS_AFTER_UPGRADE = 10
# `light` has only the small batches that time a session, and collects nothing until the end.
Load = Literal["light", "mixed", "heavy"]


class RunIsOver(Exception):
    """Ends a task once another has failed."""


@dataclass
class Phases:
    """After `closing` no fault or group of batches is begun. By `calm` all faults are undone. After `over` no request
    is begun."""

    closing: threading.Event = field(default_factory=threading.Event)
    calm: threading.Event = field(default_factory=threading.Event)
    over: threading.Event = field(default_factory=threading.Event)
    has_release_without_terms: bool = False

    def until(self, condition: Callable[[], object], what: str) -> None:
        eventually(lambda: self.over.is_set() or condition(), what)
        if self.over.is_set():
            raise RunIsOver


@dataclass
class Submission:
    batch: Batch
    may_give_up: bool
    accepted: bool = False
    done: bool = False
    process: Process | None = None
    is_read_back: bool = True


def as_xml(noise: bytes) -> bytes:
    """At least as long. Its tags differ from batch to batch, so a stream's dictionary grows."""
    tags = (b"AdrTp Aggtd BICFI BalTp CLSTm CdtId ChqFr ChqNb ChqTp Chrgs Cmpnt CreDt Cretr CxlId "
            b"EQAmt EQSeq EndDt Envlp EvtCd EvtId EvtTm EvtTp FaxNb FrAmt FrSeq Frqcy GetTx").split()
    tag = tags[sum(noise[:3]) % len(tags)]
    entry = b'<%b Ccy="EUR">\r\n <Ref>%%b</Ref><RmtInf><Ustrd><![CDATA[<a>%%b]]></Ustrd></RmtInf></%b>' % (tag, tag)
    entries = (entry % (noise[at:at + 20].hex().encode(), noise[at + 20:at + 24]) for at in range(0, len(noise), 110))
    return b'<?xml version="1.0"?><Document>' + b"".join(entries)


def make_batch(batch_id: str, after: str | None = None) -> Batch:
    """The bytes follow from the id. A third of them are text, a third XML, and a quarter have a file's name."""
    chance = random.Random(batch_id)
    is_bulk = any(writer in batch_id for writer in BULK_WRITERS)
    size = chance.choice(BULK_BYTES) if is_bulk else chance.randrange(chance.choices(SIZE_LIMITS, SIZE_WEIGHTS)[0])
    if batch_id.endswith(SMALL):
        size = 100
    if batch_id.endswith(BALLAST):
        return Batch(batch_id, chance.randbytes(BALLAST_BYTES))
    kind = chance.randrange(3)
    body = chance.randbytes(size)
    if kind < 2:
        body = (as_xml(body) if kind else body.hex().encode())[:size]
    return Batch(batch_id, body, after, None if chance.randrange(4) else f"März {size}.xml")


class Clients:
    def __init__(self, gateways: Gateways, session: Session, seed: int, phases: Phases, load: Load,
                 is_stoppable: bool = False) -> None:
        self._is_stoppable, self._was_mixed = is_stoppable, False
        self._gateways, self._session, self._phases, self._load = gateways, session, phases, load
        self._prefix = f"{seed}/{session.sender}>{session.receiver}{session.channel} é%"
        self._receipted: list[tuple[int, str, str | None]] = []
        self._writers = [] if load == "light" else [*map(str, range(WRITERS))]
        self._writers += BULK_WRITERS if load == "heavy" else ()
        self._senders = list(gateways.originals[session.sender])
        self._writing = {*self._writers, *(process.name for process in self._senders), *[PAYER] * (load != "light")}
        self._sizes: dict[int, int] = {}
        self._extra_ids = map(f"{self._prefix}extra-{{}}".format, count())
        self._collected = 0
        self.read_back = 0

    def tasks(self) -> list[Callable[[], None]]:
        """Each needs a thread. All end once every batch is collected, or when the run is over."""
        self._was_mixed = self._phases.has_release_without_terms
        members = self._gateways.originals[self._session.receiver]
        tasks: list[Callable[[], None]] = [self._collect, *(partial(self._pulse, each) for each in self._senders)]
        if self._load != "light":
            tasks += [*(partial(self._write, writer) for writer in self._writers), self._follow, self._audit,
                      self._pay,
                      *(partial(self._watch, member) for member in members if len(members) > 1),
                      *(partial(self._vie, name) for name in NAMES)]
        return tasks

    def is_writing(self) -> bool:
        return bool(self._writing)

    def _chance(self, role: object) -> random.Random:
        return random.Random(f"{self._prefix}{role}")

    def _highest_receipt(self) -> int:
        return max((seq for seq, _, _ in self._receipted[-100:]), default=0)

    def _busy(self) -> bool:
        more_may_come = bool(self._writing) or not self._phases.calm.is_set()
        return not self._phases.over.is_set() and (more_may_come or self._collected < self._highest_receipt())

    def _uncollected_bytes(self) -> int:
        return sum(self._sizes.get(seq + 1, 0) for seq in range(self._collected, self._highest_receipt()))

    def _write(self, writer: str) -> None:
        """Submits groups of batches: one by one or all at once, with `After` or without."""
        chance = self._chance(writer)
        ids = (f"{self._prefix}{writer}-{number}" for number in count())
        with ThreadPoolExecutor() as pool:
            while not self._phases.closing.wait(chance.uniform(0, 0.05)):
                is_bulk = writer in BULK_WRITERS
                if is_bulk and self._uncollected_bytes() > MOST_UNCOLLECTED_BYTES:
                    continue
                names = [next(ids) for _ in range(chance.choice((1, 2) if is_bulk else (1, 1, 3, 6)))]
                chained, at_once, wait = chance.random() < 0.5, chance.random() < 0.4, chance.choice((0, 0, 0.02, 2))
                group = [Submission(make_batch(name, before if chained else None),
                                    may_give_up=(not chained or name == names[-1]) and chance.random() < 0.5)
                         for before, name in zip([None, *names], names)]
                while group and not self._phases.over.is_set():
                    advance = partial(self._advance, wait=wait)
                    if not all(list(pool.map(advance, reversed(group)) if at_once else map(advance, group))):
                        time.sleep(RETRY_S)
                    group = [submission for submission in group if not submission.done]
        self._writing.remove(writer)

    def _pay(self) -> None:
        """Submits groups of batches with terms, whose second may be after the first, and withdraws some meanwhile."""
        chance = self._chance(PAYER)
        ids = (f"{self._prefix}{PAYER}-{number}{SMALL}" for number in count())
        was_mixed = self._was_mixed
        owed = GROUPS_AFTER_UPGRADE * was_mixed
        with ThreadPoolExecutor() as pool:
            while not self._phases.closing.wait(chance.uniform(0, 0.05 if self._is_stoppable else 3)) or (
                    owed > 0 and not self._phases.over.is_set()):
                is_mixed = self._phases.has_release_without_terms
                owed -= not is_mixed
                group = [Submission(make_batch(next(ids)), may_give_up=False) for _ in range(chance.choice((1, 3, 6)))]
                for submission in group:
                    add_terms(submission.batch, chance, self._is_stoppable)
                    submission.batch.releases = "mixed" if is_mixed else "upgraded" if was_mixed else ""
                if len(group) > 1:
                    group[1].batch.after = group[0].batch.id
                wishes = [pool.submit(withdraw, self._gateways, self._session, each.batch, chance.choice((0, 0, 0.03)))
                          for each in group if self._is_stoppable and not is_mixed and chance.random() < 0.7]
                first = group[0].batch
                while group and not self._phases.over.is_set():
                    list(pool.map(partial(self._advance, wait=0), group))
                    time.sleep(RETRY_S)
                    group = [submission for submission in group if not submission.done]
                for wish in wishes:
                    wish.result()
                if wishes:
                    self._gateways.withdraw(self._session, first.label, 0)
        self._writing.remove(PAYER)

    def _pulse(self, process: Process) -> None:
        """Sends one small batch after another through one process, past the last fault, so that any pause shows.

        It asks no other process, since one that is silent would hold it up."""
        ids = (f"{self._prefix}{process.name}-{number}{SMALL}" for number in count())
        is_last = False
        while not is_last and not self._phases.over.is_set():
            is_last = self._phases.calm.wait(PULSE_S)
            submission = Submission(make_batch(next(ids)), may_give_up=False, process=process, is_read_back=False)
            while not submission.done and not self._phases.over.is_set():
                if not self._advance(submission, wait=2):
                    time.sleep(RETRY_S)
        self._writing.remove(process.name)

    def deliver_one(self, kind: str = "") -> None:
        """Returns once a new batch has its receipt. It may be SMALL or BALLAST."""
        self._see_through([Submission(make_batch(next(self._extra_ids) + kind), may_give_up=False)])

    def deliver_through(self, member: Process, hold: Callable[[], object] | None = None) -> None:
        """The same for a small batch. With `hold`, only the first request goes to that member."""
        submission = Submission(make_batch(next(self._extra_ids) + SMALL), may_give_up=False, process=member)
        if hold:
            self._advance(submission, wait=0, hold=hold)
            submission.process = None
        self._see_through([submission])

    @contextmanager
    def unattended(self, member: Process | None = None) -> Iterator[list[Label]]:
        """Submits a chain of batches, and leaves them to the gateways until the block ends."""
        chain = self._chain(UNATTENDED_BATCHES)
        for submission in chain:
            submission.process = member
            self._advance(submission, wait=0)
        yield [submission.batch.label for submission in chain if submission.accepted]
        self._see_through(chain)

    def _chain(self, length: int) -> list[Submission]:
        names = [next(self._extra_ids) for _ in range(length)]
        batches = [make_batch(name, before) for before, name in zip([None, *names], names)]
        for batch in batches if not self._was_mixed else ():
            batch.properties = {"id": batch.id}
        return [Submission(batch, may_give_up=False) for batch in batches]

    def _see_through(self, chain: list[Submission]) -> None:
        for submission in chain:
            deadline = time.monotonic() + PATIENCE_S
            while not submission.done:
                if self._phases.over.is_set():
                    raise RunIsOver
                if time.monotonic() > deadline:
                    raise AssertionError(f"{submission.batch.id} had no receipt in {PATIENCE_S} s")
                if not self._advance(submission, wait=0):
                    time.sleep(RETRY_S)

    def _advance(self, submission: Submission, wait: float, hold: Callable[[], object] | None = None) -> bool:
        """An accepted batch is sent again only if the gateway denies it, so that retries cannot hide a loss."""
        batch = submission.batch
        if submission.accepted:
            exchange = self._gateways.ask(self._session, batch.label, 0.5, submission.process)
            submission.accepted = exchange.status != 404
        else:
            exchange = self._gateways.put(self._session, batch, wait, process=submission.process, hold=hold)
            submission.accepted = exchange.status == 202
            submission.may_give_up &= exchange.refused
            submission.done = submission.may_give_up or exchange.error == "predecessor_stopped"
            # An earlier release may have taken it without them, and a repeat with them would then conflict.
            if exchange.status == 400 or batch.releases == "mixed":
                batch.properties, batch.expires_at = {}, None
        if exchange.status == 200:
            submission.done = True
            self._sizes[exchange.answer["seq"]] = len(batch.body)
            self._receipted.append((exchange.answer["seq"], batch.id, batch.after))
            if submission.is_read_back:
                self._gateways.read(self._session, exchange.answer["seq"])
        return exchange.status in (200, 202)

    def _follow(self) -> None:
        """Reads each batch as soon as it is released."""
        chance = self._chance("follower")
        seq, previous = 1, None
        while self._busy():
            read = self._gateways.read(self._session, seq, chance.choice((0, 0.5)), previous)
            if read.status in (200, 410):
                seq, previous = seq + 1, read.answer.get("chain")
            else:
                time.sleep(RETRY_S)

    def _watch(self, member: Process) -> None:
        """Keeps asking one member for what is new, so that a deposed owner has every chance to answer."""
        while self._busy():
            self._gateways.list(self._session, self._highest_receipt(), member)
            time.sleep(2 * RETRY_S)

    def _collect(self) -> None:
        """Reads each batch seconds late and only then collects it, so that a lost disk holds uncollected batches."""
        chance = self._chance("collector")
        seq, previous = 1, None
        while self._busy():
            through = self._highest_receipt()
            if self._phases.closing.wait(None if self._load == "light" else chance.uniform(0.2, 4)):
                time.sleep(RETRY_S)
            while seq <= through and (read := self._gateways.read(self._session, seq, 0, previous)).status == 200:
                self.read_back, seq, previous = seq, seq + 1, read.answer["chain"]
            if previous and self._gateways.collect(self._session, seq - 1, previous).status == 204:
                self._collected = seq - 1

    def _vie(self, name: str) -> None:
        rival = Rival(self._gateways, self._session, name, self._chance(name))
        rival.run(self._busy, self._highest_receipt, lambda: self._collected)

    def _audit(self) -> None:
        """Asks again about the past, and makes requests that must be refused."""
        chance = self._chance("auditor")
        gateways, session = self._gateways, self._session
        for number in count():
            time.sleep(RETRY_S)
            if not self._busy():
                return
            if not self._receipted:
                continue
            seq, batch_id, after = chance.choice(self._receipted[-chance.choice((3, 100, 10**9)):])
            old = make_batch(batch_id, after)
            gateways.ask(session, old.label, 0)
            gateways.read(session, seq)
            chain = gateways.proof(session, seq).answer.get("chain", "0" * 64)
            gateways.outbox(session, max(seq, self._highest_receipt() - 20) - 1)
            gateways.list(session, max(seq, self._highest_receipt() - 200) - 1)
            match chance.randrange(40):
                case 0:
                    gateways.put(session, Batch(f"{self._prefix}orphan-{number}", b"x", "never submitted"), 0)
                case 1 | 2:
                    gateways.put(session, Batch(f"{self._prefix}cut-{number}", old.body + b"x"), 0, "cut_short")
                case 7 | 8:
                    gateways.put(session, Batch(f"{self._prefix}bad-{number}", old.body), 0, chance.choice(PUT_FLAWS))
                case 9:
                    gateways.collect(session, seq, chain, "wrong_token")
                case 12:
                    gateways.collect(session, self._highest_receipt(), chain, "no_chain")
                case 10 | 11:
                    gateways.collect(session, self._highest_receipt() + 100_000, chain, "far_ahead")
                # A clone that has not heard of the id would take the other bytes, which is a lawful fork.
                case 3 | 4 | 5 | 6 if session.sender not in gateways.clones:
                    original = chance.choice(gateways.originals[session.sender])
                    gateways.put(session, Batch(old.id, old.body + b"x", name=old.name), 0, process=original)
                case _ if number % 3 == 0:
                    gateways.put(session, old, 0)
