# A departed sender's traffic left the bill without a word

- **Found by:** An independent tester (a model), on the commands that people run.
- **How it showed:** A bank sent, left and stopped, and the coordinator was replaced with no backup. `bill` had no row for it, and exited with 0.
- **Cause:** Its maps were lost, and peers' pages showed only the banks that they had sent payload to.
- **Fix:** A day on which [a peer found it at work](closed-last-page-hides-a-later-run.md) needs a page too.
- **Test:** `BillTest.AndThoseOfASenderThatHasLeftThoughItsMapsAreLost`.
- **Cost:** None.
