"""Java's processes: the client, a bank's hub, and bridges. `tests/java/build $RELAYMESH_JAVA` compiles them."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import unittest
from pathlib import Path
from typing import Any

from banks import Bank, TwoBanks
from fixture import PATIENCE_S, ROOT, eventually
from operator_tools import free_port

BUILT = Path(os.environ.get("RELAYMESH_JAVA", ROOT / "build" / "java"))
JAVA = ["java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData",
        "-Dorg.slf4j.simpleLogger.defaultLogLevel=error"]
BROKER = ["activemq-broker", "activemq-kahadb-store", "activemq-protobuf", "activemq-openwire-legacy"]
CLASSES = ":".join([f"{BUILT}/classes", f"{BUILT}/relaymesh.jar", *(f"/usr/share/java/{jar}.jar" for jar in BROKER)])


class Failed(Exception):
    """A GatewayException."""


class Driver:
    def __init__(self, test: unittest.TestCase, *words: object) -> None:
        self.process = test.enterContext(subprocess.Popen([*JAVA, "-cp", CLASSES, *map(str, words)], text=True,
                                                          stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        test.addCleanup(self.process.kill)

    def call(self, name: str, **arguments: object) -> Any:
        assert self.process.stdin and self.process.stdout
        print(json.dumps({"call": name, **arguments}), file=self.process.stdin, flush=True)
        result = json.loads(self.process.stdout.readline())
        if "error" in result:
            raise Failed(result["error"])
        return result["value"]


class Hub:
    def __init__(self, test: TwoBanks, extends_prefetch: bool = False, **settings: int) -> None:
        """Hub.java reads the settings: `queue_bytes`, `broker_bytes`, `refuses` and `steals`."""
        self._test, self.port, self._data = test, free_port(), test.folder() / "data"
        options = (f"-D{name}={value}" for name, value in settings.items())
        self._words = (*options, f"-Dextends={extends_prefetch}", "Hub", self.port, self._data)
        self.url = f"tcp://127.0.0.1:{self.port}"
        self.start()

    def start(self) -> None:
        self._driver = Driver(self._test, *self._words)

    def kill(self, how: signal.Signals = signal.SIGKILL) -> None:
        self._driver.process.send_signal(how)
        self._driver.process.wait()

    def crash(self) -> None:
        self.kill()
        self.start()

    def begin_to_stop(self) -> None:
        self._driver.call("begin_to_stop", queue="any")

    def back_up(self) -> None:
        self.kill()
        shutil.copytree(self._data, self._data.with_name("backup"))
        self.start()

    def restore(self) -> None:
        self.kill()
        shutil.rmtree(self._data)
        shutil.copytree(self._data.with_name("backup"), self._data)
        self.start()

    def put(self, queue: str, messages: list[Any], each: int = 1 << 30) -> Any:
        """Gives their ids. A transaction has at most `each`."""
        return self._driver.call("put", queue=queue, messages=messages, each=each)

    def remove(self, queue: str, message_id: str) -> None:
        assert self._driver.call("remove", queue=queue, id=message_id)

    def remove_where(self, queue: str, selector: str) -> None:
        assert self._driver.call("remove_where", queue=queue, selector=selector)

    def fill(self, queue: str, size: int) -> None:
        """Until `make_room`."""
        assert self._driver.call("fill", queue=queue, bytes=size)

    def make_room(self) -> None:
        self._driver.call("make_room", queue="any")

    def limit_store(self, size: int) -> bool:
        """Says whether it is then full."""
        return bool(self._driver.call("limit_store", queue="any", bytes=size))

    def waiting(self, queue: str) -> int:
        """The sends that the broker keeps until the queue has room."""
        return int(self._driver.call("waiting", queue=queue))

    def take(self, queue: str, count: int) -> Any:
        return self._driver.call("take", queue=queue, count=count)

    def depth(self, queue: str) -> int:
        """With those that a consumer holds."""
        return int(self._driver.call("depth", queue=queue))

    def held(self, queue: str) -> int:
        """By the queue's consumers."""
        return int(self._driver.call("held", queue=queue))

    def dispatched(self, queue: str) -> int:
        """To all consumers, since the broker's start."""
        return int(self._driver.call("dispatched", queue=queue))

    def consumers(self, queue: str) -> int:
        return int(self._driver.call("consumers", queue=queue))


class Bridge:
    """On the queue `payments`, as docs/banks/java.md starts it."""

    def __init__(self, test: TwoBanks, direction: str, bank: Bank, hub: Hub, **more: object) -> None:
        self._test, self._folder = test, test.folder()
        (self._folder / "token").write_text(bank.token)
        settings = {"direction": direction, "gateway": bank.api, "token_file": "token", "peer": bank.peer,
                    "broker": hub.url, "queue": "payments", "lease_seconds": 2, **more}
        (self._folder / "bridge.properties").write_text("".join(f"{key} = {settings[key]}\n" for key in settings))
        test.addCleanup(lambda: print(self.log(), end=""))
        self.start()

    def start(self, *options: str) -> None:
        with open(self._folder / "log", "a") as log:
            self._said_before = len(self.log())
            self.process = self._test.enterContext(subprocess.Popen(
                [*JAVA, "-jar", f"{BUILT}/relaymesh.jar", self._folder / "bridge.properties", *options], stderr=log))
        self._test.addCleanup(self.process.kill)

    def kill(self) -> None:
        assert self.process.poll() is None, self.log()
        self.process.kill()
        self.process.wait()

    def log(self) -> str:
        return (self._folder / "log").read_text()

    def says(self, words: str, times: int = 1) -> None:
        eventually(lambda: self.log().count(words) >= times, f"the bridge said {words!r}")

    def refusal(self) -> str:
        """What it said in this run, which must end with 1."""
        self._test.assertEqual(self.process.wait(PATIENCE_S), 1)
        return self.log()[self._said_before:]

    def holds_its_queue(self) -> bool:
        """By its last word in this run."""
        words = re.findall("delivering to|sending from|starting again|standing by", self.log()[self._said_before:])
        return bool(words) and words[-1] in ("delivering to", "sending from")


class Line:
    """The network between bridges and their broker, or their gateway."""

    def __init__(self, test: unittest.TestCase, to: Hub | Bank, keeps: bool = False) -> None:
        self._port = to.port if isinstance(to, Hub) else int(to.api.rpartition(":")[2])
        self.passed, self._keeps = bytearray(), keeps
        self._swallowed: bytearray | None = None
        self._ends: list[socket.socket] = []
        self._listener = test.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.url = f"{'tcp' if isinstance(to, Hub) else 'http'}://127.0.0.1:{self._listener.getsockname()[1]}"
        test.addCleanup(self.cut)
        threading.Thread(target=self._accept, daemon=True).start()

    def reset(self) -> None:
        ends, self._ends = self._ends, []
        self._end(*ends)

    def swallow(self) -> bytearray:
        """From now on nothing passes. Gives what would have."""
        self._swallowed = bytearray()
        return self._swallowed

    def cut(self) -> None:
        """New connections are refused too."""
        self._end(self._listener)
        self.reset()

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._serve, args=(self._listener.accept()[0],), daemon=True).start()

    def _serve(self, near: socket.socket) -> None:
        with near, contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self._port)) as far:
            self._ends += [near, far]
            back = threading.Thread(target=self._pump, args=(far, near), daemon=True)
            back.start()
            self._pump(near, far)
            back.join()

    def _pump(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while piece := source.recv(1 << 16):
                if self._swallowed is None:
                    if self._keeps:
                        self.passed.extend(piece)
                    sink.sendall(piece)
                else:
                    self._swallowed.extend(piece)
        self._end(source, sink)

    @staticmethod
    def _end(*ends: socket.socket) -> None:
        for end in ends:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
