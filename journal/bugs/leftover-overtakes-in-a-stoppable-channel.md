# A leftover overtook an earlier one in a stoppable channel

**Found by** an independent tester (a model), on takeovers. `leftovers send` took a reversal by its id before the debit that its `After` named.

**Cause.** An earlier leftover of a stoppable channel held up no later one, since the gateway was thought to enforce `After` there. But with `After-Outcome: any`, which the hot folders use, a batch keeps no `After`.

**Fix.** In every channel, an earlier leftover holds up the later ones unless it can never go.

**Test.** `test_so_does_one_of_a_stoppable_channel_unless_they_can_never_go`.
