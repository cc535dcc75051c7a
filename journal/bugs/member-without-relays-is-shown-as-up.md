# A member that has lost all its relays can be shown as up

**Found by** an independent tester (a model), on the operator's tools. A group's follower was cut off from all its relays for 40 s, and the dashboard showed it as up throughout. So was an owner that only receives. `group status` said that the member was impaired.

**Cause.** `serves_without` counts such a member as down only if it reports failing links and another member has a protected outgoing session. So [the earlier fix](dashboard-believes-a-cut-off-member.md) covers only an owner that sends.

**Still open.** `test_a_member_of_a_bank_that_only_receives_is_not_shown_as_up_without_its_relays` is expected to fail.
