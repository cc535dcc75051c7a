# Where the recoding LP runs

The LP could run at the coordinator, for all sessions together, or at each gateway for its own. Gateways certify every
plan either way, so trust does not decide it. At the gateways, the work would spread over the banks' machines and
need nobody else.

`refinement_site_bench NETWORK` does both, and adds up the load that the plans put on each link and node. One run each,
on a shared 32-core machine:

| Network | Where | $/GB | Links and nodes overloaded | Fullest | CPU-s | Until every plan is final |
|---|---|---|---|---|---|---|
| `close` | coordinator | 0.05720 | 0 | 45% | 122 | 8.2 s |
| `close` | gateways | 0.05720 | 0 | 45% | 130 | 13.9 s, on one core of the busiest bank |
| `crowded` | coordinator | 0.04403 | 0 | 100% | 16.0 | 3.6 s |
| `crowded` | gateways | 0.04310 | 33 | 257% | 7.5 | 2.4 s |

Where there is room, the plans cost the same and the wait is much the same. Where cheap links fill, each gateway picks
the same cheap links, and its 2% saving is capacity that does not exist. To fix that, gateways would have to negotiate,
or each be given a private share of every link, which is the coordinator's work again.

The CPU points the same way. Relays and gateways together have 10 cores for the 30 s of `close`, and a new map would
take 130 of those 300 CPU-seconds, on machines that are carrying batches.

So the coordinator refines, and gateways keep its advice on disk. A gateway runs the LP only for a busy session that has
no usable advice, so losing the coordinator does not lose the gain of recoding. It also
[mends](bill-under-attack.md#mending) a busy session's plan after a failure.

Two things keep the LP off the path to the first batch. The stripes are served as soon as they exist. And the final
allocation is cached under a digest of only what planning depends on, so a restart or a key rotation runs no LP.
