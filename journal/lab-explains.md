# A lab that explains itself

## The problem

A report said that some session had stalled for 12 s, or that a link had carried 0 of 3 symbols. Finding which session, or where the symbols went, took an instrumented build each time. And nothing showed a surplus that came late.

## What it notes

Gateways note each change in what holds a session. Every node counts its dropped frames once a second, and follows the sampled symbols that it has.
The first run of `tight` showed a batch held by the window for 50 s of its 57, and last stripes with a p99 of 26 s. The two latest had stood 30 s in the queue for one link.

## Symbols that meet a later kill

A dead process notes nothing, so symbols that had waited over 2 s in a relay counted as thinning when the lab killed it.

| Option | Verdict |
|---|---|
| Excuse any later kill on the plan | It would excuse symbols that had been shed long before |
| Have the core report what it sheds, and excuse the rest | A core that loses symbols by a bug reports nothing, and would be excused |
| **Excuse only symbols that were seen waiting within a second of the kill** | Chosen. The lab infers that from outside the core: their link is busy, and nothing later of their session has passed them |

At first only frames of the same plan counted as passing. On `tight` that left symbols "waiting" for 64 s, where no queue keeps one for over 30. Frames of the session's later plans now pass them too.
The second was too strict on a starved machine: in 2 of 20 runs of the test, the relay had not run for that long when it was killed. A node now notes how every wait ends, so a wait with no end is one that it took with it.
What is left: a symbol that is shed from a link that stays busy, with nothing later of its session behind it, still seems to wait. It is thin unless the lab then kills a relay at that link.

A route that a session gives up has no rule of its own. Its symbols are missing, so only a fault that the lab put on it excuses them.
