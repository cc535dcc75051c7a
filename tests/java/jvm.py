"""Java's processes: the client, a bank's hub, and bridges. `tests/java/build $RELAYMESH_JAVA` compiles them."""

import json
import os
import subprocess
import unittest
from pathlib import Path
from typing import Any

from banks import Bank, TwoBanks
from fixture import ROOT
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
    def __init__(self, test: TwoBanks, extends_prefetch: bool = False) -> None:
        self._test, self._port = test, free_port()
        self._words = (f"-Dextends={extends_prefetch}", "Hub", self._port, test.folder())
        self.url = f"tcp://127.0.0.1:{self._port}"
        self._driver = Driver(test, *self._words)

    def crash(self) -> None:
        self._driver.process.kill()
        self._driver.process.wait()
        self._driver = Driver(self._test, *self._words)

    def put(self, queue: str, messages: list[Any]) -> Any:
        """Gives their ids."""
        return self._driver.call("put", queue=queue, messages=messages)

    def take(self, queue: str, count: int) -> Any:
        return self._driver.call("take", queue=queue, count=count)

    def depth(self, queue: str) -> int:
        """With those that a consumer holds."""
        return int(self._driver.call("depth", queue=queue))

    def held(self, queue: str) -> int:
        """By the queue's consumers."""
        return int(self._driver.call("held", queue=queue))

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
            self.process = self._test.enterContext(subprocess.Popen(
                [*JAVA, "-jar", f"{BUILT}/relaymesh.jar", self._folder / "bridge.properties", *options], stderr=log))
        self._test.addCleanup(self.process.kill)

    def kill(self) -> None:
        assert self.process.poll() is None, self.log()
        self.process.kill()
        self.process.wait()

    def log(self) -> str:
        return (self._folder / "log").read_text()
