# A group's poll was empty, though a batch came during its wait

- **Found by:** an independent tester (a model), on client histories, beside a starved member.
- **Cause:** the first round asks what each member has now. If one answered only after the whole `wait`, that round was the answer.
- **Fix:** only a round that waits to the poll's end may say that there is nothing.
- **Test:** `Gathering.ASlowMemberDoesNotEndAShortPollWithWhatTheOthersHadAtItsStart`.
- **Cost:** one more round in that case.
