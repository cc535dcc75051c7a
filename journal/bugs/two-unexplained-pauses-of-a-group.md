# Two pauses of a group that were seen once, and did not repeat

**Found by** independent testers (models), in [their histories](../checks.md), both on starved machines. Neither was traced, so no cause is known.

| Seen | Tried again, on loaded cores | Result |
|---|---|---|
| A group was not whole 48 s after two takeovers | 21 seeds of the history checker with `--mixed`, each with three takeovers or more at two banks. 100 seeds in virtual time, with slow disks and lines, of which `LostSites.ComeBackWholeAfterTwoTakeoversOnStarvedMachines` is a short form | Each group came back whole, within the checker's patience or 30 virtual seconds |
| Receipts paused for 2.9 s as members of 0.3.3 stopped in an upgrade | 22 upgrades of three members from 0.3.3 and 10 from 0.4.0, under up to 160 Mbit/s. Twelve ran four at a time on one core | No receipt took over 2 s. On the one core the longest took 1.3 s |

Both would fit bugs that were found since: [a site's slow disks](slow-site-stops-a-group.md), and [a follower's backlog](receipts-resume-late.md). Nothing proves that.
