# With carriers dark, a gateway searched for excuses until it stopped reading its links

- **Found by:** an independent tester (a model), on wide outages.
- **How it showed:** with two of five carriers dark, a gateway with a core of its own stalled its 34 sound sessions, and its 5 broken ones never got `422`. With one dark, restarting 60 relays stopped all 1,560 sessions of the close for as long as banks kept submitting. 0.4.1 did neither.
- **Cause:** every round of a session that fell short searched all of the gateway's failing links for an excuse, and so did every answer. That took culprits times failing links, outside `PlanningTurns`, and most of it was not counted as steps.
  A pass over the timers had no limit, so answers lay unread, rounds failed, and each failed round searched again.
- **Fix:** a round now weighs [only its own stops](../rounds-find-their-own-stops.md), which z bounds, and only on a thin map. Its searches wait for their turns, and a round that waits has not failed.
  `find_shortfall` takes time in proportion to the links, and counts it, as does every `Budget`. The loop goes back to its input after 10 ms of timers.
- **The same mistake elsewhere:** with the excuses gone the sound sessions were served, but the gateway still took a whole core. A refusal behind a dark carrier rests on every link into it, some 700, and each was tested five times a second for ever.
  Each failed test then walked all the records to look for suspects, and each result walked all the waiting tests. The links of refused sessions now take turns, a dear assessment is followed by a rest, and both walks are done for many results together.
- **Tests:** `EventLoop.ReadsItsInputBetweenSlowTimersThatAreAllDue`, which fails on 0.7.0. `WideFaults.TwoDarkCarriersCostFewStepsAndStallNoSoundSession` bounds the steps from now on, but 0.7.0 passes it, most likely because it did not count that work. It takes 115 s there, against 7 s.
- **Cost:** where a refusal rests on over 32 links, and their ends report no repair, one that mends only a few of them is found later: by up to 4 s at 700 links.
- **Wrong guess:** that the excuses were all of the load. In the test's profile, suspects took 31% of what was left, the tester 22% and assessments 34%.
