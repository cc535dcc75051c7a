# A forward step of a node's clock slowed its links to a crawl

- **Found by:** An independent tester (a model), on the core. 0.3.2 does it too.
- **How it showed:** A gateway was frozen for 50 ms and its clock stepped by 2 s, as when a virtual machine moves. Every relay cut its link to it to almost nothing, and a receipt took 12 s.
- **Cause:** A datagram's time in the socket is the wall clock less the kernel's stamp. Across a step its arrival was dated too early. The neighbour kept that as its least delay, so all later ones showed a queue.
- **Fix:** What the wall clock has gained on the steady one since the socket was last empty is taken off the age. A datagram from after the step is then dated late, which does no lasting harm.
- **Test:** `ArrivalTime.IsNotMovedBackByAStepOfTheWallClock`.
- **Cost:** None.
- **Rejected:** Dating no arrival before the socket was last empty. That still errs by the length of the freeze, which is enough.
