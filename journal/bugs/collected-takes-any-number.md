# After both disks rolled back, `collected` took any number

**Found by** reading the promises, where it was a stated limit. An independent tester (a model), on the clients, then
showed it with the product's own collector.

**How it showed.** A collector that had been stopped by `409 forked` got `503 catching_up` after a restart, and marked
three unread batches as collected.

**Cause.** A collection was only a number. To make room in a gateway that was catching up, the collector also posted the
last number that the gateway listed.

**Fix.** A collection may name the chain that was read, and the collector's always does. The gateway refuses another
chain. It takes one that it cannot check yet only if it is being refilled with those batches and is out of room. The
collector's guess is deleted. A body with only `through` at first went on working, which left the bug open for
banks' own programs. It now gets `400`.

**What we turned down.** Taking a bare number if this process had served that batch. Any other reader, such as an operator
who looks into the rollback, would then unlock it. And a program that collects just after a restart or a failover would be
refused now and then, which is harder to notice in a trial than being refused always.

**Test.** `tests/api/collecting_test.py`: `test_a_collection_that_names_its_chain_...`,
`tests/custody/collection_test.cc`, and `tests/bank/collector_faults_test.cc`: `NothingOfAnotherChainIsCollected...`.

**Cost.** A bank's own program must add `chain` when it upgrades. Until it does, it reads as before and its inbox fills.
