"""docs/banks/compression.md: ISO 20022 is about four times cheaper to carry."""

import random

from known_bug import known_bug
from plain_mesh import CaseTest

ENTRY = ('<:Ntry><:Amt Ccy="EUR">{}.00</:Amt><:CdtDbtInd>CRDT</:CdtDbtInd><:Sts><:Cd>BOOK</:Cd></:Sts>'
         "<:BookgDt><:Dt>2027-01-06</:Dt></:BookgDt><:NtryDtls><:TxDtls><:Refs><:EndToEndId>{}</:EndToEndId></:Refs>"
         "</:TxDtls></:NtryDtls></:Ntry>")


def statement(prefix: str) -> bytes:
    draw = random.Random(1)
    entries = "".join(ENTRY.format(draw.randrange(10**5), draw.randrange(10**12)) for _ in range(10_000))
    document = f'<?xml version="1.0" encoding="UTF-8"?><:Document><:Stmt>{entries}</:Stmt></:Document>'
    return document.replace("<:", f"<{prefix}:").replace("</:", f"</{prefix}:").encode()


class MarkupTest(CaseTest):
    @known_bug("the prefix costs too much")
    def test_a_statement_with_an_unlisted_prefix_shrinks_nearly_as_far(self) -> None:
        a = self.mesh().start()["a"]

        def streamed_bytes(prefix: str) -> float:
            before, body = a.metric("outbox_compression_saved_bytes_total"), statement(prefix)
            a.channel("b").deliver(prefix, body)
            return len(body) + before - a.metric("outbox_compression_saved_bytes_total")

        listed, unlisted = streamed_bytes("ns2"), streamed_bytes("NS3")
        self.assertLess(unlisted, len(statement("NS3")) / 2, "it has hardly shrunk")
        self.assertLess(unlisted, 1.5 * listed, "the prefix costs too much")
