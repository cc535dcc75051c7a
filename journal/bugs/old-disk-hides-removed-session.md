# A restored receiver said that a removed session had no batches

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
