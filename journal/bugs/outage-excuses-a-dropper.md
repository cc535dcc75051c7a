# A relay that dropped data left the list of the accused once it was stopped

**Found by** an independent tester (a model), on the operator's tools. A relay ran, dropped data and was a suspect for 30 s. Once it was killed, it vanished from *Accused in the last day*.

**Cause.** [The fix that keeps dead relays off that list](six-faults-of-the-dashboard.md) excused every accusation within 60 s of an outage, though the relay was seen up then. It also joined outages that were 150 s apart.

**Fix.** An outage runs from when the relay was last seen up to when it was last seen down, so two are never joined across a return. The margin at each end is 15 s, since relays report every 10 s.

**Cost.** A relay that dies within 15 s of its first accusation is still left out, unless it forged data. A dead relay that a bank still accuses 15 s after its return is listed.

**Tests.** `OutageOfTheAccused.*`. Three of the four fail without the fix, and the fourth checks that a dead relay stays off the list.
