# A restored receiver said that a removed session had no batches

[Tombstones](../tombstones.md) have since replaced the asking, and closed what was open.

- **Found by:** an independent tester (a model), on client histories under faults.
- **Showed:** a batch had its receipt, its session left the map, and the receiver was restored from before it. `GET /v1/inbox` gave an empty list, while `GET /v1/inbox/PEER` gave `503`.
- **Cause:** the list of all peers passes over a session that can bring no more.
- **Fix:** the question decides. A poll whose `after` names that bank asks about it, and gets `503`, as `GET /v1/inbox/PEER` does. One that does not is answered for its `peers`, and lists the bank as `unconfirmed`.
  The cost is that a program must drop a departed bank from `after`, as `receive --all` now does. The sender keeps the batch, and delivers it if the session returns.
- **Tried:** refusing every empty poll. The case then gets its `503`. But so does a sound gateway that is merely restarted after any session has been removed, for ever, and `receive --all` exits with 1 each time.
  That was seen on real processes, and undone: it takes only plain use, and the refusal brings no batch any nearer.
- **Why it cannot be known:** take a gateway that is stopped at time T, and started after the session has left the map. In one history its disk is the one of T. In the other it ran on, stored a batch, and was restored to T.
  Disk, map and every message are the same in both, since only the sender knows the difference, and no relay carries a session that the map lacks. So whatever answers "none" in the first does so in the second.
  The only right rule refuses in both, until a person says to give that bank up. Removing the session is that word already, and a second one would be followed by the same answer.
- **Nor would a record help** that the gateway saw the session go while it had caught up. The session may have returned and left again since the backup, and a backup from before the session began knows nothing of it.
  A map does not tell its past, so every gateway that had missed two maps would have to refuse.
- **Test:** `test_an_old_disk_does_not_deny_the_batches_of_a_session_that_has_left_the_map`.

## The poll that names no bank

- **Fix:** a lone gateway's inbox is stored as open until it sees its session leave while it has caught up. If it is still open with no session, an empty poll gets `503`. So a plain restart after a removal refuses nothing, which is what undid the first attempt, and nor does a session that left under an earlier release.
- **Cost:** a sound gateway that was down for the removal, or restarted while that bank was already dead, refuses too, until the sender or [the staff](../settled-peers.md) end the doubt.
- **Tests:** `test_no_batch_is_denied_by_an_old_disks_poll_that_names_no_bank` and `test_a_disk_that_saw_a_channel_leave_has_no_doubt_after_a_restart`. The earlier test now expects its empty answer only after that setting.
- **The same elsewhere:** an independent tester (a model), on client histories, found that such a disk also ignored the bank in `after`. That gets `503` now, as the manual says, and so does a bank that never sent to this one. The test is `test_no_batch_is_denied_by_a_poll_that_names_a_channel_of_which_the_disk_knows_nothing`.

## Asking the sender

- **Found by:** another independent tester (a model), who met that cost with an unused channel. And a disk from before a channel began had nothing to doubt.
- **Fix:** a sender lists its channels that have uncollected receipts, in each position and, if asked, in a head answer of the opposite session. Any such word since the start will do, whatever map the sender has, since the doubt is only about what came before the start.
  It ends the doubt, for good, or raises one about a channel that the disk does not know. A bank that only receives can end one and raise none, or it could hold up polls that never wait for it.
- **Tests:** `test_a_sound_disk_that_was_stopped_as_a_session_left_needs_no_setting`, `test_no_batch_is_denied_by_a_poll_of_all_channels_if_the_disk_knows_nothing_of_one` and `Channels.TheSenderSaysWhichDisksLackBatchesOfOneThatHasLeft`.
  The first judged the first answer after the map, which comes before any handshake. It now judges the first after the handshake. Its old form is kept for the case below.
- **Cost:** a few bytes in each handshake. It also brought [a false doubt](departed-channel-is-never-collected.md) about batches that were collected after their channel had left.
- **Two regressions,** found by the next tester. Unknown channels were struck from a list that came on the opposite session, and the rest then ended a doubt. Such a list now counts for nothing (`test_word_of_a_batch_in_an_unknown_channel_ends_no_doubt`).
  And `receive --all` asked about named channels only if one was listed. It now does before it ends (`test_no_batch_is_denied_by_a_poll_of_all_channels_if_the_disk_knows_nothing_of_one`).
- **Open:** with no session left between the two, nobody can be asked, and the proof above stands. `test_nor_if_that_was_its_last_session_with_the_bank` and `test_a_disk_from_before_a_whole_session_does_not_deny_its_batches` are expected to fail.
  In the second, the disk, the map and every message are those of a bank that never had a session, so only a gateway that never answers "none" would pass it.
  If the opposite session is left, the sender does say so, and is not believed. It could prove its word with this bank's own receipt. That is untried, and a poll before the handshake would still be empty.
