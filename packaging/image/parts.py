"""Writes the SPDX 2.3 list of a program's parts: python3 parts.py PROGRAM OUTPUT."""

import hashlib
import json
import os
import re
import subprocess
import sys
import time
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from platform import freedesktop_os_release
from typing import Any
from urllib.parse import quote

BUILT_IN = (Path(__file__).parents[1] / "built-in-libraries.txt").read_text().split()


def output_of(*command: str | Path, check: bool = True) -> str:
    return subprocess.run(command, check=check, capture_output=True, text=True).stdout


@dataclass(frozen=True, order=True)
class Package:
    name: str
    version: str
    architecture: str
    source: str

    def as_spdx(self) -> dict[str, Any]:
        system = freedesktop_os_release()
        url = (f"pkg:deb/{system['ID']}/{quote(self.name)}@{quote(self.version)}?arch={self.architecture}"
               f"&distro={system['ID']}-{system.get('VERSION_ID', 'sid')}&upstream={quote(self.source)}")
        return {"SPDXID": "SPDXRef-" + re.sub(r"[^A-Za-z0-9.]", "-", self.name), "name": self.name,
                "versionInfo": self.version, "supplier": f"Organization: {system['NAME']}",
                "downloadLocation": "NOASSERTION", "filesAnalyzed": False, "licenseDeclared": "NOASSERTION",
                "licenseComments": f"See /usr/share/doc/{self.name}/copyright in that package.",
                "externalRefs": [{"referenceCategory": "PACKAGE-MANAGER", "referenceType": "purl",
                                  "referenceLocator": url}]}


def installed(names: list[str]) -> list[Package]:
    """Leaves out any that this machine lacks, such as one for another processor."""
    fields = "${db:Status-Status} ${Package} ${Version} ${Architecture} ${source:Package}\n"
    rows = map(str.split, output_of("dpkg-query", "--show", "--showformat", fields, *names, check=False).splitlines())
    return sorted({Package(*row[1:]) for row in rows if row[0] == "installed"})


@cache
def shared_libraries(program: Path) -> list[Path]:
    """With the loader, and with those that they load in turn."""
    return [Path(path) for path in re.findall(r"(/\S+) \(0x", output_of("ldd", program))]


@cache
def loaded_packages(program: Path) -> list[Package]:
    files = [str(library.resolve()).removeprefix("/usr") for library in shared_libraries(program)]
    # dpkg knows a file by only one of the two names that it has since /lib became a link.
    found = output_of("dpkg-query", "--search", *files, *(f"/usr{file}" for file in files), check=False)
    owners = {path.removeprefix("/usr"): name for name, path in re.findall(r"(?m)^(\S+): (/.*)$", found)}
    if strays := set(files) - set(owners):
        sys.exit(f"No package has {', '.join(strays)}, so the list of parts would be incomplete.")
    return installed(list(owners.values()))


def version_of(program: Path) -> str:
    return output_of(program, "--version").split()[-1]


def built_at(program: Path) -> int:
    return int(os.environ.get("SOURCE_DATE_EPOCH", program.stat().st_mtime))


def as_utc(seconds: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


def spdx_of(program: Path) -> bytes:
    version, own_id = version_of(program), "SPDXRef-relaymesh"
    packages = [{"SPDXID": own_id, "name": "relaymesh", "versionInfo": version, "filesAnalyzed": False,
                 "supplier": "Organization: The relaymesh project", "downloadLocation": "NOASSERTION",
                 "licenseDeclared": "Apache-2.0", "primaryPackagePurpose": "APPLICATION"}]
    relations = [{"spdxElementId": "SPDXRef-DOCUMENT", "relationshipType": "DESCRIBES", "relatedSpdxElement": own_id}]
    for kind, parts in (("STATIC_LINK", installed(BUILT_IN)), ("DYNAMIC_LINK", loaded_packages(program)),
                        ("DEPENDS_ON", installed(["ca-certificates"]))):
        for part in map(Package.as_spdx, parts):
            packages.append(part)
            relations.append({"spdxElementId": own_id, "relationshipType": kind, "relatedSpdxElement": part["SPDXID"]})
    digest = hashlib.sha256(program.read_bytes() + json.dumps(packages).encode()).hexdigest()
    return json.dumps({
        "spdxVersion": "SPDX-2.3", "dataLicense": "CC0-1.0", "SPDXID": "SPDXRef-DOCUMENT",
        "name": f"relaymesh-{version}", "documentNamespace": f"https://relaymesh.example/spdx/{version}-{digest}",
        "creationInfo": {"created": as_utc(built_at(program)), "creators": [f"Tool: relaymesh-{version}"]},
        "packages": packages, "relationships": relations}, indent=1).encode() + b"\n"


if __name__ == "__main__":
    Path(sys.argv[2]).write_bytes(spdx_of(Path(sys.argv[1]).absolute()))
