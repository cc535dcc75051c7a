# Two dead relays gave neither delivery nor a refusal

- **Found by.** An independent tester (a model), on sessions and relays.
- **How it showed.** Each of two dead relays alone explained the shortfall, so the session was `degraded`. Its plan had one of
  them on each stripe, so nothing arrived. The work on 0.3.0 had mended the first case, and random maps showed another, with z in
  carriers.
- **Cause.** `degraded` counts on the full plan getting through, and nothing checked that it could.
- **Fix.** Failures that leave the plan too few symbols exceed the surplus, since no z relays can do that. They are then tested
  and proved like any others.
- **Test.** `TwoDeadRelaysThatEachExplainTheShortfallGiveDeliveryOrARefusal` in `tests/protocol/feasibility_test.cc`.
- **Cost.** Such a session refuses, though one whole route may be left. Its cut condition is broken by more than z failures.
