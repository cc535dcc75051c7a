# Stalls of 2 s give `422` if they recur after just over 1 s (open)

- **Found by.** An independent tester (a model), on sessions and links.
- **How it showed.** On links of 40 ms, one relay on each of two routes of three stalled for 2.2 s and ran for 1.1 s, again and again. From about the seventh stall, most gave `422` for 0.6 to 1 s. 0.3.2 does it as often.
- **Cause.** Not traced. A run of over 1 s clears *starved*, so each stall is judged as a first one. The wait of 2.2 s should cover that, so it may be counting from a failure in the stall before.
- **Fix.** None was tried.
- **Test.** `StarvedRelay.NorOnesThatRecurAfterJustOverASecond` is expected to fail with runs of 1.2 s. Its controls, with 0.9 and 2 s, pass.
  On virtual time, with three seeds, stalls of 2 and 2.2 s showed it with runs of 1.1 and 1.2 s, from the seventh or eighth. Stalls of 1.7 s, runs of 1.5 s and links of 1 ms never did.
