# `bill` passed though the pages of a run were missing

- **Found by:** An independent tester (a model), on bills. It is what the fixes for [restored gateways](restored-gateway-hides-lost-days.md) and [idle members](idle-member-fails-bill.md) left.
- **How it showed:** Status 0, though a lost day of a restored gateway, or a day of members that were cut off, had no page.
- **Cause:** Peers noted only a gateway that exchanged batches, and only the last time, which for a whole day is midnight and so names no day. Any member's page then answered for the whole bank.
- **Fix:** A page also notes the peers that answer idle traces, and keeps their last times away from midnight. A peer's word that it had batches needs a page of that day with bytes for that peer.
- **Test:** `test_a_bill_lacks_an_idle_day_that_a_restored_backup_passes_over` and `BillTest.LacksTheBatchesOfAMemberThatNoOtherHeard`.
- **Cost:** Two extensions of a page, which earlier releases skip, and about 21 bytes for each peer.
- **What is left:** A lost day on which no peer heard the gateway, and a cut-off member that alone served no peer. The other pages are then the very ones of a gateway or member that was stopped,
  for which `bill` must name no gap. Only relays know of such a run, and one bad relay must not fail a bill.
  `BillTest.LacksALostDayOnWhichNoPeerHadItsBatches` and `LacksThePageOfAMemberThatWasCutOffAllDay` are expected to fail.

## What no rule in `bill` can reach

This is an argument from what `bill` reads, and no attempt.

| | Sound, so no gap may be named | A page is missing |
|---|---|---|
| A lone gateway | It stops on Monday, and starts on Wednesday | It also runs on Tuesday, and starts on Wednesday from Monday's backup |
| A member | It is switched off all day | It runs, and reaches only relays |

In each row, every surviving disk of a bank or coordinator has the same bytes in both columns, whatever a page is made to hold. So any rule gives both the same status.
More than z relays could witness such a run, but they would need a ledger of their own, and today keep nothing that matters.
