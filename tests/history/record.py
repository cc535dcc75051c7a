"""What the clients saw and what was done to the mesh, one JSON object a line. All times are seconds on one clock."""

import json
import threading
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import IO, Any, Literal

VERSION = 1
NO_ANSWER = 0
DISK_FAILED = 507
Kind = Literal["put", "ask", "read", "list", "collect"]


@dataclass(frozen=True)
class Session:
    sender: str
    receiver: str


@dataclass(frozen=True)
class Label:
    id: str
    size: int
    sha256: str

    @staticmethod
    def of(answer: dict[str, Any]) -> "Label":
        return Label(answer["id"], answer["bytes"], answer["sha256"])


@dataclass
class Exchange:
    """One request and its answer. With NO_ANSWER, the request may still take effect at any later time."""

    kind: Kind
    session: Session
    label: Label | None = None  # put, ask
    after: str | None = None  # put
    cut_short: bool = False  # put
    seq: int = 0  # read: the batch. list: `after`. collect: `through`
    process: str = ""
    start: float = 0
    end: float = 0
    status: int = NO_ANSWER
    # The JSON body. For a batch read: `id`, `chain` and `stated_sha256`, and the `bytes` and `sha256` of what came.
    answer: dict[str, Any] = field(default_factory=dict)

    @property
    def bank(self) -> str:
        return self.session.sender if self.kind in ("put", "ask") else self.session.receiver

    @property
    def error(self) -> str:
        return str(self.answer.get("error", ""))

    @property
    def refused(self) -> bool:
        """Whether the batch is sure to have taken no number. After a 507 it may have reached the disk."""
        return (self.status >= 400 and self.status != DISK_FAILED) or self.cut_short


@dataclass
class Fault:
    """From before it was applied until after it was undone. A loss of a disk ends before the next start."""

    action: str
    target: str
    start: float
    end: float

    @property
    def loses_disk(self) -> bool:
        return self.action in ("wipe", "rollback", "clone")


@dataclass
class Routes:
    """What a session may use and must survive. Only a record that holds every fault has these."""

    session: Session
    z: int
    links: dict[str, list[str]]  # From the sender and each relay, to relays and the receiver.


@dataclass
class Record:
    exchanges: list[Exchange] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    routes: list[Routes] = field(default_factory=list)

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

    def add(self, event: Exchange | Fault | Routes) -> None:
        line = json.dumps(asdict(event))
        with self._lock:
            print(line, file=self._file, flush=True)
