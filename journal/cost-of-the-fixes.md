# What the fixes of 0.3.0 cost

The commit before them, `348509d`, and `bd87645` ran in turn, three times each, on a machine of 32 AMD EPYC cores that ran nothing else.
The runs were `relaymesh lab run` of hostile `close` at 3 Gbit/s for 15 s, in memory, and `bench/gateway/files.py --files 5000`, on disk.
Every lab run acknowledged all 16,325 batches, with no violation. A cell is the median, and the range.

| | Before | After |
|---|---|---|
| p50 to a receipt, ms | 107 (106 to 108) | 113 (113 to 114) |
| p99, ms | 508 (482 to 1,657) | 535 (491 to 765) |
| Bill, of three copies | 0.490 (0.486 to 0.494) | 0.488 (0.488 to 0.490) |
| Bill, over the optimum | 1.072 (1.064 to 1.079) | 1.068 (1.067 to 1.071) |
| Files a second each way, by hot folders | 1,814 (1,784 to 2,251) | 1,571 (1,548 to 1,727) |
| Files a second, by `receive` | 3,667 | 3,217 |

The likely causes are the sender's commit before each receipt, and the note that is made for each file. They were not measured apart.
The lab's stores were in memory, so that commit costs more on a disk than this shows.
