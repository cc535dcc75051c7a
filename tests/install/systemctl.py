"""Stands in for `systemctl` on a machine where systemd is not the first process.

It honours a unit's command, environment, user, folders, umask, ambient capabilities and restarts, and not its
sandbox. A unit's output goes to /var/log/UNIT.log.
"""

import fcntl
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path


def settings_of(unit: str) -> list[tuple[str, str]]:
    text = Path(f"/usr/lib/systemd/system/{unit}.service").read_text()
    text = text.replace("%p", unit).replace("%H", socket.gethostname())
    return assignments(text)


def assignments(text: str) -> list[tuple[str, str]]:
    lines = [line.partition("=") for line in text.splitlines() if not line.startswith("#")]
    return [(name, value) for name, sign, value in lines if sign]


def environment_of(unit: str) -> dict[str, str]:
    variables = {"PATH": "/usr/sbin:/usr/bin"}
    for name, value in settings_of(unit):
        if name == "Environment":
            variables.update(assignments(value))
        elif name == "EnvironmentFile" and (file := Path(value.removeprefix("-"))).exists():
            variables.update((key, text.strip('"')) for key, text in assignments(file.read_text()))
    return variables


def launch(unit: str) -> "subprocess.Popen[bytes]":
    service = dict(settings_of(unit))
    user = service.get("User", "root")
    if "RuntimeDirectory" in service:
        Path("/run", service["RuntimeDirectory"]).mkdir(exist_ok=True)
    if "StateDirectory" in service:
        subprocess.run(["install", "-d", "-o", user, "-g", user, "-m", service["StateDirectoryMode"],
                        f"/var/lib/{service['StateDirectory']}"], check=True)
    capabilities = service.get("AmbientCapabilities", "").lower().split()
    granted = "".join(f",+{name.removeprefix('cap_')}" for name in capabilities)
    command = (f"exec setpriv --reuid={user} --regid={user} --init-groups --no-new-privs --inh-caps=-all{granted} "
               f"--ambient-caps=-all{granted} {service['ExecStart']}")
    return subprocess.Popen(["sh", "-c", command], cwd="/", env=environment_of(unit),
                            umask=int(service.get("UMask", "022"), 8))


def supervise(unit: str) -> None:
    """Passes SIGHUP and SIGTERM on. Its standard input holds the unit's lock."""
    stopping = False
    process = launch(unit)

    def pass_on(number: int, _: object) -> None:
        nonlocal stopping
        stopping |= number == signal.SIGTERM
        process.send_signal(number)

    for number in (signal.SIGHUP, signal.SIGTERM):
        signal.signal(number, pass_on)
    while (status := process.wait()) not in (0, -signal.SIGTERM):
        print(f"unit_failed status={status}", flush=True)
        time.sleep(float(dict(settings_of(unit)).get("RestartSec", 1)))
        if stopping:
            break
        process = launch(unit)


def lock_file(unit: str) -> Path:
    """Locked while the unit runs, and holds its supervisor's process id."""
    return Path(f"/run/{unit}.lock")


def is_active(unit: str) -> bool:
    with open(lock_file(unit), "a") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def start(unit: str) -> None:
    if is_active(unit):
        return
    with open(lock_file(unit), "w") as lock, open(f"/var/log/{unit}.log", "ab") as log:
        fcntl.flock(lock, fcntl.LOCK_EX)
        lock.write(str(subprocess.Popen([sys.executable, __file__, "supervise", unit], stdin=lock, stdout=log,
                                        stderr=log, start_new_session=True).pid))


def reload(unit: str) -> None:
    if not is_active(unit):
        sys.exit(f"{unit} is not running")
    os.kill(int(lock_file(unit).read_text()), signal.SIGHUP)


def stop(unit: str) -> None:
    if is_active(unit):
        with open(lock_file(unit)) as lock:
            os.kill(int(lock.read()), signal.SIGTERM)
            fcntl.flock(lock, fcntl.LOCK_EX)


def restart(unit: str) -> None:
    stop(unit)
    start(unit)


def try_restart(unit: str) -> None:
    if is_active(unit):
        restart(unit)


if __name__ == "__main__":
    verb, *units = (word.removesuffix(".service") for word in sys.argv[1:] if not word.startswith("-"))
    if verb in ("is-active", "is-enabled"):
        sys.exit(0 if is_active(units[0]) else 1)
    if verb == "enable" and "--now" in sys.argv:
        verb = "start"
    actions = {action.__name__: action for action in (supervise, start, reload, stop, restart, try_restart)}
    for name in units:
        actions[verb.replace("-", "_")](name)
