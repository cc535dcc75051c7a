# Receipts and recovery

## Short proofs

The receiver signs once for each group ([signed-chain.md](signed-chain.md) has what is signed), and the transport may skip statuses. With a plain hash chain, a batch's proof
is every later entry up to the next signed head that the sender saw. That is a few hashes when all is well. After an
outage, one head can cover tens of thousands of small batches, and their receipts together grow with its square.

| Option | Why not |
|---|---|
| Sign every 16th batch | A skipped status loses those signatures, and each costs 64 bytes on every link |
| Ask for more signatures after a long gap | One more round trip for those receipts, and one more state to recover |
| A Merkle tree over the whole session | About 17 hashes in every receipt, even when its own batch is the head |

Instead every 8th link also takes in the link 8 back, every 64th the one 64 back, and so on. It is still one chain and
one signature. A batch that is itself the head has a proof of one step as a rule, and none had more than 70 among those
that the test samples under a head 32,767 batches on. The price is a checkpoint of eight hashes instead of one.

## What a batch costs on the wire

The receiver computes the SHA-256 and the chain, and the status leaves the chain out, since the signature fails if the
two sides differ. Names are sent as their difference from the previous one. In the test, 2,500 batches named like
`payments-2027-01-05-N` cost 11 bytes each or less, against over 80 with the name, hash and link spelt out.

Four of those bytes are the start of the link. Comparing heads alone would expose a sender's fault only after the
receiver had stored the batch and released it.

## Recovery keeps no state

Every channel starts with the same question, and a fork is whatever comparing the two chains then shows. Nothing about
a fork is stored, and nothing changes until it is resolved, so a crash in the middle needs no care. Taking over the
receiver's chain is one group in the journal.

- A batch in doubt stops its whole session. Letting later ones pass would break their order if it is then sent again.
- Whether a pending batch is "older than the receiver's oldest name" needs no clock: it is, if the chains do not overlap.
- What was collected travels in the stream, which starts only once the chains agree. In the opening question it would
  have marked another history's batches as collected.
- The receiver catches up to the sender's last number, not its last receipt. A reader may have seen a batch whose
  receipt never arrived.
- Bytes that are fetched back are attached only once they are synced. Otherwise a refill could read them from the disk
  before they were written, and take the disk for damaged.
- Retention runs on the gateway's own running time. With the wall clock, one step forward would forget every name, and
  each retry would become a second payment.

One test kills, rolls back, wipes and cuts the power of either gateway at random. It passed 2,500 seeds once, and runs
60. It has no full spool or inbox, and the simulator found two deadlocks there. Batches that waited for their `After`
held the room that their predecessor needed. And a rolled-back inbox filled up short of where its reader was, which
could then collect nothing.
