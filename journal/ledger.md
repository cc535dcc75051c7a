# A ledger that needs no relay's word

The carriers send the invoices and own the relays, so a relay's counters are the claim and cannot be the check. A
gateway knows each plan, so it can count the bytes on every link that its generations and messages cross. The open
questions were how to get those counts to the operator exactly once, and how near the truth they are.

## Exactly once

These were weighed on paper; only the last was built.

| Form | What breaks it |
|---|---|
| Post increments, with sequence numbers | A gateway restored from a backup reuses numbers, and its new counts are dropped as duplicates. The coordinator needs a transaction around number and sum |
| One running total for each bank and day, keeping the greater | A wiped gateway starts from zero, and counts nothing until it passes its old total |
| A running total for each *run* of a gateway and day, under a random id, keeping the fuller | Nothing that we found: a restart, a rollback, a wipe and a clone all just open another page |

With that, the coordinator needs no database. It keeps each page as the bank signed it, one file each, and
`relaymesh bill` does the sums. Since posting again is harmless, gateways post everything to each new run of the
coordinator, which repairs a lost disk with no code of its own. A new map closes the page, which names its version, so the prices
can be checked against what the operator signed.

Pages are also numbered, in a random series for each disk, only so that a missing one shows. The id still tells them apart, so a restored backup that repeats a number loses nothing.

A clock that stepped for seconds used to date a page years away, where the coordinator refused it or the bill did not look. Taking the coordinator's time would let one bad clock
misdate every bank's. So the gateway runs on its steady clock, and follows a step only when the coordinator already agreed or it has lasted.

## How near

`bench/coordinator/ledger_accuracy.py`: the 20-node `ocean` network, 30 s of traffic each way and 1.4 to 2 GB on the
links for each case, with the fault in mid-traffic. The ledger against the lab's meters, one run each:

| Case | Bytes | Dollars |
|---|---|---|
| No fault | -0.01% | -0.01% |
| Coordinator wiped | -0.01% | -0.01% |
| A gateway killed | -1.06% | -1.05% |
| A gateway wiped | -0.74% | -0.73% |
| A relay killed | +0.09% | +0.09% |
| A relay drops, steadily | +0.12% | +0.12% |
| The thinnest cut flips, following each new plan | +3.64% | +4.44% |
| The thinnest cut drops, following each new plan | +8.17% | +8.60% |

The 0.01% is what only the links see, their handshakes. A crash loses the counts since the last save, which is a second
at most: a percent of a 30 s run, and nothing of a day. Saving more often would cost every busy gateway more syncs.
An idle one was syncing each second too, for the 2.7 kB of its probes, so under 64 KiB now waits for up to 30 s.

The last two rows miss the 2% that we wanted, and we had not expected so wide a gap. The gateway counts what it planned,
and the links beyond a bad relay carry less than that until it re-plans. A steady fault is routed round once. An attacker
that moves every second, on a session with three uplinks, is inside the plan for a good part of every second. Only the
relays downstream know what they did not get, and theirs is the word that the ledger must not take. So we left it an
upper bound: under such an attack it can hide that much over-billing, but the error accuses no honest carrier.

Measured again after later work on diagnosis and plans, one run each: the flips case was +1.28% in bytes and +2.41% in dollars,
and the drops case +6.95% and +4.62%. The others were within 0.51%. Nothing in the ledger had changed.

The ledger itself cannot close that gap, since it only adds up what the transport's meter gives it. Two ways were weighed on
paper, and neither was built:

- The receiver could say which stripes never came, and the sender take them off. But neither knows how far such a stripe got,
  so the honest links ahead of the dropper would be counted short, and their invoices would look too high.
- A relay's admission that it sent nothing is safe to take, since it lowers only its own carrier's bill. Traces carry such
  admissions, but for the few generations that are traced. It would take a count for each plan in every trace reply.

`ip_bytes` is worked out from each frame's size. On 800 MB over `examples/ocean`, with no loss, it was 0.03% under the lab's count on the wire.

## What `bill` believes

It took any map from the coordinator, and any price that a bank wrote, and a bank's missing pages just made the sum smaller. It now
needs the operator's key. A warning in its place would have left forged maps working by default.

- **A page whose map was not kept** is billed at its own prices and marked. Today's prices would be wrong for every old page.
- **A gap fails the command but not the bill.** Each bank's pages are fetched and checked apart, and the sums are written first, so one
  bank cannot stop the others being billed.
- **Rounding** was half a unit for every row, so 200 rows of "1 GB" passed for 100 GB. Allowing one row's worth in all would dispute honest
  invoices in whole cents. A link now gets one row's and the tolerance, and the whole invoice one link's.
- **Unknown columns.** Refusing them all would turn away every spreadsheet with an owner's column, and a warning alone leaves a revoked key
  valid. So a column is refused by its name or by what it holds, and otherwise named in a warning.
