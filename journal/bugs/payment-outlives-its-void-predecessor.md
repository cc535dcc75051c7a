# A payment was stored after a void one whose name was forgotten

**Found by** an independent tester (a model), on expiry and withdrawals. A full inbox held a payment for longer than names are kept. The void batch that it was `After` was forgotten, and the payment was stored.

**Cause.** A predecessor that cannot be found counts as stored.

**Fix.** An outbox keeps the name of a stopped batch while a pending one is after it. It looks only when it is about to forget a stopped name. A second after it learns of a stop, it also reopens the channel if a dependant is still on its way, since the receiver may forget first.

**Options that lost.** Marking the dependants as withdrawn would show a withdrawal that nobody made. Keeping all names while anything is pending would stretch the retention whenever a peer is down.

**Test.** `test_a_payment_after_a_void_one_is_void_however_long_it_waits`.
