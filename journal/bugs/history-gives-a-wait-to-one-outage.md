# The history said that no bank waited in the first of two outages

**Found by** an independent tester (a model), in a browser. Batches were refused for 28 s while two carriers were down, and the first one's row said "No bank was seen to wait".

**Cause.** Each wait went to one row, but it takes more than z failures to break a cut.

**Fix.** Every other row gets the part of the wait that fell in its time. A row that ended before the wait's own row began gets none, since links that fail as a region is cut off are that same outage. The cost cannot be split, so rows that overlap say that they count the same dollars.

**Cost.** A relay that stays down for long shows every wait of that time, whatever caused it. The log does not keep which failures a cut needed.

**Tests.** `test_each_of_two_outages_that_overlap_shows_the_banks_that_waited` and `EpisodesTest.OutagesThatOverlapEachShowTheWaitsOfTheirOwnTime`.
