# A third answer for a broken cut: not known yet

## The problem

Seven known issues were wrong answers about the cut. Three were a `422` for honest relays that had stalled, and four a late one, or a `202` in its place.
All came from two promises: to refuse within 3 s, and never for slowness. For 3 s a dead relay and a starved one send the same packets, so
[each rule that told them apart](proving-a-cut.md) brought a further case.

## Options

| Option | Against it |
|---|---|
| Hold batches, answer `202`, and refuse after 10 s | For 10 s a bank is told that batches are accepted which cannot be sent |
| Keep the request waiting, as before | It ignored `wait`, and had to give up somewhere. After 6 s it accepted |
| `503`, and `422` once the session has been in doubt for 10 s | Relays that stall by turns keep a cut in doubt for ever, though each stall is short |
| **`503`, and `422` once each of the links has gone 10 s unanswered** | A relay that answers every 9 s brings no `422`. It cannot be told from a starved one |

Only the last was built. **What was given up:** a silence is refused after 10 to 13 s, not 3, and up to 10 s later still in a congested mesh. A gateway that keeps being paused never refuses.
Clients must repeat a `503`. In exchange went the spells, the links' tracking of starved neighbours, the count of a paused gateway's turns, and the 20 s for late relays.
`blame/` is no shorter for that, since the rounds and one new rule took their place.

## Wrong guesses

| Guess | What showed otherwise |
|---|---|
| One round at a time will do, begun again after 1 s | Two dead relays took 1.55 s to refuse, where it had been under 1. Only a few links into a closed relay are tested, and not always the round's. Up to four rounds are now open |
| Naming can go from 20 s to 10 too | Five honest relays were named on a crowded machine. It keeps its 20 s |
| A bank's return should wipe all proof against the links into it | A peer that is heard only through flippers keeps returning. 45 of 60 such runs were not refused in 13 s |
| No connection is hard evidence | A gateway that started beside two paused relays refused in 2.0 s. A dial that is neither answered nor refused now counts as silence |

## What random maps of real processes found

`tests/mesh/random_maps.py` judges five answers a second. It never saw a wrong `422`. The rows have different seeds, and the judge's deadline for a `422` grew from 13 s to 23 s in the fourth.

| After | Maps with a wrong or late answer | Causes |
|---|---|---|
| The third answer alone | 2 of 24 | After starvation traces waited 3 s more, and a session with traffic was never checked |
| Unacknowledged traffic is checked too | 7 of 72 | The same, with one route left. An old forgery that no test could reach explained the whole shortfall. One was the judge's error |
| Failures behind others are set aside, and traces wait by the measured lag | 6 of 45 | One route left, still: a congested gateway audits nothing that arrives |
| A batch needs word by z+1 routes in the last 3 s | 8 of 100 | Five had a `202` just after a doubt, or when a check gave up. Three still had `503` after 23 s |
| A fresh check after each doubt, and `503` for a check that fails | 0 of 100 | |

So acceptance has to rest on recent good news, and not on the lack of bad. Of the three late `422`s, one was slow tests, and in one the peer could not be reached and old failures kept up the doubt. The third did not recur in four runs.

Letting a check always finish two attempts was wrong too. On long routes z relays then stalled a session for over 2 s, in 4 of about 6,000 seeds. Only the whole mesh's lag lengthens it now.
With that, 100 new maps had no wrong answer either, and 2,000 new seeds passed.

## Under overload

Single runs with no injected fault, beside much other work.

| Run | Doubts | Their median | `422` | Honest relays named |
|---|---|---|---|---|
| `close` at 6 Gbit/s on 14 cores, while traces still waited 3 s more in any congestion | 0 | | None | 0 |
| `crowded` at 2.5 Gbit/s on 3 cores | 18 | 0.7 s | None | 0 |
| `close` at 6 Gbit/s on 14 cores, with a load average over 400 | 1,490 | 9 s | At 10 of 40 banks | 2 |
| The same, when almost nothing got through | 5,894 | 4 s | Yes | 1 |

In the third, gateways' own loops stood for 10 s in all, and the four refusals that I traced were for a bank's own relays that had answered nothing for 10 s.

### Answers that came too late to count

A hop forgot a trace 5 s after giving up on it, and dropped its answer as unasked. So a relay that was 6 s behind, and answered every test, seemed to answer none.
On virtual time, with one tier of relays on a thousandth of a core, seven of eight runs refused or named wrongly. Hops now keep an unanswered trace for a minute, and none does (`FarBehind`).

A relay whose backlog grows by over 10 s at once still answers nothing for that long, and gets the `422` that the contract gives. Its first answer ends it.

I had expected busy loops to show this. They did not: seven runs of `small` and `small-hostile` at 1.5 Gbit/s on one core, beside 8 to 500 loops, refused nothing and named no honest relay.
They starve the gateways too, whose pauses void the rounds. It takes a gateway that is awake, beside relays that are not.

### Slow links in the simulator

Thirteen seeds of the overload series that failed `blame` were read with a log of each verdict.

| Wrong answer | Seeds | Cause | Outcome |
|---|---|---|---|
| An honest relay is named | 2 | No answer crossed its narrow links, not even a late one. It told audits that the symbols were queued, but a verdict of silence dropped that word | Fixed: that word gives it the 20 s of any backlog. A liar gains 17.5 s of not being named, and its links are still closed |
| `peer_down` | 3 | The gaps between tries allowed for the lag, but the 1.2 s did not, and the lag was learned after the tries were timed | Fixed: the 1.2 s grow by twice the lag |
| `peer_down` | 2 | The mesh's lag still read zero, though routes were seconds behind | Open |
| `503` | 6 | Honest links were silent for a second or more, and with any true fault that made more than z | Open. For that long they look like dead ones, and a doubt must begin within 3 s |

My first fix gave the 20 s to any relay whose onward links acknowledge and answer nothing. A dropper looks just so, and was no longer named within 10 s.

With both fixes, and `--only blame` so that no stall ends a run early, 1,000 seeds from 100050000 and 1,000 from 100060000 gave 14 needless `503`s, one `peer_down` and no name.
Twelve of the thirteen came from the second range, so only the first is new data. It had four of the `503`s.

## Queues and silent peers

Of 3,000 new overloaded seeds, 23 had a needless `503` and 2 a false `peer_down`. In a log of each doubt, the honest links had mostly been silent for 0.2 to 1.3 s, and still acknowledged datagrams.
A `503` is due only within 3 s, so there was time to spare. Each row is 1,500 seeds, judged by the old rule, with `--only blame`.

| | Seeds with a `503` | Against it |
|---|---|---|
| An upload outwaits its `wait` by eight lags (d90080e) | Not counted: status was unchanged | Up to 5 s past the bank's own limit |
| The doubt itself waits until such silences are 1.8 s old | 12 | Batches are accepted meanwhile |
| The doubt holds batches at once, and the `503` waits until every silence is 2 s old | 8 | Paused relays are found one after another: 23 of 300 seeds with a cut passed 3 s |
| **The same, only for links that acknowledge.** Status no longer says `checking_routes` for a long routine check, and the simulated link answers pings as the real one does | 1 of the first 520 | Uploads wait up to 2 s in such a doubt, where it was 0.5 |

What is left is a relay that truly holds tests for about 2 s, beside z that have failed. No gateway can tell that from a dropper in time, and "not known yet" is true of both. So the checker now times every frame, and allows a `503` just then.

`peer_down` had been a guess from 1.2 s of silence. It now takes the word of more than z of the peer's relays, or 10 s.
A gateway that hangs may still acknowledge datagrams, so after 2.5 s it is enough that they get no answer from it.
I first changed only the word, and kept excusing the last links of a peer that was merely unheard. A peer behind flippers then put off its `422` for ever, with no state to explain that.

The lab has no such measure. A saturated hub, in which one gateway's loop stood for 9 s, still gave 651 of these for 302,939 batches. That was before the rule for a gateway that hangs.

I removed the upload's wait for eight lags, and had to put it back. Starved relays stop acknowledging too, and without it `mesh_overload` had a `503` in two of four runs that shared their cores.
Holding every lagging doubt for 3 s in the transport instead made one batch wait 8.4 s, past a test's limit.

### A late `422` on a loaded machine

Random map 53038 once refused late, and its logs were not kept. On virtual time, `AfterStarvation` passes on that map for all 108 ways in which two or three relays can break its cut by dropping, pausing or dying, with 12 seeds each.
The likely cause is a gateway that went 0.4 s without a processor, which voids its rounds. The judge cannot see that. This is an inference.

### On the merged code

Of 10,800 new seeds, none had a wrong `202` or `422`, and one named an honest relay with very narrow links. A first 100 random maps had no wrong answer.
A second 100, on a machine with a load of 150, had two. Map 62096 had a late `422` for three droppers. Map 62026 accepted batches for 10 s with no route, as `degraded`.
Only one relay's word that the peer had gone explains the second, so that word now counts only if it is newer than the peer's last answer. That is an inference with no test: five more runs of that map passed, two of them without the fix.

## The same trial on virtual time

I had blamed the machine's load for those two maps. That was wrong. `RandomAnswers` plays the same trial on virtual time, and 25 of its first 1,800 maps failed, which is the rate of the real ones.
Those that I traced nearly all had a lag left over from the starvation. A broken cut holds up generations, and that keeps the lag up for 20 s.

| Wrong answer | Cause | Fix |
|---|---|---|
| `202` for 10 s with no route, as on map 62026 | A relay said that the peer had gone, and then fell behind the cut, where it could not take that back | The word lapses unless it is repeated, and each poll asks for it |
| A late `422`, as on map 62096. Most failures were of this kind | A congested gateway tried no other link of a dropper, so the doubt began only when the lag ended | It does after 3 s with no late answer, if the link still acknowledges |
| `202` for up to 3 s, late in the outage | A check that ran out of time counted as passed | New batches wait on while the peer is unheard, or tests are deciding |
| `202` for 2 s with one route | Two droppers got honest relays closed, and then one dropper seemed to explain the rest | The links are judged by themselves too |
| `202` with one route, to the end of the run | An old report made a dropper seem dead, so the one link that would settle it was never tested | A relay that tells of a failure is not dead |
| `503` to the end of the run | The doubt hung on findings that no test could reach again | With the peer down they count for 10 s |
| `503` or `422` for a peer that had died | In a lag it takes up to 11 s to be missed, and the links into it counted meanwhile | Not those that are seen to be out while it is unheard |

The logs of map 62026 do not say which relay gave the word, so `LoneWitness` reproduces its symptom and not its very run. It breaks the cut at 12 moments.
Nine failed before the earlier guess, and one with it, which was a false `peer_down` from an old finding. The guess had also brought a `422` for a dead peer whose one witness had a closed link.

**Tried and dropped:** ending all of a congested gateway's thrift with tests 3 s after its last late answer. That mended the late `422`s too, but a starved bank hears no late answers either.

| The map of `StarvedMachine.ABankOnItGetsEverythingInTheEnd`, 36 seeds | Median last receipt | Unfinished at 70 s |
|---|---|---|
| Before | 61 s | 5 |
| No thrift without late answers | 69 s | 17 |
| Only the other links, and whole rounds in a doubt | 66 s | 11 |
| **Only the other links** | 64 s | 7 |

So that test's one seed has little margin. Sparing also a link whose sender tells of a queue gave 6 unfinished, and one late `422` in 3,000 maps.

| With the fixes, on new seeds | Result |
|---|---|
| 3,000 virtual maps, and 600 in which the peer dies beside z relays | No wrong or late answer. On a version shortly before, 2 of 900 of the second kind had `503` for 0.6 s at most |
| 100 real maps before the last fix, 20 at once on six busy cores | None |
| 100 after it | No wrong `202` or late `422`. On map 74035 a right `422` came 9.9 s after a relay was cut off. That relay had been accused just before, so I infer that it was silent already |
| 20,000 simulator seeds from 750001 | No wrong `202` or `422`. In 751329 and 754665 the backlog went to an unheard peer while new batches got `503`. In 768061 a tiny spool was still draining after the 60 s. The last two fail without the fixes too |

## What was left

| Report | What we found |
|---|---|
| Seed 768061, a tiny spool | On 0.4.0 it never stopped: it delivered about two batches a second throughout. A bank had a long chain of batches, each with `after`, and repeated each refused one on its own timer of up to 1.5 s. So each waited for its predecessor's next try. With 0.1 s from when the banks hurry, the same run recovers in 35 s. The simulator keeps the 1.5 s, since less would ease `progress` for every seed. That seed now passes by the luck of its timing |
| A gateway that keeps being paused never gives `422` | We tried letting only pauses of over 1 s void the rounds. With pauses of 0.7 s it then refused rightly, and went on for up to 1.4 s after the repair, though virtual links dial at once. That only moves the line to 1 s, and to where a `422` could outlast a repair by more than the promised 2 s. A gateway cannot know what happened while it stood, so it kept the `503`. [A later fix](bugs/paused-gateway-never-refuses.md) dates each proof |
| Failed relays that answer every 10 s bring no `422` | Honest starved ones send the same, and must bring none |
| A `422` after 9.9 s of an outage | Not reproduced. In 16 virtual runs a relay stalled, dropped, delayed or flipped, and was then cut off. None was refused in under 10 s. [Later runs found it](bugs/forgery-counts-as-silence.md) |
| One delaying carrier held a batch for 7.6 s on links of 300 ms | Not reproduced. Of 4,000 batches after idle times on virtual time, none waited over 1.92 s to be accepted, on a round trip of 1.8 s. We did not try real processes |
