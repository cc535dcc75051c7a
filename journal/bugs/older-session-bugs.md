# Bugs of sessions and links that the work on 0.3.0 had already fixed

- **Found by.** Independent testers (models), on 0.2.0.
- **How it showed.** Sessions that fit were refused, and draining was worse than a crash. A bank that only dials out never
  reconnected, idle links died behind a firewall, and a slow name or a dead first address blocked a link. A clock that was two
  days out blocked a session, and a map at the stated limits blocked a gateway. Replays, strangers, a bad bank and a withdrawn key
  could stall or exhaust a node. Loss on TCP raised the bill, or stopped a long route.
- **Cause.** Various. [Datagram links](../datagram-links.md) replaced TCP.
- **Fix.** None was still needed. The testers' scripts pass. At 0.1% loss on the kernel's own network stack, one run each
  of `far` and `uneven` had every batch acknowledged, and billed 1.08 and 1.03 of the optimum. `wan` was not run.
- **Test.** `tests/planner/stripes_test.cc` and `tight_maps_test.cc`. `tests/links`. `replay_test.cc`, `bad_bank_test.cc` and
  `planning_turns_test.cc` in `tests/protocol`.
