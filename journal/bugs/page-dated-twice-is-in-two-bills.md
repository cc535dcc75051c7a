# A page that was dated again twice was in two bills

**Found by** reading, and then shown on real processes. A close is made with the clocks 20 days ahead and the coordinator down. The clocks are then right, and then 10 days behind. All 30 MB of the close were in the bills of both later days.

**Cause.** A copy leads only to the day on which its page began. Nothing leads from one copy to another, so `bill` saw both only if both lay in its period.

**Fix.** Once it meets a copy, `bill` looks through that bank's 1,000 days before the period for other copies, and the earliest day has the bytes. A note names that day.

| Other option | Why not |
|---|---|
| A copy names the day that it had before | It changes the format, and does nothing for copies that are stored already |
| The coordinator keeps only the first copy | The same for stored copies, and a page that was first dated years ahead would be in no bill |
| The latest day has the bytes | Bills are made in the calendar's order, so the earlier one has been sent before the later copy can be seen |

**Cost.** 1,000 more requests for a bank that has a copy in the period. If a clock is set back into a period that has been billed, that bill must be made again, as the note shows.

**Tests.** `test_a_page_that_is_dated_again_twice_is_in_one_bill` and `BillTest.APageThatWasDatedAgainInTwoPeriodsIsInTheEarlierOnesBill`.
