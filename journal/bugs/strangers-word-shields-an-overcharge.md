# One bank's word about a stranger made an overcharge `not_known`

- **Found by:** An independent tester (a model), on bills.
- **How it showed:** A bank said that it had heard a run of one that it had no session with. A page of that one was called missing, and a 20-fold overcharge was not disputed.
- **Cause:** `bill` believed any bank about any other.
- **Fix:** A sighting counts only if the two had a session in a map of the period, or the witness's map is an earlier one that was not kept. A note names the witness.
- **Test:** `test_a_banks_word_makes_no_gap_for_one_that_it_has_no_session_with` and `CoverageTest.OnlyAPeersWordCountsWhicheverMapItsPageNames`.
- **Cost:** None.
- **What is left:** A true peer can still lie, since no bank signs for having been heard. It could widen the bound on their links as much by holding back its own pages, and either fails the bill. Proof would need a signed start in the handshake.
