"""Makes a dead gateway's disk what a power cut and a flipped bit could have left, by the lists of unsynced.cc."""

import os
import random
import shutil
import struct
from pathlib import Path
from typing import NamedTuple

SECTOR = 512
PAGE = 4096
HEAD = struct.Struct("<4Q")


class Write(NamedTuple):
    offset: int
    length: int
    size_before: int
    old: bytes


def unsynced_in(listed: bytes) -> list[Write]:
    writes: dict[int, Write] = {}
    at = synced = 0
    while at + HEAD.size <= len(listed):
        offset, length, size, old_bytes = HEAD.unpack_from(listed, at)
        old = listed[at + HEAD.size:at + HEAD.size + old_bytes]
        if not length:
            synced = max(synced, offset)
        elif len(old) == old_bytes:
            writes[at] = Write(offset, length, size, old)
        at += HEAD.size + old_bytes
    return [write for place, write in writes.items() if place >= synced]


def take_back(path: Path, writes: list[Write], kept: float, chance: random.Random) -> None:
    """Each sector goes back to any of its states since the sync, and so does the size."""
    stays: set[int] = set()
    with open(path, "r+b") as file:
        size = path.stat().st_size
        for write in reversed(writes):
            old, end = write.old.ljust(write.length, b"\0"), write.offset + write.length
            for sector in range(write.offset // SECTOR * SECTOR, end, SECTOR):
                begin = max(sector, write.offset)
                if sector in stays or chance.random() < kept:
                    stays.add(sector)
                else:
                    os.pwrite(file.fileno(), old[begin - write.offset:sector + SECTOR - write.offset], begin)
        file.truncate(size if chance.random() < kept else min(size, chance.choice(writes).size_before))


def flip_in_the_log(log: Path, chance: random.Random) -> None:
    """In one copy of one of the newest entries."""
    data = log.read_bytes()
    heads = [(*struct.unpack_from("<QQI", data, page), page) for page in range(0, len(data) - PAGE + 1, PAGE)]
    entries = sorted((number, size, page) for number, oldest, size, page in heads if 0 < oldest <= number < 1 << 32)
    if entries:
        _, size, page = chance.choice(entries[-chance.choice((2, 20)):])
        at = min(page + chance.randrange(36 + size), len(data) - 1)
        with open(log, "r+b") as file:
            os.pwrite(file.fileno(), bytes([data[at] ^ 1]), at)


def cut_power(data_dir: Path, chance: random.Random) -> None:
    lists = data_dir.with_name(data_dir.name + ".unsynced")
    if not lists.exists():
        return
    kept = chance.choice((0, 0, 0.5, 0.9))
    files = {path.stat().st_ino: path for store in ("store", "group") for path in data_dir.glob(f"{store}/*")}
    for inode, path in files.items():
        listed = lists / str(inode)
        if listed.exists() and (writes := unsynced_in(listed.read_bytes())):
            take_back(path, writes, kept, chance)
    for log in data_dir.glob("*/redo"):
        flip_in_the_log(log, chance)
    shutil.rmtree(lists)
