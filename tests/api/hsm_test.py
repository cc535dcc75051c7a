"""docs/banks/hsm.md, with a SoftHSM of the test's own."""

import os
import pty
import re
import signal
import subprocess
import time
import unittest
from pathlib import Path
from unittest.mock import patch

from banks import Bank
from fixture import PATIENCE_S, PROGRAM, MeshTest, eventually, is_running, parallel_paths, relaymesh
from operator_tools import Operator, Traffic

MODULE = "/usr/lib/softhsm/libsofthsm2.so"


class HsmTest(MeshTest):
    def setUp(self) -> None:
        self.files = self.folder()
        self.tokens, self.pin = self.files / "tokens", self.files / "pin"
        self.tokens.mkdir()
        self.pin.write_bytes(b"4711pin\r\n")
        (self.files / "softhsm.conf").write_text(f"directories.tokendir = {self.tokens}\n")
        self.enterContext(patch.dict(os.environ, SOFTHSM2_CONF=str(self.files / "softhsm.conf")))
        for label in ("bank", "other"):
            subprocess.run(["softhsm2-util", "--init-token", "--free", "--label", label, "--pin", "4711pin",
                            "--so-pin", "officer"], check=True, capture_output=True)

    def uri(self, name: str) -> str:
        return f"pkcs11:token=bank;object={name}?pin-source={self.pin}"

    def test_each_mistake_has_its_cause_and_no_key_can_be_read_out(self) -> None:
        public = relaymesh("key", "new", self.uri("signer")).stdout
        self.assertEqual(relaymesh("key", "show", f"{self.uri('signer')}&module-path={MODULE}").stdout, public)
        relaymesh("key", "new", "--wrapped", self.uri("node"))
        (self.files / "wrong").write_text("0000")
        for words, cause in ((("new", self.uri("signer")), "already has a key"),
                             (("new", self.uri("node")), "already has a key"),
                             (("new", "--wrapped", self.uri("signer")), "already has a key"),
                             (("show", self.uri("nothing")), "no key of that name"),
                             (("show", self.uri("signer").replace("bank;", "gone;")), '"gone" is absent'),
                             (("show", self.uri("signer").replace("token=bank;", "")), "more than one token"),
                             (("show", self.uri("signer").replace("/pin", "/wrong")), "PIN is incorrect"),
                             (("show", "pkcs11:token=bank;object=signer?pin-value=4711pin"), "put it in a file"),
                             (("show", "pkcs11:tokn=bank;object=signer"), "is written as")):
            done = relaymesh("key", *words, check=False)
            self.assertEqual((done.returncode, done.stdout), (1, ""))
            self.assertIn(cause, done.stderr)
            self.assertNotIn("4711pin", done.stderr)
        objects = subprocess.run(["pkcs11-tool", "--module", MODULE, "--token-label", "bank", "--pin", "4711pin", "-O"],
                                 check=True, capture_output=True, text=True).stdout
        self.assertEqual(objects.count("always sensitive, never extractable, local"), 2, objects)

    def test_a_key_that_wants_its_pin_for_each_use_signs_a_map(self) -> None:
        subprocess.run(["pkcs11-tool", "--module", MODULE, "--token-label", "bank", "--pin", "4711pin", "--keypairgen",
                        "--key-type", "EC:edwards25519", "--label", "signer", "--always-auth"],
                       check=True, capture_output=True)
        folder = Operator(self.start(parallel_paths(3)), self.folder()).folder
        # SoftHSM leaks the name of the curve that pkcs11-tool gives it. It is unloaded before it could be named.
        (self.files / "leaks").write_text("leak:ASN1_item_d2i_ex\n")
        options = f"suppressions={self.files / 'leaks'}:fast_unwind_on_malloc=0"
        self.enterContext(patch.dict(os.environ, LSAN_OPTIONS=options))
        relaymesh("map", "sign", folder, "--key", self.uri("signer"), "-o", self.files / "map")

    def test_a_pin_is_asked_for_only_at_a_terminal_and_is_not_shown(self) -> None:
        words = [str(PROGRAM), "key", "new", "pkcs11:token=bank;object=signer"]
        self.assertIn(b"needs a PIN", subprocess.run(words, start_new_session=True, capture_output=True).stderr)
        ours, theirs = pty.openpty()
        for end in (ours, theirs):
            self.addCleanup(os.close, end)
        with subprocess.Popen(["setsid", "--ctty", "--wait", *words], stdin=theirs, stdout=theirs, stderr=theirs):
            self.assertIn(b"PIN of", os.read(ours, 1000))
            os.write(ours, b"4711pin\n")
            shown = b""
            while not (shown.strip() and shown.endswith(b"\n")):
                shown += os.read(ours, 1000)
        self.assertEqual(shown.decode().split(), relaymesh("key", "show", self.uri("signer")).stdout.split())

    def test_a_wrapped_key_outlives_the_aes_keys_of_commands_that_lost_a_race(self) -> None:
        public = []
        for _ in range(4):
            public += relaymesh("key", "new", "--wrapped", self.uri("node")).stdout.split()
            subprocess.run(["pkcs11-tool", "--module", MODULE, "--token-label", "bank", "--pin", "4711pin", "--keygen",
                            "--key-type", "AES:32", "--label", "node"], check=True, capture_output=True)
            self.assertEqual(relaymesh("key", "show", self.uri("node")).stdout.split(), public)

    def test_a_cut_tls_key_is_not_imported(self) -> None:
        key = subprocess.run(["openssl", "genpkey", "-algorithm", "RSA"], check=True, capture_output=True).stdout
        for text, status in ((key, 0), (key[:500], 1), (key[:500] + key[700:], 1)):
            done = subprocess.run([PROGRAM, "key", "import", self.uri("tls")], input=text, capture_output=True)
            self.assertEqual(done.returncode, status, done.stderr)

    def stopped_gateway_on_the_token(self) -> Bank:
        lab = self.start(parallel_paths(3))
        a, uri = Bank(lab, "a", "b"), self.uri("node")
        key = a.settings_file.with_name("key").read_bytes()
        subprocess.run([PROGRAM, "key", "import", uri], input=key, check=True, capture_output=True)
        pid = lab.nodes()["a"]["pid"]
        a.kill()
        eventually(lambda: not is_running(pid), "it ended")
        a.settings_file.write_text(a.settings_file.read_text().replace('"key"', f'"{uri}"'))
        return a

    def test_a_process_that_has_unwrapped_a_key_cannot_be_dumped(self) -> None:
        a = self.stopped_gateway_on_the_token()
        powerless = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []

        def is_dumpable(*words: object) -> bool:
            """The same flag lets the user's other processes look into it."""
            with subprocess.Popen([*powerless, *map(str, words)], stderr=subprocess.PIPE) as process:
                self.assertTrue(any(b"started" in line for line in process.stderr or ()))
                looked = subprocess.run([*powerless, "readlink", f"/proc/{process.pid}/exe"], capture_output=True)
                process.kill()
            return looked.returncode == 0

        self.assertTrue(is_dumpable("sh", "-c", "echo started >&2; exec sleep 1000"))
        self.assertFalse(is_dumpable(PROGRAM, "gateway", a.settings_file))

    def test_a_stop_during_a_call_of_the_token_is_clean(self) -> None:
        a = self.stopped_gateway_on_the_token()
        for turn in range(41):
            with subprocess.Popen([PROGRAM, "gateway", a.settings_file], stderr=subprocess.PIPE) as gateway:
                try:
                    said = next(line for line in gateway.stderr or () if re.search(b"_started|^relaymesh:", line))
                    self.assertIn(b"gateway_started", said)
                    if turn == 40:
                        # This call never returns.
                        self.pin.unlink()
                        os.mkfifo(self.pin)
                    gateway.send_signal(signal.SIGHUP)
                    # Each turn stops it at another point of the call.
                    time.sleep(turn / 10_000)
                    gateway.terminate()
                    self.assertEqual(gateway.wait(PATIENCE_S), 0)
                finally:
                    gateway.kill()

    def test_a_gateway_moves_its_key_to_a_token_rotates_it_and_outlives_the_token(self) -> None:
        lab = self.start(parallel_paths(3))
        a, operator, uri = Bank(lab, "a", "b"), Operator(lab, self.folder()), self.uri("node")
        key_file, old = a.settings_file.with_name("key"), operator.enrolments["a"]["public_keys"]
        subprocess.run([PROGRAM, "key", "import", uri], input=key_file.read_bytes(), check=True, capture_output=True)
        a.kill()
        key_file.unlink()
        a.settings_file.write_text(a.settings_file.read_text().replace('"key"', f'"{uri}"'))
        a.start()
        eventually(lambda: not a.session()["catching_up"], "it caught up")
        with Traffic(lab, "a", "b") as traffic:
            new = relaymesh("key", "new", "--wrapped", uri).stdout.strip()
            for listed in (f"{old} {new}", new):
                operator.enrolments["a"]["public_keys"] = listed
                operator.publish()
                traffic.await_more()
            relaymesh("key", "forget", uri, old)
            self.assertEqual(relaymesh("key", "show", uri).stdout.split(), [new])

            self.tokens.rename(self.files / "unplugged")
            self.tokens.mkdir()
            os.kill(lab.nodes()["a"]["pid"], signal.SIGHUP)
            eventually(lambda: "is absent" in Path(lab.nodes()["a"]["log"]).read_text(), "it said so")
            operator.publish()
            traffic.await_more()
        self.assertIn("is absent", relaymesh("gateway", a.settings_file, "--check", check=False).stderr)


if __name__ == "__main__":
    unittest.main()
