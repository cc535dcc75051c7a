# `bill` called an idle member's short, clean run missing

- **Found by:** An independent tester (a model), on the operator's tools, before any release. [The fix for a member's short run](closed-last-page-hides-a-later-run.md) had caused it.
- **How it showed:** A member that owned no busy shard ran for under 30 s, soon after its last stop. Five minutes later `bill` exited with 1, and for good once that member was removed.
- **Cause:** An empty page that was never saved was dropped, and `bill` now looked for a page of the last start that the others had heard.
- **Fix:** A member always saves its page as it closes it.
- **Test:** `CoordinatorTest.AMembersIdleRunSoonAfterTheLastPageHasAPageOfItsOwn`.
- **Cost:** One page for each clean stop of an idle member.
- **Wrong guess:** That every member's probes are on its page.
