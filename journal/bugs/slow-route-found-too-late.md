# The queue before a slow relay overflowed

- **Found by.** The project's own lab runs, in three of 18 runs of the hostile close at 6 Gbit/s.
- **How it showed.** On virtual time, a route that carried 60 of its 125 Mbit/s shed 50 frames from 6.7 s on. The session left it at 8.6 s.
- **Cause.** A link is too narrow once four audits have found it overflowing. Those shared a back-off of 800 ms with the audits of late generations, which took half of the turns.
  So they took 6 s, and the session can pause for only 0.75 s more.
- **Fix.** Audits of an overflow have a gap of their own, of 150 ms. The session now leaves at 2.7 s, with the queue a third full.
- **Test.** `SlowestRoute.LosesNoSymbolsThoughItAloneIsUnderTheReserve`.
- **Cost.** A relay that fakes filling marks can draw seven audits a second from a busy session.
- **What is left.** Marks travel with the frames that a link passes, so one that carries a small part of its share is heard too seldom.
  `SlowestRoute.LosesNoSymbolsThoughItCarriesATwelfthOfItsShare` is expected to fail. In a sweep of sessions of 50, 250 and 600 Mbit/s, none shed once the route carried 40% of its share.
  The two larger shed nothing at 20%, and all shed at 8%.
- **Tried, and not kept.** Each report of filling paused the sender for as long as the last one was ago, within the same budget. That test passed, and the two larger sessions shed nothing at 8%.
  But they still shed at 2%, the smallest still shed at 20%, and a slow route held a session's receipts for 400 ms, which fails `SlowestRoute.IsNotWaitedFor`.
- **Closed since:** `LosesNoSymbolsThoughItCarriesATwelfthOfItsShare` now passes. See [landing windows](../landing-windows.md).
