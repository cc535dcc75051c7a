# Sparse small batches billed 1.18 of the optimum with no fault (partly open)

- **Found by:** The lab, on `hub` at 2,500 batches a second. [Company](../company.md) has the earlier work.
- **Cause:** No one thing. Counters on every link of a hub of 90 banks and 200 relays, at 660 batches a second, showed two costs that virtual time lacks.
  The links' own acknowledgements were 0.022 of the optimum. News of a collection, sent alone by z+1 routes, was nearly half of all messages.
- **Fix:** Each gain is from one run. The lab's runs repeat to about 0.003.

| Change | Gain | Measured on |
|---|---|---|
| Links compress their frames' headers | 0.009 | The small hub, in the lab |
| A link's acknowledgement rides in a datagram of data, and is not sent early beside one | 0.007 | The same |
| News of a collection takes one route, if the sender is about to ask for it anyway | 0.006 | The same |
| Frames weigh nothing beside generations of under 15 kB | 0.003 | `hub`, on virtual time |
| An advised plan is expected to be used four times as often, so sessions install their recoded plans sooner | 0.004 | The same |
| A small bank watches a plan's relays after 16 generations, from 4 | 0.003 | The same |
| Sparser sessions wait for company too, on finer ticks, and chance silences end fewer waits | 0.004 | The same |

- **Test:** `tests/links/terse_test.cc`, and `OneRoute.ServesNewsOfACollectionOnlyWhileTheSenderWouldSoonAskForIt`.
- **Cost:** Up to 32 kB for each link, and a copy of each small frame. A relay that drops only news of a collection delays it until the sender's poll, 10 s after the receipt, where it took 4 s.
  Sessions with a batch every 1 to 2 s now wait for company. A link to a release up to 0.4.0 gains nothing.

## What did not pay

| Try | Result |
|---|---|
| The cheapest stripes in place of short ones, or all three shapes for small sessions | 0.0005 |
| Acknowledgements by the cheapest route, and not the shortest | 0.0015. Stalls of 2 s in 800 `liars` seeds went from 3 to 5, which may be chance, but one was in CTest's series |
| Control routes with a quarter of the toll for each hop | 0.001 |
| Fewer checks of idle sessions | 0.001, for staler states |

## Still open

The small hub went from 1.181 to 1.154 over a whole run of 30 s, first plans included. With [bytes weighed](bytes-pass-the-bill.md) and [the links' savings capped](ledger-overcounts-terse-links.md), it is 1.160. So it still breaks the promise.

A session that sends nothing but one batch of 2 kB a second bills 1.19, before packets' headers: `SteadyBill.IsNearTheOptimumForSparseSmallBatches`. No wait of 600 ms finds it company.
Each of its stripes has about 1,000 bytes. A packet's headers and its acknowledgement add 97 on each link, the sender's signature and the seal 47, and a signed receipt at least 50. That is 1.19 with no header of a frame at all.
So only a longer wait could keep the promise there, and the wait is promised too.
