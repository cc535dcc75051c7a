# `store salvage` did not say that a payment was `After` a withdrawn one

**Found by** an independent tester (a model), on upkeep. Staff who followed the manual delivered a payment that the store would have stopped.

**Cause.** The printed terms left out `After`, and the manual named only `--id` and `--name`.

**Fix.** Both have all the terms.

**Test.** `StoreTest.test_a_salvage_prints_what_must_stop_a_payment`.
