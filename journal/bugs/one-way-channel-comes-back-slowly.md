# A wiped sender's channel came back at 3 MB/s, beside an idle stream

- **Found by:** an independent tester (a model), on the store.
- **Showed:** 90 MB took 30 s, though there was a session in the opposite direction.
- **Cause:** recalled batches went only on a channel of the same name, which that session lacked.
- **Fix:** its unnamed channel brings them, each with its channel's name. The recall says that the sender can read that, so 0.4.0 is sent none.
- **Test:** `Channels.OneThatOnlyOneDirectionHasIsFetchedBackOnTheStream`.
- **Cost:** they take turns with the unnamed channel's own batches.
