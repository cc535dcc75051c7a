# A long name in another script lost its extension

**Found by** a review of 0.2.0 (by a model).

**How it showed.** It arrived percent-encoded, and cut at 200 bytes.

**Cause.** Every byte outside ASCII became three, and the cut took the end.

**Fix.** Already in 0.3.0. Names arrive in their own script, and a cut keeps the extension.

**Test.** `tests/bank/collector_test.cc`: `FileNames.ArriveAsTheyWereUnlessTheyAreUnsafe`.
