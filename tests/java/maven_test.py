"""pom.xml builds the client, offline, from Debian's own Maven repository."""

import shutil
import subprocess
import tempfile
import unittest
import zipfile
from pathlib import Path

from fixture import ROOT
from jvm import BUILT


def classes_in(jar: Path) -> set[str]:
    with zipfile.ZipFile(jar) as archive:
        return {name for name in archive.namelist() if name.endswith(".class")}


class MavenTest(unittest.TestCase):
    def test_maven_builds_the_same_classes_as_the_script(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        shutil.copytree(ROOT / "clients" / "java", folder / "java")
        subprocess.run(["cp", "--recursive", "--symbolic-link", "/usr/share/maven-repo", folder], check=True)
        subprocess.run(["mvn", "--offline", "--quiet", "--batch-mode", f"-Dmaven.repo.local={folder}/maven-repo",
                        "package"], cwd=folder / "java", check=True)
        (jar,) = (folder / "java" / "target").glob("*.jar")
        self.assertEqual(classes_in(jar), classes_in(BUILT / "relaymesh.jar"))


if __name__ == "__main__":
    unittest.main()
