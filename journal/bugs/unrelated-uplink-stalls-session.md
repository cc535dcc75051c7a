# A dead neighbour that a session cannot use stopped it for good

- **Found by.** An independent tester (a model), on sessions and relays.
- **How it showed.** With one relay of the session dead (z = 1), and any other neighbour of either bank dead too, batches got
  `202` and nothing was sent.
- **Cause.** `Uplinks::cut_off` counted every link of the bank, and held batches on that count. The state was judged by another
  rule, which rightly saw one failure. So the session neither sent nor refused.
- **Fix.** The hold asks `find_shortfall`, as the state does. It also ends after 5 s, by when the gateway's own tests have taken
  over, so no disagreement can last.
- **Test.** `AnUplinkThatLeadsElsewhereHoldsNothingBack` in `tests/protocol/feasibility_test.cc`, and
  `tests/protocol/random_map_test.cc`.
- **Cost.** One search for each session when the set of dead uplinks changes. Beyond z, a batch can wait 5 s on a warning that the
  tests do not bear out.
- **What was tried.** Asking the same function was not enough. The receiver knows only its own links, and the sender may explain
  the same shortfall by one relay further back. 70 of 3,000 random maps still stalled until the dead links counted as dead relays
  and the hold had an end.
