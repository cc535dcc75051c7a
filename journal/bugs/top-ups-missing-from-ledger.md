# Honest relays' top-ups were in no ledger

- **Found by:** An independent tester (a model), on maps, the coordinator and bills.
- **How it showed:** Behind a relay that stalls for 0.25 s in every 1.75 s, links carried about 6% more than the ledger said, so an
  honest invoice could be `too_many_bytes`.
- **Cause:** A gateway counts from its plans. Mixers whose input was late send it on in a second frame, and only they know on
  which links.
- **Fix:** Each relay tells the gateway what top-ups it has sent, with its link state, which already comes by z+1 routes under the
  relay's MAC. The gateway counts that only on the relay's own links, up to two frames for each generation and for each promise
  that the receiver saw.
- **Test:** `Metering.CountsTheTopUpsBehindARelayThatStalls`, and `FalseTopUps` for the bounds.
- **Cost:** One more piece of news from a relay for each 300 ms in which it tops up. A relay that promises top-ups can have them counted
  on its own links without sending them. A relay that dies loses its last 300 ms of counts. A mix that left short was still
  counted as planned, so on real processes behind a stalling relay the whole ledger was 2.4% to 2.8% over the links' meters, where it had been 0.4% to 0.8%. That is [fixed](top-ups-counted-twice.md).
  Those runs, three of each, disputed no line before the fix either. Only the test on virtual time shows the difference.
- **Wrong guesses:** Counting the most that could follow each promise would overcharge the bank. Having top-ups name the links that they
  crossed would let a relay speak for those before it, where it can cause nothing, unless each name had a MAC of its own.
