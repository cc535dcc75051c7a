# Open: honest relays' top-ups are in no ledger

- **Found by:** An independent tester (a model), on maps, the coordinator and bills.
- **How it showed:** Behind a relay that stalls for 0.25 s in every 1.75 s, links carry about 6% more than the ledger says, so an
  honest invoice can be `too_many_bytes`.
- **Cause:** A gateway counts from its plans. Mixers whose input was late send it on in a second frame, and only they know on
  which links.
- **Fix:** None yet.
- **Test:** `Metering.CountsTheTopUpsBehindARelayThatStalls`, which is expected to fail.
- **Cost:** None.
- **What failed, and what is left:** Nothing was built. The receiver learns that some mixer promised more, but not which. Counting
  the most that could have followed, two more frames on every link behind a mixer, would overcharge the bank, and let a relay that
  only promises raise the ledger. An exact count needs the top-ups to name the links that they crossed, and the acknowledgement to
  carry that back, which changes the wire and takes a relay's word. That is the fix left to try.
