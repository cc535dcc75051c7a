# A restored sender refused a delivered batch as `session_closing`

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** On a closing session, a sender was restored or wiped, and the bank repeated a batch that had a receipt. It got the final `409`, and `send` said that the batch was refused.
- **Cause:** The standing was looked at before whether the disk had caught up.
- **Fix:** It catches up first, and must have a link.
- **Test:** `MapChange.AClosingSessionDoesNotRefuseADeliveredBatchThatAnEmptyDiskDoesNotKnow`.
- **Cost:** After a start, a new batch gets `503` until the peer answers.
- **Rejected at first:** Asking the peer before each refusal, since a closing bank is often down. That left [a replaced gateway](closing-refusal-unconfirmed.md) with the same bug.
