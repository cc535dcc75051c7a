# A bad relay and late honest ones cost a resend within z

- **Found by.** The simulator, at seed 3952880.
- **How it showed.** One generation was resent, with only z relays bad.
- **Cause.** A mixer sent two top-ups at most, and held the last until every input was in. If a bad relay withheld one, an
  honest input that came after the first top-up was never passed on.
- **Fix.** The limit is on rank, and not on frames. A station that has left owing more keeps the span of the coefficients that it has had. Whatever
  widens that goes on within 40 ms, as no more symbols than are new. Whatever does not is dropped, but for one symbol that says that no more will come.
  So a link's top-ups hold k symbols at most. 0.3.3 refuses a third top-up, so during an upgrade three late inputs of one mixer can still cost a resend.
- **Test.** `AMixerPassesOnEveryLateInputThoughABadRelayWithholdsAnother` in `tests/protocol/hard_times_test.cc`.
- **What was tried.** A mixer cannot tell a withheld input from a late one, so with any fixed number of top-ups it must guess when to spend the last.
  A deadline for that loses honest inputs in plain overload. Sending once the mixer has full rank passes the test, but not the cases in which it has less.
  Spacing more top-ups ever wider only moves the guess. A top-up for every late input had been turned down, since each is one more that a bad relay can have billed.
  That was the wrong assumption: an honest late input is new, and a repeat is not. None of those others was built.

The bill under the `top-up` attack fell too. These are multiples of the optimum, from `attacks_bench examples/ocean london newyork --only top-up`:

| | Seed 1 | Seed 2 | Seed 3 | Seed 1, with no re-planning |
|---|---|---|---|---|
| Two top-ups of any kind | 1.146 | 1.066 | 1.188 | 1.259 |
| Only what is new | 1.139 | 1.059 | 1.126 | 0.979 |

A bad mixer with full rank can still send new symbols. On a link whose quota is under half of k, that now costs more than two top-ups did, until the session turns to stripes. No attacker here plays that.
