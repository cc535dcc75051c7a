# A sender never learnt that its peer's group was upgraded

- **Found by:** `test_groups_date_batches_only_once_their_last_member_is_upgraded`, which failed once under load, and then by reading.
- **Showed:** every member ran this release, and for two minutes no batch was dated. Properties and expiry wait for the same news.
- **Cause:** the receiver's statuses gave its format only if that was above its last answer about the head. But a question comes by several routes, and the sender takes the first answer. If the format rose between two answers, the sender heard no more of it until its next question.
- **Fix:** statuses give the format if it is above the lowest answer on that channel.
- **Test:** `TimeOfAcceptance.BeginsThoughTheUpgradeFellBetweenTwoCopiesOfAQuestion`. The failure on real processes left no logs and did not come again, so that it had this cause is inferred.
- **Cost:** a few bytes in each status of a channel that opened while the format was lower.
