# One file to many banks

## The problem

200 MB to 15 banks took 15 commands and 2.8 GiB of spool.

## The request

| Option | |
|---|---|
| One request that names all the peers | Not built. It needs its own verdicts, its own forwarding to up to 24 owners, and a way to add a peer later |
| **An ordinary `PUT` for each, which names bytes that the spool has** | Order, refusals, repeats, tokens and forwarding are those of any batch. The command is the only new state, and it keeps none |

## Counting

Segments already counted their holders, so sharing chunks needed nothing. Quotas did: 299 books would have counted 60 GB.

| Option | |
|---|---|
| Only the first book counts the bytes | Not built. Once that peer had collected, one that is down would keep them uncounted, without limit |
| **Each book counts them, and the totals once** | One record for each batch, and `SharedBytes` |

A block counts its holders in 16 bits, so batches under 16 KiB are not shared.

## Result

`bench/channels/send_all.py --spool-only --mbps 100`: 200 MB to 299 peers. The command was killed with 3 batches accepted, and the gateway during the repeat. After 10.7 s there were 299 batches, in 209 MB of disk.
The 60 GB of delivered copies would not have fitted on that machine. With `--mb 5` and the same kills, all 299 had stored the file after 26.6 s, and the hub's disk held 8 MB.

## Not done

A group has 24 stores, each replicated call by call, and no chunk can belong to two. So there the file is uploaded and stored once for each shard that has a peer, and not once on each member.
