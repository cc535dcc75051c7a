# Two late answers by chance named an honest relay

- **Found by.** The simulator, at seed 7204048.
- **How it showed.** One relay was bad, and its honest neighbour was named.
- **Cause.** A relay that keeps failing in turn by different links is named once more than z neighbours have accused it at two moments 2.5 s
  apart. The bad relay was one accuser. Each time, the other was one trace that timed out on an honest link.
- **Fix.** A silence counts toward that only from the link's second failure in a row.
- **Test.** `Feasibility.TwoLateAnswersByChanceDoNotNameABadRelaysNeighbour`.
- **Cost.** A relay that never drops two tests in a row on one link is not named by this rule.
