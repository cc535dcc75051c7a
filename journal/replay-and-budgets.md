# Replay memory that cannot be flushed, and a share of each node for each bank

## The problem

A reading of 0.2.0 found that a relay could overflow a node's memory of replays (16 starts of an origin, 16,384 plans), that a
node never compared a plan with the map, and that a gateway metered whatever route its peer claimed. A clock two days out also
blocked a session, since plans expired by each relay's own wall clock. The 16 tests of `replay_test.cc` and `bad_bank_test.cc` that
drive a node all fail on 1fbb815, with only the names of fields changed.

## Ageing without agreed clocks

| Option | Against it |
|---|---|
| Refuse stamps and plans over 24 hours old by the node's clock | A wrong clock at a bank blocks its handshakes too, so nothing can name it. Probes cannot be given less than the worst skew |
| Follow each origin's clock, extrapolated by the node's steady clock | A machine whose steady clock stops while it is suspended would be locked out for good |
| The highest date that the origin has signed | A clock that was ahead and is put right is locked out |
| **The highest date that each boot has signed, and a new boot when the clock steps** | A node that has restarted takes a recording from a boot that it has not heard since, once |

The last was chosen. Its one weakness was already there for 24 hours of traffic, and ends at the next node, which has not restarted.

Memory that is full must not forget into acceptance. Refusing new plans from a link whose memory is full would let one bank shut
the others out of that link. So memory is kept for each origin, the oldest entries go, and a date below which everything is refused
rises past them. An honest bank would have to sign 24,576 plans through one node within an hour to lose a live one.

## Budgets

A limit for each link lets a bad bank use up an honest link. A limit for each bank lets a bad relay use up an honest bank's, with
replays. So every limit is for a bank on a link, inside a limit for the link. docs/contributors/wire.md has the table.

Control frames went ahead of all symbols at up to 16 MB/s, which is the whole of a 100 Mbit/s link. They now have a ration, and what
is beyond it gets 5% of a busy link. The least weight of 4% was for each session, so a bank with 39 sessions could outweigh the
whole link. Its sessions now share it.

The meter first counted only notes that opened. That is not enough, since the peer holds the keys and can seal as many as it likes.
It now counts only routes that this gateway named, and at most 4 KiB of answers for each generation or message that it sent. That count later gave way to the exact one below, which the meter now keeps alone.

That still let a pesterer bill its peer for 2 MB and then 90 kB/s, and the simulator's `bystander` check failed in 1 of 8,000 seeds. Printing the meter's
entries by kind showed that 3.7 of the 4.3 MB in seed 2718345 were the pesterer's 32 KiB of junk. Every question, even one that has no answer, had allowed
for the largest, and each stream that the pesterer aborted drew two more. A question now says how long its answer can be. The next largest part was polls and
handshakes that the pesterer prompted, at up to 20 a second, and those are now rationed. Billing the pesterer instead was not taken: only a bank's own
count is on its ledger, so it would have had to count against itself. In the lab, all four tactics now put 235 kB on each peer's account in 21 s.
