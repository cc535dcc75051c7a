# The formats for compression, properties, expiry, runs and early forwarding

A design, not yet built, and the third part of [workers and the log](workers-and-the-log.md). It gives out every number that those features need, so that they can land in any order, and none changes a format twice.
Only the [rules for outcomes](redo-log.md#the-receipt-waits-for-the-third-sync) are modelled, and nothing here has run. The notation is that of [storage.md](../docs/storage.md).

| Feature | Store | Between gateways | Map | Relays |
|---|---|---|---|---|
| [The log](../docs/redo-log.md#format) | The file `redo`, and its fence | One extension | | |
| [Workers](a-store-for-each-worker.md) | Record 34, lone only | | | |
| Properties | | Details, and longer records | | |
| Expiry and withdrawal | Records 35 and 36 | Outcomes | One extension | |
| Compression of markup | | A coding of chunks | | |
| Runs of batches | | | | |
| Early forwarding | | Two records | | |

Nothing that a relay reads changes. The time of acceptance and tombstones stay as they landed.

## Abilities

The [label format](time-of-acceptance.md) is one rising number, which would fix the order in which features land, and forbid dropping one. It stays at 1. Each feature has a bit instead, in a varint of *abilities*.

| Bit | The receiver | Stated if |
|---|---|---|
| 0 | Takes properties, and stream records of up to 8 KiB | Every member has it |
| 1 | Decides outcomes | Every member has it |
| 2 | Unpacks markup | The owner has it, and its bank does not refuse it |
| 3 | Stages chunks | The owner has it |
| 4 | Refuses chunks in full zstd | Its bank says so |

They are extension 8 of the receiver's status, sent wherever the label format is. A sender uses nothing that the present stream's receiver has not stated, and a new owner means a new stream.
Bits 0 and 1 end up in stores, so they go the way of the label format: extension 22 of a heartbeat has a member's own, and extension 8 of the file `group` those that its stores have used.
A sender accepts properties or an expiry only once both banks have stated the bit, and keeps that fact as extension 5 of record 26, so that it still accepts while the peer is down. Before then it refuses them, and never drops them in silence.

## Details

| Tag | Holds |
|---|---|
| 1 | Properties: varint count, and for each a text name and a text value. Names are in lower case and rising order. Names and values take at most 4,096 bytes |
| 3 | The batch can be stopped: varint milliseconds since 1970 at which it expires, or 0 for never |

Both are odd, so today's verifier passes them. Today's store already keeps 6 KiB of details. Tag 3 is set on every batch that a marked channel accepts, so a later map changes nothing for it.
A stream record is now at most 1,024 bytes (`kMaxRecordBytes`), which is why bit 0 raises that. Details count against an inbox's bytes, and the newest names are archived by their bytes as well as their count.

## Outcomes

A batch is *stored*, *void* (1) or *in doubt* (2). The last two keep their number and their name, and their bytes are never released. The sender has signed the chain before the receiver decides, so the outcome cannot be in it.

| Option | |
|---|---|
| A signed refusal beside `stored` | `stored` for a later head would still prove the void batch. A receipt must show that there is no refusal |
| A digest of its own kind, as [first thought](time-of-acceptance.md#room) | It stops old verifiers, and leaves new ones with the same problem |
| Each head lists the outcomes since the one before | Heads are dropped and signed again, and a later one stands in |
| **A running hash of the exceptions, under a new purpose** | Chosen. A channel with no exception signs what it does today |

```text
exceptions[0] = 32 zeros
exceptions[c] = H(0x05, exceptions[c-1], varint seq, varint outcome)      for its c-th batch that is not stored
ranges        = varint count, and for each: varint first seq less the last of the range before, if any, varint batches, varint outcome
prefix        = varint c, exceptions[c]
```

A head with an exception at or before it is signed for the purpose `relaymesh stored 3`, over today's message and then its prefix. Every old verifier refuses that, so none takes a void batch for stored.

A receipt under such a head has `"version": 4`, and `exceptions`: a prefix, and the ranges from there to the head. The ranges must begin at or before the batch, unless the prefix's count is 0, and must not hold it.
The same document with the batch in a range proves that it is void or in doubt. It has `"outcome"`, and `receipt verify` exits with 1.

| Where | Holds |
|---|---|
| Record 35, of either book | A prefix, and the ranges after it. It replaces whatever the book had after that prefix. A snapshot has one that reaches back to the last exception before its oldest name, so slices do not change, and older releases refuse the store |
| Record 36, of a spool | varint seq that the bank has withdrawn |
| A vault's run, extension 3 | A prefix, and the ranges through the run's last head |
| The status, extension 9 | A prefix, and the last ranges through its head, 8 at most |
| Question 8 | varint c. The answer is the prefix at or before it, and up to 2,048 ranges |
| The answer about names, extension 4, and `Skip to`, extension 2 | The same, for those names or up to that checkpoint |

The receiver stops a batch if it has expired as its run is committed, or if the sender asks. To withdraw a batch that it has begun to write, the sender opens the channel's lane again. One that is stored by then stays stored.
A batch through the position's `receipted` is never judged again (V2). After a receiver's lost disk, a dishonest sender could get "void" signed for a batch that was read, by a false `offered`. The receiving bank's earlier receipt exposes that.

## The stream

| Kind | Record | Needs |
|---|---|---|
| 0, Batch | Extension 4: varint upload whose staged chunks are its first ones, as many as extension 2 says. | Bit 3 |
| 1, Sent | Extension 1, empty: a client [awaits this run](awaited-batches.md) | Nothing. Old receivers skip it |
| 7, Stopped | label, text name, varint 0 to ask, or in a refill the outcome that it had. No bytes follow | Bit 1 |
| 8, Staged | varint upload, and then its next chunk, which is a whole one | Bit 3 |
| 9, Unstaged | varint upload, whose chunks are dropped | Bit 3 |

### Markup

This is [built](compression.md), with less format than was planned here. A frame's first byte tells its coding, and a flag in it adds its markup to the dictionary, so neither needs an extension or a record.

### Runs

They need no format. Chunks that are put together already lie side by side and take one write, and one `sent` already covers up to 1 MiB. The cost to remove is in memory: an upload, a hash and a proof for each batch.
One extent for a whole run would save about 14 bytes a batch (estimate), and make each read check its neighbours too.

### Early forwarding

Extension 10 of the status is a varint of the bytes that this stream may have staged. It never falls within a stream, so the receiver drops nothing that the sender counts on.
Staged chunks have no record, and go with the stream. Once their batch has begun, they are a part like any other (record 15). An upload that is cut short is held in the same way, so neither outlasts a restart.

## The map

| Session's extension | Holds |
|---|---|
| 5 | varint count, and for each in rising order: text channel, varint flags. 1: its batches can be stopped. 2: it is instant, which needs 1 |
| 6 | real `max_ms` |

Old nodes skip both, and abilities decide what a pair of banks may use. So the map's wire version stays. Each bank's choice of compression is in its own settings.
