# Fitting every check into 90 minutes on two cores

That is 180 CPU-minutes. With 320 source files, no compiler cache, and a busy machine:

| Step | CPU-minutes |
|---|---|
| clang-tidy, as first configured | 54 |
| clang-tidy, with the analyzer shallow and two checks fewer (a few more files by then) | 30 |
| Release build and tests | 21 |
| Sanitizer build and tests | 28 |
| Short fuzz run | 2 |

The analyzer's deep mode took a quarter of the time on a source file and two thirds on a test. Its one report on the
whole tree was a path that cannot happen. Unity builds were not tried, since names in anonymous namespaces would
collide, and precompiled headers were not needed.

A separate build for the fuzzers would compile most of the tree a third time. So Clang builds the sanitizer suite with
libFuzzer's edge counters in it, and the fuzzers link against that. They go without comparison tracing, which would
slow every test, and start instead from seeds that the real encoders make.

## What fuzzing found

Two faults, both in toml++ 3.3 and both within a minute: it aborts on a table name such as `[~a]`, and an unquoted `ü`
reaches `__builtin_unreachable`. `node/settings_file.cc` works round them. Our own parsers and cores showed none, in 45 s
for each target and 200 s for the six with most state. The slowest, `bad_relay`, managed only 9,500 inputs in that time.
Sealed notes between gateways are fuzzed only as far as their parser, since reaching the sender with one takes the
session's keys.

## Two tests run alone

Under the sanitizers, the test that a whole carrier's rewriting costs no resend kept failing in its first case, which starts together with
every other test, and passed six times of six on its own. With a carrier out there is no surplus, so an honest relay that is starved past a
deadline is a second failure. The ledger's test failed once in the same way under outside load. Both were made to run alone, with the same workloads and assertions.

Pausing their relays at random later told the two apart. The ledger's test had shown [a bug](bugs/top-ups-counted-twice.md), and runs beside the others again.
`mesh_promises` passes with pauses of up to 150 ms, and resends with pauses of up to 400 ms. With z relays rewriting, a generation needs the paused one too, and a sender cannot
tell a relay that is overdue from one that has failed. So that is z+1 failures, the resend is right, and the test still runs alone.

## The lab's excuses for a thin surplus

| Excuse | Now |
|---|---|
| A healed cut counted for as long as TCP might still hold its bytes | Gone, with TCP. A cut counts for the same 2 s as any fault |
| Symbols that went ahead of their plan counted if it followed in time | Gone. The lab counts what the next node verified and accepted |
| A relay that misbehaves as the symbols leave it, or a fault at their link in the 2 s before it closes | Kept. Each is a real fault on the generation's plan, between 2 s before its launch and the loss of its symbols, and counts only if they never arrive. It uses up one of the z, and the rest of the plan must still survive the others |
