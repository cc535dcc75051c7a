# Every promise of 0.4.1, checked

Two models that wrote none of the product listed 219 promises from the brief and the manual of 0.4.0. Each is named here by the page and heading that made it.
Independent testers (models) tried them on real processes, with their own records and checkers. 164 held, 44 are broken, and 11 were not judged.

- **Held** means only that it held in what a tester ran, which often covers part of the promise. 161 of those were tried on the last build, after the last fix.
- **An earlier build** is d648af2 or a later one. **Its fix** means that a tester broke it there, and that the case was run again after the fix.
- **Broken** means that a [known issue](../docs/known-issues.md) breaks it, by our reading, even if it held in the testers' runs. Most take a rare fault, or several.

On the last build, a tester recorded about 70,000 requests to lone gateways, groups and sites under faults and power cuts. It also ran hot folders, bad relays, and an upgrade under load from each of 0.3.3 and 0.4.0.
No batch was lost, doubled or misordered, and its checkers caught a planted fault of each kind. F4 and F6 broke once, on overloaded cores.

## A. The brief

| Id | Promise | Verdict | Tried on |
|---|---|---|---|
| A1 | brief: opening | Held | The last build |
| A2 | brief: What the system promises | Held | The last build |
| A3 | brief: What the system promises | Held | The last build |
| A4 | brief: What the system promises | Held | The last build |
| A5 | brief: What the system promises | Held | The last build |
| A6 | brief: What the system promises | **Broken** | The last build |
| A7 | brief: What the system promises | **Broken** | The last build |
| A8 | brief: Build on | **Broken** | The last build |
| A9 | brief: The user | Not judged | |
| A10 | brief: Three failures | Not judged | |
| A11 | brief: Three failures | Not judged | |

## B. The gateway's HTTP API

| Id | Promise | Verdict | Tried on |
|---|---|---|---|
| B1 | api: Send, read and collect | Held | The last build |
| B2 | promises: Whatever fails | Held | The last build |
| B3 | promises: Whatever fails | **Broken** | The last build |
| B4 | promises: Whatever fails | Held | The last build |
| B5 | api: Errors | Held | The last build |
| B6 | promises: Whatever fails | Held | The last build |
| B7 | promises: Whatever fails | Held | The last build |
| B8 | api: Errors | Held | The last build |
| B9 | api: Headers | Held | The last build |
| B10 | api: Headers | Held | The last build |
| B11 | banks: Four rules | Held | The last build |
| B12 | api: Headers | Held | The last build |
| B13 | api: Errors | Held | The last build |
| B14 | api: Headers | Held | The last build |
| B15 | api: Send, read and collect | Held | The last build |
| B16 | promises: Whatever fails | Held | The last build |
| B17 | banks: Four rules | **Broken** | The last build |
| B18 | api: Nothing newer | Held | The last build |
| B19 | api: Polling every peer | **Broken** | The last build |
| B20 | api: Other requests | Held | The last build |
| B21 | api: Many batches at once | Held | The last build |
| B22 | api: Many batches at once | Held | The last build |
| B23 | api: Many batches at once | Held | The last build |
| B24 | api: Many batches at once | Held | The last build |
| B25 | api: Many batches at once | Held | The last build |
| B26 | api: Other requests | Held | The last build |

## C. Commands and hot folders

| Id | Promise | Verdict | Tried on |
|---|---|---|---|
| C1 | banks: Commands | Held | The last build |
| C2 | banks: More on `send` | Held | The last build |
| C3 | banks: Commands | Held | The last build |
| C4 | banks: Commands | Held | The last build |
| C5 | banks: More on `receive` | Held | The last build |
| C6 | banks: One file to many banks | Held | The last build |
| C7 | banks: One file to many banks | Held | The last build |
| C8 | banks: Commands | **Broken** | The last build |
| C9 | banks: Hot folders | **Broken** | The last build |
| C10 | banks: Sending | Held | The last build |
| C11 | banks: Sending | Held | The last build |
| C12 | banks: Sending | Held | The last build |
| C13 | banks: Sending | Held | The last build |
| C14 | hot-folder-faults: Names and checksums | Held | The last build |
| C15 | banks: Programs that cannot change | **Broken** | The last build |
| C16 | hot-folder-faults: On the way out | Held | The last build |
| C17 | banks: Receiving | **Broken** | The last build |
| C18 | banks: Receiving | Held | The last build |
| C19 | banks: Receiving | **Broken** | The last build |
| C20 | hot-folder-faults: On the way in | **Broken** | The last build |
| C21 | hot-folder-faults: If a peer's id may have changed hands | Held | The last build |
| C22 | banks: Receipts | Held | The last build |
| C23 | auditing: Proof years later | Held | The last build |
| C24 | auditing: Proof years later | Held | The last build |

## D. Channels

| Id | Promise | Verdict | Tried on |
|---|---|---|---|
| D1 | channels: Getting one | Held | The last build |
| D2 | channels: Using one | Held | The last build |
| D3 | channels: Using one | Held | The last build |
| D4 | channels: What holds | Held | The last build |
| D5 | channels: What holds | Held | The last build |
| D6 | channels: What holds | Held | The last build |
| D7 | channels: What holds | Held | The last build |

## E. Disks, recovery and forks

| Id | Promise | Verdict | Tried on |
|---|---|---|---|
| E1 | promises: Whatever fails | Held | The last build |
| E2 | promises: Whatever fails | **Broken** | The last build |
| E3 | promises: Whatever fails | **Broken** | The last build |
| E4 | storage: The sender is behind | Held | The last build |
| E5 | promises: Whatever fails | Held | The last build |
| E6 | promises: Whatever fails | Held | The last build |
| E7 | disks: Disk trouble | Held | The last build |
| E8 | disks: Disk trouble | Held | The last build |
| E9 | disks: Disk trouble | Held | The last build |
| E10 | disks: A gateway's disk | **Broken** | An earlier build |
| E11 | disks: Room | **Broken** | The last build |
| E12 | disks: Checking and salvaging a store | Held | The last build |
| E13 | forks: Resolving one | Held | The last build |
| E14 | forks: Resolving one | Held | The last build |
| E15 | forks: Forks that need no decision | Held | The last build |
| E16 | forks: Hot folders and commands | **Broken** | The last build |
| E17 | forks: Over HTTP | Held | The last build |

## F. Groups, sites and takeovers

| Id | Promise | Verdict | Tried on |
|---|---|---|---|
| F1 | promises: In a group | Held | The last build |
| F2 | promises: In a group | Held | The last build |
| F3 | promises: In a group | **Broken** | The last build |
| F4 | promises: In a group | **Broken** | The last build |
| F5 | promises: In a group | Held | The last build |
| F6 | promises: In a group | **Broken** | The last build |
| F7 | groups: Setting one up | Held | The last build |
| F8 | promises: In a group | **Broken** | The last build |
| F9 | groups: Running it | Held | The last build |
| F10 | replication: What a group survives | **Broken** | The last build |
| F11 | replication: What a group survives | Held | The last build |
| F12 | groups: Clients | Held | The last build |
| F13 | groups: Back to one gateway | Held | The last build |
| F14 | sites: A bank in several data centres | Held | The last build |
| F15 | promises: In a group | **Broken** | The last build |
| F16 | sites: Taking over | Held | The last build |
| F17 | sites: Taking over | Held | The last build |
| F18 | promises: In a group | Held | The last build |

## G. Delivery, refusals, links and cost

| Id | Promise | Verdict | Tried on |
|---|---|---|---|
| G1 | README: Limits | Held | The last build |
| G2 | promises: Delivery and cost | **Broken** | The last build |
| G3 | README: Figures | Held | The last build |
| G4 | failures: When the cut breaks | **Broken** | The last build |
| G5 | failures: When the cut breaks | **Broken** | The last build |
| G6 | failures: Session states | **Broken** | The last build |
| G7 | promises: Delivery and cost | **Broken** | The last build |
| G8 | failures: Idle sessions | Held | The last build |
| G9 | failures: Session states | Held | The last build |
| G10 | failures: The model | **Broken** | The last build |
| G11 | promises: Delivery and cost | **Broken** | The last build |
| G12 | README: Figures | Not judged | |
| G13 | README: Licence and patents | Held | The last build |
| G14 | promises: Whatever fails | Held | The last build |
| G15 | promises: Whatever fails | Held | The last build |
| G16 | banks: My file has not arrived | Held | The last build |
| G17 | wire: Link state | Held | The last build |
| G18 | links: What a host needs | **Broken** | The last build |
| G19 | links: Datagrams | Held | The last build |
| G20 | api: Connections and memory | Held | The last build |

## H. Backup, restore, replacement and upgrade

| Id | Promise | Verdict | Tried on |
|---|---|---|---|
| H1 | upgrading: From 0.3.0 on | **Broken** | The last build |
| H2 | upgrading: From 0.3.0 on | Held | The last build |
| H3 | upgrading: A group | **Broken** | The last build |
| H4 | CHANGELOG: To upgrade | Held | The last build |
| H5 | upgrading: Hot folders of 0.3.3 or earlier | Held | The last build |
| H6 | upgrading: Hot folders of 0.3.3 or earlier | Held | The last build |
| H7 | upgrading: Hot folders of 0.3.3 or earlier | Held | An earlier build |
| H8 | upgrading: From 0.2.0 | Not judged | |
| H9 | operating: Relays and banks | Held | The last build |
| H10 | backing-up: Restoring | Held | The last build |
| H11 | backing-up: Restoring | Held | The last build |
| H12 | replacing: A lone gateway | Held | The last build |
| H13 | operating: A lost disk | **Broken** | The last build |
| H14 | replacing: A member of a group | Held | The last build |
| H15 | replacing: A relay | Held | The last build |
| H16 | operating: A lost disk | Held | The last build |

## I. The map, its signers and the coordinator

| Id | Promise | Verdict | Tried on |
|---|---|---|---|
| I1 | operating: Changing the map | Held | The last build |
| I2 | operating: Changing the map | Held | The last build |
| I3 | map: What a node accepts | Held | The last build |
| I4 | map: What a node accepts | Held | The last build |
| I5 | map: Who sees what | Held | The last build |
| I6 | map: Keys spread over the links | Held | An earlier build |
| I7 | map: Keys spread over the links | Held | The last build |
| I8 | map: Ids and keys | Held | The last build |
| I9 | map: Ids and keys | Held | The last build |
| I10 | operating: Relays and banks | Held | The last build |
| I11 | quorum: Change the map | Held | The last build |
| I12 | quorum: Move to a quorum | Held | The last build |
| I13 | quorum: Change the map | Held | The last build |
| I14 | quorum: Replace a key | Held | The last build |
| I15 | quorum: Replace a key | Held | The last build |
| I16 | coordinator: Advice | Held | The last build |
| I17 | coordinator: Advice | Held | The last build |
| I18 | coordinator: Several coordinators | **Broken** | The last build |
| I19 | coordinator: What one node can do | Held | The last build |

## J. Security: tokens, certificates, HSM, audit log, and what attackers cannot do

| Id | Promise | Verdict | Tried on |
|---|---|---|---|
| J1 | threats: What each promise rests on | Held | The last build |
| J2 | threats: What each promise rests on | Held | The last build |
| J3 | threats: Who is trusted | Held | The last build |
| J4 | threats: What an attacker within z can still do | Not judged | |
| J5 | settings: Every role | Held | The last build |
| J6 | settings: Tokens | Held | The last build |
| J7 | settings: Tokens | Held | The last build |
| J8 | coordinator: Who is calling | Held | The last build |
| J9 | renewing: Renewing tokens and certificates | Held | The last build |
| J10 | settings: Every role | Held | The last build |
| J11 | renewing: A program's token | Held | The last build |
| J12 | certificates: The server | Held | The last build |
| J13 | certificates: The server | Held | The last build |
| J14 | settings: Relays and gateways | Held | The last build |
| J15 | hsm: What is where | Held | The last build |
| J16 | hsm: The PIN | Held | The last build |
| J17 | hsm: When the token is away | Held | The last build |
| J18 | audit-log: Its lines | Held | The last build |
| J19 | audit-log: Checking it | **Broken** | The last build |
| J20 | audit-log: After a crash | Held | The last build |
| J21 | audit-log: After a crash | Held | The last build |
| J22 | audit-log: After a crash | Held | The last build |
| J23 | audit-log: After a crash | Held | An earlier build |

## K. Plans, bills and the ledger

| Id | Promise | Verdict | Tried on |
|---|---|---|---|
| K1 | allocation: Allocation | Held | The last build |
| K2 | allocation: How plans are made | Held | The last build |
| K3 | allocation: Full links and options | **Broken** | The last build |
| K4 | planning: Why a session is refused | Held | The last build |
| K5 | allocation: Full links and options | Held | The last build |
| K6 | planning: The files | Held | The last build |
| K7 | allocation: Spare capacity | **Broken** | The last build |
| K8 | planning: The files | Held | The last build |
| K9 | what-ifs: Losing something | **Broken** | The last build |
| K10 | threats: What each promise rests on | **Broken** | The last build |
| K11 | settings: Gateways | Held | The last build |
| K12 | billing: Exporting it | **Broken** | The last build |
| K13 | billing: When pages are missing | Held | The last build |
| K14 | billing: Exporting it | Held | The last build |
| K15 | billing: When pages are missing | **Broken** | The last build |
| K16 | billing: When pages are missing | **Broken** | The last build |
| K17 | billing: How far it can be trusted | Held | The last build |
| K18 | billing: How far it can be trusted | Not judged | |
| K19 | billing: The monthly statement | Held | The last build |
| K20 | billing: Checking an invoice | Held | The last build |
| K21 | billing: Checking an invoice | Held | The last build |
| K22 | billing: Commits | Held | The last build |

## L. Status, dashboard, alerts, packaging and the lab

| Id | Promise | Verdict | Tried on |
|---|---|---|---|
| L1 | operating: The dashboard | Held | The last build |
| L2 | operating: The dashboard | Held | The last build |
| L3 | operating: The dashboard | **Broken** | The last build |
| L4 | operating: The dashboard | Held | The last build |
| L5 | operating: The dashboard | Held | The last build |
| L6 | operating: Evidence for a carrier | Held | The last build |
| L7 | operating: Alerts | Held | The last build |
| L8 | operating: A hub's metrics | Held | The last build |
| L9 | settings: Settings | Held | The last build |
| L10 | deploying: Deploying, and the top of each page | Not judged | |
| L11 | deploying: 1. Install | Not judged | |
| L12 | image: The image and the list of parts | Not judged | |
| L13 | lab: The lab | Held | The last build |
| L14 | lab: What a run checks | Held | The last build |
| L15 | lab: The lab | Held | The last build |
| L16 | lab: Soaks | Not judged | |

## A later check, of 87fe5691

A model that wrote none of the product checked [the promises](../docs/promises.md) on real processes of 87fe5691. Stores were in memory, and the machine was running a full CI, with a load of 40 to 280 on 32 cores.
Here **held** means only that it held in these runs. No gateway lost, changed, doubled or misordered a batch, but `receive` handed files over twice after some restores.

| Method | Runs | Failed | Covered |
|---|---|---|---|
| The history checker, seeds 9101 to 9112 | 12 | 1 | 430,655 requests, 59,449 batches and 413 faults on gateways. Lone gateways, workers, groups, founding, sites, takeovers, instant channels and power cuts. Upgrades of a lone gateway and a group, from both 0.4.1 and 0.6.0 |
| A separate client and judge | 9 | 0, and one [wrongly](#the-runs-that-failed) | 165,056 requests and 48,929 batches. Kills, pauses, cuts, wipes, restores, bad relays, flapping links and members with different relays. In each record the judge caught five planted faults. It checks no signature |
| `lab run`, with 0.1% loss | 12 | 1 | 12,256 batches. Twice all 16 attacks on the thinnest cut, twice a lasting attack, six times a broken cut, once a flapping link, and `small-hostile` |
| `receive` after restores and moves | 3 | 2 | 532 files through 12 restores or moves, in seven channels with collectors picked at random. Then one short case that repeats the failure |
| `leftovers send` after a takeover | 3 | 0, and one wrongly | Two members ran it at once, with early kills and repeats. All 265 batches that should arrive did so once and in order, with their properties. None of the 47 that had to be stopped was stored |

### Verdicts

| Promise | Verdict | Evidence |
|---|---|---|
| Exact bytes. Order. `After`. No gaps or duplicates. An id names one batch. A refused request changes nothing | Held | Both judges |
| A receipt stands. Saved is never lost. An old or empty disk catches up first. No error without a cause | Held | Both judges |
| A receipt dates its batch. Properties are signed. Pending is not forgotten. A collection stands. A clone is fenced. An ended session repeats nothing. An accepted batch stays in sight | Held | The history checker |
| A batch has one outcome | Held | The history checker, with 708 void batches and 74 in doubt |
| Only a cause stops a batch | Held, but **unsettled** in one run | Seed 9110, below |
| One collector at a time | Held in the history checker. **Broken** after a restore, in a case that it excludes | 7 files came twice, below |
| A file in doubt waits | Held after restores and moves, but for those 7 | 62 files were in doubt and were settled. No collector was killed, and no hot folder ran |
| In a group: `202` is safe too. Any member answers as the bank. A site can be lost. It mends itself | Held | The history checker. The separate judge also checked receipts and reads in groups of three |
| A takeover loses nothing that a survivor or a peer holds | Held | Two histories, and the runs of `leftovers send` |
| Receipts resume within 2 s | Held | 58 timings, of at most 1.16 s. The separate client saw one gap of 2.5 s, but it waits on paused members, which is excluded |
| A planned change is no stop | Held | 51 changes, with pauses of at most 1.23 s |
| Every accepted batch is delivered in the end | Held, though one run **failed** on it | Seed 9110, below |
| If the cut condition fails, the sender is told, and nothing is sent | Held | Six runs with two of a bank's three uplinks dead for 18 s. The lab could not judge 11 refusals |
| No such refusal while the condition holds | Held, but for a group's search for a member | See the members with different relays, below |
| Every cut keeps its surplus | Held | 5,317 sampled generations. Those that met more than z faults were not judged |
| No honest relay is named | **Broken** in one run of 12 | Below |
| The bill stays within 15% of the optimum | Held | 1.02 to 1.04 in bytes and dollars, in 11 runs between faults and two under a lasting attack. `small-hostile` had no steady state to judge |
| Other members' sessions go on. A refill is free. `trace` hides nothing. A bank is trusted only for its own sessions. Compressed sizes. Relays cannot read batches. The ledger and invoices. Maps and plans. The brief's 600 relays and 6 Gbit/s | Not judged | |

### What had changed last

| Case | Result |
|---|---|
| One relay's links are each cut and healed about four times a second | No refusal, and no gap of 1 s between receipts. The same with all three relays flapping, at half the rate of receipts |
| Two members reach three relays of one carrier, and the third reaches two of different carriers | In all six layouts the third took the shard, and receipts resumed within 4.7 s. There was no `422`. In one, batches got `503 checking_routes` for about 4 s |
| `send --after` and `send --all` beside a void batch, and a group's `GET /v1/inbox` with void batches and properties | Not judged. This build was known to be wrong there, and the fixes came later, in c441a704 and daa7083b |
| 7297e5c2, on collectors after a move or a restore | Not judged, since it also came later |

### The runs that failed

| Run | What happened | Our reading |
|---|---|---|
| Collectors after restores: one of two random runs, and the short case | Collector A runs, and then B. The receiver is backed up, and another batch arrives. B hands it over while the sender is down. The receiver is restored into a new folder, and the sender returns. A then hands that batch over again, and exits with 0. A new collector has it in doubt | This is the second case of the [known issue](start-catches-up.md). It needs no `take-over`, and happens though the backup names B as the last collector. A's doubt covers only the batches in the backup |
| `lab run` on `examples/ocean`, with `alder-london` and `birch-london` dead from 4 s to 22 s | `oak-bude` had no fault, and was named 146 ms after they restarted. Five more seeds passed, at half the load or less | The cause is not known. More than z relays were down, and they are two of its four neighbours |
| `check.py lab --seed 9110 --members 4 --sites 2 --witness --takeovers --mixed --channels pay --instant pay` | `delivered_in_the_end` named 331 batches that were not collected within 120 s | All 3,800 of that channel had been read. The checker's collector reads them again one by one, at about 20 a second under this load, and had reached 3,469 |
| The same run | `true_expiry` named one batch, whose `stored_at` is 5.5 s after its expiry | It was accepted 3 s before its expiry, while one receiving member had a slow disk and another was cut off. The promise excludes the sync that follows the receiver's decision. That fits, but nothing shows when the receiver decided |
| Two runs, through faults in the tester's scripts | One of `leftovers send` stopped at a list request with a parameter that does not exist. One with different relays looked for a line that its log lacked, though its judge found nothing | Both scripts were corrected. An earlier run with different relays had passed with rules that cut no link, so it is not among the six layouts |
