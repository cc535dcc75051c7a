# Both banks sign the chain

## The problem

In 0.2.0 only the receiver signed, and recovery believed the peer. Two short tests against that release showed both faults.
A sender that wrote a name with no bytes got it stored and signed. A receiver that showed an invented chain had the sender
adopt it and serve receipts for it. `tests/custody/forgery_test.cc` has these and their relatives.

## The rules

A bank that has lost its disk knows nothing but its key. So the only history that it can trust is one that it signed
itself, kept by the peer. The sender's `sent` lets it take its chain back. The receiver's `collected` lets it take names
without bytes. Its `stored` is not enough for that, since the sender could then make unread batches vanish. Each signature
covers the whole checkpoint, or the peer could choose the seven links that later heads take in.

## Where the sender's signature goes

| Option | Cost | Fault |
|---|---|---|
| With every batch | 71 bytes on every link, one signature and one check, for each batch | A storm of 3 KB batches pays 2.4% more |
| Once for each group that the sender syncs | Least | An inbox that fills in mid-group shows nothing, so its bank can collect nothing: a deadlock |
| **After each run of up to 1 MiB** | As the first for a lone batch. One in 488 for a backlog of 100-byte ones | The inbox can overshoot its limit by a run |

The receiver names the run's size, a sixteenth of its limit at most, and checks room only at a run's start. It checks only the
newest signature of each 2 ms, which stands for the others, so a sender cannot keep its loop busy with them.

What is not yet signed stays outside the book, in `Tail`. Keeping it in the book behind a mark would have needed a cut at every new
channel and every start, and each reader of the book would have had to respect the mark.

## A chain that the sender never signed

That is a forgery, or a disk lost before the first contact after the upgrade, or a revoked key. The gateway cannot tell which, so the
session is `forked`. No name is fetched until the operator resolves it, since otherwise any receiver could fill the sender's memory.

## The mesh's name

A map gets its name when it is first signed in format 2, and that version does not reach both banks at once. With the name in the
statement, the session would stop in between. So the epoch carries eight bytes of its hash, which a bank that has no name yet skips.

## Wrong guesses

- A session that has left the map can never catch up, so we first let it say "nothing newer". The simulator found three seeds in
  200 where a disk was lost in that time and the answer was false. It now serves all that it holds, and denies nothing.
- A bank may collect past a restored inbox's head, or a full one would never be refilled. Allowing that up to the sender's last
  batch would let a wrong number delete unread batches. Allowing it only up to the last receipt left seeds stuck, where batches had been read
  and their receipts lost. It is now allowed up to what the sender had signed, once the disk is proved old: by a receipt, or by a
  `Previous-Chain` that only a reader of those batches could have.
- A full inbox cannot catch up after a restart, so we let it say "nothing newer" once it has every batch with a receipt. But a sender gives a
  receipt before it has synced the head, and one seed in 5,000 lost that head and the receiver's disk together. Syncing first would add a commit to every
  receipt. So a sender that stood still noted on its disk that it knew every receipt. That was not enough, and the head is now synced first:
  see [bugs/pending-after-receipt.md](bugs/pending-after-receipt.md).
