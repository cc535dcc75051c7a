# `bill` passes though the pages of a run that nobody witnessed are missing

- **Found by:** An independent tester (a model), on bills. It is what the fixes for [restored gateways](restored-gateway-hides-lost-days.md) and [idle members](idle-member-fails-bill.md) left.
- **How it shows:** Status 0, though a lost day of a restored gateway, or a day of a member that was cut off, has no page.
- **Cause:** The pages that remain are the very ones that a gateway or member leaves that was stopped that day, and `bill` must not name a gap for that.
- **Fix:** None. It is open. No rule over today's pages can tell the two apart. If peers also noted idle gateways that they hear, fewer lost days would pass, which was not tried.
  A run that was cut off from everyone would still leave no trace but with the relays, whose word the ledger does not take.
- **Test:** `BillTest.LacksALostDayOnWhichNoPeerHadItsBatches` and `LacksThePageOfAMemberThatWasCutOffAllDay`, both expected to fail.
