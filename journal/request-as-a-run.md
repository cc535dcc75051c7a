# A request's batches as one run

## The problem

With 1,000 batches of 3 kB in a request, one loop takes about 60,000 a second, and 396,000 if the client packs them into one batch. Each batch has its own upload, hash, look-ups and proof.

In a profile of that loop, hashing had a quarter of the samples, and look-ups of ids a tenth. Nothing else had over 5%.

## What is built

The job that parses a request also works out each short batch's SHA-256 and checksum, so the loop does neither.

`bench/gateway/rates.py many`, on four cores of a busy machine, in turn. Medians, with the worst in brackets.

| | Before | After |
|---|---|---|
| The loop's CPU-µs a batch, seven runs | 14.5 (14.8) | 11.4 (14.3) |
| Batches a second to one peer, three runs | 48,000 (47,000) | 55,200 (43,400) |
| The same to the row's usual peers, four runs | 55,600 (50,000) | 58,700 (54,600) |

The four cores also ran the relays, the peers and the client, and were three quarters full. So the rates are within their noise, and only the loop's time shows the gain. The process's whole time a batch did not change.

## What is not

| Idea | |
|---|---|
| Remember a request's unknown ids | Each is hashed and looked up in the index about four times. A set for each history would cost a hub of 1,000 peers too much memory, so the request would have to carry the answers |
| One wait for the commit, and not one for each batch | About 2% of the loop |
| One upload, one extent and proofs on demand | What 250,000 a second would need. The profile is flat, so nothing smaller gets there |
