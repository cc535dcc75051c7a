# Five small faults of the API and `receive`

Independent testers (models) saw or read these. Each was reproduced before it was fixed.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| `receive --follow` exited when an answer was cut inside its headers | libcurl takes that for a whole answer with no body | It counts as no answer | `test_following_outlasts_an_answer_that_is_cut_inside_its_headers` |
| After a kill, `receive --follow` left saved batches uncollected for 30 s, which held up a full inbox | It reported them only after its first long poll | It reports them first | `CollectorFaults.WhatAnEarlierRunSavedIsCollectedBeforeALongPoll` |
| A group's `/v1/sessions` left out sessions with no word | It gives what it has after 3 s, so that `status` works while a shard has no owner | Its `problems` name the peers that are missing. That this was the tester's one sighting is an inference | `Gathering.AListOfSessionsNamesThoseThatNoMemberReports` |
| A revoked bank's `PUT` was told to ask for a session | Its view of the map has none | The `404` names the revocation. To a peer that it has sent to before, it gets `503`, since it has no link | `MapChange.ARevokedBankIsToldThatCause` |
| A running gateway refused every empty poll that named a bank whose unused session had left | [A fix](old-disk-hides-removed-session.md) doubted every inbox that had no batch and no session | Not one that this run had compared | `test_a_gateway_that_saw_an_unused_session_leave_answers_a_poll_that_names_it` |

## Leads that were left, by reading

| Lead | Outcome |
|---|---|
| A `PUT` that waits as its session forks gets `202` with no `seq` | No bug. The batch was accepted, so a refusal would be false, and a resolution may renumber it. The answer says `forked`, and `openapi.json` says that the number is then left out |
| A removed channel's bytes stay in its sender's spool | True, and meant. Only the receiver's signed collection frees them, which comes if the channel returns. Collect before a channel is removed |
| A group keeps a submission whose client has gone | The router passes that on now |
| A notice that is written on a full disk stays empty | Fixed: each look writes it again. `SendingFaults.ANoticeThatAFullDiskLeftEmptyIsWrittenAgain` |
| `?channel=*` gets `503` beside a member on 0.3.3 | Seen once more, with a `map_file`. It takes a map with channels before every member is upgraded, which a coordinator refuses. Not reproduced |
| A full disk at the first start on a trail of 0.4.0 | True on a simulated disk, which holds nothing aside: the trail's frames must be copied into the journal. It is open, and no fix was tried. `LostJournalEnds.TheStoreOpensWithNoRoomForThemAndLosesNone` is expected to fail |
| Clones with channels. A store on a file system that copies on write | Not tried |
