# Running every check quickly

## The problem

On 32 cores the checks took 24 minutes. Their eight steps ran in series, though the compilers fill every core and the tests mostly wait: the release tests used 2,400 CPU-s in 544 s.

## What each change gains

| Change | Before | After |
|---|---|---|
| Compile eight files of a folder as one unit, or five of its tests | 5,050 CPU-s for the release build with its tests | 1,790 |
| Run the compilers at the lowest priority, beside the tests of what is built | The sum of the steps | About the sum of their processor time, over the cores |
| Run the seven tests that must be alone side by side, on eight cores each | 350 s, their sum | 120 s |
| Start the long unit tests first, and cut the groups' in eight | They were the last to end under the sanitizers | Not timed apart |

Building the last release for the tests of upgrades adds 2,240 CPU-s when there is no compiler cache.

Three whole runs shared the machine with other builds and tests, and had that release in the cache. They took 1,287, 1,140 and 929 s, as the other work fell off.

## What was not done

| Option | Why not |
|---|---|
| clang-tidy on units | It is the largest step, at 6,500 CPU-s. But one of its checks looks only at a main file, and it is now the only step that shows each file to include what it needs. A second, light pass for those would leave an estimated gain of 80 s |
| Cache clang-tidy's results | It gains nothing in a fresh clone on a fresh machine |
| Reserve cores for the lone tests from the start | They would still share the disk and the memory's bandwidth |

## What units cost

About 80 file-local names collided and were renamed, and the tests that share names such as `kSender` got a namespace each. A unit takes 10 to 40 s to compile again after a small edit, so `-DRELAYMESH_UNITS=OFF` stays.
A file that a planted bug replaces must be an object of its own, or its callers in the same unit would inline the true code.

## Why it no longer takes 15 minutes

With the features of 0.7.0 the checks took 17 to 19 minutes, and once two labs under the sanitizers were starved until their groups failed. A lower priority does not protect them from the compilers and clang-tidy.
So the tests that keep real time now start only after all that fills every core. That took 27 minutes beside other work, with no check dropped. clang-tidy is 9,000 of about 25,000 CPU-s, and is the next thing to cut.
