# At a group, one peer's batches hid another's from `GET /v1/inbox`

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** With 4 ms between members, a member listed only the peers that it owned, in 100 of 100 polls. On loopback, a peer with a backlog was left out of up to 76.
- **Cause:** Once one member had news, the others had 5 ms to add theirs. The member that was asked always came first.
- **Fix:** A poll first asks every member what it has now, and waits for them all. Only if none has anything does it wait for news, so the 5 ms can put off only a batch that came during that very poll.
- **Test:** `test_the_batches_that_a_member_owns_hide_none_that_another_does`, with 10 ms between members.
- **Cost:** A poll takes as long as the slowest member, up to 0.3 s if one has just failed. A long poll asks each member once more.
