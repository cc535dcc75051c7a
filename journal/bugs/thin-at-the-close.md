# A thin generation in the hostile close at 6 Gbit/s

- **Found by.** The project's own lab runs: one seed of five, on a quiet 32-core machine.
- **How it showed.** `alder-london-2>bank-01` carried 0 of 5 symbols of a generation launched at 8.1 s. In 18 runs that followed every
  generation and logged each drop, five had thin ones.
- **Causes.**
  1. Symbols waited in a relay until it was attacked, more than 2 s after their launch, and the judge did not count that fault. This is by
     elimination: in one run they were queued at 9.4 s and never written, shed or lost with the link, and the relay lied from 13.1 s.
  2. A link stays slow after a `stall` attack has ended. In one run it had spent all its repairs, closed, and then kept 16 to 35 kB in flight
     and carried under 1 MB/s for 6 s, since its account outlasts the connection. That this is why the symbols of the first case waited is an
     inference. In another run the same link closed with no fault present, and 50 generations were thin. That close's reason was not logged.
  3. One honest relay carries less than is reserved on it, and the 32 MB queue before it overflows (three runs).
  4. Symbols that wait on a link which a later attacker closes are lost with it, and the judge does not count that fault (one run).
- **Fix.** For the first, a relay counts among the z if it misbehaved as those very symbols left it, and their link fell short. The others have their own pages:
  [the crawl](link-crawls-without-repairs.md), [the close with no fault](link-replaced-under-load.md), [the slow relay](slow-route-found-too-late.md) and [the later attacker](thin-after-a-later-fault.md).
- **Test.** `ReportTest.ALaterAttackExcusesOnlyTheSymbolsThatItSeized`.
- **The stalls.** In most of those over 2 s, a generation was lost, and the plans had more than z faults. A congested sender waits twice the usual
  lateness and 2 s more, up to 10 s, before it resends.
  They are [as long as before](../cost-of-the-fixes.md#links-that-keep-what-they-hold).
