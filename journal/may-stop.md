# Whether a relay may stop

## The problem

With one carrier of `close` dark, nine banks had two uplinks left and every session still said `protected`. A clean restart of one of those uplinks
then refused 61 of a bank's 78 sessions. Nothing could be asked first, and one relay at a time takes about an hour for 600.

## Options

Times are CPU seconds on one thread of a busy machine, from `may_stop_bench examples/close carrier:alder 60`, in single runs.

| Option | For a wave of 60 | Why not |
|---|---|---|
| A relay refuses to drain while it is needed | Not built | It cannot know the other failures, and `systemctl` kills it anyway |
| Count disjoint routes only | About 0.08 for each set tried | It misses sessions that would be slowed |
| Allocate again for each set tried | 0.31 for each, so over 18 | Too slow |
| Keep stripes for every session, and plan again only those that cross the next relay | 1.55 for the first wave | |
| The same, after a count of one session's routes for each bank beside the relay | 0.39 for the first, and 0.65 at worst | Chosen |

The last step gains because a no used to plan every session of the stranded bank, and fail each time. That map goes in 9 waves, and 16 relays must wait.
Stopped relays get no room instead of leaving the graph, so one graph and its shortest-path trees serve every question.

## Choices

- **A session that is already short must keep what it has.** Otherwise a degraded session would lose its last route with a yes.
- **A node that started in the last 5 s makes the answer "not known".** Counting it as failed looks safer, and is not: that lowers what its sessions must keep.
  For the same reason, one bank's evidence counts only for its own sessions.
- **No lock.** A yes reserves nothing. Coordinators share no state, so a lock at one would promise what another could break.

## What failed

A thread for each core was started for each relay tried. On a busy machine the test of 200 waves took 6 to 11 s, and takes 0.5 s now that small batches stay on one thread.
