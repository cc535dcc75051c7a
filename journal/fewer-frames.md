# Fewer frames

## The problem

The close took 30 to 44 CPU-s for each GB, its profile was flat, and over half of its frames carried no data. The aim was half that time.

Counters in every process gave this, in thousands a second. A frame counts once for each link. The machine was shared, and the hostile close was congested.

| | Hostile `close` | Quiet `close`, on virtual time | `hub`, 2,500 batches a second |
|---|---|---|---|
| Symbols | 33 | 53 | 39 |
| Acknowledgements and polls, of 170 bytes | 27 | 18 | 26 |
| Traces and their replies | 20 | 5 | 21 |
| Plans | 6 | 5 | 6 |
| Watches and link state | 10 | 8 | 11 |
| Sends of data | 122 | | 76 |
| Sends of the links' own acknowledgements and pings | 31 | | 28 |
| Wake-ups of relays, and of gateways | 57, 18 | | 69, 37 |

These runs lasted 10 to 15 s, and most plans and watches go in the first few. In `hub`, a small frame cost a relay 90 µs, with its link's acknowledgement.

**The floor.** At this bill a generation crosses 17 links on stripes and 40 if recoded. So the close needs 53,000 frames of symbols a second, and 8,000 for one acknowledgement of each
generation by one route. That is 61,000 of 89,000. At 90 µs each, the rest are 3.4 CPU-s/GB. **So fewer frames cannot halve the time.** They can save a ninth of a quiet close, and more of a congested one.

## What was tried

The lab's runs are quiet `close` at 3 Gbit/s, one each, in turn. Counts repeat to about 2%. CPU varied by 10% on that machine, and the gateways' moved as much as the relays', so it shows little.

| In order | Messages a second | Sends | CPU-s/GB | p50, p99 ms | Kept |
|---|---|---|---|---|---|
| All routes | 11,500 | 99,800 | 36.5 | 102, 525 | |
| One route after a whole generation | 7,900 | 96,600 | 36.2 | 101, 526 | Yes |
| Wait up to 10 ms for its last stripe | 5,800 | 95,300 | 34.6 | 101, 529 | Yes |
| On a busy link, a message waits up to 10 ms to ride with another frame (cad1200) | 6,100 | 94,000 | 31.5 | 106, 528 | No |

I had expected much from riding. But a wait that nothing joins costs one more wake-up, so it pays only on busy links, whose ends are awake anyway. Its CPU is the lowest here,
which 1.3% fewer sends cannot explain. On `wan` it gave 39.6 against 36.8.

On virtual time, with `bill_bench` and 15 s of quiet `close` at 6 Gbit/s:

| | Symbols, thousands | Acknowledgements | All frames | Of three copies | Kept |
|---|---|---|---|---|---|
| Before | 797 | 264 | 1,335 | 0.4781 | |
| One route, and the new rule for [company](company.md) | 809 | 142 | 1,226 | 0.4777 | Yes |
| Those, the 10 ms, and up to 150 ms for company | 784 | 115 | 1,173 | 0.4778 | Not the 150 ms |
| Those, the 10 ms, and twice the price of a frame | 720 | 121 | 1,105 | 0.4814 | Not the price |

So the price of a frame is where the limit of 0.478 puts it, and a longer wait finds little, since most of the close's sessions send seldom.

| Also | Result | Kept |
|---|---|---|
| An audit leaves out what leads to the receiver's sound inputs, and each trace stops at its last new link | 34 frames for an audit in the hostile close. A recoded plan's took about 240, and stripes' 34 | Yes |
| Top-ups are told once a second, from three times | Not measured alone. Link state was 5,000 to 8,000 frames a second in congestion | Yes |
| Forwarded symbols are not held, and a frame that does not queue has no record of its own | Under the noise. All of the hop's own code was 3.8% of the profile | Yes |
| The lab's honest relays parse no plans for an attacker | Under the noise. It was 0.4%, and is the lab's alone | Yes |
| The lab hands relays datagrams up to 6 ms early, from 2, and reads every link that is nearly due | 10,314 wake-ups a second on `wan`, against 10,344 | No |

## One route

Sending the other copies lazily would keep every guarantee and save nothing on a sparse session, and those send most acknowledgements. So the copies had to go, and three things relied on them.

- **Speed under attack.** Attackers sit on a bank's own relays, which acknowledgements cross too. So the receiver uses one route only just after a generation has come whole.
- **The check of the cut.** Copies by z+1 routes spared a session its traces. A whole generation now does. A bad mixer can hide a failure before it, much as a relay could always pass acknowledgements and drop symbols.
- **Lateness that no z relays can cause.** One relay can now delay an acknowledgement until the sender polls. That much is taken off the sample, and the session has all routes for 3 s, doubling to a minute.

An attacker gains one delay of about 250 ms and a round trip, in each back-off. The sender asks for one route in a field that 0.3.3 skips, so no new version of the wire is needed.
A mesh went from 0.3.3 one node at a time, with traffic both ways after each.

## Checks ahead

With processors to spare, the quiet close still had a p99 of 0.53 s, and 0.49 s for batches under 64 kB. A batch that followed 3 s of idleness waited a round trip for its session's check.
Keeping the checks of far sessions fresh took the p99 from 458 to 308 ms on virtual time at 3 Gbit/s, for 2.3% more frames and 0.0001 of the bill. At 6 Gbit/s it fell from 395 to 297 ms.

The lab showed less: 568 to 502 ms in one pair of 14 s runs at 3 Gbit/s, on a shared machine. Its links lose packets, which those of virtual time do not, and a repair takes a round trip. That is my guess for the rest, and it is untested.

## Two bugs that the new timing showed

- A test that left 2 ms after a returning bank's first word found its other link down, and put the session in doubt for 10 ms. The time that such links get had held only for refusals.
- Behind relays that flip, a link answered a knock now and then, and seldom the probe after it. So it was never proved silent or corrupt, and a refusal came late in 1 variant of 16 before
  these changes and 3 after. Such a link is now tested by probes alone, and none of 32 is late.
