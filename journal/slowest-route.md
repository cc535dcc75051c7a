# Overload costs time, and not surplus

## The problem

With no fault present, a pair of gateways at 5 or 10 Gbit/s, `crowded`, `far` at 1% loss and a mesh on one shared core all had thin generations. A temporary
log of every frame that a hop dropped, with its wait and its queue, showed five causes. Counts are of single runs on a machine with a load of about 120.

| Cause | Seen | Change |
|---|---|---|
| A link closed for want of repairs, or for a starved neighbour's silence, and all that it held was lost | 779 frames of a pair at 10 Gbit/s, and 13 on the shared core | [In the links](datagram-links.md) |
| The slowest route's queue overflowed, while the others decoded and were acknowledged | 330 frames of that pair, at 192 MiB | The pause, below |
| Limits in seconds: a receiver forgot a generation after 6, a mixer refused late input after 4, and a queue shed after 1.5 | 35 and 3 frames on the shared core. The third was seen only on `crowded` | Bytes bound what waits, for up to 30 s |
| A mixer that had left dropped the marks of its late input, so a full link in a recoded plan slowed no one | By reading | Top-ups carry them |
| A long link's repair releases up to a second of bytes at once, into a queue of 125 ms, or a hold of 64 MiB | By arithmetic, and then a test | Both hold a second of the session's declared rate |

`crowded` at a quarter of its size, on the loaded machine, then showed a sixth. Links that were still moving shed 268 frames after 10 s, with room to spare. Each of their many sessions
got a mark so seldom that it regained its pace in between. A link that moves now keeps frames for 30 s, and after a filling mark the pace quickens only once for
each generation. The next run shed none.

| A pair offered 10 Gbit/s on a quiet machine, three runs each in turn | Thin generations | Gbit/s |
|---|---|---|
| Before | 1,240, 10, 90 | 5.2, 6.0, 5.9 |
| With these changes and the links' | 0, 0, 0 | 5.2, 6.0, 6.2 |

## The pause

One slow honest route looks just like one bad relay, and z relays must not hold a session under its reserve. The first release paused for stragglers, and
[the rewrite](controller.md) dropped that.

| Option | Verdict |
|---|---|
| Wait for every route | Not built. One relay would set the rate |
| The receiver reports how far each route trails | Not built. What is dangerous depends on the size of a queue that it cannot see, and mixers hide the route |
| Larger queues | Only puts it off |
| **The node whose room runs short says so, and the sender pauses out of savings** | Chosen |

The savings are what keeps the promise. Time that the session sent above its floor, or left unused anyway, can be given away without costing it its reserve. Lateness
refills them, since it takes more than z routes. Without that, a sender that runs at its floor between pauses would earn nothing, though all its routes are slow.

| On virtual time, in `slowest_route_test.cc` | Without the pause | With it |
|---|---|---|
| Routes of 60, 85 and 85 Mbit/s for a session that needs 125 of each: frames shed in 20 s | 117 | 0, at over 90% of what the slowest carries |
| One relay marks everything as filling | | The session ends under 2 s behind its reserve |

What is left is one route that alone is under the reserve, with no way round. That still sheds, and the session says `degraded`.

## Leaving a slow link

A queue that stood for 500 ms at the floor used to mark its link as too narrow. A busy receiver makes all three do that, and the pair then moved to full copies on two
routes, for a bill of 1.17 to 1.19 with no fault. On `far`, the bursts that follow repairs probably did the same. A link is now too narrow only when pauses for it have used half of the savings.

## Resending what is only slow

With a bad relay in the plan, a generation needs every honest route, and one of those that paused for half a second drew a resend. It now gets a second more, if the receiver
has said that it is getting some symbols and no audit has found others lost. Two wrong guesses came first. Waiting whenever no loss was proved took a real loss on
all routes from under 1 s to 2.8 s. And 2 s more, on a standby route too, broke the simulator's limit on stalls.

## One node that is short

`bench/overload/weak_node.py` on `wan` at 600 Mbit/s, single runs on the shared machine. The busiest node of its kind gets two thirds of what it needs.

| Short of | Used | Thin | Longest stall, s | Others' p99 before and after, ms |
|---|---|---|---|---|
| A bank's processor | 1.18 | 0 | 1.2 | 473, 326 |
| A relay's network | All, by going round | 0 | 0.8 | 473, 290 |
| A relay's processor | The same | 0 | 0.7 | 473, 428 |
| A bank's network, over 20 s, two runs | 0.79, 0.80 | 0, 11 | 1.7 in the second | 184, 185 and 182 |

The bank's five uplinks each find their own rate, and share its network unevenly. One fell to a hundredth of its rented rate, and its queue overflowed in one run of four, since
fifteen sessions that each send a generation between pauses are too much for it. So a gateway whose window has a limit now sends nothing on an uplink that is filling. One run since
was as fast and not thin, which is too few to show a cure. With the machine at a load of 170 to 470 as well, uplinks still closed for want of repairs, one run of two that ended had 15 thin
generations, and both stalled for over 12 s. Use is under the 90% that was wanted: sending dips for a second now and then, probably as those rates are found again.

Stalls of 4 s there were the lab's error. It took bytes that were read ahead for progress, and then saw none. Smaller turns in the gateway's window, which I tried first, were not kept.
