# Failures on another session's routes closed an honest relay, and gave `422`

- **Found by.** An independent tester (a model), on sessions and relays.
- **How it showed.** Two dead relays behind an honest one led only to a third bank. With one more relay dead, a feasible session
  was refused without end.
- **Cause.** A relay that was closed on a guess counted as a culprit for every session.
- **Fix.** Already fixed by the work on 0.3.0: only failing links make a culprit, and a probe that crosses a relay opens it.
- **Test.** `DeadEndsBehindARelayDoNotCountAgainstIt` in `tests/protocol/feasibility_test.cc`, and
  `tests/protocol/random_map_test.cc`.
