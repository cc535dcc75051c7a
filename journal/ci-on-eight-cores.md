# Running the checks on eight cores

## The problem

The checks took 21 to 26 minutes on 32 cores, and about 31,000 CPU-s. They now have eight cores, 32 GiB and 90 minutes, perhaps with no compiler cache.
These cores are slower too: the release build with its tests takes about 4,000 CPU-s, where it took 1,500. The [three rounds](ci-load.md) in series would need over two hours.

## What each change gains

No test's limits, timing, workload or seed changed. All figures are from a shared machine, and those marked * are scaled up from a part.

| Change | Before | After |
|---|---|---|
| clang-tidy on a folder's files joined into one, 145 units for 1,026 files | 10,000 CPU-s on the faster cores | 3,100*, from every twelfth unit |
| Huge pages for clang-tidy's heap | 20.2 CPU-s for one unit | 18.6, in one run |
| Release 0.4.1 in units, but for 31 files whose local names clash | 2,240 CPU-s on the faster cores | 1,500 |
| The machines of the `install` tests index no manual pages | 76 s for `install_groups` to get part of the way | 37 s for all of it, beside fewer tests |
| Tests on real time run beside the compilers, which are under `SCHED_IDLE` | The sum of the two | The longer of the two, or their processor time over the cores |
| The sanitizers' tests on virtual time move to the step `large` | 6,000 CPU-s on the faster cores, and 41 of 222 objects | None |
| So do the sanitizers' labs of the history checker | About a core each, for 70 to 320 s | None |

Whatever moved still runs in the release build.

## Joining files for clang-tidy

Its matchers walk every declaration of the system's headers, which is nearly all of its time. Including the files would hide them from the analyzer and from `misc-unused-using-decls`, so they are copied into one main file.
A null dereference, an unused `using` and a use after a move were planted in three files of one unit, and the unit showed all three.
A unit that fails is split until the fault shows in one file, so a clash of local names costs only time.

A unit cannot show that a file lacks an include, or has a `using` that only a later file needs. The step `tidy-apart` still does.

## How many labs at once

| On four cores, beside idle compilers | Cores that the tests used | Result |
|---|---|---|
| Four labs of the API, Java, the mesh and operations | About 2 | 81 of 81 passed, in 956 s |
| Eight cases, or four labs of the history checker | Nearly 4 | 101 in 636 s. Two failed for want of a program that was not yet built, and passed with it |
| Three labs under the sanitizers | Over 3 | All 13 that ran to their end passed |

So eight cores get six labs, or five under the sanitizers. The host stole 1 to 3% of these cores, where it took up to half of the 32. That is why a priority now protects the labs.

I had expected the labs to be mostly idle, and to want cores of their own. They use half a core to a whole one each, in bursts, so a fixed share would either starve them or stand empty.
Idle work can get nothing for 20 s, so the fuzzers, which give an input 60 s, do not run as idle work.

## What was not done

| Option | Gain | Why not |
|---|---|---|
| Move all of the sanitizers' labs, and ThreadSanitizer | About 14 minutes, with or without a cache | They fit, and many need servers and a browser that another machine may lack |
| Build the old releases with less optimisation | Not measured | The tests would no longer run the released program |
