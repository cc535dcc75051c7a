# `bill` proves that time is covered

## The problem

`bill` looked for evidence that a page was missing, and passed when it found none. Each report added a rule, until eight checks knew of closed last pages, members' boots,
lost disks and peers' batches. Five known issues and three more cases still exited with 0 and a sum that was too low, one of them with 1 byte of 20,000,000. In each, nobody had witnessed the lost run.

## Options

| Option | Verdict |
|---|---|
| More witnesses | Two banks that are cut off from the coordinator together have only each other |
| Signed records of starts and stops | Monday's backup has Monday's stop, and Tuesday's start was lost with the disk. A stop cannot prove what came after it |
| Pages must cover the time in which a bank could send | Chosen. It needs no witness, and pages have had both their times since 0.3.0 |

Coverage cannot see a clone, which runs in covered time. So one rule of witnesses stays, for every kind of them, and so does the rule that numbers do not skip.
A page now lists its group's members, and keeps every run of a peer that it heard, where it kept only the last.

## What may pass

A restart leaves a gap, and it looks the same as a short run whose disk was put back. We first meant to pass any gaps whose bound in dollars was within 2% of the bill.

| Tolerance | What it does |
|---|---|
| 2% of the bill | The only safe bound is capacity times price. On three routes of the lab, the two seconds between signing the map and starting came to $0.03, against a bill of $0.0001. Every start and upgrade would fail |
| A fixed sum | It passes hours on cheap links, and any time on free ones |
| Five minutes a day, between consecutive pages of one disk | Chosen. An empty disk, an older backup, a wrong clock or a witness each spoil it. The gap is still listed and bounded, and `--most-unknown-dollars` judges it in dollars |

Such a gap still widens an invoice's bound. At first it did not, since a relay that tripled its count, to 48 MB against 16, is then `not_known` until the restarts are declared.
But a restore within five minutes hid 40 MB in one, and an honest carrier was accused.

## Wrong guesses

- That the lab's map had a date. It had none, so every lab was unknown since the start of the month.
- That a member's page always names its own start. One on an empty disk does not until it has joined, and so it answered for the lost run before it.
- That a page's two times lie in its day. After a step of the clock it began 40 days back, and so covered a morning on which it had not run. A gateway now closes its page at a step.
- That a witness could wait for its next save. An idle peer saves every 30 s, and until then a run of 5 s and 1 MB that a backup passed over was a `restart`. It now saves when it hears a new run.
- That a backup shows by its last page's time. One of a stopped gateway has just the page that the coordinator has. It shows by a second page of the next number, or by a peer's proof.
- That every restore leaves a gap. The upkeep test waited for one, and timed out by chance. With the rows printed, the gateway had stopped at 20.098 s and started at 20.748 s. Pages count whole seconds, and all four were in hand, so the bill was right to list none.
- That a lost page may be of all the gap around it. A lost first run of 3 s then made six days before the first map unknown, at $77,230.
- That a list of 56 currencies would do. It lacked the rouble and the lira, and is now ISO 4217.
- That a version which no page names was never published. Its pages may be lost with it, so an absent version now makes every bank due, and the search for its first use is gone.

## What it costs

Long stops, replaced disks and a new bank's wait must be declared. Days of 0.2.0 can never be proved, since its pages have no times.
A group's pages from before 0.5.0 list only the members that answered, so one that none of them heard in the whole period shows only by its batches.

## Unsigned lines of the audit log

Nothing can find a line that was added to those of 0.3.3 before the chain adopted them. So `audit verify` now says that it does not know, with a status of its own.
The waiver is a count and not a flag, so a line that is added later fails again.
