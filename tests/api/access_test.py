"""Tokens open only their scopes, credentials change with no restart, and the audit log says who did what."""

import hashlib
import http.client
import json
import os
import re
import signal
import ssl
import subprocess
import time
import unittest
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from banks import TwoBanks
from fixture import PATIENCE_S, Api, eventually, is_running, relaymesh

GATEWAY_ROUTES = {
    ("PUT", "/v1/outbox/bank-b/x?wait=0"): {"send"},
    ("GET", "/v1/outbox/bank-b/x"): {"send"},
    ("DELETE", "/v1/outbox/bank-b/x?wait=0"): {"send"},
    ("GET", "/v1/outbox/bank-b"): {"send"},
    ("POST", "/v1/folders"): {"send"},
    ("GET", "/v1/inbox"): {"read"},
    ("GET", "/v1/inbox/bank-b/1/receipt"): {"read"},
    ("GET", "/v1/trace/bank-b/x"): {"status"},
    ("GET", "/v1/inbox/bank-b/1"): {"read"},
    ("HEAD", "/v1/inbox/bank-b/1"): {"read"},
    ("GET", "/v1/inbox/bank-b"): {"read"},
    ("GET", "/v1/inbox/bank-b/collected"): {"read"},
    ("POST", "/v1/inbox/bank-b/collected"): {"collect"},
    ("GET", "/v1/inbox/bank-b/lease"): {"read", "collect", "status"},
    ("POST", "/v1/inbox/bank-b/lease"): {"collect"},
    ("POST", "/v1/inbox/bank-b/lease/renew"): {"collect"},
    ("POST", "/v1/inbox/bank-b/lease/take-over"): {"collect"},
    ("GET", "/v1/forks/bank-b"): {"send", "resolve"},
    ("POST", "/v1/forks/bank-b/resolve"): {"resolve"},
    ("POST", "/v1/statements/bank-b/sent"): {"resolve"},
    ("POST", "/v1/statements/bank-b/received"): {"resolve"},
    ("GET", "/v1/sessions"): {"status"},
    ("GET", "/v1/group"): {"status", "group"},
    ("DELETE", "/v1/group/members/2"): {"group"},
    ("GET", "/v1/peers"): {"send", "read", "status"},
    ("GET", "/metrics"): {"metrics"},
}
COORDINATOR_ROUTES: dict[tuple[str, str], set[str]] = {
    ("GET", "/v1/map?wait=0"): {"publish", "ledger", "status"},
    ("GET", "/v1/maps/1"): {"publish", "ledger"},
    ("PUT", "/v1/map"): {"publish"},
    ("GET", "/v1/ledger/2027-01-01"): {"ledger"},
    ("GET", "/v1/overview"): {"status"},
    ("GET", "/v1/allocation"): {"status"},
    ("POST", "/v1/status"): set(),
    ("GET", "/metrics"): {"metrics"},
}


def secret(word: str) -> str:
    return f"{word}-0123456789abcdef"


class AccessTest(TwoBanks):
    def restart(self, name: str, **api_settings: Path) -> None:
        self.lab.fault("kill", name)
        settings = Path(self.lab.nodes()[name]["settings"])
        lines = "".join(f'{key} = "{path}"\n' for key, path in api_settings.items())
        settings.write_text(settings.read_text().replace("[api]\n", f"[api]\n{lines}"))
        self.lab.fault("start", name)

    def give_tokens(self, name: str, lines: list[str]) -> Path:
        file = self.files / f"{name}.tokens"
        file.write_text("\n".join(lines))
        self.restart(name, tokens_file=file)
        eventually(lambda: subprocess.run(["curl", "--noproxy", "*", "-sf", f"{self.lab.gateway(name).url}/readyz"],
                                          capture_output=True).returncode == 0, "it was ready")
        return file

    def test_each_scope_is_refused_everything_outside_it(self) -> None:
        for name, routes in (("bank-a", GATEWAY_ROUTES), ("coordinator", COORDINATOR_ROUTES)):
            scopes = set().union(*routes.values())
            self.give_tokens(name, [f"{scope}er {scope} {secret(scope)}" for scope in scopes])
            for (method, target), allowed in routes.items():
                statuses = {scope: Api(self.lab.gateway(name).url, secret(scope)).request(method, target).status
                            for scope in scopes}
                self.assertEqual({scope for scope in scopes if statuses[scope] != 403}, allowed, target)
                self.assertNotIn(401, statuses.values())

    def test_two_tokens_overlap_and_a_broken_file_changes_nothing(self) -> None:
        def opens(word: str) -> bool:
            return self.a.curl("GET", "/v1/peers", token=secret(word)).status == 200

        file = self.give_tokens("bank-a", [f"payments send {secret('old')}"])
        self.assertFalse(opens("new"))
        file.write_text(f"payments send {secret('old')}\npayments send {secret('new')}\n")
        self.lab.reload("bank-a")
        self.assertTrue(opens("new"))
        file.write_text("payments sned")
        self.lab.reload("bank-a", "credentials_not_reloaded")
        self.assertIn(b"credentials_reload_failed 1", self.a.curl("GET", "/metrics").body)
        self.assertTrue(opens("old") and opens("new"))
        file.write_text(f"payments send {secret('new')}\n")
        self.lab.reload("bank-a")
        self.assertFalse(opens("old"))
        self.assertTrue(opens("new"))

    def test_a_withdrawn_token_ends_its_open_requests_and_no_others(self) -> None:
        file = self.give_tokens("bank-b", [f"{word} read {secret(word)}" for word in ("stolen", "kept")])

        def open_poll(word: str) -> http.client.HTTPConnection:
            connection = http.client.HTTPConnection(urlsplit(self.b.api).netloc, timeout=PATIENCE_S)
            self.addCleanup(connection.close)
            headers = {"Authorization": f"Bearer {secret(word)}"}
            connection.request("GET", "/v1/inbox/bank-a/1?wait=600", headers=headers)
            return connection

        stolen, kept = open_poll("stolen"), open_poll("kept")
        self.assertEqual(self.b.curl("GET", "/v1/peers", token=secret("stolen")).status, 200)
        file.write_text(f"kept read {secret('kept')}\n")
        self.lab.reload("bank-b")
        self.assertEqual(self.b.curl("GET", "/v1/peers", token=secret("stolen")).status, 401)
        self.send("later", b"pay 100")
        self.assertEqual(kept.getresponse().read(), b"pay 100")
        # Under load, the reload may come before the poll has been read.
        with suppress(ConnectionError):
            self.assertEqual(stolen.getresponse().status, 401)

    def test_the_audit_log_names_who_did_what_and_no_secret(self) -> None:
        self.send("x", b"1")
        self.give_tokens("bank-b", [f"importer read,collect {secret('in')}", f"payments send {secret('out')}"])
        importer, payments = Api(self.b.api, secret("in")), Api(self.b.api, secret("out"))
        payments.send("bank-a", 'a"\u2028b', b"2")
        importer.read("bank-a", 1)
        importer.request("GET", "/v1/inbox/bank-a/2")
        importer.collect("bank-a", 1)
        importer.put("bank-a", "y", b"3")
        payments.put("bank-a", 'a"\u2028b', b"4")
        Api(self.b.api, secret("guess")).request("GET", "/v1/peers")
        log = self.b.data_dir / "audit.log"

        def lines() -> list[Any]:
            written = map(json.loads, log.read_text().splitlines() if log.exists() else [])
            return [line for line in written if line["status"] != 0]

        eventually(lambda: len(lines()) >= 6, "the lines were written")
        self.assertEqual([(line["token"], line["action"], line["status"], line["detail"]) for line in lines()], [
            ("payments", "submit", 200, ""), ("importer", "read", 200, ""), ("importer", "collect", 204, "through 1"),
            ("importer", "submit", 403, ""), ("payments", "submit", 409, "id_conflict"), ("", "ask", 401, "")])
        self.assertEqual(lines()[0]["path"], "/v1/outbox/bank-a/a%22%E2%80%A8b")
        self.assertNotIn("0123456789abcdef", log.read_text())

    def test_the_audit_log_has_each_request_beyond_a_tokens_limit_once(self) -> None:
        self.give_tokens("bank-a", [f"limited all {secret('limited')} peers=bank-c"])
        asked = [(method, target) for method, target in GATEWAY_ROUTES if "group" not in target]
        for method, target in asked:
            self.assertEqual(Api(self.a.api, secret("limited")).request(method, target).status, 403, target)
        Api(self.a.api, secret("guess")).request("GET", "/v1/peers")
        log = self.a.data_dir / "audit.log"
        eventually(lambda: '"status":401' in log.read_text(), "a later line was written")
        lines = [json.loads(line) for line in log.read_text().splitlines()]
        self.assertEqual([(line["method"], line["path"]) for line in lines if line["status"] == 403],
                         [(method, urlsplit(target).path) for method, target in asked])

    def test_no_command_sends_a_token_in_clear_off_loopback(self) -> None:
        """Linux takes this address for the machine's own, so a command that did try would reach only this gateway."""
        far, key = self.a.api.replace("127.0.0.1", "0.0.0.0"), self.lab.dir / "operator.pub"
        for *words, url in (("status", "--gateway", far), ("status", "--gateway", f"{self.a.api}, {far}/"),
                            ("folders", self.files / "hot", "--gateway", far),
                            ("bill", "--operator-key", key, "--coordinator", far)):
            self.assertIn("in clear: write https://", self.a.command(*words, url, status=1))
        self.a.command("status", "--gateway", self.a.api.replace("127.0.0.1", "localhost"))

    def test_publish_says_at_once_that_its_token_cannot_wait(self) -> None:
        self.give_tokens("coordinator", [f"desk publish {secret('desk')}"])
        (self.files / "token").write_text(secret("desk"))
        refusal = self.a.command("map", "publish", self.lab.dir / "map", "--wait", "--timeout", "3600", "--token-file",
                                 self.files / "token", "--coordinator", self.lab.gateway("coordinator").url, status=1)
        self.assertIn("needs a token with the scope status", refusal)

    def leave_a_submission_waiting(self) -> None:
        self.send("first", b"1")
        self.lab.fault("pause", "bank-b")
        waiting = http.client.HTTPConnection(urlsplit(self.a.api).netloc, timeout=PATIENCE_S)
        self.addCleanup(waiting.close)
        waiting.request("PUT", "/v1/outbox/bank-b/waiting?wait=600", b"2", {"Authorization": f"Bearer {self.a.token}"})
        eventually(lambda: self.a.curl("GET", self.a.outbox("waiting")).status == 202, "it was accepted")

    def audit_after_stopping_with(self, stop: signal.Signals) -> list[tuple[str, int]]:
        """The lines of a submission that was waiting for its receipt."""
        self.leave_a_submission_waiting()
        Api(self.a.api, secret("guess")).request("GET", "/v1/peers")
        log = self.a.data_dir / "audit.log"
        eventually(lambda: log.exists() and '"status":401' in log.read_text(), "a later line was written")
        pid = self.lab.nodes()["bank-a"]["pid"]
        os.kill(pid, stop)
        eventually(lambda: not is_running(pid), "the gateway ends")
        lines = [json.loads(line) for line in log.read_text().splitlines()]
        return [(line["outcome"], line["status"]) for line in lines
                if line["action"] == "submit" and line["path"].endswith("/waiting")]

    def test_a_stop_leaves_no_waiting_submission_out_of_the_audit_log(self) -> None:
        self.assertEqual(self.audit_after_stopping_with(signal.SIGTERM), [("in_doubt", 0)])

    def test_a_crash_leaves_no_waiting_submission_out_of_the_audit_log(self) -> None:
        self.audit_after_stopping_with(signal.SIGKILL)
        self.a.kill()
        self.a.start()
        batch = f'"id":"waiting","bytes":1,"sha256":"{hashlib.sha256(b"2").hexdigest()}"'
        eventually(lambda: batch in (self.a.data_dir / "audit.log").read_text(), "it had a line")

    def test_a_submission_that_waits_has_a_line_with_its_token(self) -> None:
        self.leave_a_submission_waiting()
        line = r'"token":"default".*"action":"begin".*"path":"/v1/outbox/bank-b/waiting".*"detail":"submit"'
        log = self.a.data_dir / "audit.log"
        eventually(lambda: log.exists() and re.search(line, log.read_text()), "it had a line")

    def test_a_certificate_is_renewed_with_no_restart(self) -> None:
        certificate, key, authority = self.files / "api.crt", self.files / "api.key", self.files / "authority.crt"
        request = ["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc"]
        subprocess.run([*request, "-subj", "/CN=authority", "-days", "99", "-keyout", f"{authority}.key", "-out",
                        str(authority)], check=True, capture_output=True)

        def issue(days: int) -> None:
            subprocess.run([*request, "-subj", "/CN=bank-a", "-addext", "subjectAltName=IP:127.0.0.1", "-days",
                            str(days), "-CA", str(authority), "-CAkey", f"{authority}.key", "-keyout", str(key),
                            "-out", str(certificate)], check=True, capture_output=True)

        url = self.a.api.replace("http:", "https:")

        def days_left() -> int:
            page = subprocess.run(["curl", "--noproxy", "*", "-s", "--cacert", str(authority), f"{url}/metrics", "-H",
                                   f"Authorization: Bearer {self.a.token}"], capture_output=True, text=True).stdout
            expiries = [line.split()[1] for line in page.splitlines() if line.startswith("relaymesh_certificate_")]
            return round((float(expiries[0]) - time.time()) / 86400) if expiries else 0

        issue(2)
        self.restart("bank-a", tls_certificate_file=certificate, tls_key_file=key)
        eventually(lambda: days_left() == 2, "the first certificate was served")
        issue(30)
        self.lab.reload("bank-a")
        eventually(lambda: days_left() == 30, "the second certificate was served")
        served = ssl.get_server_certificate(("127.0.0.1", int(url.rpartition(":")[2])))
        self.assertEqual(served.split(), certificate.read_text().split())
        (self.files / "token").write_text(self.a.token)
        for trusted in (authority, certificate):
            relaymesh("status", "--gateway", url, "--ca-file", trusted, "--token-file", self.files / "token")


if __name__ == "__main__":
    unittest.main()
