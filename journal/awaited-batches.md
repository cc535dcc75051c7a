# No fixed waits for an awaited batch

## The problem

A client that sends each batch after the last one's receipt got 66 a second, even in memory, since acknowledgements were at least 15 ms apart. Behind that wait stood the stores' intervals, the receiver's 2 ms between checks of signatures, and 10 ms for a last stripe.
Those waits let small batches share frames, signatures and syncs, which [saves a quarter of their bill](company.md). Such a client has nothing to share them with.

## Which batches

| Option | Verdict |
|---|---|
| Drop the waits for all | Every busy session would pay for an acknowledgement for each generation |
| Every batch whose request waits | Most requests wait, on many connections at once |
| The receiver guesses from the gaps | It cannot see whether a request waits. And its own gap sets the pace that it would measure |
| Nothing is pending, and it comes within 15 ms of a receipt that a request waited for | The first design. We estimated that one in seven of the batches that come at random can pass for that |
| **The same, twice in a row** | Chosen. A test holds it under one in fifty at 25 a second. A client's first two batches wait as before |

The run's signature says that it is awaited, and an older receiver skips that. A receiver hurries one run at a time, so a sender that marks all of them gains at most one acknowledgement for each commit.
An awaited receipt does not wait for the last stripe, so it takes every route if that has not come.

Several clients that each await their receipts on one channel overlap, so none of them is hurried.

## Measured

`bench/gateway/rates.py`, on four cores of a busy machine whose disk was shared. Medians of three runs in turn, with the worst in brackets, unless it says otherwise.

| | Before | After |
|---|---|---|
| This change alone: in turn, in memory, one run | 66 a second | 465 |
| This change alone: in turn on the disk, while its eight syncs took 26 ms, one run | 39 a second | 40 |
| This change alone: a round trip of 2 ms and eight syncs of 2 ms, one run | 22.0 ms | 22.0 |
| With [the redo log](redo-log.md), against 0.5.0: in turn on the disk | 44 (37) a second | 168 (79) |
| The same, with a round trip and syncs of 2 ms: lone | 22.6 (23.0) ms | 11.1 (11.8) |
| The same: a group | 34.6 (35.0) ms | 13.2 (15.2) |

The log alone stops at 15.0 ms in the lone case. So neither change shows its gain on a disk without the other.

The bill of batches that come at random did not move. In two runs each of 12 s, with 3 kB batches over three relays, it was 1.046 of the optimum at 60 a second, and 1.070 to 1.071 at 20 a second over longer links, both before and after.
