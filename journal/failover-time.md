# Where the time goes when a busy site is cut off

## The problem

[On separate machines](many-machines.md#a-clearing-house-loses-a-site), receipts resumed up to 2.6 s after the site with etcd's leader was cut off, where the promise is 2 s. A third of the sessions then paused again for 1 s. That run's logs were not at hand.

## Method

The simulator's register is only up or down, and `relaymesh lab` has one etcd, so neither holds an election. We laid the same group out with `tests/history/deploy.py` in six network namespaces, with three real etcd nodes. A small program passed their packets on, 10 ms late between sites.
`bench/gateway/peak.py` loaded 36 sessions with 12,600 to 14,100 batches a second, of 300 bytes. The stores were in memory, and everything shared four cores of a busy machine. So the order of the steps carries over to real machines, but not their lengths.

The site with etcd's leader was cut off 15 times in two runs, each time once every shard had its four copies. The second run, of six cuts, had etcd's pre-vote on and extra log lines round the opening of a store.

## What we found

| Seconds after the cut | etcd's first vote elects, 12 cuts | It is split, 3 cuts |
|---|---|---|
| etcd has a leader | 0.26 to 0.46 | 0.60 to 0.84 |
| The last shard has a term | 0.70 to 1.01 | 1.04 to 1.26 |
| The last session has a receipt | 1.10 to 1.87 | 1.55, 1.92 and **2.07** |

- **Two etcd nodes that are 20 ms apart often stand at once.** Each draws one of ten timeouts, 25 ms apart. A split vote costs another 0.3 to 0.45 s, with pre-vote too.
- **The new owner opens the store only once it has the term.** A shard that kept its owner had receipts about 0.2 s after its term. One that moved first read its journal, which took up to 165 ms of processor time, and more as the run went on. Nine did so at once, and served up to 0.86 s after their terms.
- **Receipts then took about 0.3 s more,** and up to 0.6 s.

Two seconds hold a split vote or a slow opening, but not both. The simulator agrees, given those times, and `Stalls.NoneOverTwoSecondsIfTheRegistersVoteSplitsAsABusySiteIsLost` is marked with both.

## A site that returns

The longest pauses came when a cut healed: 2 to 10 s, through our small program, whose rate we did not measure. The separate machines, with their faster network, had at most 1.2 s.
An owner ended its term as soon as a member of the returning site had a *ready* copy, and a copy is ready while up to 32 MiB behind. Nothing was confirmed until that member had the rest, and all shards did this at once over one line.
That is [fixed](bugs/returning-site-holds-receipts-up.md).

## Options

None was built, since none is both small and plainly safe.

| Option | Would gain | Against it |
|---|---|---|
| Ask etcd again sooner than after 400 ms | A few tenths of a second, after a split vote only | Every claim multiplies its calls to an etcd that is merely slow |
| Read the journal while the claim runs | Up to the claim's length, about 0.3 s | The copy is still being written until the votes are in |
| Keep the store open at the second holder | The whole opening | The store knows nothing of groups, and the memory doubles |

## Not explained

- **The second pause.** No session had one in those 15 cuts, of which 14 lasted only 4 or 6 s. Nor in two more of 20 s, with batches of 3 kB. The separate machines also paused for up to 1.8 s with no fault, so it may not belong to the failover. Their stores were on disks, and ours were not.
- **The last owner at 1.7 s.** A split vote delays every shard, and there most had an owner by 1.0 s. We saw that pattern only when a site was cut off before the other had caught up from its own cut: most terms at 0.8 s, and two at 1.7 and 2.1 s. Whether the real run's first site had caught up is not recorded.
- In two cuts, one member's stores opened 0.2 to 0.5 s after they had been read. It may have waited for its second holder.

## Wrong guesses

- We had added the client's wait for `/readyz` to the change of owner. Both begin at the cut, so they overlap.
- `deploy.py` left out etcd's pre-vote, which `set-up-group` turns on, and we suspected that. The times are alike with and without. It now sets it, so that the next run measures what a bank would have.
- Our first long run cut a site every 15 s, and receipts took up to 12 s. The other site had not yet caught up, so that run shows two faults and not one.
