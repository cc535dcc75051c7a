# Starved groups pass their busiest shards round

## The problem

`wan` at 900 Mbit/s for 12 s with `--members 3` is 168 processes on three cores. Lone gateways carry it there in 15 s, and pass. Groups had not finished 60 s after the load ended.
Their logs show the cause. A busy owner stands still for over 800 ms, and is taken for dead. The next owner opens the store, and finds routes for its sessions. The old one is mended, and after 2 s of calm the shard goes back.
The slack of [sites.md](sites.md#starved-members) rests on the accuser's own lateness. Longer and earlier slack did little, so the accusers are probably punctual: the scheduler favours threads that mostly sleep.

## What was tried

Each row is one run of one trace of 3,983 batches, on a machine whose other cores were busy. They are too few to rank the middle rows.

| Build | Done after | Stores closed | Terms | Thin generations | Wrong refusals |
|---|---|---|---|---|---|
| As it is | Not in 72 s: 796 left | 130 | 1,238 | 25 | None, but an honest relay was named |
| The same | Not in 72 s: 4 left | 74 | 1,159 | 8 | None |
| Clients wait 30 s for `/readyz`, not 0.5 | 55 s | 113 | 1,219 | 84 | One `503 checking_routes` |
| No calm for 10 s after a member has been late twice | 60 s | 67 | 859 | 6 | None |
| That, and the slack lasts 10 s, not 1.5 | 63 s | 123 | 1,028 | 26 | None |
| Slack from 100 ms of lateness, twenty times the excess | 60 s | 96 | 1,122 | 27 | None |
| 8 s of patience for a member that has lately had three silences of over 150 ms | 39 s | 24 | 335 | 15 | None |
| The same | 48 s | 18 | 333 | 5 | None |
| 20 s of patience for all, as a bound | 39 s | 0 | 0 | 0 | None |

The last row shows that false deaths are the whole fault: with none, the groups only slow. No run had a `422` or lost a batch.

## Why none was taken

Only patience by the accused's record gains much. But a member that is late at the close's peak and is then cut off would be missed for 8 s, where the promise is 2. And one starved machine would keep its shards from two sound ones.
That is the likelier case in a bank, whose members share no cores. A design that serves both must learn that a move did not help: be patient for a shard only once its next owner has stalled too. It [has been built since](bugs/starved-members-are-taken-for-dead.md), and that work found that most "stalls" were the accuser's own.

The one that gained was these lines:

```cpp
// Acquaintance::patience
if (lates > 2.2) return 8s;
// MemberCore::hear
if (!other.has_hung_up && gap > 150ms) other.lates += 1;
// MemberCore::tick, for each other member
if (context_.now() - other.heard < 150ms) other.lates *= 0.99;
```

A wrong guess was that the lab's impatient clients were most of it, since one batch of 30 MB took 31 tries. Patient ones moved as many shards.

## Where the time goes

The gateways' profile in such a run is flat: 42% in the kernel, led by switching and waking threads, 8% in `group::`, 6% in `protocol::` and 4% in the planner. No function of ours has 1%.
