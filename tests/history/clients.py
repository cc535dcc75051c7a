"""The two banks of one session, as concurrent clients. They judge nothing."""

import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from itertools import count

from gateways import Batch, Gateways
from record import Session

WRITERS = 3
UNATTENDED_BATCHES = 3
RETRY_S = 0.05
# The largest span several stored chunks and several generations.
SIZE_LIMITS, SIZE_WEIGHTS = (1, 2_000, 60_000, 600_000, 3_000_000), (3, 55, 30, 10, 2)
BULK_WRITERS = ("bulk0", "bulk1", "bulk2", "bulk3")
BULK_BYTES = range(1_000_000, 24_000_000)
# Bounds the disk, and how long a sender takes to fetch back what it has lost.
MOST_UNCOLLECTED_BYTES = 150_000_000


@dataclass
class Phases:
    """After `closing` no fault or group of batches is begun. By `calm` all faults are undone. After `over` no request
    is begun."""

    closing: threading.Event = field(default_factory=threading.Event)
    calm: threading.Event = field(default_factory=threading.Event)
    over: threading.Event = field(default_factory=threading.Event)


@dataclass
class Submission:
    batch: Batch
    may_give_up: bool
    accepted: bool = False
    done: bool = False


def make_batch(batch_id: str, after: str | None = None) -> Batch:
    """The bytes follow from the id. A third of them compress."""
    chance = random.Random(batch_id)
    is_bulk = any(writer in batch_id for writer in BULK_WRITERS)
    size = chance.choice(BULK_BYTES) if is_bulk else chance.randrange(chance.choices(SIZE_LIMITS, SIZE_WEIGHTS)[0])
    body = chance.randbytes(size) if chance.randrange(3) else chance.randbytes(size).hex().encode()[:size]
    return Batch(batch_id, body, after)


class Clients:
    def __init__(self, gateways: Gateways, session: Session, seed: int, phases: Phases, loaded: bool) -> None:
        self._gateways, self._session, self._phases = gateways, session, phases
        self._prefix = f"{seed}/{session.sender}>{session.receiver} é%"
        self._receipted: list[tuple[int, str, str | None]] = []
        self._writing = {*map(str, range(WRITERS)), *(BULK_WRITERS if loaded else ())}
        self._sizes: dict[int, int] = {}
        self._extra_ids = (f"{self._prefix}extra-{number}" for number in count())
        self._collected = 0

    def tasks(self) -> list[Callable[[], None]]:
        """Each needs a thread. All end once every batch is collected, or when the run is over."""
        return [*(partial(self._write, writer) for writer in self._writing), self._follow, self._collect, self._audit]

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

    def deliver_one(self) -> None:
        """Returns once a new batch has its receipt."""
        self._see_through(self._chain(1))

    @contextmanager
    def unattended(self) -> Iterator[None]:
        """Submits a chain of batches, and leaves them to the gateways until the block ends."""
        chain = self._chain(UNATTENDED_BATCHES)
        for submission in chain:
            self._advance(submission, wait=0)
        yield
        self._see_through(chain)

    def _chain(self, length: int) -> list[Submission]:
        names = [next(self._extra_ids) for _ in range(length)]
        return [Submission(make_batch(name, before), may_give_up=False) for before, name in zip([None, *names], names)]

    def _see_through(self, chain: list[Submission]) -> None:
        for submission in chain:
            while not submission.done and not self._phases.over.is_set():
                if not self._advance(submission, wait=0):
                    time.sleep(RETRY_S)

    def _advance(self, submission: Submission, wait: float) -> bool:
        """An accepted batch is sent again only if the gateway denies it, so that retries cannot hide a loss."""
        batch = submission.batch
        if submission.accepted:
            exchange = self._gateways.ask(self._session, batch.label, 0.5)
            submission.accepted = exchange.status != 404
        else:
            exchange = self._gateways.put(self._session, batch, wait)
            submission.accepted = exchange.status == 202
            submission.may_give_up &= exchange.refused
            submission.done = submission.may_give_up
        if exchange.status == 200:
            submission.done = True
            self._sizes[exchange.answer["seq"]] = len(batch.body)
            self._receipted.append((exchange.answer["seq"], batch.id, batch.after))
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

    def _collect(self) -> None:
        """Reads each batch seconds late and only then collects it, so that a lost disk holds uncollected batches."""
        chance = self._chance("collector")
        seq, previous = 1, None
        while self._busy():
            through = self._highest_receipt()
            if self._phases.closing.wait(chance.uniform(0.2, 4)):
                time.sleep(RETRY_S)
            while seq <= through and (read := self._gateways.read(self._session, seq, 0, previous)).status == 200:
                seq, previous = seq + 1, read.answer["chain"]
            if self._gateways.collect(self._session, seq - 1).status == 204:
                self._collected = seq - 1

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
            gateways.list(session, max(seq, self._highest_receipt() - 200) - 1)
            match chance.randrange(40):
                case 0:
                    gateways.put(session, Batch(f"{self._prefix}orphan-{number}", b"x", "never submitted"), 0)
                case 1 | 2:
                    gateways.put(session, Batch(f"{self._prefix}cut-{number}", old.body + b"x"), 0, cut_short=True)
                # A clone that has not heard of the id would take the other bytes, which is a lawful fork.
                case 3 | 4 | 5 | 6 if session.sender not in gateways.clones:
                    gateways.put(session, Batch(old.id, old.body + b"x"), 0, process=gateways.originals[session.sender])
                case _ if number % 3 == 0:
                    gateways.put(session, old, 0)
