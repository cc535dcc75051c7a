# One member's hung disk stopped shards that the others owned

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** With one volume frozen, shards that had it as second holder stopped for 8 s, or in 7 of 11 runs until it thawed.
- **Cause:** The owner gave that holder up after 3 s, and chose it again, since it calls itself stalled only after 5 s. A claim then kept it as better than none.
- **Fix:** A member that has voted, and so has synced, is preferred, and one that says that it is stalled comes last. A claim gives up a second holder that stands aside.
- **Test:** `Ailing.ASecondHolderWhoseDiskHangsIsNotChosenAgain`. The first case then had gaps of 3.3 to 3.7 s in four runs.
- **Cost:** None.
- **What failed:** The stop without end was never shown in virtual time, also not with a third member that needs a whole copy. So the last part of the fix rests on reading, and has no test.
