# The operator's history

## The problem

Moments after a ten-minute outage of one carrier, the dashboard said that all was well. `incidents` had 36,309 rows, none of which said that a carrier went down or who waited.

Those accusations also stopped in the fourth minute, on a starved machine. The first guesses were the daily room for accusations, and news that lapses after 150 s.
Three six-minute outages with processors to spare showed neither: accusations came every minute. Pausing the gateways for 0.7 s in every 2 s took six suspects to none at once,
since each pause restarts the time that a failure must last. The coordinator still saw all six as down, so the history rests on its own view and not on accusations.

## Options

| Option | Outcome |
|---|---|
| Keep episodes, grouped as they happen | Not built. A rule that groups badly would spoil the record for good |
| Keep each session's backlog and rate every minute | Not built. It is 43 million samples a day for 30,000 sessions |
| Keep changes, and group them when they are read | Chosen. Each day begins with all that is not well, so the oldest can be deleted |

The first grouping went by starts alone, so relays that were restarted in turn showed as an outage of their region. Now all in an episode were out at one moment.
Grouping by ends too was not built: a carrier whose relays return one by one would fall into many rows. The row says how long all were out instead.

A link is kept only if both its ends say that it is down. One end's word would list every link of a dead relay, until the relay was known to be down.

A line of costs every two seconds is also the proof that the coordinator was looking. So a crash, a pause and a full disk all show as gaps, with no rule for each.

## What the coordinator's time went on

It was reported at a whole core in `clearing`. Four shared cores could not run that mesh, so `reports_bench` posts its statuses and ledger pages to a real coordinator.
That showed 0.42 cores, and not one. Nearly half was the one thread that stores pages: for each of 150 a second, it listed the day's folder and decoded the copy on disk.
It now remembers both, and a page's lines are no longer sorted again. The two were not measured apart. By the profiles that thread went from about 0.2 cores to 0.04.

The history added a survey of every session each two seconds. The first count of slack takes about 3 s for 30,000 sessions. It was first given to the pool for short jobs, which the loop
runs itself when it is idle, and the profile showed it there. It now has a background thread.

## One row for one outage

After `outages` on 600 relays the history had 29 lines, where three failures need six. The cause was that spells were grouped only with others of their own kind and state,
and that a link's line did not say whose relays it joined. But one outage shows in four ways: links down, relays down, suspects and failing links.

| Run, with the old rules | What it showed |
|---|---|
| Cuts of 5 s | No relay counted as down in time. 155 links did, so neither the carrier nor the city was named |
| Cuts of 20 s | Both were named, beside four rows of leftovers. 13 sound links were blamed as the carrier went, for up to 38 s |
| The same | A relay in both outages was a suspect for 56 s, since the accusations beside each were joined |
| The same | The carrier that rewrote had 3 suspects of 72 and 28 failing links, and was not named |
| The same | As the starved lab started, 109 relays were down for 4 s. Three regions had a third of theirs among them by chance, and were named |

| Option | Verdict |
|---|---|
| Leave out links, or short spells | Not built. A cut of 5 s would leave no trace |
| One row for all that begins together | Not built. Two outages 10 s apart would share their times and their waits |
| Name a family by the relays that its links touch | Not built. The 16 links of one relay touch a third of a city |
| Name it by links with no end in common, let the firmest evidence name a row, and fold the rest into that | Chosen |

Folding must hide no news. So what fails in the middle of an outage, or outlasts it, keeps its row, and an accusation never takes in something that is down.
The first rules failed in that: on a starved machine, 20 links that were blamed in error took in the 306 of the real attack a minute later. A larger, later failure now has its own row.

Four new seeds were run with cuts of 20 s, at 200 Mbit/s, on 32 cores with a load of 125 to 190. The first two had the first rules.
They gave 13, 43, 19 and 25 lines. Each named both carriers and the city. The other rows were of banks that stood still for seconds, as the starved lab started or later,
and of links that had failed with neither end in the outage. Nothing folds those, so a starved mesh still takes over 20 lines.
Links' lines now carry their ends' carriers and regions. Earlier releases skip those fields, and their own lines still read, with links unfolded.
