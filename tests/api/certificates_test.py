"""docs/banks/certificates.md: a client's certificate stands in for a token, and either may have limits."""

import http.client
import itertools
import json
import ssl
import subprocess
import time
import unittest
from collections.abc import Sequence
from contextlib import suppress
from datetime import datetime, timedelta
from ipaddress import ip_address
from pathlib import Path
from urllib.parse import urlsplit

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from fixture import PATIENCE_S, PROGRAM, MeshTest, eventually, parallel_paths, relaymesh


def in_days(days: int) -> datetime:
    return datetime.utcnow() + timedelta(days)


class Issued:
    """A certificate and its key, in one file. With no issuer it is an authority's."""

    def __init__(self, folder: Path, name: str, issuer: "Issued | None" = None, days: int = 9,
                 issues: bool = False, rsa_bits: int = 0, serial: int = 0, since: int = -9,
                 names_key: bool = False, list_at: "Sequence[x509.UniformResourceIdentifier] | None" = None) -> None:
        self.key: rsa.RSAPrivateKey | ec.EllipticCurvePrivateKey = (
            rsa.generate_private_key(65537, rsa_bits) if rsa_bits else ec.generate_private_key(ec.SECP256R1()))
        self.name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
        self.serial = serial or x509.random_serial_number()
        draft = x509.CertificateBuilder((issuer or self).name, self.name, self.key.public_key(), self.serial,
                                        in_days(since), in_days(days))
        draft = draft.add_extension(x509.BasicConstraints(issues or issuer is None, None), True)
        draft = draft.add_extension(x509.SubjectAlternativeName([x509.IPAddress(ip_address("127.0.0.1"))]), False)
        if names_key:
            issuers_key = x509.AuthorityKeyIdentifier.from_issuer_public_key((issuer or self).key.public_key())
            draft = draft.add_extension(issuers_key, False)
        draft = draft.add_extension(x509.SubjectKeyIdentifier.from_public_key(self.key.public_key()), False)
        if list_at:
            point = x509.DistributionPoint(list_at, None, None, None)
            draft = draft.add_extension(x509.CRLDistributionPoints([point]), False)
        made = draft.sign((issuer or self).key, SHA256())
        self.sha256, self.file = made.fingerprint(SHA256()), folder / f"{made.fingerprint(SHA256()).hex()}.pem"
        self.file.write_bytes(made.public_bytes(Encoding.PEM)
                              + self.key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
        self.pem = made.public_bytes(Encoding.PEM)

    def list(self, number: int, entries: "dict[Issued, str]", base: int = 0, days: int = 9) -> bytes:
        """A revocation list with these reasons. With a base, it is a delta list."""
        revoked = [x509.RevokedCertificateBuilder(one.serial, in_days(-9))
                   .add_extension(x509.CRLReason(x509.ReasonFlags(reason)), False).build()
                   for one, reason in entries.items()]
        draft = x509.CertificateRevocationListBuilder(self.name, in_days(number - 9), in_days(days), [], revoked)
        draft = draft.add_extension(x509.CRLNumber(number), False)
        draft = draft.add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key()), False)
        if base:
            draft = draft.add_extension(x509.DeltaCRLIndicator(base), True)
        return draft.sign(self.key, SHA256()).public_bytes(Encoding.PEM)


class CertificatesTest(MeshTest):
    def setUp(self) -> None:
        self.lab, self.files = self.start(parallel_paths(3)), self.folder()
        self.authority, self.tokens = Issued(self.files, "authority"), self.files / "tokens"
        self.revoke()

    def issue(self, name: str, days: int = 9) -> Issued:
        return Issued(self.files, name, self.authority, days)

    def revoke(self, *certificates: Issued) -> None:
        revoked = [x509.RevokedCertificateBuilder(one.serial, in_days(-1)).build() for one in certificates]
        draft = x509.CertificateRevocationListBuilder(self.authority.name, in_days(-1), in_days(9), [], revoked)
        (self.files / "crl").write_bytes(draft.sign(self.authority.key, SHA256()).public_bytes(Encoding.PEM))

    def serve(self, name: str, tokens: str, more: str = "") -> None:
        self.name, self.url = name, self.lab.gateway(name).url.replace("http:", "https:")
        self.tokens.write_text(tokens)
        own = self.issue(name).file
        files = dict(tls_certificate=own, tls_key=own, client_ca=self.authority.file, client_crl=self.files / "crl",
                     tokens=self.tokens)
        more += "".join(f'{key}_file = "{path}"\n' for key, path in files.items())
        self.lab.fault("kill", name)
        settings = Path(self.lab.nodes()[name]["settings"])
        settings.write_text(settings.read_text().replace("[api]\n", f"[api]\n{more}"))
        self.lab.fault("start", name)

        def is_ready() -> bool:
            with suppress(OSError):
                return self.ask(self.connect(None), "/readyz") == "200"
            return False

        eventually(is_ready, "it was ready")

    def connect(self, client: Issued | None) -> http.client.HTTPSConnection:
        context = ssl.create_default_context(cafile=self.authority.file)
        if client:
            context.load_cert_chain(client.file)
        connection = http.client.HTTPSConnection(urlsplit(self.url).netloc, timeout=PATIENCE_S, context=context)
        self.addCleanup(connection.close)
        return connection

    def ask(self, connection: http.client.HTTPSConnection, target: str = "/v1/peers", token: str = "") -> str:
        connection.request("GET", target, headers={"Authorization": f"Bearer {token}"} if token else {})
        answer = connection.getresponse()
        body = answer.read()
        return f"{answer.status} {json.loads(body)['message']}" if answer.status >= 400 else str(answer.status)

    def test_each_refusal_has_its_cause_and_a_withdrawal_reaches_open_connections(self) -> None:
        good, pinned = self.issue("pay ments"), self.issue("pinned")
        self.serve("a", "payments send certificate-name:pay%20ments\n"
                        f"watcher status certificate-sha256:{pinned.sha256.hex(':').upper()}\n")
        for client, answer in ((good, "200"), (pinned, "200"), (None, "401 .*token is wrong or missing"),
                               (self.issue("pay ments", days=-1), "401 .*has expired"),
                               (Issued(self.files, "pay ments", Issued(self.files, "authority")), "401 .*no authority"),
                               (Issued(self.files, "pay ments"), "401 .*no authority"),
                               (Issued(self.files, "pay ments", self.authority, rsa_bits=2048), "200"),
                               (Issued(self.files, "pay ments", self.authority, rsa_bits=2047), "401 .*too weak"),
                               (self.issue("pinned"), '401 .*no scope to "pinned"')):
            self.assertRegex(self.ask(self.connect(client)), answer)
        for guess in ("pay ments", "certificate-name:pay%20ments"):
            self.assertRegex(self.ask(self.connect(None), token=guess), "401")
        self.assertRegex(self.ask(self.connect(good), "/v1/sessions"), "403 .*payments has send")

        (self.files / "batch").write_text("pay")
        relaymesh("send", "b", self.files / "batch", "--gateway", self.url, "--ca-file", self.authority.file,
                  "--certificate-file", good.file)
        log = Path(self.lab.nodes()["a"]["data_dir"], "audit.log")
        eventually(lambda: '"action":"submit"' in log.read_text(), "it was logged")
        self.assertRegex(log.read_text(), f'"token":"payments".*"submit".*"certificate":"{good.sha256.hex()}"')

        old, renewed = self.connect(good), self.connect(self.issue("pay ments"))
        self.assertEqual((self.ask(old), self.ask(renewed)), ("200", "200"))
        self.revoke(good)
        self.lab.reload("a")
        self.assertIn("revoked", self.ask(old))
        self.assertEqual(self.ask(renewed), "200")
        self.tokens.write_text("")
        self.lab.reload("a")
        self.assertIn("no scope", self.ask(renewed))

    def test_every_list_counts_for_every_certificate_of_the_chain(self) -> None:
        root = self.authority
        middle = Issued(self.files, "middle", root, issues=True)
        issuer = Issued(self.files, "issuer", middle, issues=True)
        client = Issued(self.files, "payments", issuer)
        client.file.write_bytes(client.file.read_bytes() + issuer.pem + middle.pem)
        self.serve("a", "payments send certificate-name:payments\n")

        def answer_with(*lists: bytes, trusting: bytes = root.pem, event: str = "credentials_reloaded") -> str:
            connection = self.connect(client)
            (self.files / "crl").write_bytes(b"".join(lists))
            root.file.write_bytes(trusting)
            self.lab.reload("a", event)
            root.file.write_bytes(root.pem)
            return self.ask(connection)

        stolen, held, freed = ({client: why} for why in ("keyCompromise", "certificateHold", "removeFromCRL"))
        clean, renewed = issuer.list(1, {}), Issued(self.files, "middle", root, issues=True)
        above_held = middle.list(1, {issuer: "certificateHold"})
        for case, lists, answer in (
                ("nothing", (clean, issuer.list(2, {}, base=1)), "200"),
                ("in the full list", (issuer.list(1, stolen), issuer.list(2, {}, base=1)), "401 .*revoked"),
                ("in the delta list", (issuer.list(2, stolen, base=1), clean), "401 .*revoked"),
                ("on hold", (issuer.list(1, held), issuer.list(2, {}, base=1), root.list(3, {})), "401 .*revoked"),
                ("freed by a delta list", (issuer.list(1, held), issuer.list(2, freed, base=1)), "200"),
                ("freed by a full list", (issuer.list(2, {}), issuer.list(1, held)), "200"),
                ("another key's full list", (clean, above_held, renewed.list(2, {})), "401 .*revoked"),
                ("another key's hold ends", (clean, above_held, renewed.list(2, {issuer: "certificateHold"}),
                                             renewed.list(3, {issuer: "removeFromCRL"}, base=2)), "401 .*revoked"),
                ("an old delta list", (clean, issuer.list(2, {}, base=1, days=-1)), "401 .*expired"),
                ("since replaced", (issuer.list(2, {}, base=1, days=-1), issuer.list(3, {})), "200"),
                ("an old list of the root", (clean, root.list(1, {}, days=-1)), "401 .*expired"),
                ("an old full list", (issuer.list(1, {}, days=-1), issuer.list(2, {}, base=1)), "401 .*expired")):
            with self.subTest(case):
                self.assertRegex(answer_with(*lists), answer)
        for trusting in (root.pem, root.pem + middle.pem + issuer.pem, middle.pem, root.pem + issuer.pem, issuer.pem):
            with self.subTest("an authority", authorities=trusting.count(b"BEGIN")):
                self.assertEqual(answer_with(clean, root.list(1, {}), trusting=trusting), "200")
                for above in (root.list(1, {middle: "cACompromise"}), middle.list(1, {issuer: "cACompromise"})):
                    self.assertRegex(answer_with(clean, above, trusting=trusting), "401 .*revoked")
        self.assertRegex(answer_with(clean, issuer.list(3, {}, base=2), event="credentials_not_reloaded"), "401")

    def install(self, lists: bytes, trusting: bytes) -> None:
        (self.files / "crl").write_bytes(lists)
        self.authority.file.write_bytes(trusting)
        self.lab.reload(self.name)

    def test_an_old_keys_list_spares_the_new_keys_client_of_the_same_number(self) -> None:
        old, new = self.authority, Issued(self.files, "authority", since=-5)
        under_old, under_new = (Issued(self.files, "app", key, serial=4096, names_key=True) for key in (old, new))
        self.serve("a", "app send certificate-name:app\n")
        for case, lists, answers in (
                ("by the old key", old.list(1, {under_old: "keyCompromise"}) + new.list(1, {}), ["401", "200"]),
                ("held by the old key", old.list(2, {under_old: "certificateHold"}) + new.list(1, {}), ["401", "200"]),
                ("by the new key", old.list(1, {}) + new.list(1, {under_new: "keyCompromise"}), ["401", "401"])):
            self.install(lists, old.pem + new.pem)
            self.assertEqual([self.ask(self.connect(one))[:3] for one in (under_old, under_new)], answers, case)

    def test_a_list_that_has_passed_still_expires_and_keeps_to_its_scope(self) -> None:
        place = [x509.UniformResourceIdentifier("http://lists.example/1")]
        inside, outside = Issued(self.files, "app", self.authority, list_at=place), self.issue("app")
        self.serve("a", "app send certificate-name:app\n")
        end = datetime.utcnow() + timedelta(seconds=8)
        draft = x509.CertificateRevocationListBuilder(self.authority.name, in_days(-1), end)
        draft = draft.add_extension(x509.IssuingDistributionPoint(place, None, False, False, None, False, False), True)
        self.install(draft.sign(self.authority.key, SHA256()).public_bytes(Encoding.PEM), self.authority.pem)
        connection = self.connect(inside)
        self.assertTrue(self.ask(connection) == "200" or datetime.utcnow() >= end - timedelta(seconds=1))
        self.assertRegex(self.ask(self.connect(outside)), "401")
        eventually(lambda: "expired" in self.ask(connection), "the list expired")

    def test_a_long_list_costs_a_new_connection_no_more_than_a_short_one(self) -> None:
        client = self.issue("app")
        self.serve("a", "app send certificate-name:app\n")
        schedule = Path(f"/proc/{self.lab.nodes()['a']['pid']}/schedstat")

        def main_thread_times_with(entries: int) -> list[int]:
            since = in_days(-1)
            revoked = [x509.RevokedCertificateBuilder(2**150 + number, since).build() for number in range(entries)]
            draft = x509.CertificateRevocationListBuilder(self.authority.name, since, in_days(9), [], revoked)
            self.install(draft.sign(self.authority.key, SHA256()).public_bytes(Encoding.PEM), self.authority.pem)
            costs = []
            for _ in range(21):
                before, connection = int(schedule.read_text().split()[0]), self.connect(client)
                self.assertEqual(self.ask(connection), "200")
                self.assertEqual(self.ask(connection), "200")
                costs.append(int(schedule.read_text().split()[0]) - before)
            return costs

        # The cheapest against the dearest, so that no noise fails it.
        self.assertLess(min(main_thread_times_with(200_000)), max(main_thread_times_with(1)))

    def test_a_limited_caller_keeps_to_its_peers_and_channels(self) -> None:
        self.serve("a", "one all certificate-name:to-b peers=b\ntwo all certificate-name:to-c peers=c\n"
                        "three all certificate-name:cards channels=cards\nfour all certificate-name:plain channels=-\n",
                   "require_client_certificate = true\n")
        self.assertRegex(self.ask(self.connect(None), token=self.lab.gateway("a").token), "401 .*needs a client's")
        callers = {name: self.connect(self.issue(name)) for name in ("to-b", "to-c", "cards", "plain")}
        for target, allowed in (("outbox/b", "to-b plain"), ("inbox/b/1?wait=0&channel=cards", "to-b cards"),
                                ("inbox/b", "to-b plain"), ("inbox?wait=0", "plain"),
                                ("inbox?wait=0&channel=*", ""), ("archive/b/sent", "to-b"), ("archive", ""),
                                ("sessions?peer=b", "to-b"), ("sessions", ""), ("group", ""), ("peers", "")):
            self.assertEqual([name for name, caller in callers.items()
                              if not self.ask(caller, f"/v1/{target}").startswith("403")], allowed.split(), target)
        for target in ("inbox?wait=0&peer=b", "peers?peer=b", "archive?peer=b"):
            self.assertRegex(self.ask(callers["to-b"], f"/v1/{target}"), "^40[03]")
        (self.files / "batch").write_text("pay")
        for name in ("to-b", "plain"):
            relaymesh("send", "b", self.files / "batch", "--gateway", self.url, "--ca-file", self.authority.file,
                      "--certificate-file", self.issue(name).file)

    def test_a_check_of_the_settings_fails_for_a_list_that_has_expired(self) -> None:
        self.serve("a", "one all certificate-name:payments\n")
        check = ("gateway", self.lab.nodes()["a"]["settings"], "--check")
        expired = self.authority.list(1, {}, days=-1)
        (self.files / "crl").write_bytes(expired)
        self.assertRegex(relaymesh(*check, check=False).stderr, "list of /CN=authority in .* has expired")
        (self.files / "crl").write_bytes(expired + self.authority.list(2, {}))
        relaymesh(*check)

    def test_a_running_command_shows_its_renewed_certificate(self) -> None:
        old, renewed, inbox = self.issue("app"), self.issue("app"), self.files / "in"
        self.serve("b", "app all certificate-name:app\n")
        access = ["--gateway", self.url, "--ca-file", str(self.authority.file), "--certificate-file", str(old.file)]
        follower = self.enterContext(subprocess.Popen([PROGRAM, "receive", "a", inbox, "--follow", *access]))
        self.addCleanup(follower.kill)
        (self.files / "batch").write_text("pay")
        (self.files / "token").write_text(self.lab.gateway("a").token)
        log, ids = Path(self.lab.nodes()["b"]["data_dir"], "audit.log"), itertools.count()

        def collects_with(certificate: Issued) -> bool:
            relaymesh("send", "b", self.files / "batch", "--id", str(next(ids)), "--gateway", self.lab.gateway("a").url,
                      "--token-file", self.files / "token")
            return certificate.sha256.hex() in log.read_text()

        eventually(lambda: collects_with(old), "it showed the old certificate")
        Issued(self.files, "app", self.authority, since=1).file.replace(old.file)
        # It reads the file once a second.
        for _ in range(3):
            time.sleep(0.6)
            collects_with(old)
        last = next(ids) - 1
        eventually(lambda: follower.poll() is not None or list(inbox.glob(f"*-{last}")), "it went on or failed")
        self.assertNotIn("not yet valid", log.read_text())
        self.assertIsNone(follower.poll())
        renewed.file.replace(old.file)
        eventually(lambda: collects_with(renewed), "it showed the renewed certificate")

    def test_the_coordinator_takes_them_from_commands_and_nodes(self) -> None:
        plain = self.lab.gateway("coordinator").url
        self.serve("coordinator", "desk publish,status certificate-name:desk\nnodes node certificate-name:node\n",
                   "require_client_certificate = true\n")
        fetch = ("map", "fetch", "--coordinator", self.url, "--ca-file", self.authority.file,
                 "--operator-key", self.lab.dir / "operator.pub", "-o", self.files / "map", "--certificate-file")
        relaymesh(*fetch, self.issue("desk").file)
        self.assertIn("has expired", relaymesh(*fetch, self.issue("desk", days=-1).file, check=False).stderr)
        for relay, more in (("r1", f'\ncertificate_file = "{self.issue("node").file}"'), ("r2", "")):
            self.lab.fault("kill", relay)
            settings = Path(self.lab.nodes()[relay]["settings"])
            secure = f'"{self.url}"\nca_file = "{self.authority.file}"{more}'
            settings.write_text(settings.read_text().replace(f'"{plain}"', secure))
            self.lab.fault("start", relay)
        log = Path(self.lab.nodes()["r2"]["log"])
        eventually(lambda: "needs a client's certificate" in log.read_text(), "the relay with none was told why")
        desk = self.connect(self.issue("desk"))

        def is_heard() -> bool:
            desk.request("GET", "/v1/nodes")
            return any(node["state"] == "up" for node in json.load(desk.getresponse())["nodes"])

        eventually(is_heard, "the relay with a certificate was heard")


if __name__ == "__main__":
    unittest.main()
