# What removing the wrong answers cost

The lease on the routes and the time in each batch's chain are both on the main job's path. The question was whether they raised its bill or its wait.

## The hostile close, in turn

One machine with 32 Xeon cores, 1,500-byte packets and 0.1% loss. All six runs passed, with every receipt and no thin generation.

| Seed | Release | p99, ms | Longest stall, s | Of three copies | CPU-s a GB |
|---|---|---|---|---|---|
| 10101 | 0.4.1 | 1,381 | 2.1 | 0.501 | 32.5 |
| | 0.5.0 | 690 | 1.4 | 0.494 | 32.1 |
| 10102 | 0.4.1 | 833 | 2.0 | 0.498 | 32.2 |
| | 0.5.0 | 844 | 1.3 | 0.505 | 33.1 |
| 10103 | 0.4.1 | 962 | 1.8 | 0.500 | 33.2 |
| | 0.5.0 | 760 | 1.6 | 0.495 | 32.9 |

The bill and the processor time are the same, within what one seed varies by. The longest stall was shorter in all three pairs, but three pairs are few, and the changes were not timed apart.

## The code

`src/` gained 8,710 lines and lost 2,880. The wrong guess was that each design would delete more rules than it added. The old rules did go: the gaps' rules of `bill`, the record of epochs, the timestamps of half-stored moves and the route check's time limits.
But each design also needs a stored form, a command for the staff, and a way to work beside 0.4.1, and those were larger.
