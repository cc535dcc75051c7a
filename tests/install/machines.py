"""Throwaway Debian machines on one private network, made of namespaces. Nothing in them reaches the host."""

import os
import subprocess
import sys
from pathlib import Path

SYSTEMCTL = Path(__file__).with_name("systemctl.py")
ENVIRONMENT = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin", "DEBIAN_FRONTEND": "noninteractive"}
PATIENCE_S = 300

# Writes to the system's folders go to memory, and vanish with the machine.
PRIVATE_SYSTEM = """
mount -t tmpfs tmpfs /run
mkdir -p /run/home /run/shared /run/systemd/system
mount --bind {shared} /run/shared
cp {systemctl} /run/systemctl.py
for folder in etc usr var srv mnt; do
  mkdir -p /run/layers/$folder/upper /run/layers/$folder/work
  mount -t overlay overlay -o lowerdir=/$folder,upperdir=/run/layers/$folder/upper,workdir=/run/layers/$folder/work \\
    /$folder
done
for folder in handover safe; do
  mkdir -p /mnt/$folder
  mount --bind /run/shared/$folder /mnt/$folder
done
# A container's image forbids packages to restart services, which an ordinary machine allows.
rm -f /usr/sbin/policy-rc.d
# With no lists to read, apt is quick and fetches nothing.
mount -t tmpfs tmpfs /var/lib/apt/lists
# Or each machine would index every manual page of the host.
rm -f /var/lib/man-db/auto-update
printf '#!/bin/sh\\nexec {python} /run/systemctl.py "$@"\\n' | install /dev/stdin /usr/bin/systemctl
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
        # Without --root, entering the mount namespace would leave a chroot that the tests run in.
        done = subprocess.run(
            ["nsenter", f"--net={spaces}/net", f"--mount={spaces}/mnt", f"--uts={spaces}/uts",
             f"--pid={spaces}/pid_for_children", f"--root=/proc/{self.pid}/root",
             "bash", "-e", "-o", "pipefail", "-c", f"cd {folder}\n{script}"],
            env=ENVIRONMENT, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=PATIENCE_S, umask=0o022)
        if done.returncode != 0:
            raise AssertionError(f"on {self.name}:\n{script}\n{done.stdout}{done.stderr}")
        return done.stdout

    def close(self) -> None:
        self._first.communicate()


class Site:
    """Machines on one switch, each known to all as NAME.example. They share /mnt/handover and /mnt/safe."""

    def __init__(self, names: list[str], shared: Path, aliases: dict[str, str]) -> None:
        self._shared = shared
        self._numbers = {name: number for number, name in enumerate(names, 1)}
        self._numbers |= {alias: self._numbers[name] for alias, name in aliases.items()}
        self._switch = Machine("switch")
        self._in_switch("link", "add", "switch", "up", "type", "bridge")
        self.machines = {name: self._make(name) for name in names}

    def replace(self, name: str) -> None:
        """Its cable is pulled, its disk is lost, and a blank machine takes its address."""
        self._in_switch("link", "delete", f"to-{name}")
        self.machines[name].close()
        self.machines[name] = self._make(name)

    def _make(self, name: str) -> Machine:
        machine = Machine(name)
        hosts = "127.0.0.1 localhost\\n"
        hosts += "".join(f"10.0.0.{number} {other}.example {other}\\n" for other, number in self._numbers.items())
        self._in_switch("link", "add", f"to-{name}", "up", "master", "switch", "type", "veth", "peer", "name", "eth0",
                        "address", f"02:00:00:00:00:{self._numbers[name]:02}", "netns", str(machine.pid))
        machine.run(PRIVATE_SYSTEM.format(shared=self._shared, systemctl=SYSTEMCTL, name=name, hosts=hosts,
                                          address=f"10.0.0.{self._numbers[name]}",
                                          python=os.path.realpath(sys.executable)), "/")
        return machine

    def _in_switch(self, *arguments: str) -> None:
        subprocess.run(["nsenter", f"--net=/proc/{self._switch.pid}/ns/net", "ip", *arguments], check=True)

    def close(self) -> None:
        for machine in [*self.machines.values(), self._switch]:
            machine.close()
