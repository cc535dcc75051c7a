"""The machines of bank a, whose lone gateway is in a lab, as docs/banks/groups.md sets them up over etcd with TLS."""

import re
import shutil
import subprocess
from pathlib import Path

from fixture import ROOT, Api, MeshTest, eventually, parallel_paths, relaymesh
from operator_tools import free_port

SET_UP = (ROOT / "packaging" / "set-up-group").read_text()


class GroupSite(MeshTest):
    def spawn(self, *words: object, settings: dict[str, str] | None = None) -> "subprocess.Popen[bytes]":
        process = self.enterContext(subprocess.Popen([str(word) for word in words], env=settings, stderr=self.log))
        self.addCleanup(process.kill)
        return process

    def start_etcd(self) -> list[str]:
        """With the package's settings, but on loopback. One certificate serves as the authority and for every side."""
        names = ("-subj", "/CN=etcd", "-addext", "subjectAltName=IP:127.0.0.1")
        files = ("-keyout", self.home / "etcd.key", "-out", self.home / "etcd.crt")
        key = ("-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc")
        subprocess.run(["openssl", "req", "-x509", *key, *names, *map(str, files)], check=True, capture_output=True)
        shutil.copy(self.home / "etcd.crt", self.home / "ca.crt")
        script = "each_host() { :; }\n" + re.findall(r"(?s)cat > /etc/default/etcd.*?done >> \S+", SET_UP)[0]
        subprocess.run(["sh", "-ec", re.sub("/etc/(default/)?etcd", self.local_path, script)], check=True)
        common = dict(line.split("=", 1) for line in (self.home / "defaults").read_text().splitlines())
        clients, peers = ([f"https://127.0.0.1:{free_port()}" for _ in range(3)] for _ in range(2))
        for place in range(3):
            own = {name: (peers if "PEER" in name else clients)[place] for name in common if name.endswith("_URLS")}
            own |= {"ETCD_NAME": f"e{place}", "ETCD_DATA_DIR": str(self.home / f"e{place}")}
            own["ETCD_INITIAL_CLUSTER"] = ",".join(f"e{number}={url}" for number, url in enumerate(peers))
            self.spawn(shutil.which("etcd"), settings=common | own)
        return clients

    def local_path(self, match: "re.Match[str]") -> str:
        return str(self.home / "defaults" if match[1] else self.home)

    def setUp(self) -> None:
        network = parallel_paths(3)
        network.nodes.append(("c", "site", "", "c", 100_000))
        for relay in ("r1", "r2", "r3"):
            network.connect("c", relay)
        network.sessions += [("a", "c", 1, 1), ("c", "a", 1, 1)]
        self.lab = self.start(network)
        self.home = self.folder()
        self.log = self.enterContext(open(self.home / "log", "w"))
        self.lone = Path(self.lab.nodes()["a"]["settings"])
        self.token = self.lab.gateway("a").token
        (self.home / "token").write_text(self.token)
        self.etcd = self.start_etcd()
        self.addresses = {number: f"127.0.0.1:{free_port()}" for number in range(1, 5)}
        self.apis = {number: Api(f"http://127.0.0.1:{free_port()}", self.token) for number in self.addresses}
        self.first_members = [f"--member={number}={self.addresses[number]}" for number in (1, 2, 3)]

    def settings_of(self, number: int) -> Path:
        """The first member keeps the lone gateway's folder."""
        old, new = (api.url.removeprefix("http://") for api in (self.lab.gateway("a"), self.apis[number]))
        text = self.lone.read_text().replace(old, new)
        if number > 1:
            text = "listen = '127.0.0.1:0'\n" + text.replace('"data"', f'"data-{number}"')
        text += f"\n[group]\nmember = {number}\nlisten = '{self.addresses[number]}'\netcd = {self.etcd}\n"
        for name, file in (("ca", "ca.crt"), ("certificate", "etcd.crt"), ("key", "etcd.key")):
            text += f"etcd_{name}_file = '{self.home / file}'\n"
        path = self.lone.with_name(f"member-{number}.toml")
        path.write_text(text)
        return path

    def group(self, *words: object) -> str:
        urls = ",".join(api.url for api in self.apis.values())
        done = relaymesh("group", *words, "--gateway", urls, "--token-file", self.home / "token", check=False)
        return done.stdout + done.stderr

    def await_members(self, *numbers: int) -> None:
        def is_whole() -> bool:
            status = self.group("status")
            listed = re.findall(r"(?m)^ *(\d+) .*?(up|answer) ", status)
            return "has three copies" in status and listed == [(str(number), "up") for number in numbers]

        eventually(is_whole, f"the group was {numbers}")
