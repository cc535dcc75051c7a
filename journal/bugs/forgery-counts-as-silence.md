# A `422` came before a silence had lasted 10 s

- **Found by:** `tests/mesh/random_maps.py`, once in 200 maps, at 9.9 s.
- **Showed:** on virtual time, a relay forged for 40 s, and its link was then cut as another relay died. The `422` came as early as 7.1 s.
- **Cause:** any failed test began the count of the silence, also one that was answered and found symbols spoilt. An old failure is tested up to 4 s apart, so the count could begin that long before the outage.
- **Fix:** only a test that finds an outage begins it.
- **Test:** `MixedFaults.ASilenceCountsFromItsOwnStartAndNotFromAnEarlierForgery`.
- **Cost:** none seen.
- **Wrong guess:** an earlier search did not try forgers, or long attacks.

A relay that drops traces, or spoils them so that they vanish, and is then cut off, has been silent since the first. That `422` comes after 10 s of unanswered tests, as promised.
Beginning again when the kind of silence changes would let a relay put it off for ever.
