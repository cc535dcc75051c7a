# What the fixes of 0.4.1 cost

The hostile close at 6 Gbit/s, on one quiet 32-core machine, with stores in memory. 76091a7 and 9b47bb7 ran in turn, on seeds 9101 to 9103. All six passed, with no thin generation.

| | p99, s | Longest stall, s | Of three copies | CPU-s/GB |
|---|---|---|---|---|
| 0.4.0 | 0.91, 0.98, 1.8 | 2.1, 2.0, 1.9 | 0.502, 0.500, 0.513 | 32.2, 31.4, 33.0 |
| 0.4.1 | 0.79, 7.2, 1.3 | 1.5, 7.8, 1.9 | 0.497, 0.511, 0.500 | 32.1, 32.8, 32.7 |

The one slow run is not explained. Not measured: stores on a disk, which now sync three files for a commit, and groups.
