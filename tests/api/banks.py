"""Two banks on the example network, as their own programs see them: through curl and the commands."""

import hashlib
import json
import os
import re
import shutil
import subprocess
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import quote

import contract
from fixture import PATIENCE_S, PROGRAM, ROOT, Lab, MeshTest, Workload, eventually, relaymesh
from operator_tools import Operator, metric


def contents_of(folder: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in sorted(folder.glob("[!.]*"))}


def drop_file(path: Path, body: bytes) -> None:
    path.write_bytes(body)
    Path(f"{path}.sha256").write_text(hashlib.sha256(body).hexdigest())


def mark_done(path: Path) -> None:
    """For a file in `ROOT/inbox/PEER`."""
    done = path.parents[2] / "done" / path.parent.name
    done.mkdir(parents=True, exist_ok=True)
    path.rename(done / path.name)


def multipart(parts: list[tuple[str, bytes]]) -> bytes:
    """Of header lines with their bytes, for `Bank.post`."""
    pieces = [f"--frontier\r\n{head}\r\n\r\n".encode() + content + b"\r\n" for head, content in parts]
    return b"".join(pieces) + b"--frontier--\r\n"


@dataclass
class Transfer:
    status: int
    headers: dict[str, str]
    body: bytes
    uploaded_bytes: int

    @property
    def json(self) -> Any:
        return json.loads(self.body)

    @property
    def outcome(self) -> str:
        """Such as `200` or `409 id_conflict`."""
        return f"{self.status} {self.json['error']}" if self.status >= 400 else str(self.status)


class Bank:
    def __init__(self, lab: Lab, name: str, peer: str) -> None:
        self._lab, self.name, self.peer = lab, name, peer
        node = lab.nodes()[name]
        self.api, self.token, self.data_dir = node["api"], node["token"], Path(node["data_dir"])
        self.settings_file = Path(node["settings"])
        self.environment = {**os.environ, "RELAYMESH_GATEWAY": self.api, "RELAYMESH_TOKEN": self.token}

    def curl(self, method: str, target: str, *options: str, stdin: bytes = b"", token: str | None = None) -> Transfer:
        """curl must end cleanly, and the answer must be as the OpenAPI file says."""
        done = subprocess.run(
            ["curl", "--disable", "--noproxy", "*", "--silent", "--show-error", "--globoff", "--path-as-is",
             "--max-time", str(PATIENCE_S), "--request", method, *options, self.api + target,
             "--header", f"Authorization: Bearer {self.token if token is None else token}",
             "--write-out", "%{stderr}[%{response_code}, %{size_upload}, %{header_json}]"],
            input=stdin, capture_output=True)
        assert done.returncode == 0, done.stderr
        status, uploaded_bytes, fields = json.loads(done.stderr)
        headers = {name: values[-1] for name, values in fields.items()}
        contract.check_answer(method, target, status, headers, done.stdout)
        return Transfer(status, headers, done.stdout, uploaded_bytes)

    def outbox(self, batch_id: str) -> str:
        return f"/v1/outbox/{self.peer}/{quote(batch_id, safe='')}"

    def put(self, batch_id: str, body: bytes, *options: str, wait: float = PATIENCE_S) -> Transfer:
        with tempfile.NamedTemporaryFile() as file:
            Path(file.name).write_bytes(body)
            return self.curl("PUT", f"{self.outbox(batch_id)}?wait={wait}", "--upload-file", file.name, *options)

    def post(self, body: bytes, *options: str) -> Transfer:
        return self.curl("POST", f"/v1/outbox/{self.peer}", "--data-binary", "@-", *options,
                         "--header", "Content-Type: multipart/mixed; boundary=frontier", stdin=body)

    def pipe(self, batch_id: str, body: bytes) -> Transfer:
        """With no length given."""
        return self.curl("PUT", self.outbox(batch_id), "--upload-file", "-", stdin=body)

    def read(self, seq: int, *options: str, wait: float = PATIENCE_S) -> Transfer:
        return self.curl("GET", f"/v1/inbox/{self.peer}/{seq}?wait={wait}", *options)

    def collect(self, through: int) -> Transfer:
        chain = self.curl("GET", f"/v1/inbox/{self.peer}/{through}/receipt").json["chain"]
        return self.post_collection(through=through, chain=chain)

    def post_collection(self, **body: object) -> Transfer:
        return self.curl("POST", f"/v1/inbox/{self.peer}/collected", "--data", json.dumps(body))

    def lease(self, method: str, **body: object) -> Transfer:
        return self.curl(method, f"/v1/inbox/{self.peer}/lease", *(("--data", json.dumps(body)) if body else ()))

    def renew(self, **body: object) -> Transfer:
        return self.curl("POST", f"/v1/inbox/{self.peer}/lease/renew", "--data", json.dumps(body))

    def session(self) -> Any:
        return self.curl("GET", f"/v1/sessions?peer={self.peer}").json["sessions"][0]

    def command(self, *arguments: str | Path, status: int = 0) -> str:
        """Its output if it is to succeed, and its errors otherwise."""
        done = subprocess.run([PROGRAM, *arguments], env=self.environment, capture_output=True, text=True,
                              timeout=PATIENCE_S)
        assert done.returncode == status, done
        return done.stdout if status == 0 else done.stderr

    def is_up(self) -> bool:
        return subprocess.run(["curl", "--disable", "--noproxy", "*", "--silent", "--fail", f"{self.api}/healthz"],
                              stdout=subprocess.DEVNULL).returncode == 0

    def kill(self) -> None:
        self._lab.fault("kill", self.name)

    def start(self) -> None:
        self._lab.fault("start", self.name)
        eventually(self.is_up, f"{self.name} answered")

    def add_settings(self, table: str, **settings: int | str | list[str]) -> None:
        lines = "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
        self.settings_file.write_text(self.settings_file.read_text().replace(f"[{table}]\n", f"[{table}]\n{lines}"))

    def restart_with(self, **batch_settings: int | str) -> None:
        self.kill()
        self.add_settings("batches", **batch_settings)
        self.start()

    def back_up(self, label: str) -> None:
        self.kill()
        shutil.copytree(self.data_dir, self.data_dir.with_name(label))
        self.start()

    def restore(self, label: str) -> None:
        """The gateway is down."""
        shutil.rmtree(self.data_dir)
        shutil.copytree(self.data_dir.with_name(label), self.data_dir)


class TwoBanks(MeshTest):
    """Each test has a mesh of its own, in which `a` sends to `b`."""

    def network(self) -> Workload:
        return Workload.network_in(ROOT / "packaging" / "examples" / "network")

    def setUp(self) -> None:
        self.files = self.folder()
        self.lab = self.start(self.network(), "--compression")
        self.a = Bank(self.lab, "bank-a", "bank-b")
        self.b = Bank(self.lab, "bank-b", "bank-a")

    def await_session(self, state: str = "protected") -> None:
        def reached() -> bool:
            session = self.a.session()
            return bool(session["state"] == state and (state != "protected" or not session["catching_up"]))

        eventually(reached, f"the session was {state}")

    def change_map(self, change: Callable[[Operator], None]) -> None:
        """Gateways that are down get the map when they start."""
        operator = Operator(self.lab, self.folder())
        change(operator)
        operator.sign()
        relaymesh("map", "publish", operator.map, "--coordinator", operator.url)

    def publish_statement(self, bank: Bank, direction: str, *options: str) -> None:
        """Once that bank has the map in which its session is closing, or has left."""
        version = metric(self.lab.gateway("coordinator"), "map_version")
        eventually(lambda: metric(self.lab.gateway(bank.name), "map_version") == version, "it took the map")
        statement = bank.command("statement", direction, bank.peer, *options)
        self.change_map(lambda operator: operator.add_statement(statement))

    def start_clone(self) -> None:
        clone = self.a.settings_file.parent.with_name("clone")
        shutil.copytree(self.a.settings_file.parent, clone)
        settings = clone / self.a.settings_file.name
        with_own_api = re.sub(r'listen = ".*"', 'listen = "127.0.0.1:0"', settings.read_text())
        settings.write_text(f'listen = "127.0.0.1:0"\n{with_own_api}')
        process = self.enterContext(subprocess.Popen([PROGRAM, "gateway", settings], stderr=subprocess.DEVNULL))
        self.addCleanup(process.terminate)

    def serve_folders(self, bank: Bank, *options: str) -> "subprocess.Popen[bytes]":
        return self.spawn(bank, "folders", self.files / bank.name, *options)

    def spawn(self, bank: Bank, *words: str | Path, stdout: int = subprocess.DEVNULL,
              stderr: int = subprocess.DEVNULL) -> "subprocess.Popen[bytes]":
        process = self.enterContext(subprocess.Popen([PROGRAM, *words], env=bank.environment,
                                                     stdout=stdout, stderr=stderr))
        self.addCleanup(process.kill)
        return process

    def send(self, batch_id: str, body: bytes, *options: str) -> Any:
        """Gives the receipt."""
        answer = self.a.put(batch_id, body, *options)
        self.assertEqual(answer.status, 200, answer.body)
        return answer.json
