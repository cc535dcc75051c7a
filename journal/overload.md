# Diagnosis that fed on overload

Many of the rules below have since been [replaced](controller.md).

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

## The close at 6 Gbit/s

On a quiet machine with 32 cores, commit c57c053 still collapsed at the full rate: p99 was 9.6 to 12.1 s, a fifth or more of the
generations were resent, and some sessions were wrongly refused, with no fault at all. I first guessed at link capacity, since each
repair is planned alone. A run at a third of the rate on links of a third of the capacity passed, so it was not that.

The busiest gateway's main thread was 50% in the planner and 12% in `malloc`. I had rationed the review of all sessions, but each
session also reviewed itself before every sending, against conditions that changed with every trace. Now sessions see a snapshot,
which is renewed only while re-planning has had under a sixth of the thread, and a gateway whose own timers are late takes no new
silence as evidence. The same run then held 5.98 Gbit/s with 9 resends in 22,260 generations.

Under attack, diagnosis sent about five times as many frames as the data did. Not auditing plans that a known failure explains, and
probing a closed relay's links a third as often, cut control bytes from 240 to 178 MB in 15 s, and the nodes from 13.9 to 12.6 cores.

## Full links

`crowded` failed with 51 thin generations. Its 40 Mbit/s links are 95% reserved, so a few bursts queue for longer than the 1.5 s
after which frames were shed. Shedding only from a link that has stopped, and giving mixers more slack on slow links, left 13. The
rest were a bug: an audit that found symbols still queued saw no congestion mark, took the complaint for a lie, and sent at full
speed for 10 s. With that fixed there were none.

## Small generations

Relays' CPU goes on frames, not bytes, and a recoded plan has about 45 links to the 17 of stripes. On `close` at 2 Gbit/s, recoding
every generation that gains billed 0.468 of three copies, and recoding from 160 KiB billed 0.469 with 43% fewer recoded generations.
The threshold is 400 KiB, which spends some of the margin under 0.485 on the rate that one machine holds.

## Where that left it

The run that held 5.98 Gbit/s was on tmpfs, with no faults, and its machine 85% busy. Another like it had one thin generation. On a quiet
machine with a real disk the same rate fails every time, and under attack so does 4 Gbit/s. The CPU for the close at 2 Gbit/s fell from 13.1
cores at the baseline to 9.3, mostly by sending fewer frames, and would have to fall threefold again. Profiles are flat: 40% is the kernel's
wake-ups and copies, and the rest runs from cold caches. What I would try next is fewer links in each plan, priced as a fixed cost in the LP,
and admission control at the gateway so that overload queues in the spool and not in the mesh. Both were then built: see
[frames-in-plans.md](frames-in-plans.md) and [admission.md](admission.md). The same commit later held 6 Gbit/s on disk, hostile too, on the same
virtual machine. Its host must have been quieter, so rates from different hours cannot be compared.
