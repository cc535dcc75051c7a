# Fitting every check into 90 minutes on two cores

That is 180 CPU-minutes. With 320 source files, no compiler cache, and a busy machine:

| Step | CPU-minutes |
|---|---|
| clang-tidy, as first configured | 54 |
| clang-tidy, with the analyzer shallow and two checks fewer (a few more files by then) | 30 |
| Release build and tests | 21 |
| Sanitizer build and tests | 28 |
| Short fuzz run | 2 |

The analyzer's deep mode took a quarter of the time on a source file and two thirds on a test. Its one report on the
whole tree was a path that cannot happen. Unity builds were not tried, since names in anonymous namespaces would
collide, and precompiled headers were not needed.

A separate build for the fuzzers would compile most of the tree a third time. So Clang builds the sanitizer suite with
libFuzzer's edge counters in it, and the fuzzers link against that. They go without comparison tracing, which would
slow every test, and start instead from seeds that the real encoders make.

## What fuzzing found

Two faults, both in toml++ 3.3 and both within a minute: it aborts on a table name such as `[~a]`, and an unquoted `ü`
reaches `__builtin_unreachable`. `node/settings_file.cc` works round them. Our own parsers and cores showed none, in 45 s
for each target and 200 s for the six with most state. The slowest, `bad_relay`, managed only 9,500 inputs in that time.
Sealed notes between gateways are fuzzed only as far as their parser, since reaching the sender with one takes the
session's keys.

## Two tests run alone

Under the sanitizers, the test that a whole carrier's rewriting costs no resend kept failing in its first case, which starts together with
every other test, and passed six times of six on its own. With a carrier out there is no surplus, so an honest relay that is starved past a
deadline is a second failure. The ledger's test failed once in the same way under outside load. Both were made to run alone, with the same workloads and assertions.

Pausing their relays at random later told the two apart. The ledger's test had shown [a bug](bugs/top-ups-counted-twice.md), and runs beside the others again.
`mesh_promises` passes with pauses of up to 150 ms, and resends with pauses of up to 400 ms. With z relays rewriting, a generation needs the paused one too, and a sender cannot
tell a relay that is overdue from one that has failed. So that is z+1 failures, the resend is right, and the test still runs alone.

## The lab's excuses for a thin surplus

| Excuse | Now |
|---|---|
| A healed cut counted for as long as TCP might still hold its bytes | Gone, with TCP. A cut counts for the same 2 s as any fault |
| Symbols that went ahead of their plan counted if it followed in time | Gone. The lab counts what the next node verified and accepted |
| A relay that misbehaves as the symbols leave it, or a fault at their link in the 2 s before it closes | Kept. Each is a real fault on the generation's plan, between 2 s before its launch and the loss of its symbols, and counts only if they never arrive. It uses up one of the z, and the rest of the plan must still survive the others |

## The promises, judged from outside, beside 0.3.3

Throwaway clients and a judge, written from the user docs, recorded every request and answer on `examples/ocean` with 0.1% loss, at f5c9a32, fef942a and e73911f.
Gateways and members were killed, paused, cut off, wiped and rolled back, and etcd was emptied. Relays died, paused and misbehaved, one or two at a time with z = 1.
**No loss, wrong answer or crash was found.** The judge caught all of eight false answers that were put into a record.

| Mesh | Runs | Requests | Batches | Faults | Lost disks |
|---|---|---|---|---|---|
| Lone gateways | 3 | 27,193 | 5,987 | 74 | 8 |
| Groups of three | 5 | 59,791 | 9,905 | 152 | 17 |
| One gateway on 0.3.3, with old relays or new, and batches of up to 40 MiB | 3 | 19,454 | 4,315 | 95 | 12 |
| Groups of mixed members, likewise | 5 | 42,192 | 7,039 | 205 | 22 |
| Every node upgraded in turn, once lone and twice in groups. The only faults are restarts | 3 | 35,760 | 7,268 | 139 | 0 |

| Promise | How | Result |
|---|---|---|
| Exact bytes, order, `After`, no gaps or duplicates | Each read and list against what was sent, and when | Held |
| A receipt stands, and nothing saved or pending is lost | Each `200` and `202` against the final inbox. Both releases verified 60 receipts of each run | Held |
| An id names one batch, and a refusal changes nothing | Other bytes, wrong digests, unknown predecessors and cut uploads | Held |
| An old disk catches up first, and a collection stands | Each "pending", `204`, `404`, `412`, list and cursor against all earlier answers, from any member | Held |
| Delivered in the end, a group mends itself, and no error lacks a cause | 60 s to finish. Each `422` and `checking_routes` against the faults | Held |
| A broken cut is told | Two of a bank's three relays fail | Killed: `422` within 1.1 s. Rewriting: 2.2 s. Paused: `503` within 1.5 s, and `422` after 11 s. Accepts within 0.4 s of the repair |
| A clone is fenced | Six clones in a row, of both releases | Each displaced its original. No false receipt or denial |
| Receipts resume within 2 s | 11 failures of one member, with small batches | At most 1.1 s. Once 4.5 s in one direction, whose writers waited on the paused member |
| Hot folders lose, double and cut no file | 1,691 files, other copies cut short, and 77 kills of `folders` beside the other faults | All came once and in order |
| Within 15% of the optimum, and nothing sent while infeasible | One `lab run`, by the lab's own judge | 1.03 in bytes and at most 1.04 in dollars, with lasting faults too. Nothing was sent |
| Large batches between releases | 150 MiB each way at once | 6.1 to 8.4 s, against 7.1 to 9.1 s within one release |

Not judged: secrecy, a bad bank, changes of the map or of members, power loss, a refill's cost, other members' pace, and an upgrade of hot folders.
The load average was 250 to 850 on 32 cores, so the upgrades' longest waits for a receipt, 1.0, 2.6 and 8.2 s, say little.

The judge was wrong once, and was corrected. It expected collected batches to be readable after the receiver had lost its disk. They come back as names alone,
as `docs/contributors/storage.md` says, though the `410` then blames their retention.

## Again, with power cuts, sites, many batches in a request, and hot folders through an upgrade

A model that wrote none of the product wrote new throwaway clients and a judge from the user docs, and ran them on nine commits from 3cb14b2 to 7c01ca4.
The mesh was `examples/ocean` with up to five banks, on loopback with 1,500-byte packets, 0.1% loss and no added delay. Banks used HTTP, `send` and `receive`, and hot folders, and the folders and `receive` were killed every few seconds.
Nodes were killed, stopped, paused and cut off. Gateways and members were also wiped and rolled back.
**No batch or file was lost, doubled or reordered, and no node crashed.** The judge caught all of seven false answers that were put into a record.

| Mesh | Runs | Requests | Batches by HTTP | Files | Faults and restarts |
|---|---|---|---|---|---|
| Lone gateways | 9 | 221,747 | 70,946 | 69,796 | 311 |
| Groups of three | 6 | 243,107 | 115,385 | 30,861 | 216 |
| From 0.3.3 one node at a time in a random order, with lone gateways | 7 | 319,991 | 135,682 | 80,632 | 304 |
| The same with groups | 4 | 112,436 | 42,979 | 33,999 | 197 |
| Power cuts at lone gateways and their folders, often at both banks at once | 4 | 122,558 | 59,251 | 7,749 | 127 |
| Power cuts at whole groups | 2 | 64,727 | 30,207 | 0 | 189 |
| Two sites and a witness. One site or the line fails, and a site loses its disks as soon as status says that it may | 2 | 51,168 | 12,949 | 0 | 198 |
| Members on disks of 600 MB, with batches of up to 50 MB | 2 | 20,939 | 5,494 | 0 | 23 |

For a power cut, each disk was an ext4 image, which was copied before it was unmounted. That drops what is unsynced, but tears no write. A build that ignores the journal's trail lost `202`s in a run of 20 s.

| Promise | Result |
|---|---|
| Exact bytes, one history, order, `After`, no gaps or duplicates, and nothing saved or pending is lost | Held, for single requests and for many batches in one |
| A refusal changes nothing, an old disk catches up first, and a collection stands | Held |
| Both releases verify the receipts | Held, for 40 of each run that used HTTP |
| No cut copy is sent, and each file comes once and in order, or is in `failed` | Held. Checksums were read in all nine saved variants that hold a hash, and as `certutil`, `Get-FileHash` and `openssl` write them. `sha256:HASH`, CSV, `sha256sum -z` and spaced digits wait, and say why |
| A broken cut is told, at 3cb14b2 | Silent relays: `503` within 1.4 s, and `422` after 11 s. Dead ones: `422` within 1.1 s. Accepts within 0.5 s of the repair |
| A group spools for a peer that is down while its members restart in turn | Held |
| Small batches wait at most 0.6 s for company | The slowest receipt took 0.69 s, at 150 a second. A client that awaits each had a median of 15 ms |
| Link threads keep the promises | One `lab run` at 1.3 Gbit/s passed, with six faults of relays and the receiver |

| What the runs turned up | Outcome |
|---|---|
| A part's unquoted `filename=pay 1.xml` got the id `pay`, and the audit log named only a request's first and last batch | Reported, and its author fixed both |
| 56 unsent files went to `failed` when a member stopped for its upgrade, just after a kill of the folders, while the peer ran 0.3.3. So did 3 in a run of power cuts | The price of [who vouches for a lost file](who-vouches-for-a-lost-file.md). The page on upgrading now says that groups pay it too |
| `422` within seconds of a cut, during an upgrade | The shard's owner still ran 0.3.3 |
| Three `503`s up to 3.2 s after a cut had healed, with a load average of 500 | Not explained. The relay's link to the receiver kept falling silent. Eight repeats had none |
| A disk of 600 MB fell to 19 MB free under faults, against 68 MB with none | Not explained. Nothing stopped |

Not judged from outside: relays that rewrite, clones, forks, changes of the map or of members, hubs, NATs, the dashboard and the bill. The load average was 50 to 500, so the 2 s for receipts to resume was not judged either.
With no other fault, an upgrade's longest wait for a receipt was 3.2 s with lone gateways and 2.8 s with groups, while the clients themselves stood still for up to 3.3 s and 0.7 s.

## A third time, with channels, takeovers, a quorum and the audit log

A model that wrote none of the product wrote new throwaway clients and a judge from the user docs. Each node had a network namespace of its own, with TLS, four relays, and no added delay or loss. Stores were in memory, but for one run.
Nodes were killed, stopped, paused, cut off, wiped and rolled back, and the map changed. With both disks rolled back on purpose, the judge raised seven kinds of violation.
"Between" means builds of changes that landed between bf63a6f and b3f4d95, mostly their authors' own. Runs that failed are listed below, and not counted here.

| Mesh | Commits | Runs | Requests | Batches by HTTP | Files | Faults |
|---|---|---|---|---|---|---|
| From 0.3.3 one node at a time, with groups and hot folders. Twice channels were then turned on | bf63a6f, between, b3f4d95 | 5 | 67,486 | 45,898 | 28,689 | 156 |
| Lone gateways, groups or sites, one fault at a time. Four had channels | The same | 6 | 76,992 | 148,881 | 26,022 | 223 |
| Groups or sites with overlapping faults, a paused peer, replaced members and rotated keys | bf63a6f, b3f4d95 | 5 | 68,877 | 122,694 | 0 | 326 |
| The lab's sixteen bad relays on the thinnest cut, and then three at once | bf63a6f, 01cf02f | 2 | 26,798 | 66,822 | 0 | 80 |
| Takeovers, also from a majority that still ran, and by two rivals in turn | Between, b3f4d95 | 6 | 17,423 | 17,166 | 0 | 47 |
| Members on disks of 400 to 500 MB | bf63a6f | 2 | 10,254 | 25,228 | 0 | 35 |

| Promise | Result |
|---|---|
| Exact bytes, one history, order, `After`, no gaps or duplicates, and nothing saved or pending is lost | Held. The judge recomputed the unnamed channel's chain, and the command verified samples of receipts |
| A refusal changes nothing, an id names one batch, an old disk catches up first, and a collection stands | Held |
| A broken cut is told, at 01b9fc7 | Dead relays: `422` in 1.5 s. Paused ones: `503` in 1.4 s, and `422` in 10.7 s. A dead, paused or cut peer was spooled for |
| Receipts resume within 2 s, and a planned change is no stop | At most 1.5 s and 1.1 s while the cores were free. With other work on them it took up to 42 s |
| No batch crosses channels. A fork or a full inbox in one holds up no other, and one that leaves the map stays in sight | Held, but for the first row below |
| A small batch passes a large file | 4 ms when idle. Behind 600 MB on links of 100 Mbit/s, a median of 69 ms and at most 97 |
| `send --all` gives each peer each file once | Held, for 381 files to four peers under 50 faults |
| After a takeover, each `202` is delivered or listed as in doubt | Held |
| The audit log has every batch and collection after crashes, and shows any change | Held, for 23,795 batches and 45 faults. Seven edits were found. A line put before the first passes as one of 0.3.3, with a note |
| Too few signatures, a replaced key and an older quorum are refused | Held |
| A foreign, unlisted or withdrawn certificate is refused, and a limited token reaches no further by any member | Held |
| A wrapped key can be rotated, and an absent token stops no running node | Held, with SoftHSM |

| What the runs turned up | Outcome |
|---|---|
| **During an upgrade, a new member passed `?channel=` to an owner of 0.3.3, which ignored it.** The unnamed channel was then read, written and collected under another's name | Fixed in 448861b. It then held through 21 faults in a mixed group |
| After a member was paused twice, the owner's failure stopped receipts for 10.7 s | Fixed: 0.4 s |
| Under a quorum, a gateway that had a new rate before its relays stalled for 8.6 s | Fixed: 0.5 s |
| A new version of the wire was accepted while a member of 0.3.3 was down, or just after the coordinator's start | Fixed. The first was tried again from outside |
| A peer that lacked a new channel's map made `/readyz` fail. An empty `?channel=` meant the unnamed one | Fixed |
| A request for many batches could answer with invalid UTF-8, and ignored `After` behind a repeated first part | Fixed |
| After takeovers, 636 files went to `failed`, and later ones passed them. None was lost or doubled | The page on sites now says so |
| Small disks fell to 30 MB free, and a full member once stayed out for 60 s while the collector had stopped | As in the known issue of the reserve |
| Two runs lost batches that had receipts. They wiped the peer right after a takeover, before it was made good | That is the loss of both disks. A run that waited for that held, through five wipes |
| One group was not whole 48 s after two takeovers, on starved cores | Not explained. Later runs of that kind mended |
| Four more runs failed | Three by the clients' own mistakes, and one by a crash of `leftovers` that a rebuild ended |

After the fixes, at 3799287, an upgrade, a run of lone gateways with channels and folders, rival takeovers and the broken cut were repeated, and all held. No test in the tree guards the first row's fix.

Not judged from outside: power cuts, clones, secrecy, a bad bank, hubs, the bill, expired or revoked certificates, the image, and `set-up-group`.

## A fourth time, with every kind of mesh under one judge

An independent tester (a model) that wrote none of the product wrote new throwaway clients and a judge from the user docs.
Three banks shared six relays, with z = 1 and two channels in each session. Each node had a network namespace of its own, with TLS, 0.1% loss and no added delay. Relays that misbehave ran under `lab up`.
Every run had single requests, requests for many batches, `send --all`, `receive` and hot folders at once. The last two were killed every few seconds. One client stayed with each member, and asked it about the newest facts.
Some runs compressed, and kept collected batches for 1 s. Stores were in memory, but for two runs with batches of up to 40 MB. The load average was 50 to 400 on 32 cores.

**No loss, wrong answer or crash was found,** at 1627764, ddeea7a, 9d6d04e or 1273942.

| Mesh | Runs | Requests | Batches | Faults | Lost disks | Takeovers |
|---|---|---|---|---|---|---|
| Lone gateways | 5 | 212,890 | 198,957 | 281 | 34 | |
| Groups of three | 10 | 530,127 | 422,932 | 462 | 40 | 25 |
| Two sites and a witness, with a lone peer and a group | 8 | 383,542 | 305,250 | 348 | 27 | 27 |
| Bad relays, with lone gateways or groups | 6 | 316,176 | 252,484 | 147 | 4 | |
| From 71352cd one node at a time, with faults between the steps, and then channels turned on | 5 | 199,022 | 149,001 | 233 | 26 | 3 |
| No faults, for the bill | 2 | 50,584 | 47,282 | | | |

Nodes were killed, stopped, paused, cut off in one direction or both, wiped and rolled back, and etcd was killed, paused or emptied. Faults came singly, before a lost disk was made good, and to all gateways at once.
Sites were lost, members were replaced, and takeovers were made by a site that was behind, and by one member that restarted part way.

| Promise | How it was judged | Result |
|---|---|---|
| Exact bytes, and no gaps or duplicates | Every read, list and file against what was sent | Held |
| A receipt stands | The judge recomputed each channel's chain and 682,964 proofs, and outside the lab both signatures | Held |
| Nothing saved or pending is lost, and a group's `202` is safe | Each `200` and `202`, with its number, against the final chain. Only a lone sender's lost disk, or a takeover that may be behind, excuses a `202` | Held |
| Order and `After` | Each batch against all that were answered before it began | Held |
| A refusal changes nothing, and an id names one batch | 42,090 cut uploads, wrong digests, unknown predecessors and conflicts, and 80,702 batches that were abandoned once turned away | Held. None arrived |
| An old or empty disk catches up first, any member answers as the bank, and a collection stands | Each "pending", `204`, `404`, `410`, `412`, list and cursor against all earlier answers | Held |
| No error without a cause | Each code against the faults. No fork is excused | Held. No `422` or `503 checking_routes` lacked a fault |
| Everything is delivered in the end, and a group mends itself | 90 s for each step of a recovery | Held |
| A broken cut is told | 31 breaks by two or three relays, often just after the peer had been away. No `202` may come after 3 s | Held. Dead or rewriting relays: `422` within 1.5 s. Paused, cut or dropping ones: `503` within 3.0 s, and `422` within 11.9 s. Accepts within 1.0 s of the repair |
| Receipts resume within 2 s | 21 failures of an owner | Held. At most 0.6 s for a pause, 0.8 s for a kill and 1.8 s for SIGTERM |
| A takeover loses nothing that a survivor or a peer holds | As above. 50 batches had a `202` from the lost site alone | Held. All 50 were listed, and `leftovers send` delivered them |
| `send --all` gives each peer each file once and in order | 30,734 deliveries, also while one peer stayed away and the sender failed | Held |
| Hot folders and `receive` lose, double and cut no file | Each file dropped or imported. One copy in 50 was cut short | Held. 378 files went to `failed`, 357 of them in one upgrade, as that page warns |
| The audit log has every batch, and shows a change | 1,362,491 batches against the bank's logs together, with those of lost disks. `audit verify` on each live log, and on a copy with a line removed | Held |
| Bytes within 15% of the optimum | The kernel's count of IP bytes, against 4.5 for each byte of payload, which was worked out by hand | Held: 1.025 to 1.047, for about 200 MB each time |

### Can the judge fail?

After each run, eleven false answers were put into its record, and each had to fail its own check. Two bugs were also built into the program.

| Planted bug | Outcome |
|---|---|
| A sender answers before it has compared chains | Caught in the first run |
| An owner confirms what only its own disk has | **Missed through 52 random faults.** An owner asks its second holder before each request, so only an upload that has begun can show it. Once some uploads ended just after a cut, it was caught within 20 s |

### Runs that failed

All twelve were the tester's own mistakes.

| Runs | Cause |
|---|---|
| 5 | The judge forgot that a list leaves out expired batches. The same records pass the corrected judge, and are counted above |
| 1 | A planted false answer reversed a request of one batch, which changes nothing. Likewise |
| 4 | Relays were given a gateway's setting, and refused to start. Not counted |
| 2 | The driver crashed: on a connection to a restarted member, and on backing up a folder that was not yet made. Not judged, and not counted |

Not judged: power cuts, full or damaged disks, clones, forks, secrecy, a bad bank, hubs, the coordinator, rotated keys, a refill's cost, other members' pace, the pause of a planned change, and the bill in dollars or under faults.

### A peer that cannot hear

Thirteen more runs followed at 4b72082 and c1a3b03, the last six aimed at broken cuts and takeovers. Eleven held. Two failed `rightly_infeasible`, when every packet into a lone peer was dropped and its own still left.

| The sender ran | It answered | Verdict |
|---|---|---|
| 0.3.3, part way through an upgrade | `422` after 2.5 s | That release's rule. The judge now counts these apart |
| c1a3b03, in ten such faults | `503` from 1.2 to 2.6 s, and `422` at 11 s in the two that lasted so long | Right, since three links had failed for 10 s. The judge had counted only relays, and now takes that as a cause |

Both records pass the corrected judge. A peer that was paused, or cut off in both directions, was spooled for as `peer_down`.

## A fifth time, with damaged copies

An independent tester (a model) that wrote none of the product wrote new throwaway clients and a judge. It borrowed only the formats of chains and signatures from the history checker.
Two banks shared six relays, with z = 1 and two channels, as lone gateways, groups, or two sites and a witness. Eight runs upgraded from 71352cd one node at a time, with groups and hot folders.
Each node had a network namespace of its own, with TLS, and no added delay or loss. Stores were in memory, and the load average was 100 to 360 on 32 cores.
Nodes were killed, stopped, paused, cut off in one direction or both, wiped and rolled back. Damage was one flipped bit in one member's copy of a batch.

**At ee0055a, one damaged copy could replace all the sound ones, in two ways.** Neither came again after its fix.

| Commit | Runs | Failed | Requests | Batches | Files | Faults | Damaged copies | Takeovers |
|---|---|---|---|---|---|---|---|---|
| ee0055a | 21 | 6 | 495,498 | 77,431 | 16,503 | 512 | 69 | 32 |
| c31b622 | 10 | 8 | 151,313 | 21,277 | 0 | 108 | 30 | 30 |
| 45385d3 | 18 | 1 | 506,095 | 73,620 | 11,778 | 555 | 111 | 24 |
| 4467a5f | 11 | 0 | 429,102 | 58,870 | 8,067 | 502 | 98 | 22 |

The history checker passed eight runs more. Six at ee0055a had channels, groups, sites, takeovers, founding and bystanders. The last two commits had one each, with lone gateways and channels.

| Promise | Result |
|---|---|
| Exact bytes, a receipt stands, no gaps or duplicates, an id names one batch, and a refusal changes nothing | Held |
| An old disk catches up first, and any member answers as the bank | Held |
| Nothing saved or pending is lost, a group mends itself, and a takeover loses nothing that a survivor holds | **Broken at ee0055a, by damage.** Held otherwise, with the next row's exception |
| A `202` keeps its number and order, and a collection stands | Held, **but for a takeover by a damaged holder,** which the promises exclude since 4467a5f |
| A broken cut is told, and no other batch is refused | Held, in 33 breaks just after pauses of up to 6.4 s in all. The last batch to get `202` began 1.2 s after its break. Dead relays: `422` within 1.4 s. Silent ones: `503` within 4.0 s, and `422` after 10.1 to 11.0 s |
| Hot folders lose, double and cut no file | Held. Two files went to `failed` after both banks had restarted, as their page says |
| Receipts resume within 2 s | At most 1.6 s, but for 2.4 and 2.9 s when members of 0.3.3 stopped in one upgrade, at the highest load. Not explained, and not counted as a failed run |
| A clone is fenced, a refill is free, others keep pace, and a planned change is no stop | Held, by the history checker alone |

### Runs that failed

| Runs | What happened | Outcome |
|---|---|---|
| 3 | A takeover chose a damaged holder over its sound follower, and the shard answered `507` for good. The damage reached all four disks, and `leftovers list` then deleted the bank's last sound copies of a received batch | c31b622 stops the spread. 4467a5f keeps such leftovers, which was not tried from outside |
| 2 | After a restart of all members, the owner's damage reached all three disks. A batch with only a `202` was lost, while `group status` showed three copies | Fixed in 4cba022. Faults aimed at it spread the damage in 1 of 21 tries before, and in none of 74 at 45385d3 |
| 5 | After c31b622, a damaged survivor's sound batches that had a `202` got `404`, and later ones passed them | The judge now excuses one only if `leftovers list` has its exact bytes. From then on it had them all |
| 2 | Such a takeover undid a collection, once though the follower was sound | The promises now exclude that, and so does the judge |
| 1 | After such a takeover, collected batches got `410`. So they did in one run of the row above | The judge's mistake, since the promise ends at collection |
| 1 | Later files passed those that came while the folders of 0.3.3 were down. So they did in one run of the second row | The judge's mistake: those wait, say why, and hold back no other |
| 1 | The driver waited for `Relaymesh-Owner` from 0.3.3, which does not send it | Corrected |

Two passing runs at 45385d3 dealt no fault, since their time had run out when the mesh was ready. One of those starts took 15 s, which is not explained. Both were repeated with their faults.

### Can the judges fail?

Nine false answers were put into each passing record, and each failed its own check. Three more runs had a bug built into the program, and all failed.
Both judges caught an owner that confirms alone. A damaged holder that does not wait for a silent one stalled its run with `507`, though the second row's real bug looks the same.

`scripts/demo` passed in a fresh checkout. So did three programs that reproduce old faults, of a checkpoint's retention, a repeated swap in etcd and a dead first address. The last failed until nftables was installed.

Not judged: power cuts, full disks, damaged journals, forks, secrecy, a bad bank, hubs, requests for many batches, the audit log and the bill.
