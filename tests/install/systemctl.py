"""Stands in for `systemctl enable --now UNIT...` on a machine where systemd is not the first process.

It honours a unit's command, user, state folder, umask, ambient capabilities and restarts, and not its sandbox.
"""

import configparser
import subprocess
import sys
from pathlib import Path


def start(unit: str) -> None:
    file = configparser.ConfigParser(interpolation=None)
    file.read_string(Path(f"/usr/lib/systemd/system/{unit}.service").read_text())
    service = file["Service"]
    user = service["User"]
    if "StateDirectory" in service:
        subprocess.run(["install", "-d", "-o", user, "-g", user, "-m", service["StateDirectoryMode"],
                        f"/var/lib/{service['StateDirectory']}"], check=True)
    capabilities = service.get("AmbientCapabilities", "").lower().split()
    granted = "".join(f",+{name.removeprefix('cap_')}" for name in capabilities)
    command = (f"setpriv --reuid={user} --regid={user} --init-groups --no-new-privs --inh-caps=-all{granted} "
               f"--ambient-caps=-all{granted} {service['ExecStart']}")
    with open(f"/var/log/{unit}.log", "ab") as log:
        subprocess.Popen(["sh", "-c", f"until {command}; do sleep {service['RestartSec']}; done"], cwd="/",
                         stdout=log, stderr=log, umask=int(service["UMask"], 8), start_new_session=True)


if __name__ == "__main__":
    if sys.argv[1:3] != ["enable", "--now"]:
        sys.exit(f"this stand-in cannot do {sys.argv[1:]}")
    for name in sys.argv[3:]:
        start(name)
