# A wiped sender says that nothing was sent of a delivered batch

- **Found by:** an independent tester (a model), on random histories.
- **How it showed:** A sender lost its disk, and started while its relays were down. A repeat of a delivered batch got `422`, "Nothing was sent".
- **Cause:** The refusal took any id that the disk did not know for a new one.
- **Fix:** A disk that has never met the peer answers `503 catching_up` if the relays have failed, with the same cause and cut. Any other gateway that has not caught up keeps its `422`, and says that it has yet to learn whether an earlier request sent the batch.
- **Cost:** A new gateway looks like a wiped one, so it too says `503` until its relays have worked once. A map that allows no plan still gives `422`.
- **What is left:** A restored disk looks like a restarted one, which must be told `infeasible`. So only its message changes.
- **Test:** `test_a_sender_that_cannot_catch_up_denies_no_delivered_batch`.
