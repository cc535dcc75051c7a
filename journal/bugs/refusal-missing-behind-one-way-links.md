# No refusal came when the peer was heard only against one-way links

- **Found by.** The developer (a model), with random maps on virtual time.
- **How it showed.** With more than z failures, one of them a relay that drops on the last hop, the session stayed `degraded` or
  `peer_down`, sent little and delivered nothing. 4 of 20,000 random maps ended so. Nothing was lost.
- **Cause.** Only an occasional random detour reached the peer, so it seemed to go down and return. Each return excused the links
  into it, and the dropper's was never closed.
- **Fix.** Each repeated poll or hello also takes one route that avoids every failing link, suspect ones too, and that may run
  against a link's direction.
- **Test.** `RareMap.ARefusalComesThoughThePeerIsHeardOnlyAgainstOneWayLinks` in `tests/protocol/random_map_test.cc`, and
  `Feasibility.APeerThatIsHeardOnlyByALongWayRoundIsNotDown`.
- **Cost.** One more search, and at most one more message, for each repeated try while some link fails.
- **Wrong guesses.** Polls kept to the detour that had last answered. That mended three of the four maps and broke two others.
