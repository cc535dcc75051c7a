"""The processes of a mesh, each with a folder of its own."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Mapping
from pathlib import Path

from channel import Channel
from fixture import PATIENCE_S, PROGRAM, Api, wrong_clock
from operator_tools import answers, metric
from waiting import awaited, written

TOKEN = "a-token-of-24-characters"
SLOW_DISK = os.environ.get("RELAYMESH_SLOW_DISK", str(Path(PROGRAM).with_name("libslow_disk.so")))
Done = subprocess.CompletedProcess[str]


def run(*words: object, environment: Mapping[str, str] | None = None, check: bool = False,
        program: str | Path = PROGRAM) -> Done:
    done = subprocess.run([program, *map(str, words)], env={**os.environ, **(environment or {})}, capture_output=True,
                          text=True, timeout=PATIENCE_S)
    assert done.returncode == 0 or not check, f"{words} exited with {done.returncode}:\n{done.stdout}{done.stderr}"
    return done


def clock_out_by(seconds: float) -> dict[str, str]:
    return wrong_clock(f"{seconds:+.0f}") | {"NO_FAKE_STAT": "1"}


class WallClock:
    """The time of day of the processes that have its environment. It can be set while they run."""

    def __init__(self, file: Path) -> None:
        self._file = file
        self.environment = clock_out_by(0) | {"FAKETIME_TIMESTAMP_FILE": str(file), "FAKETIME_NO_CACHE": "1",
                                              "TZ": "UTC"}
        del self.environment["FAKETIME"]
        self._write("+0")

    def set(self, moment: float) -> None:
        self._write(f"{moment - time.time():+.3f}")

    def freeze(self, moment: float) -> None:
        self._write(written(moment, "%F %T"))

    def _write(self, text: str) -> None:
        self._file.with_suffix(".next").write_text(text + "\n")
        self._file.with_suffix(".next").rename(self._file)


class Node:
    """Its number gives it its ports, and the Unix group by which the firewall knows its packets."""

    def __init__(self, folder: Path, role: str, number: int) -> None:
        self.folder, self.name, self.role, self.number = folder, folder.name, role, number
        self.link_port, self.api_port, self.member_port, self.gid = (1000 * use + number for use in (21, 22, 23, 24))
        self.api = Api(f"http://127.0.0.1:{self.api_port}", TOKEN)
        self.data, self.key, self.settings_file = folder / "data", folder / "key", folder / "settings.toml"
        # By table, with "" for the top. They are written at each start.
        self.settings: dict[str, dict[str, object]] = {
            "": {"data_dir": "data", "operator_key_file": "../operator.pub", "map_file": "../map"},
            "api": {"listen": f"127.0.0.1:{self.api_port}"}}
        self.program: str | Path = PROGRAM
        self.environment: dict[str, str] = {}
        self.wrapper: list[str] = []
        self.process: "subprocess.Popen[bytes] | None" = None
        folder.mkdir()

    def configure(self, table: str = "", **settings: object) -> None:
        self.settings.setdefault(table, {}).update(settings)

    def write_settings(self) -> Path:
        lines = []
        for table, settings in self.settings.items():
            lines += [f"[{table}]"] * bool(table) + [f"{key} = {json.dumps(value)}" for key, value in settings.items()]
        self.settings_file.write_text("\n".join(lines) + "\n")
        return self.settings_file

    def launch(self) -> None:
        with open(self.folder / "log", "a") as log:
            self.process = subprocess.Popen([*self.wrapper, self.program, self.role, self.write_settings()],
                                            env=os.environ | self.environment, stderr=log, group=self.gid)

    def await_answer(self) -> None:
        def is_up() -> bool:
            assert self.is_running(), f"{self.name} has ended:\n{self.log()[-2000:]}"
            return answers(self.api)

        awaited(is_up, f"{self.name} answered", 0.02)

    def start(self) -> None:
        self.launch()
        self.await_answer()

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def send_signal(self, number: int) -> None:
        assert self.process is not None
        self.process.send_signal(number)

    def stop(self, how: int = signal.SIGTERM) -> None:
        if self.process is not None:
            self.process.send_signal(how)
            self.process.wait(PATIENCE_S)

    def kill(self) -> None:
        self.stop(signal.SIGKILL)

    def restart(self) -> None:
        self.stop()
        self.start()

    def wipe(self) -> None:
        self.kill()
        shutil.rmtree(self.data)

    def pause(self) -> None:
        assert self.process is not None
        self.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED)

    def resume(self) -> None:
        self.send_signal(signal.SIGCONT)

    def allow_slow_syncs(self) -> None:
        """From its next start on."""
        self.environment |= {"LD_PRELOAD": SLOW_DISK, "SLOW_DISKS": str(self.folder)}

    def slow_syncs(self, milliseconds: int) -> None:
        assert self.process is not None and "SLOW_DISKS" in self.environment
        (self.folder / str(self.process.pid)).write_bytes(bytes(milliseconds))

    def log(self) -> str:
        return (self.folder / "log").read_text(errors="replace")

    def metric(self, name: str) -> float:
        return metric(self.api, name)

    def memory_mib(self, kind: str = "VmRSS") -> int:
        assert self.process is not None
        return int(re.findall(rf"{kind}:\s+(\d+)", Path(f"/proc/{self.process.pid}/status").read_text())[0]) >> 10

    def channel(self, peer: str, name: str = "") -> Channel:
        return Channel(self.api, peer, name)

    def command(self, *words: object, check: bool = False) -> Done:
        """As the bank's staff run it."""
        return run(*words, environment={"RELAYMESH_GATEWAY": self.api.url, "RELAYMESH_TOKEN": TOKEN}, check=check)
