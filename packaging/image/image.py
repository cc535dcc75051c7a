"""Writes a program and its libraries as an OCI image in one tar file: python3 image.py PROGRAM OUTPUT."""

import gzip
import hashlib
import io
import json
import sys
import tarfile
import tempfile
from pathlib import Path, PurePosixPath

from parts import BUILT_IN, as_utc, built_at, installed, loaded_packages, output_of
from parts import shared_libraries, spdx_of, version_of

USER = 65532
DATA = "var/lib/relaymesh"
AUTHORITIES = "etc/ssl/certs/ca-certificates.crt"
MEDIA = "application/vnd.oci.image"


def files_of(program: Path) -> dict[str, bytes]:
    with tempfile.TemporaryDirectory() as folder:
        output_of("strip", "-o", f"{folder}/stripped", program)
        files = {"usr/bin/relaymesh": Path(folder, "stripped").read_bytes()}
    loaded = loaded_packages(program) + installed(["ca-certificates"])
    licences = [Path("/usr/share/doc", package.name, "copyright") for package in loaded + installed(BUILT_IN)]
    licences += Path("/usr/share/common-licenses").glob("*")
    for path in shared_libraries(program) + [licence for licence in licences if licence.exists()]:
        files[str(path.relative_to("/"))] = path.read_bytes()
    # Where scanners look in an image that has no dpkg.
    for package in loaded:
        files[f"var/lib/dpkg/status.d/{package.name}"] = (
            f"Package: {package.name}\nStatus: install ok installed\nArchitecture: {package.architecture}\n"
            f"Source: {package.source}\nVersion: {package.version}\n").encode()
    # The package's own, so that none which this machine's administrator has added gets in.
    files[AUTHORITIES] = b"".join(map(Path.read_bytes, sorted(Path("/usr/share/ca-certificates/mozilla").glob("*"))))
    return files | {
        "etc/os-release": Path("/etc/os-release").read_bytes(),
        "etc/nsswitch.conf": b"hosts: files dns\n",
        "etc/passwd": f"relaymesh:x:{USER}:{USER}::/{DATA}:/sbin/nologin\n".encode(),
        "etc/group": f"relaymesh:x:{USER}:\n".encode(),
        "usr/share/doc/relaymesh/copyright": (Path(__file__).parents[1] / "debian/copyright").read_bytes(),
        "usr/share/relaymesh/relaymesh.spdx.json": spdx_of(program)}


def tar_of(files: dict[str, bytes], empty_folders: list[str], time: int) -> bytes:
    """The same files give the same bytes."""
    names = {*files, *empty_folders}
    names |= {str(parent) for name in names for parent in PurePosixPath(name).parents} - {"."}
    with tarfile.open(fileobj=(output := io.BytesIO()), mode="w") as archive:
        for name in sorted(names):
            entry, content = tarfile.TarInfo(name), files.get(name, b"")
            entry.type = tarfile.REGTYPE if name in files else tarfile.DIRTYPE
            entry.mode = 0o755 if entry.isdir() or content.startswith(b"\x7fELF") else 0o644
            entry.uid = entry.gid = USER if name == DATA else 0
            entry.size, entry.mtime = len(content), time
            archive.addfile(entry, io.BytesIO(content))
    return output.getvalue()


def image_of(program: Path) -> bytes:
    time, version = built_at(program), version_of(program)
    files = {"oci-layout": b'{"imageLayoutVersion":"1.0.0"}'}

    def add_blob(kind: str, content: bytes) -> dict[str, object]:
        digest = hashlib.sha256(content).hexdigest()
        files[f"blobs/sha256/{digest}"] = content
        return {"mediaType": f"{MEDIA}.{kind}", "digest": f"sha256:{digest}", "size": len(content)}

    root = tar_of(files_of(program), [DATA, "etc/relaymesh", "dev", "proc", "sys", "tmp"], time)
    layer = add_blob("layer.v1.tar+gzip", gzip.compress(root, compresslevel=3, mtime=0))
    platform = {"architecture": output_of("dpkg", "--print-architecture").strip(), "os": "linux"}
    settings = add_blob("config.v1+json", json.dumps({
        **platform, "created": as_utc(time),
        "config": {"User": f"{USER}:{USER}", "Entrypoint": ["/usr/bin/relaymesh"], "Cmd": ["--help"],
                   "Env": ["PATH=/usr/bin", f"SSL_CERT_FILE=/{AUTHORITIES}"], "WorkingDir": f"/{DATA}",
                   "Volumes": {f"/{DATA}": {}}, "Labels": {"org.opencontainers.image.version": version}},
        "rootfs": {"type": "layers", "diff_ids": [f"sha256:{hashlib.sha256(root).hexdigest()}"]}}).encode())
    manifest = add_blob("manifest.v1+json", json.dumps({
        "schemaVersion": 2, "mediaType": f"{MEDIA}.manifest.v1+json", "config": settings, "layers": [layer]}).encode())
    names = {"org.opencontainers.image.ref.name": version, "io.containerd.image.name": f"localhost/relaymesh:{version}"}
    files["index.json"] = json.dumps({
        "schemaVersion": 2, "mediaType": f"{MEDIA}.index.v1+json",
        "manifests": [manifest | {"platform": platform, "annotations": names}]}).encode()
    return tar_of(files, [], time)


if __name__ == "__main__":
    Path(sys.argv[2]).write_bytes(image_of(Path(sys.argv[1]).absolute()))
