# A request's batches as one run

## The problem

With 1,000 batches of 3 kB in a request, one loop takes about 60,000 a second, and 396,000 if the client packs them into one batch. Each batch has its own upload, hash, look-ups and proof.

In a profile of that loop, hashing had a quarter of the samples, and look-ups of ids a tenth. Nothing else had over 5%.

## Hashing off the loop

The job that parses a request also works out each short batch's SHA-256 and checksum, so the loop does neither.

`bench/gateway/rates.py many`, on four cores of a busy machine, in turn. Medians, with the worst in brackets.

| | Before | After |
|---|---|---|
| The loop's CPU-µs a batch, seven runs | 14.5 (14.8) | 11.4 (14.3) |
| Batches a second to one peer, three runs | 48,000 (47,000) | 55,200 (43,400) |
| The same to the row's usual peers, four runs | 55,600 (50,000) | 58,700 (54,600) |

The four cores also ran the relays, the peers and the client, and were three quarters full. So the rates are within their noise, and only the loop's time shows the gain. The process's whole time a batch did not change.

## One run

The loop then spent 40% on uploading and numbering batches one by one, 18% on receipts, 13% on the stream, 12% on archiving and expiring names, and the rest on acknowledgements and the audit log. Other threads spent a quarter of the process's time on receipts' JSON.

| Change | Share before, from the profile |
|---|---|
| A request whose batches are all short and new is checked once, takes its room once and waits for one commit. Any other goes batch by batch, as before | About 25% of the loop |
| An entry keeps the digest of its label, so a proof hashes nothing. Neighbours share the digest of their time | 7% |
| A page that expires is read for its extents, and its chain is not hashed again | 5% |
| The stream's small pieces are copied once | 2% |
| A receipt's JSON is appended in place, with no pattern | 25% of the process |

They were timed only together: `rates.py many --set workers=1`, for 3 s on 32 cores, in turn.

| | A second | CPU-µs each | The loop |
|---|---|---|---|
| Before | 64,700, 65,000, 66,000 | 39 to 40 | 0.91 |
| After | 83,300, 92,000, 96,300 | 25 to 29 | 0.87 |

A run that is refused has no effect, and the batch-by-batch path then gives each verdict. So the run needs no refusals of its own. A stoppable channel always takes that path, since a batch's details depend on those before it.

## What stands in the way

The aim of 250,000 needs 4 µs a batch on the loop, and it takes 9. Each batch still has its own entry, extent, record and receipt, and the loop visits them in about ten passes, with cold caches.

| Not built | |
|---|---|
| One extent and one record for a run | It changes the store's format, and what a damaged chunk takes with it |
| Proofs made off the loop, from a copy of the run's links | The largest part that is left |
| A request that spans peers | Its batches would belong to several workers, and in a group to several members |
