# Pacing between busy processors

## A sender that runs late

On a crowded machine the close had symbols that waited 5 to 9 s in a relay's queue, for links that were at their rented rate and lost nothing. That relay held over 200 MB.
The pacer kept 3 ms of credit. So a node that ran every 10 ms had a third of each link's rate, while it went on reading all that came.

A link with a backlog now keeps up to 16 ms, takes that much more from the fair queues, and sends more in a turn than a link reads in one.
On virtual time, with both ends waiting up to 15 ms for a processor:

| Rented, Mbit/s | 200 | 500 | 1,000 | 2,000 |
|---|---|---|---|---|
| A queue of 25 ms, before | 59 | 173 | 381 | 753 |
| After | 188 | 469 | 937 | 1,772 |
| A policer's bucket of 5 ms, before. The bill is 1.028 | 59 | 161 | 366 | 747 |
| After, trying again as soon as the loss has faded | 58, 1.041 | 164, 1.043 | 362, 1.044 | 787, 1.053 |
| **After, trying again in 5 s** | 61, 1.034 | 160, 1.029 | 361, 1.030 | 764, 1.029 |
| The same, behind a queue of 5 ms | 50, 1.041 | 172, 1.032 | 373, 1.030 | 768, 1.031 |

So a path with a short queue gains nothing, and pays up to 1.3% for finding that out.
