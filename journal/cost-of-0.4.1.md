# What the fixes of 0.4.1 cost

The hostile close at 6 Gbit/s, on one quiet 32-core machine, with stores in memory. 76091a7 and ac19173 ran in turn, on seeds 9301 to 9303. All six passed, with no thin generation.

| | p99, s | Longest stall, s | Of three copies | CPU-s/GB |
|---|---|---|---|---|
| 0.4.0 | 1.00, 0.94, 1.06 | 1.5, 2.2, 1.7 | 0.505, 0.504, 0.500 | 30.2, 30.8, 30.3 |
| 0.4.1 | 0.91, 1.10, 0.96 | 2.3, 3.1, 2.5 | 0.500, 0.506, 0.496 | 30.3, 31.3, 29.3 |

The longest stall is about 0.8 s longer on each seed. That is not traced.

`receive` syncs before it prints each path, so 5,000 small files take [5.4 s](../docs/figures.md#files), where they took 1.2 on another day. Each bug's file has its own costs.
Not measured: the close with stores on a disk, which now sync three files for a commit, and one client's submissions.
