# Open: a bad relay and late honest ones can cost a resend within z

- **Found by.** The simulator, at seed 3952880.
- **How it showed.** One generation was resent, with only z relays bad. That seed no longer shows it, but the cause remains.
- **Cause.** A mixer sends two top-ups at most, and holds the last until every input is in. If a bad relay withholds one, an
  honest input that comes after the first top-up is never passed on.
- **Fix.** None. The resend delivers.
- **Test.** `AMixerPassesOnEveryLateInputThoughABadRelayWithholdsAnother` in `tests/protocol/hard_times_test.cc`, expected to
  fail.
- **What was tried.** See [the simulator's journal](../simulator.md). Three more ways were weighed, and none was built.
  A mixer cannot tell a withheld input from a late one, so with a fixed number of top-ups it must guess when to spend the last. A deadline for that helps only if it is
  under the 300 ms after which the sender resends, and then loses honest inputs in plain overload, with no attacker. Sending once the mixer has full rank would
  pass the test, but not the cases in which it has less. A top-up for every late input would cure it, but 0.3.0 refuses a third, and each one more is one more
  that a bad relay can have billed.
