# A node that held only its second listed key was cut off

- **Found by.** An independent tester (a model), on client histories under faults.
- **How it showed.** The map listed `OLD NEW` and the machine had only NEW. Its links came up, and it dropped every message. A
  bank got `422`, and a relay used up one of z.
- **Cause.** MACs and tags were checked against every listed key, but made only for the first.
- **Fix.** A keyring notes under which key each node last made a fresh MAC, and uses that. A relay speaks only when asked, so
  `KeyFinder` traces each node with several keys under one after another.
- **Test.** `tests/protocol/listed_keys_test.cc`.
- **Cost.** One trace every 10 s from each gateway for each such node on its routes. A relay that moves to another key counts as
  failed for up to 10 s. News from one relay is lost if it crosses another that holds only a later key, and tests then find the
  failure.
