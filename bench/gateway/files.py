#!/usr/bin/env python3
"""Times the interfaces that move files: the hot folders, the commands and curl, and their floors.

    bench/gateway/files.py PROGRAM [--files N] [--bytes N] [--rate N] [--mbps N] [--dir FOLDER] [--only NAME]
"""

import argparse
import hashlib
import json
import os
import re
import shutil
import ssl
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

NETWORK = Path(__file__).resolve().parents[2] / "packaging" / "examples" / "network"
BLOCK_BYTES = 1 << 20
Environments = dict[str, dict[str, str]]


def count(folder: Path) -> int:
    return len(os.listdir(folder)) if folder.exists() else 0


def until(condition: Callable[[], bool]) -> None:
    while not condition():
        time.sleep(0.05)


def make_files(given: argparse.Namespace, folder: Path) -> dict[Path, str]:
    """With their hashes."""
    folder.mkdir()
    files = {}
    for number in range(given.files):
        sha256 = hashlib.sha256()
        with open(folder / str(number), "wb") as file:
            for left in range(given.bytes, 0, -BLOCK_BYTES):
                block = ssl.RAND_bytes(min(left, BLOCK_BYTES))
                file.write(block)
                sha256.update(block)
        files[folder / str(number)] = sha256.hexdigest()
    return files


@contextmanager
def timed(title: str, files: int, size: int) -> Iterator[None]:
    began = time.monotonic()
    yield
    seconds = time.monotonic() - began
    rates = f", {files / seconds:.0f} files/s, {files * size / seconds / 1e6:.0f} MB/s" if files else ""
    print(f"{title}: {seconds:.3f} s{rates}")


def time_folders(given: argparse.Namespace, work: Path, banks: Environments, stack: ExitStack) -> None:
    """Both banks drop files at once, each for the other."""
    pairs = (("bank-a", "bank-b"), ("bank-b", "bank-a"))
    for bank, peer in pairs:
        server = stack.enter_context(subprocess.Popen([given.program, "folders", work / bank], env=banks[bank],
                                                      stderr=subprocess.DEVNULL))
        stack.callback(server.kill)
        until((work / bank / "outbox" / peer).exists)
    # Written beforehand, or this program would be the slowest part.
    for bank, peer in pairs:
        for file, sha256 in make_files(given, work / f"drafts-{bank}").items():
            file.with_suffix(".sha256").write_text(sha256)
    began = time.monotonic()
    for number in range(given.files):
        if (early := began + number / given.rate - time.monotonic()) > 0:
            time.sleep(early)
        for bank, peer in pairs:
            for suffix in ("", ".sha256"):
                os.rename(f"{work}/drafts-{bank}/{number}{suffix}", f"{work}/{bank}/outbox/{peer}/{number:09}{suffix}")
    dropped = time.monotonic() - began
    ends = []
    for stage in ("inbox", "sent"):
        until(lambda: all(count(work / bank / stage / peer) == given.files for bank, peer in pairs))
        ends.append(time.monotonic() - began)
    print(f"folders: dropped in {dropped:.2f} s, all arrived at {ends[0]:.2f} s and had receipts at {ends[1]:.2f} s: "
          f"{given.files / ends[1]:.0f} files/s each way")


def time_http(given: argparse.Namespace, work: Path, banks: Environments, _: ExitStack) -> None:
    """One request after another, with as many batches as fit. What is read is saved, but not checked or synced."""
    def curl(title: str, bank: str, requests: list[str]) -> None:
        start = "fail\nnoproxy *\noauth2-bearer {RELAYMESH_TOKEN}\nurl {RELAYMESH_GATEWAY}".format(**banks[bank])
        config = "next\n".join(f"{start}{rest}\noutput {bank}-{place}\n" for place, rest in enumerate(requests))
        with timed(title, given.files, given.bytes):
            subprocess.run(["curl", "-sS", "--fail-early", "-K", "-"], input=config.encode(), cwd=work, check=True)

    files = list(make_files(given, work / "files"))
    step = max(1, min(1000, 4_100_000 // (given.bytes + 300)))

    def submission(first: int) -> str:
        wait = f"?wait={0 if first + step < given.files else 600}"
        if step == 1:
            return f"/v1/outbox/bank-b/{first}{wait}\nupload-file {files[first]}"
        return f"/v1/outbox/bank-b{wait}" + "".join(f"\nform batch=@{file}" for file in files[first:first + step])

    firsts = range(0, given.files, step)
    curl("http submit", "bank-a", [submission(first) for first in firsts])
    curl("http read", "bank-b", [f"/v1/inbox/bank-a/{first + 1}/onward?limit={step}" for first in firsts])


def time_floors(given: argparse.Namespace, work: Path, *_: object) -> None:
    files = make_files(given, work / "files")
    with timed("floor, hashing", given.files, given.bytes):
        subprocess.run(["openssl", "dgst", "-sha256", *files], check=True, stdout=subprocess.DEVNULL)
    with timed("floor, copying and syncing", given.files, given.bytes):
        subprocess.run("cp -r files copies && sync --file-system copies", shell=True, cwd=work, check=True)


def time_commands(given: argparse.Namespace, work: Path, banks: Environments, _: ExitStack) -> None:
    files = list(make_files(given, work / "files"))

    def run(title: str, bank: str, count: int, *words: object) -> bytes:
        with timed(title, count, given.bytes):
            return subprocess.check_output([given.program, *map(str, words)], env=banks[bank])

    lab = work / "lab"
    trust = ("--operator-key", lab / "operator.pub")
    nodes = json.loads((lab / "lab.json").read_text())["nodes"]
    receipts = run("send", "bank-a", given.files, "send", "bank-b", "--json", *files)
    run("receive", "bank-b", given.files, "receive", "bank-a", work / "incoming")
    (work / "receipt").write_bytes(receipts.splitlines()[0])
    run("receipt verify", "bank-a", 1, "receipt", "verify", work / "receipt", "--batch", files[0], "--map", lab / "map",
        *trust)
    run("bill", "bank-a", 0, "bill", "--coordinator", nodes["coordinator"]["api"], "--accept-incomplete", *trust)
    subprocess.run([given.program, "lab", "down", "--dir", lab], check=True, capture_output=True)
    run("store check", "bank-b", given.files, "store", "check", nodes["bank-b"]["data_dir"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=lambda text: Path(text).resolve())
    parser.add_argument("--files", type=int, default=20_000)
    parser.add_argument("--bytes", type=int, default=3000)
    parser.add_argument("--rate", type=float, default=float("inf"), help="files dropped each second, at each bank")
    parser.add_argument("--mbps", type=int, default=100, help="of each session. The links have ten times that")
    parser.add_argument("--dir", help="on the file system to be measured")
    measures: dict[str, Callable[..., None]] = {"floors": time_floors, "http": time_http, "commands": time_commands,
                                                "folders": time_folders}
    parser.add_argument("--only", choices=measures)
    given = parser.parse_args()
    for name, measure in measures.items():
        if given.only not in (None, name):
            continue
        with ExitStack() as stack:
            work = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=given.dir)))
            lab = ["--dir", str(work / "lab")]
            network = shutil.copytree(NETWORK, work / "network")
            for table in network.glob("*.csv"):
                zero = "" if table.stem == "sessions" else "0"
                table.write_text(re.sub(rf",100{zero}\b", f",{given.mbps}{zero}", table.read_text()))
            subprocess.run([given.program, "lab", "up", network, *lab], check=True, capture_output=True)
            stack.callback(lambda: subprocess.run([given.program, "lab", "down", *lab], capture_output=True))
            nodes = json.loads((work / "lab" / "lab.json").read_text())["nodes"]
            banks = {bank: {"RELAYMESH_GATEWAY": node["api"], "RELAYMESH_TOKEN": node["token"]}
                     for bank, node in nodes.items()}
            measure(given, work, banks, stack)


if __name__ == "__main__":
    main()
