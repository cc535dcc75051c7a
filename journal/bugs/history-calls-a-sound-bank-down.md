# `history` calls a bank down that runs and reports (open)

- **Found by:** an independent tester (a model), on operations.
- **How it showed:** All three relays were paused for 30 s under load. In four pauses of five, `history` then had a row of 2 s that called a bank down, though its gateway ran throughout. Relays that were killed and started gave no such row.
- **Cause:** The history writes `down` for every node that its neighbours cannot reach, and ignores `MeshHealth::cut_off`, by which the dashboard tells the two apart. Probably the waking relays report their lapsed links to one bank after they have reached the other, and so count as sound witnesses. That was not traced.
- **Fix:** None was tried.
- **Test:** `test_the_history_does_not_call_a_bank_down_that_runs_and_reports` is expected to fail. It makes that moment last, by dropping one bank's datagrams.
