# Open: no refusal when the peer is heard only against one-way links

- **Found by.** The developer (a model), with random maps on virtual time.
- **How it showed.** With more than z failures, one of them a relay that drops on the last hop, the session stays `degraded` or
  `peer_down`, sends little and delivers nothing. 4 of 20,000 random maps ended so. Nothing is lost.
- **Cause.** Read, not traced: only an occasional detour reaches the peer, so it seems to go down and return. Each return excuses
  the links into it, and the dropper's is never closed.
- **Fix.** None.
- **Test.** `RareMap.ARefusalComesThoughThePeerIsHeardOnlyAgainstOneWayLinks` in `tests/protocol/random_map_test.cc`, expected to
  fail.
- **What was tried.** Polls kept to the detour that had last answered. That mended three of the four maps and broke two others, so
  it was not kept.
