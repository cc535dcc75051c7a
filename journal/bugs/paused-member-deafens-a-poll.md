# A paused member made a long poll miss the others' batches

- **Found by:** an independent tester (a model), on client histories.
- **Showed:** `GET /v1/inbox?wait=20` answered 2.3 s after a batch had its receipt.
- **Cause:** The members are asked in rounds of a second, and only the first round had a limit. So nobody listened until the silent member's tunnel timed out.
- **Fix:** Every round has that limit, 300 ms past its wait.
- **Test:** `Gathering.APausedMemberDoesNotDeafenALongPoll`, with mock members in virtual time. It replaces a test of real processes that slept, was timed, and repeated until it passed.
- **Left:** A batch may still wait 0.4 s for the next round, until the group takes the member for dead.
