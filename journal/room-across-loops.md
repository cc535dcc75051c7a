# Room across loops

## The problem

With [several workers](workers-and-the-log.md), each loop has its own stores, and the limits and the disk are the process's. One call used to check a batch's room, walk every store's books and let go of their collected copies.

## The counts

Totals, promises and the budgets of memory are atomic. One lock covers a check of room, the copies that give way and the taking of that room, or two loops could each give a large batch the same free space.
What only a walk can find, each loop publishes at its tick: its lasting bytes, its large first batches and the age of its oldest copies. So those are up to a second old.

A share of memory takes half of what the others leave, with no compare-and-swap. Two that grow in the same instant can pass the budget, which already allows each share a little more.

## Another loop's copies

| Option | Verdict |
|---|---|
| Expire them under a lock | A book would have two writers |
| The batch waits until that loop has let go, as for a group's grant | The first design. A spool that is full of copies is the steady state of a busy bank, so most batches would wait for another loop, and three callers would need a way to wait |
| Only a loop's own copies give way | An idle worker's copies would refuse a busy one's batches |
| **They count as gone at once, and that loop is posted a debt** | Chosen. Expired bytes come back only after a commit anyway, and writers already wait for that |

A debt goes to the loop with the oldest copy, and moves on when another's are older. It starts at an eighth of the batch and doubles until the batch fits, so up to twice the need may go.
Outstanding debts count as gone for every check. Otherwise each batch would ask again for all that the earlier ones had asked for.

Two cases do not wait for the debt. If another program fills the disk and only another loop has copies, an upload gets `429` and its repeat fits. An inbox that is full of another loop's names goes on at its next tick.

## What went wrong

The lock first covered only the check. A payer could then lower the totals between another loop's reading of the debts and of the totals, which counted the same bytes as gone twice. We found that by reading, and no test showed it.
