"""Processes that run beside a lab's own, such as a clone or a member that joins."""

import re
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from fixture import PROGRAM
from gateways import Process
from operator_tools import free_port


class Daemon:
    def __init__(self, name: str, log: Path, *words: object) -> None:
        self._name, self._log, self._words = name, log, [str(word) for word in words]
        self._running: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        with open(self._log, "a") as log:
            self._running = subprocess.Popen(self._words, stdout=log, stderr=log)

    def check(self) -> None:
        running = self._running
        if running and running.poll() is not None and running is self._running:
            raise AssertionError(f"{self._name} crashed, with status {running.returncode}: see {self._log}")

    def kill(self) -> None:
        running, self._running = self._running, None
        if running:
            running.kill()
            running.wait()

    @contextmanager
    def running(self) -> Iterator[None]:
        self.start()
        try:
            yield
            self.check()
        finally:
            self.kill()


class Guest(Daemon):
    """Has the key and the settings of one of the lab's gateways, but addresses and a folder of its own."""

    def __init__(self, name: str, model: Any, member: int | None = None) -> None:
        api, self.group_address = (f"127.0.0.1:{free_port()}" for _ in range(2))
        self.process = Process(name, f"http://{api}", model["token"])
        settings = Path(model["settings"]).with_name(f"guest{member or ''}.toml")
        self.data_dir = settings.with_suffix(".data")
        text = re.sub(r"(?m)^(listen|data_dir|member) = .*\n", "", Path(model["settings"]).read_text())
        text = text.replace("[api]\n", f"[api]\nlisten = '{api}'\n")
        text = text.replace("[group]\n", f"[group]\nmember = {member}\nlisten = '{self.group_address}'\n")
        settings.write_text(f"data_dir = '{self.data_dir.name}'\nlisten = '127.0.0.1:0'\n{text}")
        super().__init__(name, settings.with_suffix(".log"), PROGRAM, "gateway", settings)
