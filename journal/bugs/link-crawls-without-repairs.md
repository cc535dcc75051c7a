# A link crawled once its repairs were spent

- **Found by.** The project's own lab runs, after a `stall` attack in the hostile close.
- **How it showed.** A new connection kept 16 to 35 kB in flight, and carried under 1 MB/s for 6 s. On virtual time it got 6 Mbit/s of 1,000.
- **Cause.** What a link keeps in flight fell with the square of its savings, which outlast the connection and are earned only by sending.
- **Fix.** It may also have in flight half of what it has delivered since the last hole. That grows by half in each round trip, and the last step overshoots by less than it has earned.
  Redialling still earns no repairs.
- **Test.** `Connection.StartsAtItsRateThoughTheOneBeforeSpentAllRepairs`. `LastsOnANarrowPathThoughTheOneBeforeSpentAllRepairs` guards the other side.
- **Cost.** None measured.
- **What stays.** On a path of 80 ms at 80% of its rate, a `stall` of 1.5 s can leave more holes than savings, and the link then closes about 2 s after the attack.
