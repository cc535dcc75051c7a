# After a gateway's restore, `bill` failed with nothing missing, or passed with most of it missing

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** After a restore, the live page was called incomplete for the rest of the period. If the coordinator was then replaced
  with no data, the lost disk's traffic left the bill, with exit 0 and no note.
- **Cause:** The live page was taken to be the one with the highest number, which was the lost disk's. And a backup repeats the lost
  numbers, so no gap shows once both copies of those pages are gone.
- **Fix:** A page is followed only by one with a higher number that also counted for as long. A gateway that learns its chain back from a
  peer writes on its pages when that head was signed, and `bill` needs a page of that time. That covers an empty disk too.
- **Test:** `BillTest.LacksNothingOfARestoredGatewaysLivePageThoughTheLostDiskHadHigherNumbers`, `LacksThePagesOfADiskThatAGatewayKnowsItLost`,
  and `test_a_bill_fails_once_both_copies_of_a_page_are_lost` on real processes.
- **The manual lost pages too:** `install_upkeep` then failed, rightly. It restores a gateway and then the coordinator, which threw away both
  copies of some pages. The steps now carry the gateway's `ledger` over, and the test is unchanged.
- **Members too:** Another tester found that a member on a new disk left no such mark, since its group refills it. Pages now say when each other
  member first answered (`LacksThePagesOfAMembersEarlierDisk`). Clocks may differ, so a disk that ran for under five minutes goes unseen.
- **Cost:** Ten bytes a page. The lost counts cannot be had back. A lost disk that sent no batch leaves no proof, so its probes and
  acknowledgements can still go missing unseen.
