# Judging the bill under faults

## The problem

The lab passed promise 5 at 0.70 of the optimum, which no mesh can reach. It counted a whole batch if its wait touched a calm time, and only the bytes sent within that time.
With waits of tens of seconds, most of that payload had gone at other times. And while any fault lasted, it judged nothing, so a relay that rewrote for good ended the promise.

## When payload counts

| Option | Verdict |
|---|---|
| Spread each batch over its wait | Not built. A batch at the back of a backlog leaves only at the end of its wait |
| When the receiver has stored it | Not built. That is a round trip and a sync after the meters have run |
| **When its generations first leave the sender** | Chosen. The meters follow within the route's latency |

The tap sizes each new generation. Those sizes only share out the payload, whose total comes from the trace, so padding cannot pass for payload. A record with a bill of 1.2 and one long wait passed before, and fails now.
A real record of 0.3.3 with no faults gives the same 1.010 and 1.036 as it did.

## Against which optimum

The run is cut wherever a fault begins or ends, and each set of failed relays gets its own allocation. The times that come 5 s or more after a change are judged. Those with faults are pooled apart from those without,
or a long calm would hide them. The first run of `tight` failed, at 1.151 in bytes and 1.173 in dollars over 33 s.

An allocation takes 60 CPU-s for `close` and 38 for `tight`, and a hostile run has dozens of sets. On stripes alone it takes 0.5 and 5. So for the whole run, which is only reported, I first allocated stripes, and took recoding to save each session the same share
as with no fault (25d163e). **That was wrong, and flattered the mesh.**

| `small-hostile` | Estimated | Exact |
|---|---|---|
| The optimum without one relay, for five of them, over the exact one | 1.000 to 1.028 | 1 |
| One run's dollars, over the optimum | 1.001 | 1.088 |

Over the optimum with no fault, that run had 1.178. The likely reason is that a bank which loses an uplink must send more surplus on the others. Stripes carry it all the way, and recoding only as far as the first mixers.
The estimate is gone. The figure is exact or absent, and a large mesh under churn needs `--exact-optimum`. Starting each allocation from the trails of another may make that cheaper, and is untried.

## What is still lenient

- A relay that only delays or lies is taken as failed, though the mesh may go on using it.
- Under any fault, a standby session is held to the optimum of a full surplus.
- Nothing is judged while a bank misbehaves, since honest relays carry its junk.
