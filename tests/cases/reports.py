"""Writes and posts a node's reports, with its own key, as docs/operators/coordinator.md lays them out."""

import hashlib
import time
from collections.abc import Iterable, Mapping

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from plain_mesh import Mesh
from waiting import DAY_S

# The tags of a page's extensions.
PLACE_IN_SERIES, MAP_VERSION, PAYLOAD, RUNS, EARLIER_RUNS = 1, 2, 4, 8, 15


def varints(*numbers: int) -> bytes:
    written = bytearray()
    for number in numbers:
        while number > 127:
            written.append(number & 127 | 128)
            number >>= 7
        written.append(number)
    return bytes(written)


def sized(content: bytes) -> bytes:
    return varints(len(content)) + content


def listed(items: Iterable[bytes] = ()) -> bytes:
    each = list(items)
    return varints(len(each)) + b"".join(each)


def place_of(mesh: Mesh, name: str) -> int:
    return [row[0] for row in mesh.network.nodes].index(name)


def closed_page(number: int, second: int, extensions: Mapping[int, bytes]) -> bytes:
    """It covers that second, and has no links. Its series is none of a gateway's."""
    day = second // DAY_S
    place = b"series-1" + varints(number, day, 0, 1, second + 1, second, 0, second, 0)
    tagged = sorted({PLACE_IN_SERIES: place, **extensions}.items())
    return varints(day) + number.to_bytes(8, "little") + listed() + b"".join(
        varints(tag) + sized(value) for tag, value in tagged)


class Reporter:
    """Each post gives the coordinator's status."""

    def __init__(self, mesh: Mesh, name: str) -> None:
        self._coordinator, self._place = mesh.coordinator.api, varints(place_of(mesh, name))
        line = [line for line in mesh[name].key.read_text().splitlines() if line.startswith("relaymesh-private")][-1]
        self._key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(line.split(":")[1]))
        self._public = self._key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)

    def post_page(self, page: bytes) -> int:
        return self._post("/v1/ledger", b"relaymesh ledger page", page)

    def post_status(self, status: bytes) -> int:
        return self._post("/v1/status", b"relaymesh status 2", status)

    def _sign(self, purpose: bytes, message: bytes) -> bytes:
        return self._key.sign(sized(b"relaymesh 1") + sized(purpose) + message)

    def _post(self, path: str, purpose: bytes, body: bytes) -> int:
        now = varints(int(time.time()))
        proof = now + self._public + self._sign(b"relaymesh key proof", now)
        signature = self._sign(purpose, self._place + hashlib.sha256(body).digest())
        report = b"\1" + self._place + self._public + signature + body
        return self._coordinator.request("POST", path, report, {"Relaymesh-Keys": proof.hex()}).status
