# The bill, by cause

## The problem

`storm` broke promise 5, at 1.192 of the optimum in dollars though only 1.027 in bytes. Hostile `close` billed 0.511 of three copies, against a goal of
under half. Nobody knew why, and three guesses had each moved the bill by less than its noise.

`bill_bench WORKLOAD` plays a workload on virtual time and puts every frame's dollars down to a cause. It gave 1.193 for `storm` and 1.070 for quiet `close`,
where the lab gave 1.192 and 1.069. So what it leaves out is small: keepalives, a batch's own record, and a busy machine. It does not count a bad relay's own junk.

Figures are multiples of the optimum, before and after the changes below. `close` is at 1 Gbit/s. Each is one run, and the attack follows the plans, so
the hostile columns vary by about 0.02.

| | `storm` | After | Quiet `close` | After | Hostile | After | `wan` | After |
|---|---|---|---|---|---|---|---|---|
| Packets' headers and links' acknowledgements | 0.053 | 0.049 | 0.030 | 0.029 | 0.032 | 0.030 | 0.029 | 0.029 |
| Advised stripes, over the optimum | 0.088 | 0.023 | 0.020 | 0.006 | 0.018 | 0.004 | 0.012 | 0.004 |
| Advised recoded plans, over the optimum | 0 | 0.010 | 0.001 | 0.005 | -0.001 | 0.001 | 0.001 | 0.003 |
| A gateway's own plans, over the optimum | 0.001 | 0 | 0 | 0 | 0.026 | 0.014 | 0 | 0 |
| Spare symbols | 0 | 0 | 0.009 | 0 | 0.008 | 0 | 0.006 | 0 |
| Coefficients and tags | 0.004 | 0.006 | 0.006 | 0.001 | 0.005 | 0.001 | 0.004 | 0.001 |
| Heads, sealing and padding | 0.008 | 0.007 | 0 | 0 | 0.002 | 0 | 0 | 0 |
| Acknowledgements and receipts | 0.034 | 0.027 | 0.001 | 0.001 | 0.001 | 0.001 | 0.001 | 0.001 |
| Plans, link state, probes and traces | 0.006 | 0.009 | 0.002 | 0.002 | 0.004 | 0.004 | 0.001 | 0.001 |
| Resends and top-ups | 0 | 0 | 0 | 0 | 0.007 | 0.004 | 0 | 0 |
| **The bill** | 1.193 | 1.132 | 1.070 | 1.045 | 1.101 | 1.060 | 1.055 | 1.039 |

So `storm`'s dearer links were only its stripes. The optimum is recoded, and not one of its generations was.

## Each change's own gain

| Change, in order | `storm` | Quiet `close` | Notes |
|---|---|---|---|
| [GF(2^16), with no spare](spare-symbol.md) | 0 | 0.020 | It lets the next two work on small generations |
| A frame's price follows the gateway's mean generation | 0.031 to 0.040 | 0.004 | The range is for fixed prices of 300 and 0. They cost `storm` 11% and 25% more frames |
| Up to 50 ms for company, from 20 | 0.022 | 0 | A fifth fewer frames in `storm`, and 5 to 11 ms on its p99. Its median wait rises more |
| Plans in three shapes | 0.005 | 0 to 0.001 | 1 to 3% fewer frames on `close` |
| Mending by what is at stake | | | Under attack, the share of the bill on a gateway's own stripes fell from 0.11 to 0.13, to 0.06 to 0.08 |
| Fill-ins | | | Resends on three hostile seeds fell from 0.011, 0.015 and 0.026 to 0.008, 0.009 and 0.007 |

### The price of a frame

At a fixed 4,000 bytes, the extra links of a recoded plan outweighed any saving on a generation of under about 100 KB. That was meant to spend half a percent of
`close`, whose bytes are in large batches, and it spent 4% of `storm`. A low price for all would have cost `close` frames, which limit its rate.
One hundredth of the mean generation gives each about the price that suits it. The mean is the gateway's and not the session's, since most sessions send too seldom to have one.

### Company

A bank that sends each batch once the last has its receipt gains nothing by a wait, and would have lost half its rate to a longer one. So the wait is long only
while batches do come in its last 30 ms. Waiting 60 ms whenever batches were under 120 ms apart gained 0.004 more, but took p99 to 258 ms on virtual time, and the lab adds 20.

### Mending

A session was mended if it had lately sent 5 Mbit/s. But over half of all bytes are in batches of a megabyte or more, which a quiet session sends too. Solving every
broken plan in a log of three runs showed 0.010 of the bill to win, at 2 to 6 ms each. Now the session adds up what its stripes cost over its advice, the waiting bytes
included, and is mended when that is worth the processor time. The same log then had 0.003 left to win.

### Fill-ins

The attacker holds two relays, so a session with z = 1 that crosses both loses generations, and is right to. That was 0.006 to 0.026 of the optimum, by where the attacker went.
But the receiver held 75% of the symbols of what it could not decode. A resend now carries the rest alone, as the payload of an ordinary generation with its full
surplus. At 3 Gbit/s, 98% of resends were fill-ins, with 23% of the bytes. To make them the sender seals the old generation again under the same salt. Keeping the sealed
bytes would have doubled what it holds in flight.

## Where it stands

| Trial | Goal | Result |
|---|---|---|
| `storm` in the lab on a quiet machine, three seeds, before fill-ins | 1.15, 300 ms | 1.134 to 1.136, and 259 to 263 ms |
| Hostile `close` at 3 Gbit/s, the same | Under 0.500 of three copies | 0.502, 0.503 and 0.487 |
| Hostile `close` at 600 Mbit/s and 0.1% loss, the same | 1.11, 700 ms | 1.091, 1.082 and 1.114, and 487 to 546 ms |
| Hostile `close` at 3 Gbit/s with fill-ins, on virtual time, five new seeds | Under 0.500 | 0.487, 0.491, 0.492, 0.498 and 0.500 |
| The same in the lab on a quiet machine, five other seeds | Under 0.500 | 0.489, 0.493, 0.493, 0.494 and 0.495. In socket bytes, 0.475 to 0.482 |
| Quiet `close` at 3 Gbit/s in the lab, one seed | 0.484 | 0.478. In socket bytes, 0.465 |
| Quiet `close` at 6 Gbit/s on virtual time, one seed | 0.484 | 0.477 |

What now varies most is 0.001 to 0.016 of the optimum for sessions whose stripes have become z + 1 full copies, as when failures leave a bank only that many relays.
In the logged runs, mending could win back a tenth of it. Whether those closures outlast the attacker was not measured.

A gateway that takes the mesh for congested still sends stripes alone. On a machine with a load of 130, hostile `close` billed 1.19.

## Not built

- **Telling every gateway of a bad tag by link state.** Each sender now finds a forger by losing a generation. But a bad bank can make a tag that passes one honest relay
  and fails at the next, and could then steer other banks off any link.
- **Seeds for coefficients.** Coefficients are now 0.0004 of `close`.
- **A shorter link header.** IP and UDP take 28 of the 40 bytes. Three bytes could go, for 0.002.
- **Shorter receipts.** Over half of an acknowledgement is the bank's signatures.

## `wan` on eight machines

It billed 1.080 where one machine gave 1.058 to 1.069. Late advice and links that were still coming up are not the cause: the lab waits both out, and four hosts on one
machine, started 3 s apart, billed 1.050 after the first change alone. The cause is still not known.
