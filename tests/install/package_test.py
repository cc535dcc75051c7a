"""The Debian package, as an archive and a bank's security review would look at it."""

import json
import os
import re
import subprocess
import tempfile
import unittest
from pathlib import Path

BUILT_IN = (Path(__file__).parents[2] / "packaging/built-in-libraries.txt").read_text().split()


def output_of(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


class PackageTest(unittest.TestCase):
    package: Path

    @classmethod
    def setUpClass(cls) -> None:
        (cls.package,) = Path(os.environ["RELAYMESH_PACKAGES"]).glob("*.deb")

    def test_lintian_has_no_error_or_warning(self) -> None:
        verdict = subprocess.run(["lintian", "--allow-root", "--fail-on", "error,warning", self.package],
                                 capture_output=True, text=True)
        self.assertEqual(verdict.returncode, 0, verdict.stdout + verdict.stderr)

    def test_the_package_has_the_changelog_and_the_licence_of_all_that_is_built_in(self) -> None:
        contents = output_of("dpkg-deb", "--contents", self.package)
        for name in ["NEWS.gz", "copyright", *(f"licences/{library}" for library in BUILT_IN)]:
            if name != "licences/libipsec-mb-dev" or self.package.stem.endswith("amd64"):
                self.assertIn(f"/share/doc/relaymesh/{name}\n", contents)

    def test_the_list_of_parts_has_all_that_is_built_in_or_needed(self) -> None:
        tree = Path(self.enterContext(tempfile.TemporaryDirectory()))
        output_of("dpkg-deb", "--extract", self.package, tree)
        document = json.loads((tree / "usr/share/relaymesh/relaymesh.spdx.json").read_text())
        parts = {part["name"]: part for part in document["packages"]}
        needed = re.findall(r"\blib\S+[^, ]", output_of("dpkg-deb", "--field", self.package, "Depends").strip())
        for name in {*BUILT_IN, *needed} - (set() if self.package.stem.endswith("amd64") else {"libipsec-mb-dev"}):
            self.assertEqual(parts[name]["versionInfo"], output_of("dpkg-query", "-Wf", "${Version}", name))
        self.assertCountEqual([part["SPDXID"] for part in parts.values()],
                              {relation["relatedSpdxElement"] for relation in document["relationships"]})

    def test_the_systems_updates_reach_its_cryptography(self) -> None:
        depends = output_of("dpkg-deb", "--field", self.package, "Depends")
        for library in ("libssl3", "libsodium23", "libzstd1", "libcsv3"):
            self.assertIn(library, depends)


if __name__ == "__main__":
    unittest.main()
