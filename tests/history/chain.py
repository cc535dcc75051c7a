"""A session's hash chain and the proof and signatures in a receipt, as docs/contributors/storage.md defines them."""

import hashlib
from collections.abc import Iterable, Mapping
from datetime import UTC, datetime, timedelta
from functools import cache
from typing import Any

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from record import Label, Session

SKIPS = [8**power for power in range(1, 8)]
# The field of a receipt that holds the signature of each statement.
SIGNATURES = {"sent": "sent_signature", "stored": "signature"}


def _varint(number: int) -> bytes:
    return bytes([number]) if number < 0x80 else bytes([number & 0x7F | 0x80]) + _varint(number >> 7)


def _text(text: str) -> bytes:
    return _varint(len(text.encode())) + text.encode()


def _channel(name: str) -> bytes:
    return _text(name) if name else b""


def _hash(kind: int, *parts: bytes) -> bytes:
    return hashlib.sha256(bytes([kind]) + b"".join(parts)).digest()


def _digest(seq: int, label: Label) -> bytes:
    fields = _varint(seq) + _text(label.id) + _varint(label.size) + bytes.fromhex(label.sha256)
    return _hash(1, fields) if label.name is None else _hash(3, fields, _text(label.name))


def _time(text: str) -> bytes:
    return _varint((datetime.fromisoformat(text) - datetime.fromtimestamp(0, UTC)) // timedelta(milliseconds=1))


def details_digest(accepted_at: str, more: str = "") -> bytes:
    return _hash(4, _time(accepted_at), bytes.fromhex(more))


def _extension(tag: int, value: bytes) -> bytes:
    return _varint(tag) + _varint(len(value)) + value


def more_details(entry: Mapping[str, Any], can_stop: bool = False, after: str | None = None) -> str:
    """The signed form of an answer's `properties` and `expires_at`."""
    more = b""
    if properties := entry.get("properties"):
        pairs = b"".join(_text(name) + _text(properties[name]) for name in sorted(properties))
        more += _extension(1, _varint(len(properties)) + pairs)
    if can_stop:
        expiry = _time(entry["expires_at"]) if entry.get("expires_at") else _varint(0)
        more += _extension(3, expiry + (_text(after) if after else b""))
    return more.hex()


def stopped_in(receipt: Mapping[str, Any]) -> dict[int, str]:
    return {seq: each["outcome"] for each in receipt.get("exceptions", {}).get("ranges", [])
            for seq in range(each["first"], each["first"] + each["count"])}


def _stops(receipt: Mapping[str, Any]) -> bytes:
    stops = _varint(receipt["exceptions"]["last"]) + bytes.fromhex(receipt["exceptions"]["hash"])
    for seq, outcome in stopped_in(receipt).items():
        stops = _varint(seq) + _hash(5, stops, _varint(seq), _varint({"void": 1, "in_doubt": 2}[outcome]))
    return stops


def links(session: Session, labels: Iterable[Label], accepted: Mapping[int, str | None] | None = None,
          more: Mapping[int, str] | None = None) -> list[str]:
    """Indexed by sequence number, as the times of acceptance and the other details are."""
    chain = [_hash(0, _text(session.sender), _text(session.receiver), _channel(session.channel))]
    for seq, label in enumerate(labels, 1):
        link = _digest(seq, label)
        if accepted_at := (accepted or {}).get(seq):
            link = _hash(2, details_digest(accepted_at, (more or {}).get(seq, "")), link)
        link = _hash(2, chain[-1], link)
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


def other_links(chain: Mapping[int, str], seq: int) -> str:
    return hashlib.sha256(bytes.fromhex("".join(chain[seq - seq % skip] for skip in SKIPS))).hexdigest()


def statement(receipt: Mapping[str, Any], verb: str, head: str) -> bytes:
    """The bytes that a bank signs to say that it has `sent` or `stored` all through the head."""
    has_stops = verb == "stored" and "exceptions" in receipt
    return b"".join([
        *map(_text, ("relaymesh 1", f"relaymesh {verb} {3 if has_stops else 2}", receipt["from"], receipt["to"])),
        _varint(receipt["head_seq"]), bytes.fromhex(head + receipt["other_links"] + receipt[f"{verb}_epoch"]),
        _time(receipt[f"{verb}_at"]), _channel(receipt.get("channel", "")), _stops(receipt) if has_stops else b""])


@cache
def is_signed(message: bytes, signature: str, public_key: str) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(bytes.fromhex(public_key)).verify(bytes.fromhex(signature), message)
    except InvalidSignature:
        return False
    return True
