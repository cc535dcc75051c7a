"""The operator's changes to the map, as docs/operators/operating.md lists them."""

import http.client
import json
import random
import shutil
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from fixture import Lab, relaymesh
from operator_tools import Operator, metric
from record import Session

HARMLESS = ("prices", "rates", "drain", "relay-key", "bank-key")
ENDINGS = ("close", "remove")


class MapChanges:
    """Thread-safe. `until` waits for a condition, and `on_key` is told of a node's new key before it signs."""

    def __init__(self, lab: Lab, until: Callable[[Callable[[], object], str], None],
                 on_key: Callable[[str, str], None]) -> None:
        self._lab, self._until, self._on_key = lab, until, on_key
        (lab.dir / "operator").mkdir()
        self._operator = Operator(lab, lab.dir / "operator")
        self.lock = threading.Lock()

    def make(self, kind: str, chance: random.Random) -> None:
        """One of those that no bank should notice. Returns once every node that answers has the new map."""
        network, enrolments = self._operator.network, self._operator.enrolments
        relays, banks = ([str(row[0]) for row in network.nodes if row[1] == each] for each in ("relay", "site"))
        with self.lock:
            match kind:
                case "prices":
                    network.links = [(start, end, round(chance.uniform(0.001, 0.05), 4), *rest)
                                     for start, end, _, *rest in network.links]
                case "rates":
                    network.sessions = [(start, end, chance.randrange(20, 200), *rest)
                                        for start, end, _, *rest in network.sessions]
                case "drain":
                    draining = chance.sample(relays, 2)
                    for relay in relays:
                        enrolments[relay]["state"] = "draining" if relay in draining else "active"
                case _:
                    node = chance.choice(relays if kind == "relay-key" else banks)
                    key = self._new_key(node)
                    enrolments[node]["public_keys"] += f" {key}"
                    self._publish(everywhere=True)
                    enrolments[node]["public_keys"] = key
            self._publish()

    @contextmanager
    def ended(self, kind: str, session: Session) -> Iterator[None]:
        """The session's receiver is closing, or the session is out of the map, until the block ends."""
        network, enrolment = self._operator.network, self._operator.enrolments[session.receiver]
        with self.lock:
            sessions = network.sessions
            if kind == "close":
                enrolment["state"] = "closing"
            else:
                network.sessions = [row for row in sessions if tuple(row[:2]) != (session.sender, session.receiver)]
            self._publish()
            yield
            network.sessions, enrolment["state"] = sessions, "active"
            self._publish(everywhere=True)

    def set_channels(self, names: str, instant: str) -> None:
        with self.lock:
            self._operator.network.set_channels(names, instant)
            self._publish()

    def publish_statements(self, statements: list[dict[str, Any]]) -> None:
        """Within `ended`."""
        for statement in statements:
            self._operator.add_statement(json.dumps(statement))
        self._publish()

    def _new_key(self, node: str) -> str:
        first, *others = [Path(each["settings"]).with_name("key") for name, each in self._lab.nodes().items()
                          if name.partition(".")[0] == node]
        key = relaymesh("key", "new", first).stdout.strip()
        for other in others:
            Path(shutil.copy(first, other.with_suffix(".new"))).rename(other)
        self._on_key(node, key)
        return key

    def _publish(self, everywhere: bool = False) -> None:
        self._operator.sign()
        relaymesh("map", "publish", self._operator.map, "--coordinator", self._operator.url)
        version = metric(self._lab.gateway("coordinator"), "map_version")

        def has_it(name: str) -> bool:
            with suppress(OSError, http.client.HTTPException):
                return metric(self._lab.gateway(name), "map_version") == version
            return not everywhere

        for name, node in self._lab.nodes().items():
            if node["role"] in ("relay", "gateway"):
                self._until(lambda: has_it(name), f"{name} took map {version:.0f}")
