# Open: a bad relay and late honest ones can cost a resend within z

- **Found by.** The simulator, at seed 3952880.
- **How it showed.** One generation was resent, with only z relays bad. That seed no longer shows it, but the cause remains.
- **Cause.** A mixer sends two top-ups at most, and holds the last until every input is in. If a bad relay withholds one, an
  honest input that comes after the first top-up is never passed on.
- **Fix.** None. The resend delivers.
- **Test.** `AMixerPassesOnEveryLateInputThoughABadRelayWithholdsAnother` in `tests/protocol/hard_times_test.cc`, expected to
  fail.
- **What was tried.** See [the simulator's journal](../simulator.md). Nothing more was tried.
