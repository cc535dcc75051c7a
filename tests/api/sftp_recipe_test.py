"""The receiving loop of docs/banks/sftp.md, in a plain shell, with OpenSSH's client and server joined by a pipe."""

import os
import re
import subprocess
import unittest

from fixture import PATIENCE_S, ROOT, MeshTest

LOOP = re.findall(r"(?s)```sh\n(.*?)```", (ROOT / "docs/banks/sftp.md").read_text())[-1]
FILES = {"0001-pay": b"large" * 100_000, "0002-müller 5%s.xml": b"odd", "0003-pay": b"small"}


class SftpRecipeTest(MeshTest):
    def test_a_file_is_collected_only_once_it_is_fetched_whole_and_imported(self) -> None:
        drop, home = self.folder(), self.folder()
        inbox, done = drop / "inbox/bank-b", drop / "done/bank-b"
        for folder in (inbox, done):
            folder.mkdir(parents=True)
        for name, body in FILES.items():
            (inbox / name).write_bytes(body)

        def paste(most_kib: str = "unlimited") -> int:
            sftp = f"sftp() (ulimit -c 0 -f {most_kib}; command sftp -D '/usr/lib/openssh/sftp-server -d {drop}' -b -)"
            return subprocess.run(["bash", "-c", f"{sftp}\n{LOOP}"], cwd=home, timeout=PATIENCE_S,
                                  env={"PATH": os.defpath}).returncode

        status = paste(most_kib="100")
        self.assertEqual((home / "0001-pay").stat().st_size, 100 * 1024)
        self.assertEqual([*done.iterdir(), *home.glob("imported")], [])
        self.assertNotEqual(status, 0)

        (home / "imported").write_text("in the import's way")
        self.assertNotEqual(paste(), 0)
        self.assertEqual(list(done.iterdir()), [])

        (home / "imported").unlink()
        self.assertEqual(paste(), 0)
        for folder in (done, home / "imported"):
            self.assertEqual({file.name: file.read_bytes() for file in folder.iterdir()}, FILES)

    def test_a_file_that_a_listing_has_missed_is_not_passed(self) -> None:
        drop, home = self.folder(), self.folder()
        inbox = drop / "inbox/bank-b"
        for folder in (inbox, drop / "done/bank-b"):
            folder.mkdir(parents=True)
        for path in (inbox / "0001-pay", drop / "0002-pay", inbox / "0003-pay"):
            path.write_bytes(b"1")
        # The second file shows only once the first listing has ended.
        sftp = (f"sftp() {{ command sftp -D '/usr/lib/openssh/sftp-server -d {drop}' -b - || return\n"
                f"[ ! -e {drop}/0002-pay ] || mv {drop}/0002-pay {inbox}; }}")
        subprocess.run(["bash", "-c", f"{sftp}\n{LOOP}"], cwd=home, timeout=PATIENCE_S, check=True)
        self.assertEqual(sorted(os.listdir(home / "imported")), ["0001-pay", "0002-pay", "0003-pay"])


if __name__ == "__main__":
    unittest.main()
