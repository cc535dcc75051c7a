# The dashboard blamed a bank's uplinks for a member that was cut off

**Found by** an independent tester (a model), in a browser. The member was "up", all three uplinks "gave no answer" though the others delivered over them, and the bank's sessions were left out of those at risk.

**Cause.** A member that reported was up, and the bank's view was the sum of all its members' reports. The group's state came from whichever had reported last.

**Fix.** A member is down if another serves in its place, and it has lost either the group or every relay. Its links, its evidence and its view of the group are then left out. For lost relays the other member must have a protected session, since an idle member takes 30 s to miss relays that have died for all.
`may-stop` still remembers that member's failures, since shards may move back to it.

**Tests.** `test_a_member_that_is_cut_off_costs_its_bank_neither_uplinks_nor_slack` and `OverviewTest.AMemberThatIsCutOffIsDownAndBlamesNoneOfItsBanksLinks`.
