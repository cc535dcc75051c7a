"""A lab that starts on an earlier release, and whose nodes take this one as each is upgraded."""

import os
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

from fixture import PROGRAM, ROOT, Lab

LAB = "relaymesh-lab"


def released_program(release: str = "") -> Path:
    """Builds that release, or the last, if need be. A checkout that lacks its commit ends the test, as skipped."""
    done = subprocess.run([ROOT / "scripts" / "build-released", release], stdout=subprocess.PIPE, text=True)
    if done.returncode != 0:
        sys.exit(done.returncode)
    return Path(done.stdout.strip())


class MixedLab(Lab):
    """The earlier release writes the keys, the map and the settings, and its lab supervises the nodes of both."""

    def up(self, earlier: Path, network: Path, *options: object) -> None:
        folder = self.dir.with_name("programs")
        folder.mkdir()
        for program in (earlier, earlier.with_name(LAB)):
            shutil.copy(program, folder)
        subprocess.run([folder / LAB, "up", network, "--dir", self.dir, *map(str, options)], check=True,
                       stdout=subprocess.DEVNULL)
        # The supervisor starts a node by its own path, as `node ROLE SETTINGS ...`.
        chooser = folder / "chooser"
        old, new = (shlex.quote(str(program.with_name(LAB))) for program in (earlier, Path(PROGRAM).resolve()))
        chooser.write_text(f'#!/bin/sh\n[ -e "$3.upgraded" ] && exec {new} "$@"\nexec {old} "$@"\n')
        chooser.chmod(0o755)
        chooser.rename(folder / LAB)

    def install(self, node: str) -> None:
        """The node runs this release from its next start on."""
        Path(self.nodes()[node]["settings"] + ".upgraded").touch()

    def is_upgraded(self, node: str) -> bool:
        try:
            return os.path.samefile(f"/proc/{self.nodes()[node]['pid']}/exe", Path(PROGRAM).resolve().with_name(LAB))
        except OSError:
            return False
