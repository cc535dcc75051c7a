# Money follows volume

## The problem

A session's `mbps` is its rate in the close, and the planner ran it for 30 days. For 2 TB a day with a peak of 6 Gbit/s, that month is 32 times too large.
An independent tester (a model) showed `--suggest` promising $2,092 a month from a link that loses $419, and a commit of $300 that got no traffic because the imagined month had spent it.

## Where the volume comes from

| Option | Verdict |
|---|---|
| Declare mean rates | The money is right, and the close is unreserved |
| The coordinator reads its ledger | No column to keep. But advice would stop being a function of the signed map, so two coordinators and `plan` would differ, and a bank's own pages would steer other banks' routes. Not built |
| **A column, which `plan --ledger` measures** | Chosen. It is an extension of the session's record, and in no entry, so relays never see it |

## With no column

| Option | Verdict |
|---|---|
| The rate all month, with a label | It stays 32 times wrong for anyone who declared rates as the manual asks |
| Refuse commits and fees | A signed map that has commits must still be planned |
| **The rate for an hour a day, and say so** | Chosen. That operator's close is 44 minutes. `plan` marks it as assumed, and `map sign` warns if a commit depends on it |

The cost falls on an operator who has commits and declared all-day rates: until the column is given, committed carriers get too much traffic.

## Other wrong answers found on the way

- `--suggest` counted a saving on a carrier whose commit was paid anyway. With contracts it now compares what the two months would pay, and drops a pick that loses.
- The sharing LP gave a full cheap link to sessions by their rates. Each is now weighed by its GB for each Mbit/s, in 17 steps from 1/16 to 16, since each weight needs its own priced graph.

On `close` at 6 Gbit/s and 60 TB a month, with nine commits of $400, stripes now pay $4,046, against a bound of $4,043. The tester had worked out $5,087 for 0.4.1's plans.

With no volumes every weight is 1. The plans for `close`, `small`, `uneven`, `ocean` and `far` are those of 0.4.1, link for link.
