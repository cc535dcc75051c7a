#!/usr/bin/env python3
"""Lays out a test mesh over several machines for `check.py clients`, and starts one machine's share of it.

Write the folder once, and copy it to every machine. It holds private keys, so it is for tests only."""

import argparse
import csv
import ipaddress
import json
import secrets
import subprocess
import sys
from dataclasses import dataclass
from itertools import count, cycle
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "mesh"))

from fixture import OCEAN, PROGRAM, Workload, eventually, relaymesh  # noqa: E402

CERTIFICATE, CERTIFICATE_KEY = "api.crt", "api.key"


@dataclass
class Place:
    """Every process has ports of its own, so that any of them may share a machine."""

    host: str
    ports: tuple[int, int, int]

    def address(self, use: str, host: str | None = None) -> str:
        return f"{host or self.host}:{self.ports[('links', 'api', 'peers').index(use)]}"

    def listen(self, use: str) -> str:
        return self.address(use, "0.0.0.0")


class Layout:
    """The files in the folder. `hosts.json` lists each machine's settings files, in the order of their start."""

    def __init__(self, options: argparse.Namespace) -> None:
        self._folder: Path = options.folder
        self._options = options
        self._ports = count(options.first_port)
        self._files: dict[str, list[str]] = {}
        self._apis: dict[str, dict[str, str]] = {}
        self._founders: dict[str, list[str]] = {}
        self._etcd: list[str] = []

    def write(self) -> None:
        options, folder = self._options, self._folder
        if (options.sites or options.witness) and len(options.gateway_hosts) != options.members + options.witness:
            sys.exit("with sites, give one gateway host for each member, and one for the witness")
        folder.mkdir(parents=True)
        network = Workload.network_in(options.network)
        network.write(folder / "network")
        (folder / "operator.pub").write_text(relaymesh("key", "new", folder / "operator.key").stdout)
        self._make_certificate()
        if options.members:
            self._add_etcd()
        gateway_hosts, relay_hosts = cycle(options.gateway_hosts), cycle(options.relay_hosts)
        peer_hosts = cycle(options.peer_hosts)
        enrolments = [("id", "address", "public_keys")]
        for name, kind in ((str(row[0]), row[1]) for row in network.nodes):
            if kind == "relay":
                places = [self._place(next(relay_hosts))]
                self._add_node("relay", name, name, places[0], f"listen = '{places[0].address('api', '127.0.0.1')}'\n")
            elif options.peer_hosts and self._apis:
                places = [self._place(next(peer_hosts))]
                self._add_bank(name, places, is_group=False)
            else:
                places = [self._place(next(gateway_hosts)) for _ in range((options.members or 1) + options.witness)]
                self._add_bank(name, places, is_group=bool(self._etcd))
            key = relaymesh("key", "new", folder / f"{name}.key").stdout.strip()
            enrolments.append((name, places[0].address("links"), key))
        with open(folder / "network" / "enrolments.csv", "w", newline="") as file:
            csv.writer(file).writerows(enrolments)
        relaymesh("map", "sign", folder / "network", "--key", folder / "operator.key", "--output", folder / "map")
        (folder / "gateways.json").write_text(json.dumps({"nodes": self._apis}, indent=1))
        (folder / "hosts.json").write_text(json.dumps({"hosts": self._files, "founders": self._founders}, indent=1))

    def _place(self, host: str) -> Place:
        return Place(host, (next(self._ports), next(self._ports), next(self._ports)))

    def _add_file(self, name: str, role: str, place: Place, text: str) -> str:
        (self._folder / f"{name}.{role}").write_text(text)
        self._files.setdefault(place.host, []).append(f"{name}.{role}")
        return f"{name}.{role}"

    def _make_certificate(self) -> None:
        def alternative_name(host: str) -> str:
            try:
                return f"IP:{ipaddress.ip_address(host)}"
            except ValueError:
                return f"DNS:{host}"

        names = ",".join(map(alternative_name, self._options.gateway_hosts + self._options.peer_hosts))
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc",
                        "-subj", "/CN=gateways", "-addext", f"subjectAltName={names}", "-out", CERTIFICATE,
                        "-keyout", CERTIFICATE_KEY], cwd=self._folder, check=True, capture_output=True)

    def _add_etcd(self) -> None:
        hosts = self._options.gateway_hosts
        hosts = [*hosts[:2], hosts[self._options.members]] if self._options.witness else hosts[:3]
        places = {f"etcd{number}": self._place(host) for number, host in enumerate(hosts)}
        cluster = ",".join(f"{name}=http://{place.address('peers')}" for name, place in places.items())
        for name, place in places.items():
            self._etcd.append(f"http://{place.address('api')}")
            self._add_file(name, "etcd", place, json.dumps({
                "name": name, "data-dir": str(self._options.data_dir / name), "initial-cluster": cluster,
                "listen-client-urls": f"http://{place.listen('api')}", "advertise-client-urls": self._etcd[-1],
                "listen-peer-urls": f"http://{place.listen('peers')}",
                "initial-advertise-peer-urls": f"http://{place.address('peers')}",
                "heartbeat-interval": 25, "election-timeout": 250, "pre-vote": True,
                "enable-grpc-gateway": True}, indent=1))

    def _add_node(self, role: str, node: str, name: str, place: Place, api_and_after: str) -> str:
        return self._add_file(name, role, place, (
            f"name = '{node}'\nkey_file = '{node}.key'\noperator_key_file = 'operator.pub'\nmap_file = 'map'\n"
            f"data_dir = '{self._options.data_dir / name}'\nlisten = '{place.listen('links')}'\n"
            f"[api]\n{api_and_after}"))

    def _add_bank(self, bank: str, places: list[Place], is_group: bool) -> None:
        token = secrets.token_hex(24)
        for number, place in enumerate(places, 1):
            name = f"{bank}.{number}" if is_group else bank
            text = (f"listen = '{place.listen('api')}'\ntoken = '{token}'\ntls_certificate_file = '{CERTIFICATE}'\n"
                    f"tls_key_file = '{CERTIFICATE_KEY}'\n")
            if is_group:
                text += (f"[group]\nmember = {number}\nlisten = '{place.listen('peers')}'\netcd = {self._etcd}\n"
                         "allow_plain_etcd = true\n")
            file = self._add_node("gateway", bank, name, place, text)
            self._apis[name] = {"api": f"https://{place.address('api')}", "token": token}
            if is_group and number == 1:
                self._founders[file] = [self._listing(*each) for each in enumerate(places, 1)]

    def _listing(self, number: int, place: Place) -> str:
        sites, listing = self._options.sites, f"{number}={place.address('peers')}"
        if number > self._options.members:
            return f"--witness={listing}@{sites + 1}"
        return f"--member={listing}" + (f"@{(number - 1) % sites + 1}" if sites else "")


def start(options: argparse.Namespace) -> None:
    """Returns once the processes run. They outlive this one."""
    folder: Path = options.folder
    layout = json.loads((folder / "hosts.json").read_text())
    if options.host not in layout["hosts"]:
        sys.exit(f"{options.host} is none of {', '.join(layout['hosts'])}")
    options.log_dir.mkdir(parents=True, exist_ok=True)
    for key in folder.glob("*.key"):
        key.chmod(0o600)
    for name in layout["hosts"][options.host]:
        settings, role = folder / name, name.rpartition(".")[2]
        with open(options.log_dir / f"{name}.log", "a") as log:
            if options.first and name in layout["founders"]:
                found = [PROGRAM, "group", "create", settings, *layout["founders"][name]]
                eventually(lambda: subprocess.call(found, stdout=log, stderr=log) == 0, f"{name} founded its group")
            words = ["etcd", "--config-file", str(settings)] if role == "etcd" else [PROGRAM, role, str(settings)]
            process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        print(process.pid, name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    write = commands.add_parser("write", help="write the keys, the map and every process's settings")
    write.set_defaults(run=lambda options: Layout(options).write())
    write.add_argument("folder", type=Path)
    write.add_argument("--gateway-hosts", nargs="+", required=True, help="gateways or members take these in turn")
    write.add_argument("--peer-hosts", nargs="+", default=[], help="make all banks but the first lone, on these")
    write.add_argument("--relay-hosts", nargs="+", required=True)
    write.add_argument("--data-dir", type=Path, required=True, help="an absolute path, the same on each machine")
    write.add_argument("--members", type=int, default=0, help="make each bank a group, with etcd on three of the hosts")
    write.add_argument("--sites", type=int, default=0, help="deal them in turn to sites 1 to N, with a host for each")
    write.add_argument("--witness", action="store_true", help="add one, on the next host and in a site of its own")
    write.add_argument("--network", type=Path, default=OCEAN, help="its folder (default: examples/ocean)")
    write.add_argument("--first-port", type=int, default=7400, help="each process takes three (default: 7400)")
    begin = commands.add_parser("start", help="start this machine's processes, as after each loss of power")
    begin.set_defaults(run=start)
    begin.add_argument("folder", type=Path)
    begin.add_argument("host", help="this machine's name, as given to `write`")
    begin.add_argument("--log-dir", type=Path, required=True)
    begin.add_argument("--first", action="store_true", help="also found the groups: run it on all machines at once")
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
