"""`send`, `receive`, `status` and the hot folders, against real gateways."""

import json
import random
import subprocess
import unittest
from pathlib import Path

from banks import Bank, TwoBanks
from fixture import PROGRAM, eventually


def contents_of(folder: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in sorted(folder.glob("[!.]*"))}


class CommandsTest(TwoBanks):
    def write(self, name: str, body: bytes) -> Path:
        (self.files / name).write_bytes(body)
        return self.files / name

    def serve_folders(self, bank: Bank) -> "subprocess.Popen[bytes]":
        process = self.enterContext(subprocess.Popen([PROGRAM, "folders", self.files / bank.name, "--settle", "0.1"],
                                                     env=bank.environment, stderr=subprocess.DEVNULL))
        self.addCleanup(process.kill)
        return process

    def test_files_cross_by_send_and_receive_once(self) -> None:
        large = random.Random(1).randbytes(5_000_000)
        files = [self.write("z.xml", large), self.write("empty", b""), self.write("a b.xml", b"text")]
        self.assertIn("z.xml: stored by bank-b as batch 1 (5.00 MB)", self.a.command("send", "bank-b", *files))
        receipts = self.a.command("send", "bank-b", *files, "--json").splitlines()
        self.assertEqual([json.loads(line)["seq"] for line in receipts], [1, 2, 3])

        incoming = self.files / "incoming"
        self.assertEqual(len(self.b.command("receive", "bank-a", incoming).splitlines()), 3)
        self.assertTrue(contents_of(incoming) == {"000000000001-z.xml": large, "000000000002-empty": b"",
                                                  "000000000003-a%20b.xml": b"text"})
        self.assertEqual(self.b.command("receive", "bank-a", incoming), "")
        self.assertRegex(self.a.command("status"), r"bank-b +protected +1 +\w+, \d+ links +3 +0 ")
        self.assertRegex(self.b.command("status", "bank-a"), r"bank-a +connected +3 +3 +0")

    def test_a_failure_says_what_is_wrong(self) -> None:
        file = self.write("daily.xml", b"monday")
        self.assertIn("missing.xml: No such file", self.a.command("send", "bank-b", file, "missing.xml", status=1))
        self.assertIn("unknown_peer", self.a.command("send", "bank-c", file, status=1))
        self.assertIn("unknown_peer", self.a.command("receive", "bank-c", self.files / "never", status=1))
        self.assertFalse((self.files / "never").exists())
        self.assertIn("unauthorized", self.a.command("status", "--token-file", self.write("token", b"no\n"), status=1))
        self.assertIn("batch 1", self.a.command("send", "bank-b", file))
        self.assertIn("id_conflict", self.a.command("send", "bank-b", self.write("daily.xml", b"tuesday"), status=1))

        self.b.kill()
        self.assertIn("keep your copy", self.a.command("send", "bank-b", file, "--id", "new", "--wait", "0", status=1))
        self.assertIn(f"no answer from the gateway at {self.b.api}", self.b.command("status", status=1))

    def test_the_commands_reach_a_gateway_over_tls_only_if_they_trust_it(self) -> None:
        certificate, key = self.files / "api.crt", self.files / "api.key"
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=bank-a", "-addext",
                        "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", certificate],
                       check=True, capture_output=True)
        self.a.kill()
        self.a.add_settings("api", tls_certificate_file=str(certificate), tls_key_file=str(key))
        self.lab.fault("start", self.a.name)
        self.a.environment["RELAYMESH_GATEWAY"] = self.a.api.replace("http:", "https:")
        eventually(lambda: "certificate" in self.a.command("status", status=1), "the certificate was distrusted")

        body = random.Random(2).randbytes(3_000_000)
        self.a.command("send", "bank-b", self.write("large", body), "--ca-file", certificate)
        self.assertTrue(self.b.read(1).body == body)

    def test_hot_folders_lose_and_double_nothing_while_everything_is_killed(self) -> None:
        chance = random.Random(7)
        servers = {bank: self.serve_folders(bank) for bank in (self.a, self.b)}
        outbox, inbox = self.files / "bank-a/outbox/bank-b", self.files / "bank-b/inbox/bank-a"
        eventually(outbox.exists, "the outbox was made")
        sent: dict[str, bytes] = {}
        imported: list[tuple[str, bytes]] = []

        def import_arrivals() -> int:
            for name, body in contents_of(inbox).items():
                imported.append((name, body))
                (inbox / name).unlink()
            return len(imported)

        for turn in range(8):
            for _ in range(10):
                name = f"file-{len(sent):03}"
                sent[name] = chance.randbytes(chance.choice([0, 900, 1_500_000]))
                (outbox / f"{name}.part").write_bytes(sent[name])
                (outbox / f"{name}.part").rename(outbox / name)
            eventually(lambda: import_arrivals() > len(sent) - 10, "a new file arrived")
            bank = (self.a, self.b)[turn % 2]
            if turn % 4 < 2:
                servers[bank].kill()
                servers[bank].wait()
                servers[bank] = self.serve_folders(bank)
            else:
                bank.kill()
                bank.start()

        eventually(lambda: contents_of(self.files / "bank-a/sent/bank-b") == sent, "all were sent")
        eventually(lambda: import_arrivals() >= len(sent), "all arrived")
        self.assertEqual(sorted(name for name, _ in imported),
                         [f"{seq:012}-{name}" for seq, name in enumerate(sent, 1)])
        self.assertTrue(all(body == sent[name[13:]] for name, body in imported))
        self.assertEqual(len(contents_of(self.files / "bank-a/receipts/bank-b")), len(sent))
        self.assertEqual(contents_of(self.files / "bank-a/failed/bank-b"), {})


if __name__ == "__main__":
    unittest.main()
