# The load under which tests run

CTest runs as many tests at once as there are cores, and counted each simulator as one. But a simulator runs a seed on every core. Seven of them start together under the sanitizers,
so CI reached loads near 100 on 32 cores, and the tests with real processes that happened to run then got a fraction of a core. `mesh_bystander` [failed at such loads](bugs/bystanders-bill-under-load.md).

The simulators keep virtual time, so they now run at the lowest priority. Reserving every core for each would have left cores idle during its last seeds. That was not tried.

The first workload of `mesh_bystander` has 11 s of traffic. It ran under the sanitizers, two at a time, on four cores with 28 simulator processes:

| The simulators' niceness | Runs | Failed | Seconds for each |
|---|---|---|---|
| 0 | 6 | 0 | 21 to 23 |
| 19 | 12 | 0 | 14 to 15 |

So this shows more margin, and no failure that it removed. What is given up is that CI no longer starves those tests by accident, which had found real bugs. `mesh_overload` does so on purpose.

## Tests on real time wait for the compilers

Niceness was not enough. In one run of CI, clang-tidy got 18 cores on average at the lowest priority, while two labs [lacked the processor time to serve](bugs/reviews-hide-a-starved-members-lateness.md).
With all 32 cores busy, `vmstat` on a machine of that kind showed 36 to 56% of the time stolen by the host, and no priority inside the machine helps against that. Whether that run lost as much is not known.

So the compilers, clang-tidy, the fuzzers and the tests with the label `virtual` now come first, and every other test waits until they have ended. The two labs with ten sanitized members count as four processors each.
No test's limits, workload or seed changed. The cost is the overlap that [had been gained](ci-in-15-minutes.md).
