# Properties, expiry and withdrawal

## The problem

A payment that was held for 26 s arrived looking fresh, a wrong file could not be stopped, and `Content-Type` and `traceparent` got `200` and vanished.
The hard part is the outcome. The sender signs the chain before the receiver decides, both banks must agree after a lost disk, and no proof of a void batch may pass for a receipt.
[The model](redo-log.md#the-receipt-waits-for-the-third-sync) gave the three rules, and [storage.md](../docs/contributors/storage.md#outcomes) has the formats.

## Where the outcome is signed

| Option | Verdict |
|---|---|
| A signed refusal beside `stored` | `stored` for a later head would still prove the void batch |
| The sender rewrites its pending chain with the batch marked void | Everything that carries a name would carry it. But each expiry costs a new stream, and a reader that had read the batch from a lost disk would find a fork |
| Each head lists the outcomes since the one before | Heads are dropped and signed again, and a later one stands in |
| A running hash of the stopped batches, with their list kept beside each book | The design on paper. The list needs its own place in snapshots, vaults, refills, surveys and checkpoints, and each must be pruned in step |
| **The same hash, with the outcome in the label and the hash in the checkpoint** | Built. Whatever moves names moves outcomes, with no code of its own |

The price is that a slice cannot change, so a stoppable channel's pending names stay in memory, and are limited to 100,000.
Each step hashes the number of the last stopped batch, where the design had a count. A receipt then starts from the hash just before its batch, and needs no older outcome, which may have been forgotten.

## Other choices

| On paper | As built | Why |
|---|---|---|
| A bit of abilities for each feature | Label formats 2 and 3 | They came together, and groups already agree on that number and fence old members by it |
| The status lists the last eight ranges | It has the hash, and the sender asks | One path for any number. A void batch, and receipts behind it, take one more round trip |
| The receiver takes doubt from the first position that it hears | The sender marks each batch that another run may have had | The stream can overtake a position. And a receiver that ran on while a clone stored the batch would have called it void. So a restart of the sender alone now gives doubt too |
| Names in lower case | Case counts | JMS names have both |
| A record of its own for a stopped batch | An extension of the batch's | It keeps the short ids and times, and the checks of room |

- **Headers that clients send unasked** cannot be refused for an old peer, or programs written for 0.4.1 would stop. They are left out, and the answer says so.
- **`After` passes on a stop,** also to a batch that was accepted while its predecessor was pending. So the predecessor's id is in the details. The hot folders chain every file, and one withdrawal would have voided their whole backlog, so `After-Outcome: any` asks for the order alone.
- **A withdrawal opens a new stream** (since [at once, if the batch is unsigned](bugs/verdict-fixed-when-buffered.md)) only if its batch has no outcome a second later. At once, each of many withdrawals would have doubled the channel's back-off. A question beside the stream would race the bytes that wait for a peer that is down.

## What the model missed

It has one old disk. With two, a backup can hold a decision that the sender never heard, while a later disk of the same bank has signed "in doubt". The hashes then differ for good.
The sender shows the receiver its own proof, and the receiver changes that outcome and signs again. Only "in doubt" can be forced so. A difference that needs a lost disk at both banks stops the session, and says which store to move aside.

## A leftover that was read

Both banks lost the site on which a payment had been stored and read. `leftovers send` submitted it as new, with its old expiry, and it was signed as void.

| Option | Verdict |
|---|---|
| Send it without its expiry if it had a receipt | A late payment looks fresh, and the bank's own repeat gets `id_conflict`. It also misses one that was read before its receipt came |
| **Do not send one that has expired** | Built. It could only have been stopped, so nothing is lost but a proof that may be false |
| **`Batch-Sent-Before` tells the gateway that the batch was offered before** | Built too, for one that is stopped after it was sent again. It moves the mark that `fork resolve` moves. That is not stored, since a restart doubts all that is pending |

The bank's own program may send that payment again before the staff look at the leftovers. The header then came on a repeat, where it was ignored, and `leftovers` deleted its copy in silence because the group had the same bytes.
Now the header counts on a repeat, and `leftovers` tells a resend from the same batch by its chain. It keeps the copy while the resend is pending, and names it if the resend is void.

A resend without the header can still be signed void before the lost site returns, since it looks like a first try. That takes the loss of both disks, which the promise excludes.
We weighed doubting every stopped batch for the name retention after both banks have taken over, and did not build it: a week with no void, and it would still miss two lone gateways.

## Measured

Real processes on one busy machine, one run each.

| Trial | Result |
|---|---|
| The peer is killed for 30 s, under payments that expire in 5 s | Of 441, none could be read: 411 were void, and the first 30 in doubt |
| The same, paused | All 445 were void |
| A file of 150 MB is withdrawn on its way, at 100 Mbit/s | Void after 1.5 s |
| 100,000 pending batches, nearly all expired, and the peer returns | All had outcomes after 1.8 s. `receive` passed them in 6 s |

That last trial showed a wrong guess: that only batches which had left were signed. A full run was signed into the transport's buffer though the peer was down, so thousands that never left were in doubt.
A stoppable channel now ends a run only if bytes have lately left. Counting a signature as offered only once it has left would need the transport's word for safety, where this needs it only for speed.

## What stands in the way

- A restart of either gateway puts in doubt what was in flight and is then stopped. A group that knows that it has lost nothing could say void, if its briefing carried the receiver's run.
- Each proof hashes every stopped batch from its own to its head, so a bundle with 100,000 of them in a row was not exported and verified within a minute. Neighbours could share that work.
- Properties do not count against the inbox's bytes, only against the disk's free room and the names kept in memory.
