# What a session with no lease answers

## The problem

With the [lease](route-lease.md) in place, the old verdict still chose between waiting, `503` and `422`, and still held batches back. It had two kinds of rounds, three kinds of findings, its own guess at which relays were closed,
and rules for which links a test might reach. A `422` could take a minute after a lag, or never come for a gateway that kept being paused. Holds stalled sessions under a moving attacker.

## The design

One kind of evidence counts: the gateway's own traces, dated by their sending, on the links that a trace can reach. Reports and closed relays only say which links to test.

| Question | Rule | Replaces |
|---|---|---|
| Is the cut in doubt? | Links that have failed since it first seemed broken break it, and z relays do not explain them | `closures_for`, `untested_failures`, `outlasts_queues` |
| Is it refused? | Each proof has a first and a last moment. Those of enough links overlap | `Rounds`, `LongRound`, `proved_despite_pauses` |
| Does a backlog excuse a silence? | Whatever comes out of it begins the 10 s again | An allowance of twice the lateness, up to a minute |
| What stops sending early? | A doubt, or a bank's warning, ends the lease. The next round decides | `holds_batches`, `CutWarning` |
| Which links are tested? | Those that the assessment can reach | The tester's turns, and its own guesses at reach |

## Old against new

| Trial | 0.5.0 | Now |
|---|---|---|
| `RandomAnswers`, 1,000 maps with failed relays: wrong or late answers | 0, and 4 in its known seeds | 0 |
| The same maps with a dead peer: wrong `503`s | 4 | 0 |
| 450 seeds of `moving-attack`: stalls of over 1 s, and over 2 s | 9, 4 | 3, 0 |
| 750 seeds with `--cut`: failures, and cuts that took over 2 s to turn batches away | 0, 11 | 0, 30 |
| 750 overloaded seeds: failures, nearly all stalls of 2 s | 23 | 24 |
| 400 maps whose relays begin to rewrite after a lag: a `202` after 3 s, and a late `422` | 39, 9 | 32, 5 |
| A cut that breaks after a lag: the `503`, and the `422` | 6 s, 44 s | 5.2 s, 15.6 s |

The rows were taken on several late forms of the code. Of 480 later maps, one had no `422` (700203): a link that was only reported lay before an old failure, and was never tested. Such links now are, and 1,200 more maps gave no wrong or late answer.

## What was tried

| Option | Result |
|---|---|
| Each session's rounds retest the failed links, and no shared tests count | Not built. A hub whose uplink dies would send the same traces for each of 1,000 sessions, and spoilt symbols need the tester's probes anyway |
| Spool whenever no route answers | Not built. A sender whose own relays are all dead is promised a `422` |
| Delete the banks' warnings | Not built. The lab allows 2 s of sending after a cut breaks, and the lease alone allows 2.7 |
| No guess at a relay counts | An independent tester (a model) got `202` for 5 to 8 s from flippers with many links, since few probes through one come back as proof. A closed relay that has spoilt symbols, and fails with over z neighbours, now counts whole, and while over z relays spoil them no trace renews |
| No trace renews while any spoilt link seems part of a broken cut | An old finding then kept a session within z at `503` for ever |
| That distrust lasts only while the cut seems broken | Flippers that share their neighbours get those accused, so it came and went, and real processes accepted for 3 to 6 s. It now ends the lease and lasts 1 s. Six runs then gave 1.6 to 3.6 s, and 0.5.0 gives 1.8 to 3.3 |
| It counts every link that was spoilt in the last 2 s | A moving attacker stalled a session for 3.3 s. The links must have been bad at one time |
| One trial at a time, of the links that were proved when it began | Two flippers were never refused. Each fails by turns on its way in and its way out, so the trial kept starting again |
| Test no link behind one that fails | The same. Traces cross a link that spoils symbols half of the time, so it no longer counts as a barrier |
| The evidence at hand says which draining relays have stopped | Nothing retests those, so their proofs were old, and one seemed to offer a route. All that is known now says so |
| A round's time is until it passes | An excused round waits for traces to fail. That lengthened the term, and one map in 1,000 accepted after 3.4 s. Only the answers are timed now |
| A silent peer is given twice the remembered lag | That lasts up to 20 s after the last late answer. Batches for a dead peer waited 12 s and got `503`, in 4 to 6 maps of 1,000. Only a lag that is still being heard counts now |
| Any answer that crossed a link begins its 10 s again | In seed 91000014, answers that had crossed before the cut came out of a nearer link's backlog 5 s after it, and the `422` was late. Those no longer count. One that was late on the link itself, or beyond it, still does |

## The price

Without the long allowance, only a link's own word excuses relays that answer nothing for over 10 s. The virtual mesh's ideal links have no such word, so `FarBehind.ASessionIsNotRefusedWhileItsRelaysBacklogMoves` now runs on the real link's core.

On a thin map, a session needs fresh failures for its excuse. If the way to the bad relay lags by a second a link, they come too late, and it has no lease where it once had one on an old excuse.

Relays that begin to rewrite just after a lag still get batches accepted late, as in 0.5.0. The audits that would show them wait up to 4 s for their timeouts, while traces and acknowledgements cross by chance.
[Rounds of probes](rounds-of-probes.md) have since ended that.

The code is no smaller: the target was 6,500 lines in `sending/` and `blame/`, and the whole verdict was about 700 of their 8,585. The rest is plans, pacing, resends, handshakes and naming.
