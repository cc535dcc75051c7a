"""docs/banks/auditing.md: a bundle outlives names and keys, and an altered one is refused."""

import json
import subprocess
from pathlib import Path

from fixture import MeshTest, eventually, parallel_paths, relaymesh
from operator_tools import Operator, export_bundle

STORED = Path(__file__).with_name("stored")


def verify(bundle: Path, keys: Path, *words: object) -> subprocess.CompletedProcess[str]:
    return relaymesh("bundle", "verify", bundle, "--operator-key", keys, *words, check=False)


class AuditTest(MeshTest):
    def assert_refused(self, done: subprocess.CompletedProcess[str], cause: str = "") -> None:
        self.assertEqual(done.returncode, 1, done.stdout)
        self.assertNotIn("Valid", done.stdout)
        self.assertIn(cause, done.stderr)

    def rotate_every_key(self, operator: Operator) -> None:
        lab = operator.lab
        files = {bank: Path(lab.nodes()[bank]["settings"]).with_name("key") for bank in "ab"}
        old = {bank: operator.enrolments[bank]["public_keys"] for bank in files}
        new = {bank: relaymesh("key", "new", path).stdout.strip() for bank, path in files.items()}
        with open(lab.dir / "operator.pub", "a") as file:
            file.write(relaymesh("key", "new", lab.dir / "operator.key").stdout)
        for listing in ("{old} {new}", "{new}"):
            for bank in files:
                operator.enrolments[bank]["public_keys"] = listing.format(old=old[bank], new=new[bank])
            operator.publish()

    def test_receipts_outlive_their_names_and_every_key(self) -> None:
        lab, home = self.start(parallel_paths(3), "--retention", 0, "--name-retention", 0), self.folder()
        a, b = lab.gateway("a"), lab.gateway("b")
        (home / "payments.xml").write_bytes(b"pay")
        receipt = a.send("b", "old", b"pay")
        a.send("b", "next", b"more")
        b.collect("a", 2)
        eventually(lambda: a.request("GET", "/v1/outbox/b/old").status == 404, "the sender forgot the name")
        eventually(lambda: b.request("GET", "/v1/inbox/a/1/receipt").status == 410, "the receiver forgot the name")
        early = export_bundle(a, home / "early.bundle")
        self.assertIn(receipt, [json.loads(line) for line in early.read_text().splitlines()])
        keys = lab.dir / "operator.pub"
        first_key = keys.read_text()

        operator = Operator(lab, self.folder())
        retired = operator.enrolments["b"]["public_keys"]
        self.rotate_every_key(operator)
        a.send("b", "new", b"later")
        bundles = [export_bundle(api, home / f"{name}.bundle") for name, api in (("a", a), ("b", b))]
        for bundle in bundles:
            done = verify(bundle, keys, "--batch", home / "payments.xml")
            self.assertRegex(done.stdout, r'(?s)a to b: 3, from batch 1 to 3\n.*is batch 1 .*"old".*Valid', done.stderr)
        for words, count in ((("--id", "old"), "a to b: 1,"), (("--peer", "b", "--to", "2020-01-01"), "None")):
            self.assertIn(count, verify(export_bundle(a, home / "part.bundle", *words), keys).stdout)
        self.assertEqual(verify(early, keys).returncode, 0)
        self.assert_refused(verify(early, keys, "--batch", keys), "has no receipt")

        (home / "newest.pub").write_text(keys.read_text().replace(first_key, ""))
        self.assert_refused(verify(early, home / "newest.pub"), "not among the operator's keys")
        self.assertEqual(verify(early, home / "newest.pub", "--map", operator.map).returncode, 0)

        operator.enrolments["b"]["revoked_keys"] = retired
        operator.publish()
        self.assert_refused(verify(early, keys, "--map", operator.map), "b signed this receipt with a key that")
        self.assert_refused(verify(export_bundle(a, home / "late.bundle"), keys), "revoked")

    def test_a_bundle_of_18_months_ago_verifies_and_no_altered_one_does(self) -> None:
        """Every release must read this one, which a lab made with its clock set back."""
        bundle, keys, altered = STORED / "version-1.bundle", STORED / "operator.pub", self.folder() / "altered"
        (batch := altered.with_name("batch")).write_bytes(b"hello")
        self.assertRegex(verify(bundle, keys, "--batch", batch).stdout, r"(?s)a to b: 2,.*b to a: 1,.* 2025-07-.*Valid")
        text = bundle.read_text()
        altered.write_bytes(b"\xef\xbb\xbf" + text.replace("\n", "\r\n").encode())
        self.assertEqual(verify(altered, keys).returncode, 0)

        lines = text.splitlines(keepends=True)
        changes = [lines[:place] + lines[place + 1:] for place in range(len(lines))]
        changes += [lines[:place + 1] + lines[place:] for place in range(len(lines))]
        changes += [lines[:place] for place in range(len(lines))]
        changes.append([lines[0], lines[2], lines[1], *lines[3:]])
        for old, new in (('"id":"first"', '"id":"other"'), ('"bytes":5', '"bytes":6'), ('_at":"2025', '_at":"2024'),
                         ('"first_day":""', '"first_day":"2025-01-01"'), ('"seq":1,', '"seq":1,"amount":9,'),
                         ('"bank":"a"', '"bank":"b"'), ('"catching_up":false', '"catching_up":true')):
            self.assertIn(old, text)
            changes.append([text.replace(old, new, 1)])
        for change in changes:
            altered.write_text("".join(change))
            self.assert_refused(verify(altered, keys))
