# The lab called a surplus thin that a later attacker had thinned

- **Found by.** The project's own lab runs, once in the hostile close at 6 Gbit/s.
- **How it showed.** Symbols waited on a link for over 2 s, an attacker closed it, and the verdict was `thin_surplus`.
- **Cause.** The judge counted faults within 2 s of the launch, and did not know what a link held.
- **Fix.** When a link goes down, its node notes the sampled symbols that were queued for it, or that the neighbour had yet to take. If they never arrive, a fault on that link or
  its ends, then or in the 2 s before, counts among the z. A link that closes with no fault still gives a thin surplus.
- **Test.** `ReportTest.AClosedLinkExcusesTheSymbolsThatItHeldOnlyIfAFaultClosedIt` and `TapTest.NotesTheSymbolsThatALinkHeldAndThoseQueuedForItWhenItGoesDown`.
- **Cost.** A record has one more list. Those of 0.3.0 still open.
- **What stays.** A relay that is killed takes its notes with it, and members' links are not followed. There the judge errs on the strict side.
