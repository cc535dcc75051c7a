"""What the clients saw and what was done to the mesh, one JSON object a line. All times are seconds on one clock."""

import json
import threading
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path
from typing import IO, Any, Literal

VERSION = 2
NO_ANSWER = 0
IN_DOUBT = {(507, "disk_failed"), (504, "in_doubt")}
Kind = Literal["put", "ask", "outbox", "read", "proof", "list", "collect", "take", "claim", "release", "sent",
               "received"]
# The final statements of a session's sender and receiver.
STATEMENTS: tuple[Kind, ...] = ("sent", "received")
# What a client does wrong on purpose.
Flaw = Literal["", "cut_short", "wrong_hash", "wrong_token", "unknown_parameter", "far_ahead", "no_chain"]
ETCD = "etcd"


@dataclass(frozen=True)
class Session:
    sender: str
    receiver: str
    channel: str = ""

    @property
    def name(self) -> str:
        """The same for all its channels."""
        return f"{self.sender}>{self.receiver}"


@dataclass(frozen=True)
class Label:
    id: str
    size: int
    sha256: str
    name: str | None = None

    @staticmethod
    def of(answer: dict[str, Any]) -> "Label":
        return Label(answer["id"], answer["bytes"], answer["sha256"], answer.get("name"))


@dataclass
class Exchange:
    """One request and its answer. With NO_ANSWER, the request may still take effect at any later time."""

    kind: Kind
    session: Session
    label: Label | None = None  # put, ask
    after: str | None = None  # put
    flaw: Flaw = ""  # put, collect
    seq: int = 0  # read, proof: the batch. list, outbox: `after`. collect, claim, release: `through`
    collector: str = ""  # take, claim, release, and a collect under a lease
    lease: int = 0  # The same, but for take
    process: str = ""
    start: float = 0
    end: float = 0
    status: int = NO_ANSWER
    # The JSON body. For a batch read: its headers, and the `bytes` and `sha256` of what came.
    answer: dict[str, Any] = field(default_factory=dict)
    unix_start: float = 0  # `start`, by the wall clock that the gateways share.
    properties: dict[str, str] = field(default_factory=dict)  # put
    expires_at: str | None = None  # put
    withdraws: bool = False  # ask
    # put: whether some gateway ran 0.6.0, which knows no terms, or had in this run.
    releases: Literal["", "mixed", "upgraded"] = ""

    def plain(self) -> "Exchange":
        """With the proof of a stopped batch, or the receipt that a withdrawal came too late for, as its answer."""
        if isinstance(self.answer.get("proof"), dict):
            return replace(self, status=200, answer=self.answer["proof"] | {"outcome": self.answer["outcome"]})
        return replace(self, status=200, answer=self.answer["receipt"]) if self.error == "too_late" else self

    @property
    def bank(self) -> str:
        return self.session.sender if self.kind in ("put", "ask", "outbox", "sent") else self.session.receiver

    @property
    def error(self) -> str:
        return str(self.answer.get("error", ""))

    @property
    def refused(self) -> bool:
        """Whether the request must have had no effect."""
        return (self.status >= 400 and (self.status, self.error) not in IN_DOUBT) or bool(self.flaw)


@dataclass
class Fault:
    """From before it was applied until after it was undone. A loss of a disk ends before the next start."""

    action: str
    target: str
    start: float
    end: float
    applied: float | None = None  # Of a fault on a group: when it was sure to be in force.
    planned: bool = False  # An operator's change that no bank should notice, and so excuses nothing.
    spared: list[str] = field(default_factory=list)  # Sessions of which the target owned neither end.

    @property
    def loses_disk(self) -> bool:
        return self.action in ("wipe", "rollback", "clone")


@dataclass
class Refill:
    """What the paid links carried beyond their calm rate, from a member's failure until it was whole again."""

    member: str
    start: float
    resent_share: float  # Of the smallest uncollected batch that it had to get back.


@dataclass
class Resending:
    """A run of `leftovers send`, by which a bank's staff submit a batch anew. Its times are by the wall clock."""

    session: Session
    label: Label
    unix_start: float
    unix_end: float


@dataclass
class Routes:
    """What a session may use and must survive. Only a record that holds every fault has these."""

    session: Session
    z: int
    links: dict[str, list[str]]  # From the sender and each relay, to relays and the receiver.


@dataclass
class Bank:
    """A lone gateway has no members. A fault on a member has that member as its target, and excuses nothing lost.

    A later line for the same bank adds to its keys and its members."""

    bank: str
    public_keys: list[str]
    members: list[str] = field(default_factory=list)
    resume_s: float = 0  # How soon receipts must come again after a member fails.
    spared_s: float = 0  # How much that may add to the 99th percentile of a session that other members own.
    clock_error_s: float = 0  # How far its clock may be from the clients'.


@dataclass
class Record:
    exchanges: list[Exchange] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    refills: list[Refill] = field(default_factory=list)
    resendings: list[Resending] = field(default_factory=list)
    routes: list[Routes] = field(default_factory=list)
    banks: list[Bank] = field(default_factory=list)

    @staticmethod
    def load(path: Path) -> "Record":
        record = Record()
        with open(path) as file:
            lines = map(json.loads, file)
            if next(lines, None) != {"version": VERSION}:
                raise ValueError(f"{path} is not a history of version {VERSION}")
            for line in lines:
                if "action" in line:
                    record.faults.append(Fault(**line))
                elif "resent_share" in line:
                    record.refills.append(Refill(**line))
                elif "unix_end" in line:
                    nested = {"session": Session(**line["session"]), "label": Label(**line["label"])}
                    record.resendings.append(Resending(**line | nested))
                elif "public_keys" in line:
                    record.banks.append(Bank(**line))
                elif "links" in line:
                    record.routes.append(Routes(**line | {"session": Session(**line["session"])}))
                else:
                    label = line["label"] and Label(**line["label"])
                    record.exchanges.append(Exchange(**line | {"session": Session(**line["session"]), "label": label}))
        return record


class Recorder:
    """Thread-safe."""

    def __init__(self, file: IO[str]) -> None:
        self._file = file
        self._lock = threading.Lock()
        print(json.dumps({"version": VERSION}), file=file)

    def add(self, event: Exchange | Fault | Refill | Resending | Routes | Bank) -> None:
        line = json.dumps(asdict(event))
        with self._lock:
            print(line, file=self._file, flush=True)
