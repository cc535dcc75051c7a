# Requests that pass the control loop

## The problem

With [workers](workers-and-the-log.md), a lone gateway still took only 74,000 single `PUT`s of 3 kB a second, with four workers or six. Its control loop was 91 to 94% busy, and no worker over 78%. The aim is 120,000.

| Of the hub's processor time, with two workers | % |
|---|---|
| The API's threads: the kernel's sockets, and parsing | 22, 10 |
| The control loop: answers and their audit lines, admitting, links, waking | 6, 4, 3, 2 |
| Workers: the receipt and its JSON, taking the batch, the crossing, the stream, the rest | 11, 15, 5, 5, 6 |
| Disk and signing threads | 8 |

**The limit** (estimate). A read and a write of a socket take about 15 µs here, and hashing, coding and storing the bytes 6. So the floor is near 21 CPU-µs a batch. One session has one loop, and the busiest of the benchmark's 16 has 30% of the requests, so 120,000 needs under 28 µs a batch on a worker.

## Options

| Who admits a request | Verdict |
|---|---|
| Each worker, with its own tokens | Not built. Refusals, the ration of lines for strangers and reloads would each exist once for every worker |
| A server for each API thread, which crosses to a worker | Not built. The crossing copies the request, and was a twentieth of the time by itself |
| **The connection's thread, with a copy of the tokens** | Chosen. It only ever says yes. Whatever it cannot admit goes to the control loop, which judges it as before |

The HTTP server now has a *shard* for each loop with connections, and a *desk* for each loop with handlers. A reload first replaces each shard's copy, and then hangs up on withdrawn requests, so none slips between the two.
A worker writes its audit lines but for the time and the map's version, which the log adds. So both still only rise.

## What each change gave

`rates.py put --peers 16 --clients 4000 --threads 6 --set workers=6`, for 3 s on 32 cores. The rows are from three like machines, and only the second and third were timed in turn.

| | A second | CPU-µs each | Control loop | Busiest worker |
|---|---|---|---|---|
| Before, one run | 74,800 | 93 | 0.94 | 0.77 |
| Straight to the worker | 75,700, 79,800, 80,500 | 104 to 107 | 0.21 to 0.35 | 0.97 |
| [Cheaper receipts and chains](request-as-a-run.md) | 83,300, 84,800, 97,500 | 93 to 103 | 0.14 to 0.37 | 0.98 |
| A body that came with its head is a run of one | 87,700, 91,500, 107,900 | 84 to 93 | 0.13 to 0.15 | 0.85 to 0.93 |

I expected the first change to reach the aim. It only moved the limit to the busiest session's worker, and saved no processor time.

## What stands in the way

That worker still takes about 30 µs a batch, and the process four times the floor. Its profile is flat. The largest items are SHA-256 (8%), counts of shared pointers (8%), and allocating, with taking back blocks that other threads freed (9%).
The API's thread could hash the body, which was not tried. A member's requests all still go by the control loop, whose router may have to repeat them.
