# The baseline

Later work is measured against the baseline, commit 34c82f5: the first version that carried `close` end to end.

`lab run` on `close` at 2 Gbit/s for 15 s (seed 7), on 32 cores that other work was also using, with a load average of 52:

| Figure | Value |
|---|---|
| Batches | 11,097, all acknowledged, no violation |
| Bill | 0.468 of three copies, 1.026 of the optimum |
| Link bytes | 1.022 of the optimum, 1.0000 of the kernel's count |
| Receipts | p50 128 ms, p99 566 ms |
| Cores | 6.17 for relays, 3.70 for gateways |

At 6 Gbit/s on a quiet machine it never finished: six runs of six were stopped after 60 s. [overload.md](overload.md) has the causes.

The links were already past their first version by then, so it does not show TLS on every byte. [link-security.md](link-security.md)
has that comparison. [z-against-2z.md](z-against-2z.md) and [recoding-rounding.md](recoding-rounding.md) explain what the protection costs, and
when recoding pays.
