# The formats for compression, properties, expiry, runs and early forwarding

A design, partly built, and the third part of [workers and the log](workers-and-the-log.md). It gives out every number that those features need, so that they can land in any order, and none changes a format twice.
Runs and early forwarding have not run. The notation is that of [storage.md](../docs/contributors/storage.md).

| Feature | Store | Between gateways | Map | Relays |
|---|---|---|---|---|
| [The log](../docs/contributors/redo-log.md#format) | The file `redo`, and its fence | One extension | | |
| [Workers](a-store-for-each-worker.md) | Record 34, lone only | | | |
| Properties | | Details, and longer records | | |
| Expiry and withdrawal | Records 35 and 36 | Outcomes | One extension | |
| Compression of markup | | A coding of chunks | | |
| Runs of batches | | | | |
| Early forwarding | | Two records | | |

Nothing that a relay reads changes. The time of acceptance and tombstones stay as they landed.

## Abilities

What ends up in stores is negotiated by the [label format](time-of-acceptance.md), which is now 3. What lasts for one stream has a bit in a varint of *abilities*.

| Bit | The receiver | Stated if |
|---|---|---|
| 0 | Reads label format 3 | The owner does |
| 2 | Unpacks markup | The owner has it, and its bank does not refuse it |
| 3 | Stages chunks | The owner has it |
| 4 | Refuses chunks in full zstd | Its bank says so |

They are extension 8 of the receiver's status, sent wherever the label format is. A sender uses nothing that the present stream's receiver has not stated, and a new owner means a new stream.

## Properties and outcomes

These are [built](outcomes.md), and [storage.md](../docs/contributors/storage.md#details) has their formats. They took details 1 and 3, records 35 and 36, a vault run's extension 3, the status's extension 9, a batch record's extension 5, and questions 8 and 9.

## The stream

| Kind | Record | Needs |
|---|---|---|
| 0, Batch | Extension 4: varint upload whose staged chunks are its first ones, as many as extension 2 says. | Bit 3 |
| 1, Sent | Extension 1, empty: a client [awaits this run](awaited-batches.md) | Nothing. Old receivers skip it |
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

Both are [built](instant-channels.md). Old nodes skip them, and abilities decide what a pair of banks may use. So the map's wire version stays. Each bank's choice of compression is in its own settings.
