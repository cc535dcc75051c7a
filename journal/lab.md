# The lab

Unless said otherwise, figures are from a 32-core virtual machine that was also compiling, at load averages of 100 to
300. Counts of wake-ups are steady there, and times are not.

This entry is about links on TCP. [lab-verdict.md](lab-verdict.md) has the choices for datagrams.

## Where to emulate a link

The lab must run with no root, so `tc netem` is out, and a proxy for each link would double the sockets and copies that
the CPU target is about. The sending node therefore holds its own buffers, uncopied, until they are due. The price is
that a killed node loses its frames in flight, which is harsher than a real network. A cleanly closed connection keeps
them, or a last "you are superseded" would never arrive.

The shaper's own code is about 2% of a profile of `close`. Its real cost is the second wake-up on each hop: one to
receive a frame, and one when the timer lets it go.

| Shaper | Relay wake-ups in 6 s, `small` at 300 Mbit/s, two runs | `close` at 1 Gbit/s | Relay cores there |
|---|---|---|---|
| Every frame waits for the next whole millisecond after it is due | 28,312 and 28,528 | 271,525 | 3.18 |
| A relay gets it up to 2 ms early, and owes the time to its next hop | 24,626 and 22,747 | 225,513 | 3.14 |

The guess was that wake-ups would nearly halve, since most hops are inside a city. They fell by 13 to 20%, and CPU by
no more than the noise. The second form stays because it is also more exact: rounding no longer adds half a millisecond
on each hop, and since a gateway never gets a frame early, no route is quicker than the map.

The machine's TCP default was BBR, and a second wrong guess was that its pacing split frames and caused wake-ups. With
Reno as the default of a network namespace there were 25,130 and 25,150, against 25,000 and 25,097 with BBR. Switching
each connected socket to Reno was worse, at 27,965 and 26,637 against 24,626 and 22,747. The lab leaves it alone.

A later round counted the relays' wake-ups a second on `close` at 2 Gbit/s. The machine was shared, and the cores of one
build varied from 4.0 to 6.2 between runs. The gateways barely depend on the shaper, so the relays' CPU over theirs is the
steadier figure. One run each, and two of the first row:

| Shaper | Wake-ups | Relays' CPU over gateways' |
|---|---|---|
| The timer is set for 2 ms before the frame is due | 40,982 and 40,996 | 1.50 and 1.52 |
| 6 ms before | 39,451 | 1.48 |
| The timer is set for when it is due, and any wake-up in the 2 ms before takes the frame along (kept) | 37,895 | 1.48 |
| No latency at all, as a bound | 34,587 | 1.42 |
| 300 ms before | 150,226, with 1,468 resends and wrong refusals | |

At 6 Gbit/s offered the kept form had 68,677 against 73,908. So it saves 7% of the wake-ups and about 2% of the CPU, and
all of the emulated latency costs only about 6%: I had expected a third. A longer lead gains little, and since the debt is
the node's and not the frame's, it delays unrelated frames until the protocol takes that for faults. Letting the sender arm
a timer of the receiver's would leave one wake-up on each hop. I did not build it, since it could not work across hosts and
the bound is so near. A count by cause at 6 Gbit/s under attack later put the shaper at 18,000 of the relays' 85,000 wake-ups a second, so
there is more to gain at that rate: perhaps a tenth of the relays' CPU, all of it the lab's own.

## The banks' own CPU

At 2 Gbit/s the lab's process took 0.42 cores beside the nodes' 7.25. The banks' threads were 79% of that, the supervisor
12% and the reading of the kernel's socket counters 9%. The banks hash nothing. Making and comparing payloads was the only
large part outside the kernel, at 13%.

A page of payload is now a fixed page XORed with a key, which is 7% of the profile. A reader asks up to 2 s ahead instead of
waking for each batch, and a thread takes twice the load. In two alternated pairs of runs the process woke 3,030 times a
second against 3,694, and took 4.9% of the nodes' CPU against 5.3%. In cores that is within the noise: 0.37 and 0.34 against
0.36 and 0.34. Two thirds of what is left is the kernel's work on sockets, which any client would need. At 6 Gbit/s offered
it took 0.9 to 1.0 cores.

## What a cut does

Dropping bytes would corrupt the stream, which no real outage does. TCP keeps them, backs off, and delivers them at
its next retransmission after the heal. The shaper does the same, so a cut of 5 s is felt for 6.2 s. The receiving side
stops reading as well, which hides the reset of a node that is killed while it is cut off.

## How to judge order in an open loop

"Answered before the next began" orders almost nothing when each answer takes a round trip and a busy session has
hundreds of batches pending. Submitting one at a time would close the loop. So each batch names its predecessor in
`After`, and its place in the trace must then be its sequence number, across retries and wiped disks alike. It asks one
thing of the gateway: to wait a moment for a predecessor that another connection has overtaken. One session then took
10,000 batches a second with no retry, for 0.8 cores in the client.

The first version counted a batch as refused if its request was still waiting for a receipt when the bank gave up. A
test that killed the receiver showed it. Requests now ask for an answer a second before that deadline.

## A verdict from a record

Checks are pure functions of a record, so each is tested by spoiling a good record in one way, and a run across hosts
is the same code on joined records. The kernel's count is read through `sock_diag` from outside the nodes, not by
`TCP_INFO` beside the meter, where one mistake could reach both. On quiet runs of `small` and `close` the meters were
1.0000 of it.

The check on the surplus found a real fault on its first use beyond the reference workloads. With one pair of banks at
10 Gbit/s and too little CPU, the sender's window was larger than its own link queue, which shed 668 frames. Every batch
that arrived was exact, but 12 to 17% of the sampled generations had left thin.

After an hour with 1.3 million batches and 3,600 faults, no report came. Each batch and each note of activity went through
every fault. Spells are now sorted by their start, under a tree of their latest ends, and the same tree finds a batch's
longest stall. A search of the map is repeated only when a session's faults have changed. A made-up record of 100,000 batches
and 20,000 faults took 4.2 s and now takes 0.15 s. The real record of three minutes of churn gave the same report before and
after, field for field, but for the new words on a thin surplus.

## Starting

Nodes used to start while the coordinator ran its LP on every core. On the loaded machine two starts of `close` were
not ready after 80 s, with links timing out and sessions flapping. The lab now waits for the allocation first. With
that cached, 640 nodes were linked and advised 2.6 s after they were spawned.

`stretch` took 62 s more, and once over 60 s without getting ready: 9,900 first handshakes met links that were still
coming up, and the probes that followed starved the rest. Gateways now start once the relays have linked to each other,
and 1,100 nodes were ready in 17 s in all. That is one run, at a load of 70 rather than up to 300 and with changes to
the probing since, so the order's own share of the gain is not known.

The meters were first read 50 ms ahead of the first batch. On two busy cores that reading came late, and the bill was
5% under the kernel's count, which is how it was found. The banks now start only after the reading.

## A healed cut that was still cut

One seed of `close-hostile` twice reported one thin generation at 27.7 s, 2.3 s after a relay's 5 s cut had healed. The lab holds
a cut link's bytes until their next retransmission, up to 3.2 s after such a heal, but its judge took the fault as over after the
2 s of grace. That is the likely cause: in the second run the relay was on the thin plan, but I did not log when its bytes moved. For
`thin_surplus` alone, the judge now counts a cut until the longer of the two has passed. My first version also loosened the check of
refusals and the figures within z, which a review caught.

It was not the whole cause, and may not have been one at all. With that change the same seed failed again, on a session whose stripes
crossed no faulty relay. The tap on each node remembered 2,048 to 4,096 plans, and near an attacked bank probes push more than that
through a relay in 20 s. It then forgot a quiet session's plan and did not count its symbols. A debug run showed such misses at the very
relays on the failing routes. The tap now forgets by age, which only makes it count more.

That hunt needed a debug build, so an example of `thin_surplus` now names the cut and the links that fell short. The first
three, in runs starved of CPU, each showed two relays' last links into the busiest bank carrying nothing.

## Real packets by default

No carrier offers 64 KB datagrams, so links now have 1,500-byte packets. The doorbell was off on such links, since the ringer could not know which packets the receiver would lose. It need not: a loss or
jitter only delays a datagram, so it rings for when one would arrive on a perfect link.

All figures are the lab's own gain, with the same nodes on both sides, at 0.1% loss. The machine had a load of 80 to 120, so only the counts are steady.

| Change | Workload | Before | After |
|---|---|---|---|
| The doorbell: waits of all processes, with the start | `close`, 2 Gbit/s | 864,000 | 634,000 and 731,000 |
| | `wan`, 300 Mbit/s, in turn | 118,400, 115,900, 118,500 | 104,500, 104,900, 106,700 |
| Relays' CPU over gateways' | The same runs | 1.20, 1.20, 1.23 | 1.17, 1.16, 1.18 |
| p99, s | The same runs | 1.03, 1.15, 0.67 | 1.40, 1.54, 1.16 |
| Receipts checked after the run: the lab's CPU-s/GB | `wan`, in turn | 3.77, 3.95, 3.54 | 3.34, 3.54, 2.54 |

The p99 of such runs follows the load. Still, it was higher with the doorbell in 10 of 11 loaded pairs, while last stripes were no later. That is unexplained, and needs a quiet machine.

In a profile of `close`, the banks were 6.3% of all CPU, and a quarter of that seemed to be signatures. The supervisor was 0.8%, and the emulation's own functions under 4%, with none over 0.5%. I left those alone.

## Descriptors

Senders could take three fifths of the descriptors, and readers one for each session on top. `hub` needed more than 20,000. And a session that had used its connections stopped submitting, which closed the loop.
The budget now counts everything. A submission that finds no room to wait returns once accepted, and its receipt is fetched later. Doing that for every batch would double the requests.

With 182 sessions, three banks paused for 4 s and 1,100 descriptors, 1,650 of 5,460 batches were retried and the median wait was 2.4 s. Now none is, and it is 68 ms.

## A hub's clients on several threads

Each side of a bank had one client thread, and in `clearing` a hub's was at 100%. Now a side's channels are dealt to several desks, and the desks to the threads.
This is the lab's gain, not the product's. The test was one hub with 60 peers, 5,000 batches a second and a restart, with six client threads on four busy cores. `clearing` itself did not get ready on those cores.

| Dealing | Busiest client thread, in cores | All six |
|---|---|---|
| One desk for each side, two runs | 0.12, 0.16 | 0.32, 0.42 |
| Split desks, with sending and reading counted alike. One run, on a busier machine | 0.14 | 0.58 |
| Split desks, with an even part of sending and of reading for each thread, two runs | 0.07, 0.08 | 0.42, 0.43 |

I had assumed that reading a batch costs as much as sending it. It costs about a third, so the first split left four threads busy and two nearly idle. The total may be up to a third higher, probably because more threads wake.
