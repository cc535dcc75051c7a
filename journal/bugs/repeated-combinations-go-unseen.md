# A relay can use up the surplus unseen, with valid combinations (open)

- **Found by:** a review of our own limits.
- **Showed:** a bad relay leaves out what only it was sent, and mixes what the next mixer has already. Every tag is right, nothing is resent, and the session says `protected`.
- **Cause:** a mixer checks each input's rank, and not that of all together.
- **Weighed, and not built:** a mixer could compare the joint rank with the plan's flow to it, and mark its output short. That would pass the test and change no state, since an audit judges one link at a time, and each carried its full rank.
  The mixer sees two inputs that span one space, and cannot in general tell which is the copy. Closing both would let one relay close a link that it is no end of, which every refusal relies on being impossible.
  A fix needs audits that bring coefficients back to the sender, which is a new format.
- **Test:** `RepeatedCombinations.AreNoticedByTheMixerThatTheyLeaveShort`, expected to fail.
