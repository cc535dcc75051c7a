# Tracing a name

## The problem

`trace` looked in one channel, at the uncollected names and the 100,000 before them, and stated what it had last heard as fact. On real processes it gave these answers:

| It said | The truth |
|---|---|
| "knows no batch", and the API page advised a repeat, which was delivered twice | The receipt was in the vault |
| Yesterday's `EOD.csv` is collected | Today's was dropped by a fork, refused by a full spool, or in another channel |
| The peer "has not collected it" | It had: 4 s ago, or after the session left the map |
| `status`: the sender is `connected` | It had been dead for 100 s |

A bundle for that name had one receipt of three, since it matched only ids.

## What it does now

One search for each side of each channel goes from the latest batch back: memory, archived pages, the vault. Names age in that direction, so none slips past.
A worker reads each slice and looks for the name's bytes, and the loop parses only the pages that have them. A volume is read and parsed by a worker, which hashes only the runs that match. Bundles share that.

| Option | Verdict |
|---|---|
| Keep paging names through the loop, with no limit | 1,000 names a turn, each hashed. A hub may keep 200 million |
| An index of files' names, and of the vault | It would be fast. But it is one more stored format, and memory for each of ten years' names, for a question that people ask by hand |
| **Scan off the loop, with a deadline** | Chosen: 15 s, or 1 s after the first match, since the rest is older. It says when it stopped short |

Only the last was built. With two million batches, on four cores that other tests shared, a name that was nowhere took 0.09 s in the archive and 0.5 s in the vault.
The slowest `/healthz` meanwhile took 10 ms. So the deadline covers about 60 million old receipts that are in the page cache. A cold disk was not measured.

## What is not known

- **A gap in the vault,** after a lost disk, a retention or a vault that was off. Each run starts with its number, so the scan sees gaps with no new state. A bundle by name reports one through the seal's `catching_up`, because 0.4.1 refuses a seal with a new field, and already prints "it may lack some" for that one.
- **What a fork dropped** is listed with its file's name until later names are forgotten. After that, or a lost disk, one number remains: up to where something may have been dropped.
- **Refusals** are in memory, the last 64 ids of an outbox. A flag that the spool is full was not enough, since one small batch clears it while the large file still does not fit.
- **A collection** is asked of the peer, which takes a round trip, or 2 s if it is down.
- **A sender's death.** A receiver sends nothing unasked, so it can only notice silence. An idle sender checks one session each half second, so in a mesh of 300 banks 150 s of silence may be normal. From 10 s `status` gives the silence in place of `connected`, and it names a problem after a second more for each bank. Asking each quiet sender would be quicker, but every poll of the status would then cost paid bytes.

The receiving bank cannot learn of a file that never left its sender. So every batch is shown with its times, the latest first.
