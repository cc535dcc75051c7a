# `--each` and `map compare` left out a session that was slowed further

- **Found by:** an independent tester (a model), on the operator's tools.
- **How it showed:** Two sessions had 9,667 of their 9,900 Mbit/s. Without one relay they had 5,000, and neither command named them.
- **Cause:** Each asked only whether a session was slowed now and not before.
- **Fix:** One function answers for both, and also counts a rate that falls by over 1%.
- **Test:** `SharedUplinks.ALossThatSlowsThemFurtherIsListed`.
