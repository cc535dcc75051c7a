"""Throwaway Debian machines on one private network, made of namespaces. Nothing in them reaches the host."""

import os
import subprocess
import sys
from pathlib import Path

SYSTEMCTL = Path(__file__).with_name("systemctl.py")
ENVIRONMENT = {"PATH": "/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin", "DEBIAN_FRONTEND": "noninteractive"}
PATIENCE_S = 300

# Writes to the system's folders go to memory, and vanish with the machine.
PRIVATE_SYSTEM = """
mount -t tmpfs tmpfs /run
mkdir /run/home /run/handover
mount --bind {handover} /run/handover
cp {systemctl} /run/systemctl.py
for folder in etc usr var srv mnt; do
  mkdir -p /run/layers/$folder/upper /run/layers/$folder/work
  mount -t overlay overlay -o lowerdir=/$folder,upperdir=/run/layers/$folder/upper,workdir=/run/layers/$folder/work \\
    /$folder
done
mkdir -p /mnt/handover
mount --bind /run/handover /mnt/handover
printf '#!/bin/sh\\nexec {python} /run/systemctl.py "$@"\\n' | install /dev/stdin /usr/local/bin/systemctl
hostname {name}
ip link set lo up
ip address add {address}/24 dev eth0
ip link set eth0 up
# As on Debian, a machine's own name is a loopback address.
printf '{hosts}' | sed 's/^{address} /127.0.1.1 /' > /etc/hosts
"""


class Machine:
    """Its processes all end when it is closed, or when this process ends."""

    def __init__(self, name: str) -> None:
        self.name = name
        self._first = subprocess.Popen(
            ["unshare", "--net", "--mount", "--uts", "--pid", "--fork", "--kill-child", "sh", "-c", "echo; exec cat"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._first.stdout is not None
        if not self._first.stdout.readline():
            raise RuntimeError(f"cannot make namespaces for {name}")
        self.pid = self._first.pid

    def run(self, script: str, folder: str = "/run/home") -> str:
        """Runs it as root in a shell that stops at the first failure, and gives its output."""
        spaces = f"/proc/{self.pid}/ns"
        done = subprocess.run(
            ["nsenter", f"--net={spaces}/net", f"--mount={spaces}/mnt", f"--uts={spaces}/uts",
             f"--pid={spaces}/pid_for_children", "bash", "-e", "-o", "pipefail", "-c", f"cd {folder}\n{script}"],
            env=ENVIRONMENT, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=PATIENCE_S, umask=0o022)
        if done.returncode != 0:
            raise AssertionError(f"on {self.name}:\n{script}\n{done.stdout}{done.stderr}")
        return done.stdout

    def close(self) -> None:
        self._first.communicate()


class Site:
    """Machines on one switch, each known to all as NAME.example, with one shared folder at /mnt/handover."""

    def __init__(self, names: list[str], handover: Path) -> None:
        self._switch = Machine("switch")
        self.machines = {name: Machine(name) for name in names}
        addresses = {name: f"10.0.0.{number}" for number, name in enumerate(names, 1)}
        hosts = "127.0.0.1 localhost\\n" + "".join(f"{addresses[name]} {name}.example {name}\\n" for name in names)
        self._in_switch("link", "add", "switch", "up", "type", "bridge")
        for name, machine in self.machines.items():
            self._in_switch("link", "add", f"to-{name}", "up", "master", "switch",
                            "type", "veth", "peer", "name", "eth0", "netns", str(machine.pid))
            machine.run(PRIVATE_SYSTEM.format(handover=handover, systemctl=SYSTEMCTL, name=name, hosts=hosts,
                                              address=addresses[name], python=os.path.realpath(sys.executable)), "/")

    def _in_switch(self, *arguments: str) -> None:
        subprocess.run(["nsenter", f"--net=/proc/{self._switch.pid}/ns/net", "ip", *arguments], check=True)

    def close(self) -> None:
        for machine in [*self.machines.values(), self._switch]:
            machine.close()
