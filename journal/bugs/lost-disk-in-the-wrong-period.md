# `bill` missed a lost disk of its period, and failed for one of a later day

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** With the peer away for a day after the loss, 12 of 16 MB and status 0. And a whole period exited with 1 for a disk that was lost on the day after it.
- **Cause:** `bill` read only the first later day with a page, and a gateway learns of its lost disk when the peer returns. It also held every later loss against the period.
- **Fix:** It looks for losses of the period in up to 100 later days. A later loss counts only if no page of that lone gateway lies between.
- **Test:** `BillTest.LacksALostDiskOfThePeriodHoweverLateThatIsKnownAndNoLaterOne`.
- **What a second tester found:** A disk that ran past the period's end was still missed. Any loss from before the next page now counts: `BillTest.AndOneThatRanPastThePeriodWithNoPageBetween`.
- **Cost:** The bill of an old period reads up to 100 more days of pages.
- **Still open:** A bank that only receives learns of no lost disk. `BillTest.LacksTheLostRunOfABankThatOnlyReceived` is expected to fail.
  Its peer's page says when it was heard, so `bill` could ask for a page of that minute. That was not tried: it would name a gateway whose clock is ahead.
