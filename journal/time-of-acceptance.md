# The time of acceptance in a receipt

## The problem

`sent_at` is when the sender signs a run, just before it leaves. A payment that had waited 10 s for a stopped peer had a `sent_at` within 1 ms of `stored_at`.
Its bank could not prove that it met a cut-off, and the peer could not see that it was late. The format also had to leave room for 4 KiB of properties and for void batches.

## Options

| | Cost | Verdict |
|---|---|---|
| An unsigned time beside the receipt | 8 bytes a name | It proves nothing |
| Put the time in `sent_at` | None | A run has many batches, and a head is signed again after a restart. It also changes a field's meaning |
| A signature for each batch | 64 bytes and a signature, and a check at the receiver | It undoes the sharing of one signature by a run |
| A signature for each commit, kept as a second kind of head | For a batch that travels alone, about 70 bytes on the wire, and one more signature and check | It leaves the chain alone, so it needs no agreement with old peers. But heads live in slices, refills, the vault and exports, and all of that would be doubled. Only the sender signs, a revocation would void it, and properties would still need the chain |
| In the batch's digest | A few bytes | Every verifier of 0.4.1 would refuse every new receipt, an auditor's too |
| **In the chain, beside the digest** | Two hashes, 8 bytes a name on disk, and 0 to 6 on the wire as a rule | Chosen |

Only the last was built. The others' costs are estimates.

The hash of the details is joined to the batch's digest on the left. To a verifier that is one more step of the proof, so `receipt verify` and `bundle verify` of 0.4.1 pass the new receipts, and the version stays.
A new verifier counts the steps, so the time cannot be taken out either. Whatever brings a name back after a lost disk brings its time, or the chain would not match.

## What it costs

- **Both banks must read it.** The receiver states a label format, which in a group is the least of its members', and an unheard member counts as old. The map's wire version would have done that too, but a new map has none, so receipts would have had no time by default.
- **There is no way back to 0.4.1** once a batch is dated. The sender then says so and stops the session. A group keeps out a newcomer that could not open its stores.
- **A chain no longer follows from the bytes alone.** If both disks are lost and the bank sends the same files again, the new chain differs from the old. A reader that quotes the old one gets `409 forked`, as it would if one file had differed. With one sound disk the first time comes back with the name.
  One test had relied on it, to fit an old cursor to new gateways.
- **A leftover that is sent again has a new time.** The group never had its first acceptance, and to keep that time the API would have to let a client date a batch. The history checker took this for a false time, since it did not record `leftovers send`. A batch that `fork resolve` renumbers keeps its time.
- A vault takes 57 bytes for each batch in a stream, where it took under 55.

## Room

Properties are extensions of the details, up to 6 KiB in a store or a receipt. A peer may send none until it is told a later format, since names are not counted against the inbox's bytes.
An even tag is one that a verifier must know. A batch that can be void will need one, and a digest of its own kind too, since 0.4.1 would take a later head's proof for its receipt.

## Wrong guesses

The first stream sent each batch's whole time, which took the overhead of a small batch from 10 bytes to 19. Now it sends the step from the batch before, and nothing within one millisecond.
A label's details first followed it as an extension, on paper. But 0.4.1 skips those, and would have computed another chain in silence. They now come first, behind a length that no id has, so it refuses the store.
