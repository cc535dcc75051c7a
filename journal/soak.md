# The soak

[docs/lab.md](../docs/lab.md#soaks) says what it does. Runs are on `close` (640 nodes), with a trace of 60 s repeated.

## Choices

- **Half of the relays are never killed**, since a restart hides a leak.
- **A median slope over the last two thirds, and a limit of 5%.** Both were fixed before the first run and not changed after.
- **Names are kept for 5 minutes.** At the default of 7 days they alone would grow all through the hour. At 60 s, a run on `crowded`
  that was starved of CPU fell minutes behind, retried batches whose names were forgotten, and had them delivered twice.
- **Blocks, not file lengths**, since the store punches holes. The ledger is counted apart, since it is meant to stay.

## What the trials found

A trial of 15 minutes at `55ba69d` passed every check of the promises. The mean gateway grew from 151 to 192 MB in its last 10 minutes.

| Seen | Cause | Change |
|---|---|---|
| A relay beside the attacked bank had 178 MB resident and 113 MB in use, with 37,467 plans | Each probe is a new plan, and plans were kept for 4 minutes | Plans of one route go after 15 s, in the relay and in the lab's tap |
| The two busiest gateways had 626 and 671 MB resident, with 123 and 180 MB in use | Each of 23 to 28 malloc arenas kept its own peak | Large buffers come from one heap |
| Resident sizes only ever rose | Free memory went back only when a node was idle, which these never were | It also goes back once a minute |

Done every 5 s on `close` at 2 Gbit/s, that trim took under 1 ms in the three busiest gateways and at worst 52 ms in a relay, and p99
was 263 ms against 261. One run each.

## The hour

One run, on a virtual machine with 8 cores of an AMD EPYC, of which the nodes took 6.8. The build was `bbdf2e7` with the change of
`815bf57` on top. All 1,354,578 batches were acknowledged and read exactly, at 1,058 Mbit/s, under 7,784 faults. The report took 5 s.
**It did not pass**, for two reasons.

| Mean process | Minutes 10-20 | 20-30 | 30-40 | 40-50 | 50-60 | Fitted growth from minute 20 |
|---|---|---|---|---|---|---|
| Relay, MB | 19.4 | 19.8 | 20.0 | 20.3 | 20.5 | 4.0% |
| Gateway, MB | 63.2 | 66.9 | 71.0 | 71.6 | 72.7 | **8.9%** |
| Gateway's disk, MB | 101.9 | 106.4 | 116.4 | 117.8 | 117.6 | **8.1%** |
| Gateway's descriptors | 42.5 | 42.2 | 42.8 | 41.7 | 42.7 | none |

The relays' descriptors and disk were level. So were the coordinator's, and its memory grew by 1.3%. Its ledger reached 5.4 MB. The
largest relay peaked at 98 MB, and the largest gateway at 253 MB.

**Growth.** Most of the gateways' came at about minute 30, when a backlog showed in their descriptors, and the disk was level after it.
I did not find why they stayed higher. Memory kept creeping by about 0.08 MB a minute in a gateway and 0.02 in a relay. Over the last
16 minutes a gateway's main malloc heap rose from 31.6 to 32.3 MB. Resident size cannot tell fragmentation from a slow leak, so the
next run should sample the bytes in use too.

**Six counts of `sent_while_infeasible`.** The report lists three, all to one bank with three uplinks. One uplink's relay was wiped at
2,884 s and another paused at 2,886 s. Three senders still sent 2.17 to 2.39 s after the pause, against a grace of 2 s. The busiest of them
declared the session infeasible at about 2.4 s. The other two never did before the first relay came back at 2,889 s. So a silent second
failure was noticed too late. The machine was about 90% busy, and I do not know how much of the delay that explains.
