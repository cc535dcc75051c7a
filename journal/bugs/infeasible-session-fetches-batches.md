# A sender with a lost disk fetched batches back across a broken cut

- **Found by.** An independent tester (a model), on sessions and relays.
- **How it showed.** 30 to 85 MB crossed the one relay that was left, while both gateways said `infeasible`.
- **Cause.** Batches come back as answers to questions, and questions ignored the session's state.
- **Fix.** `SendChannel::fetch` is a question that waits whenever the stream does. Heads and names are still asked for, so the
  gateway can answer for its batches.
- **Test.** `BatchesAreNotFetchedBackAcrossABrokenCut` in `tests/protocol/feasibility_test.cc`.
- **Cost.** The refill waits for the repair.
