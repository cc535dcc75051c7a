# The lab held a session to an optimum that used a bad relay which it could avoid

- **Found by:** 100 random maps under lasting faults, of which three billed up to 1.39.
- **How it showed:** With z = 2 and two bad relays among four, no plan avoids both. The session avoided one, and the lab compared its bill with the optimum of all four.
- **Cause:** The judge, and not the product. The promise is against the optimum of the relays that still work. Where those are too few, the judge took back every failed relay, and not only those that are needed.
  The session could match that only by leaning on both bad relays. It would then survive no further failure, where it now survives one.
- **Fix:** The judge takes back as few as the session needs, and uses the cheapest of those optima. If more than z failures are in its way, or it needs them all, it has the optimum with no fault, as before.
- **Test:** `ReportTest.OneThatCanAvoidEitherOfTwoIsHeldToTheCheaperWay`. It plants two dear bills, and both must fail: 1.16 of that optimum, and the plan that avoids the cheaper bad relay.
- **Cost:** The limit is still 1.15, but in this one case it is of a higher optimum. Each such choice takes one more allocation after the run.
