# Diagnosis that fed on overload

## The problem

`small` passed at the first try. The first run of `close`, on a machine that was already busy, never delivered: the load
average passed 120 and every gateway sat at a third of a core. A profile of one showed 60% in building and searching route graphs.

Late answers looked like silent links. Each silent link drew probes, each probe built two graphs and made seven relays check
a signature, and that made more answers late. Once started it did not need the first cause.

## What I tried

1. **Cheaper diagnosis, with budgets.** Graphs are shared until the conditions change, evidence is digested only when asked
   for, and probes, traces and retries each have a token bucket. Timeouts follow the lag of most links. `close` at 2 Gbit/s then
   passed at a load average of 52. This is the `baseline` commit.
2. **General lag from z+3 unrelated slow links** (commit f05f87b). Under starvation most hops are prompt and a few very late, so
   I replaced the quantile with the longest lag that z relays could not explain. It was neat, and wrong: an attacker who moves
   every second supplies those witnesses within the gauge's memory, and was then excused. On `small-hostile` p99 went from
   0.6 s to between 1.7 and 5.9 s, and sessions stayed on a paused relay for all of its 5 s.
3. **The quantile again, or the gateway's own timer lateness,** whichever is more. No relay can move the second. p99 was back at
   0.53 s. Chosen.
4. **Turns at the start.** `stretch` still never became ready: 9,900 handshakes began in the same instant, timed out, and
   were retried by more routes. Sessions now start 35 ms apart.

## The floor on the rate

I first let congestion slow a session only to its reserved rate, so that a liar could not hold it down. With a declared rate
above what the processors could carry, the sender then shed its own frames: 12 to 17% of generations went out thin. A reserved
rate is a promise about links, and the mesh can fail it in other ways. Now marks can go below it, slowly, until an audit shows
that z relays or fewer are behind them. The sender also stops while one of its own uplinks is backed up and still reading.

## Small generations

Relays' CPU goes on wake-ups, not bytes, and a recoded plan has about 45 links to the 17 of stripes. On `close`, batches under
120 KB are 56% of generations and 7% of bytes, and recoding them saves 0.25% of the bill. Generations under 160 KiB use stripes.
