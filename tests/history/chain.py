"""A session's hash chain and the proof in a receipt, as docs/storage.md defines them."""

import hashlib
from collections.abc import Iterable

from record import Label, Session

SKIPS = [8**power for power in range(1, 8)]


def _varint(number: int) -> bytes:
    return bytes([number]) if number < 0x80 else bytes([number & 0x7F | 0x80]) + _varint(number >> 7)


def _text(text: str) -> bytes:
    return _varint(len(text.encode())) + text.encode()


def _hash(kind: int, *parts: bytes) -> bytes:
    return hashlib.sha256(bytes([kind]) + b"".join(parts)).digest()


def _digest(seq: int, label: Label) -> bytes:
    return _hash(1, _varint(seq), _text(label.id), _varint(label.size), bytes.fromhex(label.sha256))


def links(session: Session, labels: Iterable[Label]) -> list[str]:
    """Indexed by sequence number."""
    chain = [_hash(0, _text(session.sender), _text(session.receiver))]
    for seq, label in enumerate(labels, 1):
        link = _hash(2, chain[-1], _digest(seq, label))
        for skip in SKIPS:
            if seq % skip == 0:
                link = _hash(2, chain[seq - skip], link)
        chain.append(link)
    return [link.hex() for link in chain]


def proven_head(seq: int, label: Label, proof: Iterable[dict[str, str]]) -> str:
    link = _digest(seq, label)
    for step in proof:
        link = _hash(2, bytes.fromhex(step.get("left", "")), link, bytes.fromhex(step.get("right", "")))
    return link.hex()
