# Room on a small disk

## The problem

Three stalls had one cause: room was checked, but not promised. Two batches of 250 MB were both admitted to a 500 MB disk, and
both stopped half way. Two such banks each spooled 200 MB for the other, and neither inbox could then take it. And copies that were only
retained refused new batches for a day. With small disks and limits, 117 of 200 seeds of the simulator failed.

## Options for two banks that wait for each other

| Option | Why not |
|---|---|
| Drop a spooled batch's bytes once it has a receipt | It does not help, since neither gets one. It would also leave one copy |
| Reserve room at the receiver before the `202` | A batch could not be spooled while the peer is away |
| **A spool takes at most half of a disk that also receives** | Chosen. A 500 MB disk refuses batches over 186 MB |

If each of two spools holds at most half of its disk, the batch that is stuck at one bank is larger than the other's, and
the other way round, which cannot be. The same holds round any ring of banks.

A batch that is larger than the receiver's disk would still be stuck, so the receiver tells its senders what it can take. That costs
nothing on a disk of over 85 GB, where the field is left out.

## News that is on its way

A collection reaches the sender in a status that may wait some seconds, so a full spool refused a batch just after the peer had made
room. Sending every such status at once would cost each collection a message on z+1 routes. Instead a gateway that is about to refuse asks first.

## Shortages

Any failed call used to latch the store, since after a failed sync nothing is known. But a write that finds no space, or an open that
finds no descriptor, leaves nothing in doubt. Those jobs now run again until they succeed. Commits wait behind them, and
collections too. A restart lets the bank collect: the journal is then made durable where it lies, in space that was set aside.

| To collect with no restart | Against it |
|---|---|
| Write the collection's record ahead of the commit that waits | It and the freeing of its space would need a second path through the journal, the garbage and the group's copies |
| Allocate each segment before it is written | 64 MiB for each lane of each store, and a member has 24 stores |
| **Hold 60 MiB in a file with no name, and give it up when a write finds no space** | Chosen. A program that never stops writing could take it first, but would also take what a collection frees |

## One peer's huge batch

An empty inbox takes a batch of any size, and that counted against every other session. So a bad bank could announce a batch over the inbox's limit and never
send it, and each other session then got one batch for each collection. The simulator's seed 2720522 stalled on that.

## Power cuts that drop direct writes

Both gateways ran on ext4, on a loop device whose cache dropped a random part of all unflushed writes at each cut, direct ones too.
Clients sent, read and collected in both directions, and their record was checked. In two runs of two minutes, with 61 cuts,
nothing that was confirmed was lost. With a device that ignored most flushes, the same run failed. The simulated disk drops such
writes too: `SimulatedDisk.DropsDirectWritesThatWereNotSynced`.
