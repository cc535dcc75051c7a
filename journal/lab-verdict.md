# A lab whose verdict can be trusted

## The problem

Every published figure rests on `lab run`, and in 0.2.0 it could pass a run that broke a promise.

| Fault | How it showed |
|---|---|
| Feasibility came from the planner | With every batch wrongly refused, it printed that promises 1 to 4 held |
| Any fault turned promise 5 off | A run failed at 1.178 of the optimum, and passed at 1.173 once the coordinator was paused for 10 ms |
| The meters closed at the last receipt | A 3 s run billed 0.984 of an exact optimum |
| A fault on a plan excused its whole surplus | Under a `thinnest-cut` attack, 0 of 20 generations were checked |
| Links had no packets | No loss and no headers. Real TCP at 0.1% loss gave a p99 of seconds where the lab gave 0.2 |

## The judge

**Its own max-flow,** of some 100 lines, and not Boost's, since the search over failure sets needs a flow that stops early and
says which arcs it used. A node's capacity is shared by its links, which one flow cannot express. So the judge has two bounds, and
between them takes only the planner's yes, never its no. Refusals in that gap are listed as not judged.

**Faults count among the z.** A generation that met f faults must still survive z - f more. On `small-hostile` that judges 540 to 590
of some 1,440 generations. The rest met more than z.

**Promise 5 is judged over all calm times together.** A batch that overlapped a calm counted in full, which I took to favour the mesh by about
one receipt's wait at each edge. With a backlog it did so by far more: see [the bill under faults](bill-under-faults.md).

**Batches are hashed after the run.** For `close` that is 22 GB, which would take cores from the nodes.

## The links

| Option | For | Against |
|---|---|---|
| Namespaces and a delay line on TUN devices | No lab code in the nodes | Needs root, and copies each 1,500-byte packet through another process |
| Hold datagrams at the sender | No copy | A sender that waits for a core looks like a queue, so links back off. A killed node recalls what it sent |
| **Hold them at the receiver** | Arrival times follow from the kernel's timestamp, however busy the machine | One copy for each hop |

On `wan` at 0.1% loss, side by side on a busy machine, the lab billed 1.069 of the optimum, and plain nodes behind such a delay line 1.063.
With no loss and 64 KB datagrams, billed as the packets that they stand for, the lab gave 1.062.

Large datagrams meet 45 times fewer losses for each byte, so a link with loss, jitter or reordering had an MTU of 1,500 by default. [Every link now has](lab.md#real-packets-by-default).

## The banks' threads

With three threads for `close` at 6 Gbit/s, each was running or waiting for a core all the time. The busiest session then had no batch
accepted for 10 s while its gateway had nothing unread, and the report showed a stall of 16 to 18 s. I first blamed the links, then the
gateway's admission of uploads. With four times the threads the longest stall was 3 to 6 s, and the machine's processors were the limit.

## Bad banks

The first sweep of `bad-bank` passed, with a limit on the victim's ledger of 10 MB and 250 kB a second. That limit was too loose. At
3 MB and 100 kB it failed 2 seeds of 60: a gateway metered its peer's messages before it opened them. It now meters only as much as it
asked for. A pestering bank can still put about 2 MB on each peer's account for their own session, and then some 90 kB a second.
