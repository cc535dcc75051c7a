# The leftovers of two takeovers were shuffled together

**Found by** an independent tester (a model), on takeovers.

**Seen.** `leftovers send --all` sent Tuesday's first batch before Monday's second.

**Cause.** All were sorted by number, and each era had used the same numbers.

**Fix.** A folder's name now begins with its place, and the folders keep their order. Those of 0.4.0 come first, by the time of their index. It costs nothing.

**Test.** `Leftovers.OfAnEarlierTakeoverComeFirstWhateverTheirNumbers`.
