# `bill` called an idle member's short last run missing

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** A member ran idle for under 30 s, ten minutes after its last page, and stopped cleanly. `bill` said `member 2 ran at ..., after its last page`, and exited with 1.
- **Cause:** An empty page was first saved after 30 s, and dropped at a stop before that. The other members' pages said that they had heard it.
- **Fix:** A page is saved at once if the last one ended over three minutes ago, which is within the five that `bill` allows.
- **Test:** `CoordinatorTest.AShortIdleRunLongAfterTheLastPageHasItsOwn`.
- **Cost:** A gateway that keeps restarting writes an empty page every three minutes. A coordinator takes 1,000 a day from a bank.
