#!/usr/bin/env python3
"""Times the interfaces that move files: the hot folders, and the commands from `send` to `store check`.

    bench/gateway/files.py PROGRAM [--files N] [--bytes N] [--rate N] [--dir FOLDER] [--only NAME]
"""

import argparse
import hashlib
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

NETWORK = Path(__file__).resolve().parents[2] / "packaging" / "examples" / "network"
Environments = dict[str, dict[str, str]]


def count(folder: Path) -> int:
    return len(os.listdir(folder)) if folder.exists() else 0


def until(condition: Callable[[], bool]) -> None:
    while not condition():
        time.sleep(0.05)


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
        (work / f"drafts-{bank}").mkdir()
        for number in range(given.files):
            body = os.urandom(given.bytes)
            (work / f"drafts-{bank}" / str(number)).write_bytes(body)
            (work / f"drafts-{bank}" / f"{number}.sha256").write_text(hashlib.sha256(body).hexdigest())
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


def time_commands(given: argparse.Namespace, work: Path, banks: Environments, _: ExitStack) -> None:
    files = [work / f"sent-{number}" for number in range(given.files)]
    for file in files:
        file.write_bytes(os.urandom(given.bytes))

    def run(title: str, bank: str, count: int, *words: object) -> bytes:
        began = time.monotonic()
        done = subprocess.run([given.program, *map(str, words)], env=banks[bank], check=True, stdout=subprocess.PIPE)
        seconds = time.monotonic() - began
        rates = f", {count / seconds:.0f} files/s, {count * given.bytes / seconds / 1e6:.0f} MB/s" if count else ""
        print(f"{title}: {seconds:.3f} s{rates}")
        return done.stdout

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
    parser.add_argument("--dir", help="on the file system to be measured")
    parser.add_argument("--only", choices=["folders", "commands"])
    given = parser.parse_args()
    for name, measure in (("folders", time_folders), ("commands", time_commands)):
        if given.only not in (None, name):
            continue
        with ExitStack() as stack:
            work = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=given.dir)))
            lab = ["--dir", str(work / "lab")]
            subprocess.run([given.program, "lab", "up", NETWORK, *lab], check=True, capture_output=True)
            stack.callback(lambda: subprocess.run([given.program, "lab", "down", *lab], capture_output=True))
            nodes = json.loads((work / "lab" / "lab.json").read_text())["nodes"]
            banks = {bank: {"RELAYMESH_GATEWAY": node["api"], "RELAYMESH_TOKEN": node["token"]}
                     for bank, node in nodes.items()}
            measure(given, work, banks, stack)


if __name__ == "__main__":
    main()
