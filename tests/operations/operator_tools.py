"""What the operator's tests share: steady traffic, metrics, and the next version of a lab's map."""

import atexit
import csv
import os
import random
import re
import socket
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from fixture import Api, Lab, Workload, eventually, relaymesh


class Traffic:
    """Sends batches of noise one after another, from entering until leaving, and fails if one gets no receipt."""

    def __init__(self, lab: Lab, sender: str, receiver: str, batch_bytes: int = 200_000) -> None:
        self.receipts: list[Any] = []
        self._fault: BaseException | None = None
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._run, args=(lab.gateway(sender), receiver, batch_bytes))

    def _run(self, gateway: Api, receiver: str, batch_bytes: int) -> None:
        try:
            while not self._stop.wait(0.02):
                name = f"<img src=x onerror=alert(1)>{os.urandom(8).hex()}"
                self.receipts.append(gateway.send(receiver, name, os.urandom(batch_bytes)))
        except BaseException as fault:
            self._fault = fault

    def await_more(self, batches: int = 5) -> None:
        wanted = len(self.receipts) + batches
        eventually(lambda: self._fault or len(self.receipts) >= wanted, "more batches got receipts")

    def __enter__(self) -> "Traffic":
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        self._thread.join()
        if self._fault:
            raise self._fault


def samples(api: Api, name: str) -> dict[str, float]:
    """One metric's samples, by the text of their labels."""
    page = api.request("GET", "/metrics").body.decode()
    return {labels: float(value) for labels, value in re.findall(rf"^relaymesh_{name}(\{{.*\}})? (\S+)$", page, re.M)}


def metric(api: Api, name: str) -> float:
    return sum(samples(api, name).values())


def restart(lab: Lab, bank: str) -> None:
    """Kills a gateway, and returns when its successor takes batches."""
    lab.fault("kill", bank)
    lab.fault("start", bank)
    eventually(lambda: metric(lab.gateway(bank), "outbox_catching_up") == 0, f"{bank} caught up")


def answers(node: Api) -> bool:
    with suppress(OSError):
        return node.request("GET", "/healthz").status == 200
    return False


def reconfigure(lab: Lab, name: str, old: str, new: str) -> None:
    """Restarts a node with a change to its settings, and returns when it answers."""
    settings = Path(lab.nodes()[name]["settings"])
    settings.write_text(settings.read_text().replace(old, new, 1))
    if lab.nodes()[name]["running"]:
        lab.fault("kill", name)
    lab.fault("start", name)
    eventually(lambda: answers(lab.gateway(name)), f"{name} answered")


def export_bundle(gateway: Api, path: Path, *words: object) -> Path:
    token = path.with_name("bank.token")
    token.write_text(gateway.token)
    relaymesh("bundle", "export", "--gateway", gateway.url, "--token-file", token, "--output", path, *words)
    return path


def free_port() -> int:
    """It stays bound until this process ends, so no other test takes it, but a server may still listen on it.

    It is below those that the kernel hands out, since a link's UDP socket may have one of those though TCP has not.
    """
    holder = socket.socket()
    atexit.register(holder.close)
    for port in random.sample(range(30_000, 32_768), 1000):
        with suppress(OSError):
            holder.bind(("127.0.0.1", port))
            break
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return int(holder.getsockname()[1])


@contextmanager
def serving(*words: object, port: int) -> Iterator[Api]:
    """Runs a program that listens on the port."""

    def listening() -> bool:
        assert process.poll() is None, f"{words[0]} exited with {process.returncode}"
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    with subprocess.Popen([str(word) for word in words], stdout=subprocess.DEVNULL) as process:
        try:
            eventually(listening, f"{words[0]} listened")
            yield Api(f"http://127.0.0.1:{port}", "")
        finally:
            process.terminate()


class Operator:
    """Holds the files of a lab's map, as `relaymesh map export` writes them, and publishes changes to them."""

    def __init__(self, lab: Lab, folder: Path) -> None:
        self.lab = lab
        self.sign_options: list[str] = []
        self.folder = folder
        self.map = folder / "map.signed"
        self.url = lab.gateway("coordinator").url
        relaymesh("map", "fetch", "--coordinator", self.url, "--operator-key", lab.dir / "operator.pub", "-o", self.map)
        relaymesh("map", "export", self.map, folder)
        self.network = Workload.network_in(folder)
        with open(folder / "enrolments.csv", newline="") as file:
            self.enrolments = {row["id"]: row for row in csv.DictReader(file)}

    def write(self) -> None:
        self.network.write(self.folder)
        with open(self.folder / "enrolments.csv", "w", newline="") as file:
            table = csv.DictWriter(file, ["id", "address", "public_keys", "state", "revoked_keys"])
            table.writeheader()
            table.writerows(self.enrolments.values())

    def add_statement(self, statement: str) -> None:
        (self.folder / "ends").mkdir(exist_ok=True)
        (self.folder / "ends" / f"{os.urandom(4).hex()}.json").write_text(statement)

    def sign(self, key: Path | None = None, check: bool = True) -> subprocess.CompletedProcess[str]:
        self.write()
        words = ("map", "sign", self.folder, "--previous", self.map, "--key", key or self.lab.dir / "operator.key")
        return relaymesh(*words, *self.sign_options, "--operator-key", self.lab.dir / "operator.pub", "-o", self.map,
                         check=check)

    def publish(self) -> str:
        """Returns what signing printed, once every node has the map."""
        comparison = self.sign().stdout
        relaymesh("map", "publish", self.map, "--coordinator", self.url)
        version = metric(self.lab.gateway("coordinator"), "map_version")
        for name in self.lab.nodes():
            eventually(lambda: metric(self.lab.gateway(name), "map_version") == version, f"{name} took the map")
        return comparison
