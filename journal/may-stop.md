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

## A yes holds whichever failures are real

"It must keep what it has" let any failure, true or false, lower what a session must keep, and gave [three false yeses](bugs/may-stop-says-yes-beside-a-failure.md).

| Option | Verdict |
|---|---|
| Ask with all the doubts, and with none | Not enough for routes. The harm may show only if some of them are real. It is what is done for rates |
| Say no while any session is short of routes | Two dark carriers would then hold up the upgrade of every relay, though most are nothing to the five banks that they cut off |
| Ask the gateway's own search whether it would refuse | It finds a refusal, but not a route that a false report hides. It now only chooses between `refused` and `unprotected` |
| Prove that the stop costs no route under any subset of the failures | Chosen |

The proof compares the best case before the stop with the worst after it, and splits on a failure only while they differ. It gives up, with a no, after 256 cases. Only sessions that are short of routes need it, and again only for a relay that the last proof rests on.
The price is some noes that a refusal would not have followed: a session that is degraded at one bank now keeps z+1 relays at the other.

## Evidence from after the question

The first version judged by the latest reports, and said yes for 1.4 to 6.0 s after a needed relay had died or paused (three trials, idle mesh).

| Option | Adds | Why not |
|---|---|---|
| Wait for each relay's next report | Up to 10 s | Too slow |
| Take an open poll as a sign of life | Nothing | A paused or unplugged relay keeps its connection |
| A new request that makes a node report | A round trip | Earlier releases do not know it |
| End each relay's poll for the map, and wait for its next one | A round trip, or 2 s if one is missing | Chosen |

Calls are at least 1 s apart and questions share them, so a loop of questions costs about one empty request a second for each relay. This was not timed on 600 relays.
A relay that does not answer is planned as stopped along with those asked about, so it blocks only the answers that need it. A relay stops polling when it begins to drain.

## Relays that fail off and on

Beside a relay that drops selectively, the answer went from no to yes within a second, and a stop on that yes brought `422`s in three trials of three. A gateway drops its evidence once a link passes a test.

| Option | Verdict |
|---|---|
| Remember suspects | Such a relay was never named, even by one bank. Only one of its links failed at a time |
| Remember lost and corrupt symbols only | Most reports said `silent` or `down` |
| Count remembered links as failed | Alone it gives another false yes: a relay that failed lately may be what carries a session now |
| Remember every failed link for 30 s, and ask for a yes both with and without them | Chosen. It plans twice while any is remembered. A failure that began before an end's last start is left out, or each wave would hold up the next |

That left a relay that has yet to be found, as when no traffic crosses it. One that dropped selectively went unreported for its first 9 s in one trial. The probes below close most of that.

The history had the same blind spot, since it kept only suspects. It now keeps a link that fails for 20 s while both ends run.

## Probing on request

A yes rests on the coordinator's stripes, so those are what is probed. The coordinator plans, and gives each sender its routes in the answer to its next status. The sender's status then says how many links of each route a probe crossed.
A lost probe counts as a failed link for 30 s, and the coordinator plans again, up to three times. It probes no route twice for one question, unless it failed.

| Choice | Why |
|---|---|
| The order goes with the answer to a status, though that adds up to 2 s | A gateway reports to every coordinator, but polls only one for advice |
| A silent or late probe is tried three times, and a lost or corrupt one once | A busy machine makes the first kind, and each would hold up stops for 30 s |
| A bank with few routes probes each up to eight times, if its links have room | A relay may drop only a part |
| The gateway checks each route against its own map and policy, and sends 50 probes a second after the first 20,000 | The coordinator is not trusted with a bank's money or its policy |

An earlier design let each gateway choose spare routes to probe. On three idle routes it took false yeses from 5 of 5 to none beside a relay that dropped or rewrote, and to 1 of 5 beside one that dropped selectively.
But on `close` its 7,143 probes crossed only 551 of the 600 relays, and the stripes could cross the others. Answering "not known" without recent traffic needs no probes, but then an idle mesh could never be upgraded.

## What no answer can know

A relay that carries every probe and then drops data looks, until then, exactly like a sound one that fails a moment after the answer. So does one that drops only what is larger than a probe, for as long as no batch crosses it.
A relay that lies about its start gains only what a real restart would give it: its earlier failures are forgotten. It must still carry the probes.

## The rolling restart on a busy machine

`bench/coordinator/rolling_restart.py --seconds 450`, one run each, on 32 cores that others kept at a load of 140 to 250.

| Rate | Outcome |
|---|---|
| 1 Gbit/s | The mesh was starved, and batches got `503`. After one wave every answer was "not known", and the run was stopped |
| 200 Mbit/s | 516 relays went in 12 waves, each chosen in 0.4 to 1.4 s, and 16 had to wait. None of 32,570 batches was refused. One sampled generation had a thin surplus, so the script failed, and one session stalled for 51 s |

The gateways took 5.5 cores in that run, against 1.7 in `outages` at the same rate. The cause was not looked for. With the carrier dark and no restarts, at 300 Mbit/s, they took 6.8 cores and refused most batches.

## What failed

A thread for each core was started for each relay tried. On a busy machine the test of 200 waves took 6 to 11 s, and takes 0.5 s now that small batches stay on one thread.

## What a no costs

Once `refused` was told from `unprotected` by the gateway's own search, most of a wave's time went on describing each no, which only an empty wave prints. Now only an empty wave does that, and a proof that fails ends the others.
CPU seconds for a wave of 60 on `close`, from `may_stop_bench`, in single runs on a busy machine:

| Dark | Before | After | The last, empty wave |
|---|---|---|---|
| One carrier | 2.8 and 3.3 for the first two | 0.06 to 0.5 | 8 |
| Two carriers | 1.7, 11, 21 and 30 for the first four | 0.4 to 1.5 | 39, for 31 relays |

## The rolling restart, with probes

Do probes still let a whole mesh be upgraded? That takes the close's 600 relays, so `bench/coordinator/rolling_restart.py` ran once on 32 cores of its own, at 1 Gbit/s.
Nine waves were each chosen in about 3 s, and 17 relays had to wait for the dark carrier. No batch was refused, and the p99 was 0.47 s. But the run failed, since one relay with no fault was named as bad. That was not traced.
