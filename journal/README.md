# Journal

One file for each key decision, with the options that were tried, their numbers and the wrong guesses. Then one for each bug, with its cause and its test.
Each tells of its own time, and a later one may overturn it. The manual describes today's product, and its [known issues](../docs/known-issues.md) rank the open bugs.

## Decisions and measurements

### Goals and checks

- [Goals against results](targets.md)
- [The baseline](baseline.md)
- [How much the source grew after 0.4.1](size.md)
- [Fitting every check into 90 minutes on two cores](checks.md)
- [Checking the tests that were replaced](changed-tests.md)
- [What became of the loosened tests](loosened-tests.md)
- [The load under which tests run](ci-load.md)
- [Running the threads under ThreadSanitizer](thread-sanitizer.md)
- [What the fixes of 0.3.0 cost](cost-of-the-fixes.md)
- [The history checker](history-checker.md)
- [The simulator, and what it found](simulator.md)
- [Tight disks, careless banks, and a cut](tight-seeds.md)
- [The soak](soak.md)
- [The lab](lab.md)
- [A regression that was the machine's memory](fresh-memory.md)
- [A lab whose verdict can be trusted](lab-verdict.md)
- [A lab that explains itself](lab-explains.md)
- [On many machines](many-machines.md)
- [Where the main job's time goes](where-the-time-goes.md)
- [Judging the bill under faults](bill-under-faults.md)
- [What the fixes of 0.4.1 cost](cost-of-0.4.1.md)
- [Every promise of 0.4.1, checked](promises-checked.md)
- [Testing upgrades from the real release](upgrade-tests.md)
- [Running every check quickly](ci-in-15-minutes.md)
- [Running the checks on eight cores](ci-on-eight-cores.md)
- [What removing the wrong answers cost](cost-of-0.5.0.md)
- [What 0.6.0 gained and cost](cost-of-0.6.0.md)

### The code

- [Why the surplus is z and not 2z](z-against-2z.md)
- [Tags: the hash, and four bytes in place of eight](tags.md)
- [Field kernels](field-kernels.md)
- [A larger field, and no spare symbol](spare-symbol.md)
- [Compression](compression.md)

### Plans and the bill

- [Stripes fast enough for failover](stripes.md)
- [Sharing capacity](sharing.md)
- [Paths that share a sync](shared-syncs.md)
- [A large file is hashed while it is uploaded](hashing-on-the-way.md)
- [Refusing a session only on proof](refusals.md)
- [The recoding LP: cuts, not flows, on a subgraph that the duals grow](recoding-lp.md)
- [Whole symbols, and when recoding pays](recoding-rounding.md)
- [A true lower bound](lower-bound.md)
- [Where the recoding LP runs](where-to-refine.md)
- [Planning in a quarter of the time](planning-speed.md)
- [A gateway's planning, in turns](planning-in-turns.md)
- [Repairs, off the gateway's loop](repairs-apart.md)
- [A price for each frame](frames-in-plans.md)
- [Fewer frames](fewer-frames.md)
- [Company for small batches](company.md)
- [Dividing spare capacity](dividing-the-spare.md)
- [The bill under attack](bill-under-attack.md)
- [The bill, by cause](bill-by-cause.md)
- [The bill, by whether a fault explains it](bill-by-fault.md)
- [Mending again](mending-again.md)
- [Mending by stake](mending-by-stake.md)
- [What to rent, and commits](suggestions-and-commits.md)
- [`bill` proves that time is covered](bill-covers-time.md)
- [Money follows volume](volumes.md)

### Flow and overload

- [One controller, and one record for each link](controller.md)
- [When a mixer stops waiting](deadlines.md)
- [Topping up a late mix](top-ups.md)
- [The wait under attack](waits-under-attack.md)
- [Keeping overload out of the mesh](admission.md)
- [Diagnosis that fed on overload](overload.md)
- [Overload costs time, and not surplus](slowest-route.md)
- [Three causes of a thin generation](thin-generations.md)
- [Landing windows on full links](landing-windows.md)
- [Stalls when processors are short: hedges, a throttle and a measured lag](hedges-and-lag.md)
- [One rule for losses, and a lag that ends](one-rule-for-losses.md)
- [Stalls that outlasted their cause](stragglers-on-credit.md)
- [What stalls an overloaded mesh](overload-stalls.md)
- [Nodes that limp](limping-nodes.md)
- [Spilling a burst onto dearer links](spilling.md)
- [What a backlog waits for](backlogs.md)

### Failures and blame

- [Finding the bad link](blame.md)
- [Signed link state](link-state.md)
- [Proving that a cut is broken](proving-a-cut.md)
- [A third answer for a broken cut: not known yet](not-known-yet.md)
- [Reading the protocol as an attacker would](protocol-review.md)
- [Replay memory that cannot be flushed, and a share of each node for each bank](replay-and-budgets.md)
- [A lease on the routes decides whether a batch is accepted](route-lease.md)
- [Rounds of probes](rounds-of-probes.md)
- [Resending on evidence, and not on a timer](resends-on-evidence.md)
- [What a session with no lease answers](verdict.md)
- [When a whole carrier fails](whole-carriers.md)
- [A round finds out for itself where its routes stop](rounds-find-their-own-stops.md)

### Links and processor time

- [Links: paced datagrams in place of TCP](datagram-links.md)
- [Links: the map's rate first, then CUBIC](link-congestion.md)
- [A link that stalled for seconds after an outage](link-outages.md)
- [Links on paths that freeze](freezing-paths.md)
- [Less work under attack](less-work-under-attack.md)
- [A full machine: where the close's processor time goes](full-machine.md)
- [Terse links](terse-links.md)
- [Pacing between busy processors](pacing.md)
- [Link security: a TLS handshake, then only heads are sealed](link-security.md)
- [The links' cipher](link-cipher.md)
- [What each byte costs without AVX-512](bytes-without-avx512.md)
- [Links on threads](links-on-threads.md)
- [The packet path: what a cold relay still had to give](packet-path.md)
- [A relay's CPU and memory](relay-cpu.md)
- [Cold relays: where a hop's time goes](cold-relays.md)
- [One pair of banks at 10 Gbit/s, within 500 MB](gateway-throughput.md)
- [What grew with a hub's peers](hubs.md)

### The store

- [The store: its layout, and how it writes and syncs](store-layout.md)
- [One sync for each commit, and no wait for a lone client](one-sync.md)
- [Both banks sign the chain](signed-chain.md)
- [Receipts and recovery](receipts-and-recovery.md)
- [A displaced gateway stays up](displaced-gateway.md)
- [Names on disk](names-on-disk.md)
- [Where old receipts are kept](receipt-vault.md)
- [Room on a small disk](room.md)
- [Why `batches.settled_peers` exists](settled-peers.md)
- [A session ends with a tombstone](tombstones.md)
- [The time of acceptance in a receipt](time-of-acceptance.md)
- [Properties, expiry and withdrawal](outcomes.md)
- [Workers and the log](workers-and-the-log.md)
- [The switch](switch.md)
- [A store for each worker](a-store-for-each-worker.md)
- [Room across loops](room-across-loops.md)
- [A shard opens off the loop](opening-off-the-loop.md)
- [A commit in one sync, and a receipt in three](redo-log.md)
- [No fixed waits for an awaited batch](awaited-batches.md)
- [Instant channels](instant-channels.md)
- [Requests that pass the control loop](past-the-control-loop.md)
- [A request's batches as one run](request-as-a-run.md)
- [The formats for compression, properties, expiry, runs and early forwarding](next-formats.md)

### A bank's tools

- [Slow uploads, the HTTP client, and requests between members](uploads-and-clients.md)
- [Many batches in one request](many-batches.md)
- [Channels](channels.md)
- [One file to many banks](one-file-to-many.md)
- [Hot folders: where they run, and when a file is complete](hot-folders.md)
- [Hot folders that are told, and do not guess](explicit-hot-folders.md)
- [Many files in a request](many-files-in-a-request.md)
- [Who vouches for a file that the gateway has lost](who-vouches-for-a-lost-file.md)
- [Two faults of the commands that no design removes](what-a-command-cannot-know.md)
- [One collector at a time](collector-lease.md)
- [A receiver that starts catches up first](start-catches-up.md)
- [A file in doubt waits for a person](files-in-doubt.md)
- [A record of each hand-over](record-of-hand-overs.md)
- [Tracing a name](tracing-a-name.md)
- [Proxies and stock clients](proxies-and-clients.md)
- [A Java client and a JMS bridge](java-bridge.md)
- [What the JMS bridge may assume of its broker](bridge-and-broker.md)

### Groups

- [A bank of several machines](groups.md)
- [A new owner goes on for a peer that is down](briefings.md)
- [Which member serves a peer](choosing-the-member.md)
- [A slow member](slow-members.md)
- [Starved groups pass their busiest shards round](starved-groups.md)
- [Mending an old copy](mending-copies.md)
- [Each disk's room has one owner](room-grants.md)
- [A group's processor time](group-cpu.md)
- [Workers in a member](workers-in-a-member.md)
- [A restart while a site is lost](restart-beside-a-lost-site.md)
- [Sites and a witness](sites.md)
- [Where the time goes when a busy site is cut off](failover-time.md)
- [Sites under real power cuts](sites-and-power-cuts.md)
- [Taking over with no majority](takeovers.md)

### Operating

- [Who gets which part of the map](map-views.md)
- [A quorum of operator keys](quorum.md)
- [Keys on a token, and clients' certificates](keys-and-certificates.md)
- [An audit log that follows the store](audit-log.md)
- [A ledger that needs no relay's word](ledger.md)
- [When a map ends, for the bill](when-a-map-ends.md)
- [What the dashboard says](dashboard.md)
- [Whether a relay may stop](may-stop.md)
- [The operator's history](history.md)
- [The package, and testing the deployment page](packaging.md)
- [Refusing releases before 0.4.1](old-releases.md)
- [Refusing releases before 0.6.0](releases-before-060.md)
- [What a signer must see](weaker-maps.md)

## Bugs that are open, in whole or in part

- [A bank is shown as down when only one member has lost its relays](bugs/cut-off-owner-shows-its-bank-as-down.md)
- [A batch that is pending before one with `Batch-Sent-Before` can end void](bugs/sent-before-spares-a-signed-batch.md)
- [A clock that has stepped often silenced its gateway](bugs/often-stepped-clock-silences-its-gateway.md)
- [A coordinator that was down while a thief's maps were undone keeps them as those versions (open)](bugs/absent-coordinator-keeps-a-thiefs-maps.md)
- [A fault that could not be avoided held a session on stripes, whatever they cost](bugs/stripes-whatever-they-cost.md)
- [A follower that stays too slow leaves its shard with two copies (open)](bugs/slow-follower-leaves-two-copies.md)
- [A forgotten void batch stops a restored sender for good](bugs/forgotten-void-stops-a-restored-sender.md)
- [A full btrfs kept only the first new map (partly open)](bugs/spare-files-run-out-on-btrfs.md)
- [A gateway aborts under a data limit of six times its memory](bugs/data-limit-counts-unused-heaps.md)
- [A gateway that kept being paused never refused a broken cut (partly open)](bugs/paused-gateway-never-refuses.md)
- [A gateway that stands still for 30 s loses the surplus that its links held (open)](bugs/closed-links-lose-a-gateways-surplus.md)
- [A group whose disks all have 0 bytes left cannot collect to make room (partly open)](bugs/full-group-cannot-collect.md)
- [A holder with a damaged copy waits for the other holder (partly open)](bugs/damaged-holder-waits-for-the-other.md)
- [A hub that is short of a processor is slow to return](bugs/peers-traces-swamp-a-returning-hub.md)
- [A kill of `receive` of 0.7.0 leaves up to 64 files in doubt after the upgrade](bugs/killed-old-receive-leaves-many-doubts.md)
- [A large file never passed the members' buffering proxies](bugs/large-file-never-passes-a-buffering-proxy.md)
- [A link that was far narrower than rented lost its connection (partly open)](bugs/narrow-path-loses-its-connection.md)
- [A machine that came back stopped its replacement](bugs/old-gateway-ousts-replacement.md)
- [A member that has lost all its relays can be shown as up](bugs/member-without-relays-is-shown-as-up.md)
- [A member that restarts while a site is lost waits for it (open)](bugs/restart-while-a-site-is-lost.md)
- [A message that cannot cross stops an `out` bridge if the broker's store is full](bugs/full-store-stops-an-out-bridge.md)
- [A relay can use up the surplus unseen, with valid combinations (open)](bugs/repeated-combinations-go-unseen.md)
- [A repeat that added an expiry was taken, and the expiry ignored](bugs/repeat-that-adds-an-expiry-is-ignored.md)
- [A sender never learnt that its peer's group was upgraded](bugs/repeated-question-hides-an-upgrade.md)
- [A session paid for a fault long after it had ended (partly open)](bugs/stripes-outlast-their-fault.md)
- [A session that cannot avoid all its bad relays pays to avoid some (open)](bugs/lab-counts-on-an-avoidable-relay.md)
- [A shard on half full disks never returned after a power cut (partly open)](bugs/half-full-disks-never-return.md)
- [A slow route that a session cannot avoid sheds its surplus, or slows it (open)](bugs/unavoidable-slow-route.md)
- [A starved mesh that lost nothing resent whole windows](bugs/starved-mesh-passes-the-bill.md)
- [A void batch slows a sender's refill](bugs/void-batch-slows-a-refill.md)
- [A wiped sender says that nothing was sent of a delivered batch](bugs/wiped-sender-says-nothing-was-sent.md)
- [An importer's leftover in the inbox stopped collection](bugs/leftover-stops-collection.md)
- [An overloaded channel of expiring payments stores nothing (open)](bugs/burst-with-expiries-stores-nothing.md)
- [An overloaded mesh stalls sessions, slows them and doubts sound routes (open)](bugs/overload-stalls-sessions.md)
- [The backlog of a stoppable channel stays in memory with its properties (open)](bugs/stoppable-backlog-stays-in-memory.md)
- [`clearing` thins a surplus on a full machine (partly open)](bugs/clearing-thins-a-surplus-on-a-full-machine.md)
- [`mesh_overload` failed on a `503` that no gateway could avoid](bugs/overload-test-forbids-a-503.md)
- [A test asked for a group's status as its shards moved back](bugs/status-asked-as-shards-move-back.md)
- [An owner kept a session that only another member could carry](bugs/owner-lacks-the-right-relays.md)
- [Answers come late after a lag, or from a gateway that seldom runs (open)](bugs/answers-come-late-after-a-lag.md)
- [Busy members took each other for dead](bugs/starved-members-are-taken-for-dead.md)
- [Five small faults of the API and `receive`](bugs/more-api-leads.md)
- [ISO 20022 with an unlisted prefix shrinks far less](bugs/unlisted-prefix-shrinks-less.md)
- [Names pile up in memory behind slow syncs](bugs/names-pile-up-in-memory.md)
- [One bad bit loads a whole backlog into memory (open)](bugs/one-bad-bit-loads-a-backlog-into-memory.md)
- [One relay's false word of a backlog kept a dead neighbour from being named](bugs/false-backlog-hides-a-dead-relay.md)
- [Open: a sender's old backup forks if its peer keeps no receipts](bugs/old-backup-forks-without-vault.md)
- [Plans far above the optimum on tight maps](bugs/plan-far-above-optimum.md)
- [Properties count against neither the spool nor the inbox](bugs/properties-escape-the-quotas.md)
- [Properties stall the recovery of a sender's names](bugs/properties-stall-a-recovery.md)
- [Random loss together with jitter slows a link of 200 Mbit/s to 0.2 (partly open)](bugs/loss-with-jitter-collapses-a-link.md)
- [Receipts took over the promised 2 s to resume (partly open)](bugs/receipts-resume-late.md)
- [Sessions on standby are slowed, and unequally, where all would fit](bugs/standby-sessions-slowed-where-both-fit.md)
- [Small batches filled every disk of a group (partly open)](bugs/small-batches-overfill-the-disks.md)
- [Sparse small batches billed 1.18 of the optimum with no fault (partly open)](bugs/sparse-batches-pass-the-bill.md)
- [Status says for up to 7 s after a hang that the group can lose a site (open)](bugs/site-status-lags-a-hang.md)
- [Steady traffic took 1.2 of the optimum's bytes, though its dollars held (partly open)](bugs/bytes-pass-the-bill.md)
- [The channels to a peer that was down left the other peers almost no room](bugs/channels-starve-other-peers.md)
- [The first start on a store of 0.2.0 failed on a full disk](bugs/upgrade-needs-free-disk.md)
- [The ledger is too high while an attacker moves (open)](bugs/ledger-counts-dropped-frames.md)
- [A standby session's lease is too short on long routes, and too long with sparse batches (open)](bugs/standby-lease-is-wrong-at-the-edges.md)
- [The upgrade makes hot folders hold every file after an earlier fork and a lost disk (open)](bugs/upgrade-holds-every-file.md)
- [Three forks come though the receiver's disk is sound (open)](bugs/forks-with-one-sound-disk.md)
- [Two half-received batches keep each other out](bugs/two-saved-parts-block-each-other.md)
- [Two mixers can draw dependent weights (open)](bugs/mixers-draw-dependent-weights.md)
- [`group create` pauses a gateway that has a stoppable backlog (open)](bugs/group-create-pauses-with-a-stoppable-backlog.md)
- [`history` calls a bank down that runs and reports (open)](bugs/history-calls-a-sound-bank-down.md)
- [`history` misses or shortens a brief outage of a group](bugs/history-shortens-a-groups-outage.md)
- [`infeasible` came late, and batches crossed the broken cut](bugs/late-refusals.md)
- [`may-stop` allowed a relay that led to a dead one](bugs/may-stop-allows-an-uplink-to-a-dead-relay.md)
- [`may-stop` still said yes beside a dead relay, on some maps](bugs/may-stop-still-says-yes-beside-a-dead-relay.md)
- [`may-stop` counted on a relay that dropped everything](bugs/may-stop-counts-on-an-unreported-dropper.md)
- [`max_ms` took an instant channel's extra protection](bugs/max-ms-thins-an-instant-channel.md)
- [A link of over 1 s each way never connected](bugs/slow-link-never-connects.md)
- [A standby session missed forgers on its spare routes](bugs/standby-misses-forgers-on-its-spare-routes.md)
- [A standby session paid for its full plan long after a restart](bugs/standby-bill-stays-high.md)
- [The coordinator of a big map went on computing after SIGTERM](bugs/coordinator-outlasts-sigterm.md)
- [`send --all` of a large file never ended when it was run again](bugs/send-all-of-a-large-file-never-ends.md)
- [`trace` said that a refused upload ended early](bugs/trace-says-a-refused-upload-ended-early.md)

## Fixed bugs

- ["The group can lose any one site" was false](bugs/can-lose-a-site-is-false.md)
- [A `422` came before a silence had lasted 10 s](bugs/forgery-counts-as-silence.md)
- [A bundle hid a lost disk's receipts, and sealed a misspelt channel as empty](bugs/bundle-hides-what-it-lacks.md)
- [A leftover overtook an earlier one in a stoppable channel](bugs/leftover-overtakes-in-a-stoppable-channel.md)
- [A mesh that a quorum founded started over with one key, unremarked](bugs/founded-quorum-starts-over-unremarked.md)
- [A `PUT` with no length was an empty batch](bugs/put-with-no-length.md)
- [A `chmod -R` after a `cp -a` reordered marked files](bugs/chmod-after-cp-a-reorders.md)
- [A `chmod -R` beside a busy writer reordered marked files](bugs/chmod-job-reorders-marked-files.md)
- [A `chmod` made a done file vanish, and it or a long name stopped an outbox](bugs/unchecked-file-taken-for-another.md)
- [A `chmod` made an early marker count](bugs/chmod-revives-a-marker.md)
- [A `failover:` URL reordered a backlog, and kept a spare from taking over](bugs/bridge-fails-over-unseen.md)
- [A backlog larger than the free disk delivered nothing](bugs/backlog-wedges-collector.md)
- [A backlog was sent while new batches got `503 checking_routes`](bugs/backlog-goes-to-an-unheard-peer.md)
- [A backup of an earlier chain erased unread batches](bugs/old-backup-erases-batches.md)
- [A backup older than the sender's names stalled a stoppable channel](bugs/old-backup-stalls-a-stoppable-channel.md)
- [A bad bank's small frames took most of each turn of the loop](bugs/a-flood-took-most-of-each-turn.md)
- [A bad relay and late honest ones cost a resend within z](bugs/resend-within-z.md)
- [A bad sector with no batch in it stopped a start and `store salvage`](bugs/bad-sector-stops-a-start.md)
- [A bank could forge its peer's side of the chain](bugs/bank-forges-chain.md)
- [A batch conflicted with itself while its group was upgraded](bugs/batch-conflicts-with-itself-in-an-upgrade.md)
- [A batch in doubt was called stored](bugs/doubted-file-filed-as-sent.md)
- [A batch larger than one member's whole disk got `429` for ever](bugs/small-member-gives-429.md)
- [A batch of the size that `413` named got `429` for ever](bugs/429-for-ever-under-413-limit.md)
- [A batch that did not fit filled the disk every second](bugs/unfitting-batch-fills-disk.md)
- [A batch that had been let in waited for ever for a small newcomer](bugs/admitted-batch-waited-for-a-small-newcomer.md)
- [A batch that was accepted while the smallest member was away stopped the session](bugs/small-member-returns.md)
- [A batch was accepted for a broken cut, with no check of its routes](bugs/accepted-without-a-check.md)
- [A batch was judged when it was buffered, and not when it was signed](bugs/verdict-fixed-when-buffered.md)
- [A batch was pending after its receipt](bugs/pending-after-receipt.md)
- [A bridge sent a backlog with expiries singly](bugs/bridge-sends-a-backlog-singly.md)
- [A bridge that waited for room filled its broker's heap](bugs/bridge-fills-its-brokers-heap.md)
- [A busy link closed with no fault present](bugs/link-replaced-under-load.md)
- [A carrier that took over a dead relay's id was still blamed for it](bugs/new-carrier-inherits-blame.md)
- [A certificate with an RSA key of 2,047 bits got in](bugs/short-rsa-key-gets-in.md)
- [A change of owner hid the batches of a removed session](bugs/failover-hides-removed-session.md)
- [A changing group dropped or refused expiry and properties](bugs/unheard-format-taken-for-old.md)
- [A channel that a member on 0.3.3 held back stopped every empty poll of all channels](bugs/held-back-channel-stops-polls.md)
- [A check that runs out of time after a lag lets a batch across a broken cut](bugs/check-runs-out-of-time-after-a-lag.md)
- [A checkpoint cut a restored receiver's own retention](bugs/checkpoint-cuts-own-retention.md)
- [A clean-up of old files let a second collector start](bugs/cleanup-unlocks-collector.md)
- [A closed last page hid a later run from `bill`](bugs/closed-last-page-hides-a-later-run.md)
- [A collection ahead of a refill counted for other batches](bugs/collection-ahead-of-another-chain.md)
- [A coordinator that first started on a full disk never stored its audit key](bugs/audit-key-lost-on-a-full-disk.md)
- [A coordinator's start took a map that some nodes were too old for](bugs/coordinator-start-skips-wire-guard.md)
- [A copy of the outbox made a stale marker look fresh](bugs/copy-freshens-a-marker.md)
- [A copy of the outbox renewed a stale marker](bugs/copy-renews-marker.md)
- [A copy that brought the marker first, and was cut short, had half its file delivered](bugs/cut-copy-passes-for-whole.md)
- [A crash lost the payload of batches that had had their receipts for seconds](bugs/crash-loses-receipted-payload.md)
- [A credit with a quantity of zero hid an overcharge](bugs/credit-with-zero-quantity.md)
- [A cut download was saved and collected](bugs/receive-keeps-cut-download.md)
- [A damaged copy replaced both sound ones](bugs/damaged-copy-replaces-sound-ones.md)
- [A damaged ledger page brought false gaps at every later stop](bugs/damaged-page-breaks-the-series.md)
- [A damaged page of names that the start met left a gateway dead, and ready](bugs/damaged-page-at-start-looks-ready.md)
- [A damaged volume of the vault let a wiped sender deliver repeats twice](bugs/damaged-vault-doubles-repeats.md)
- [A dark carrier made a suspect of its sound neighbour](bugs/dark-carrier-makes-a-suspect-of-its-neighbour.md)
- [A dead last member made `send` give up at once](bugs/dead-last-member-ends-send.md)
- [A dead neighbour that a session cannot use stopped it for good](bugs/unrelated-uplink-stalls-session.md)
- [A dead or remote writer's half file was sent](bugs/shared-folder-sends-half-file.md)
- [A dead spare relay hid a broken cut](bugs/dead-spare-hides-the-cut.md)
- [A dead writer's half file was sent, if it wrote by `io_submit`](bugs/dead-aio-writer-half-sent.md)
- [A delivered file was refused after a limit was lowered](bugs/accepted-file-filed-as-failed.md)
- [A departed or revoked bank's ledger was lost with the coordinator's disk](bugs/departed-bank-ledger.md)
- [A departed sender's traffic left the bill without a word](bugs/departed-sender-vanishes-from-bill.md)
- [A deposed owner ended a long poll with "nothing newer"](bugs/deposed-owner-ends-a-poll.md)
- [A deposed owner listed batches that had been collected since](bugs/deposed-owner-lists-collected-batches.md)
- [A disk that turned read-only served none of its sound batches](bugs/read-only-disk-hides-batches.md)
- [A displaced gateway confirmed a collection](bugs/displaced-confirms-collection.md)
- [A drained relay that had stopped used up z](bugs/retired-relay-uses-up-z.md)
- [A dropped file that the bank submitted again was held again after a restart](bugs/folders-hold-resubmitted.md)
- [A fast clock at one takeover blocked the next](bugs/fast-clock-at-a-takeover-blocks-the-next.md)
- [A feasible session got `422` as its peer came back](bugs/peer-return-gives-wrong-422.md)
- [A file in doubt that was put back went to `failed` again](bugs/file-put-back-fails-again.md)
- [A file in doubt was collected once a clean-up had removed it](bugs/missing-file-ends-a-doubt.md)
- [A file that a backup put back in `sending` was delivered twice](bugs/restored-sending-folder-sends-twice.md)
- [A file that came unseen with an old marker overtook earlier files](bugs/old-marker-overtakes.md)
- [A file that waited for an id's second firm went to the first, if the id returned to it](bugs/second-firms-file-goes-to-the-first.md)
- [A file that was renamed over SFTP was never sent](bugs/sftp-rename-never-taken.md)
- [A file that was replaced while it was taken was sent in part](bugs/replaced-file-sent-half-written.md)
- [A file that was rewritten in `sending/` was sent with no word from its writer](bugs/file-written-after-it-was-taken.md)
- [A file was put in doubt though its peer had run throughout](bugs/folders-forget-the-peers-epoch.md)
- [A file was sent twice after a stop longer than ids are kept](bugs/folders-double-after-long-stop.md)
- [A firewall on one member stopped every shard of which it was second holder](bugs/deaf-second-holder-stops-shard.md)
- [A flag lost to its variable](bugs/flag-loses-to-variable.md)
- [A fork that said `ends_if_sent_again` did not](bugs/repeat-refused-while-a-fork-awaits-bytes.md)
- [A forward step of a node's clock slowed its links to a crawl](bugs/clock-step-collapses-links.md)
- [A founder that went back to before its group served alone, and ousted the group](bugs/founder-restored-serves-alone.md)
- [A full inbox deadlocked with its collector after a kill](bugs/collector-never-reports-after-kill.md)
- [A full inbox took a collection of another chain](bugs/full-inbox-takes-any-chain.md)
- [A full spool refused the batch that would mend it](bugs/full-spool-refuses-repair.md)
- [A gateway dials from a dead source address for 18 s](bugs/dials-keep-a-dead-source.md)
- [A gateway that may have been replaced gave `id_conflict` unasked](bugs/conflict-without-asking.md)
- [A gateway that may have been replaced gave `session_closing` unasked](bugs/closing-refusal-unconfirmed.md)
- [A gateway that stalled for over 10 s lost what its links held](bugs/stalled-gateway-loses-symbols.md)
- [A gateway that was paused twice accepted batches for a broken cut](bugs/second-pause-accepts-for-a-broken-cut.md)
- [A gateway that was restored from a backup made `bill` fail for that period for ever](bugs/restore-fails-bill-for-good.md)
- [A gateway whose plans every relay refused said `protected`, and accepted batches](bugs/lapsed-terms-say-protected.md)
- [A gateway with two lines took 18 s to dial over the second, and answered `422`](bugs/two-lines-bring-a-refusal.md)
- [A generation was thin when a starved bank's shard changed its owner](bugs/thin-when-a-starved-owner-changes.md)
- [A group aborted once a name from a thief's map was enrolled in another place](bugs/thiefs-name-aborts-a-group.md)
- [A group answered `429` for a minute after a member's disk had room again](bugs/group-stale-free-space.md)
- [A group filled room that had yet to come back](bugs/large-batch-outruns-returning-room.md)
- [A group let go of collected batches though no batch needed the room](bugs/group-retention-ends-early.md)
- [A group whose disks were over half full never came back from a restart](bugs/half-full-group-never-returns.md)
- [A group's long poll missed a peer that moved during it](bugs/group-poll-misses-batches.md)
- [A group's owners each promised the same free space](bugs/owners-overfill-the-disks.md)
- [A group's poll was empty, though a batch came during its wait](bugs/short-group-poll-misses-a-batch.md)
- [A held certificate, and one under a revoked authority, got in](bugs/certificate-lists-of-renewed-and-middle-authorities.md)
- [A held file that was moved in before a failed `rm -r` deleted, or before a restart, had the deleted files collected](bugs/held-file-moved-in-before-the-deleting.md)
- [A held file was lost if an `rm -r` met it just after it was moved into the inbox](bugs/held-file-moved-in-and-deleted.md)
- [A held file was lost if another machine moved it into the inbox just before an `rm -r`](bugs/held-file-moved-in-unseen.md)
- [A journal could take frames from the blocks of an earlier one](bugs/journal-stale-blocks.md)
- [A journal that a full disk left in one file stayed so](bugs/second-journal-never-returns.md)
- [A kill in a sandbox left 64 files in doubt](bugs/kill-in-a-sandbox-doubts-a-run.md)
- [A kill left a marker that sent a later, unmarked file](bugs/kill-leaves-a-marker.md)
- [A kill on a full disk went back to a map in which a revoked key was valid](bugs/kill-on-a-full-disk-forgets-revocation.md)
- [A kill or a full disk ate a file's marker](bugs/ready-marker-eaten.md)
- [A kill stranded a file behind the folders' own empty checksum](bugs/kill-leaves-empty-checksum.md)
- [A large backlog that was moved away came again when the empty inbox was tidied](bugs/backlog-tidy-doubles.md)
- [A large batch started again at each restart](bugs/big-batch-starts-again.md)
- [A large fork could be neither listed nor resolved](bugs/big-fork-cannot-be-resolved.md)
- [A large upload chased its shard round a sound group](bugs/large-upload-chases-its-shard.md)
- [A leading line break, or a whole URL, got `400`](bugs/leading-crlf-or-whole-url.md)
- [A limit on threads aborted a gateway](bugs/thread-limit-aborts-gateway.md)
- [A limited token saw other peers' files, and all metrics](bugs/limited-token-sees-too-much.md)
- [A link crawled once its repairs were spent](bugs/link-crawls-without-repairs.md)
- [A link stayed closed on the word of a process that was gone](bugs/report-outlives-its-process.md)
- [A link that was cut one way counted as starved](bugs/one-way-cut-counts-as-starved.md)
- [A link that was cut one way during a pause counted as starved](bugs/one-way-cut-during-a-pause.md)
- [A link's own subtotal was billed again](bugs/links-own-subtotal-disputed.md)
- [A log's reader that stalled froze a node, and one that ended killed it](bugs/log-reader-stops-node.md)
- [A long list of a fork, asked for at another member, aborted the owner](bugs/long-fork-list-aborts-owner.md)
- [A long name in another script lost its extension](bugs/long-name-loses-extension.md)
- [A long poll held up `group create`](bugs/long-poll-blocks-group-create.md)
- [A long refill dropped a restored receiver's own batches and names](bugs/long-refill-drops-old-batches.md)
- [A long refill onto a full disk stopped every session's collections](bugs/long-refill-stops-full-store.md)
- [A lookup by `?id=` denied a batch whose id has a space](bugs/lookup-misses-spaces.md)
- [A lost batch was called stored, once its forked session had left the map](bugs/removal-hides-a-fork.md)
- [A lost cursor doubled files that the importer was removing](bugs/new-cursor-doubles-removed-files.md)
- [A lost file of names hid every sound batch that it listed](bugs/lost-names-hide-sound-bytes.md)
- [A lost machine lost the unread files of its hot folders](bugs/collected-once-written.md)
- [A map that replaced a relay billed that relay's last second at $0](bugs/replaced-relay-billed-at-zero.md)
- [A map that was refused at a start, or by a coordinator, was not counted](bugs/refused-maps-go-uncounted.md)
- [A map that was signed ahead hid missing pages, and narrowed the bound](bugs/map-signed-ahead-misleads-bill.md)
- [A map that was taken on a full disk never got its audit line](bugs/audit-log-misses-a-map.md)
- [A marked file passed one that was renamed in before it](bugs/marked-file-passes-renamed.md)
- [A member of 0.3.1 copied a new group's identity, and took it over](bugs/old-release-copies-the-identity.md)
- [A member on an old map took a shard, and its whole group denied receipted batches](bugs/member-on-old-map-denies-batches.md)
- [A member that could not reach the others never answered](bugs/unheard-member-never-answers.md)
- [A member that lacked a relay accepted batches that the map could not protect](bugs/member-accepts-against-the-map.md)
- [A member that reached no relay kept its shards](bugs/member-without-wan.md)
- [A member that stalled was not heard while it had a dead end or a failed disk](bugs/stalling-member-is-not-heard.md)
- [A member that was listed but did not run made `bill` fail for good](bugs/idle-member-fails-bill.md)
- [A member that was paused for seconds usually got a whole new copy](bugs/short-pause-costs-whole-copy.md)
- [A member that was ready again still answered `503 no_owner`](bugs/ready-member-has-no-owner.md)
- [A member whose shard store was moved aside wrote an empty one over the sound copies](bugs/missing-shard-store-wipes-copies.md)
- [A member's crash put an unsent file in `failed`](bugs/unheard-peer-fails-files.md)
- [A missing `second-journal` passed `store check`, and was not logged](bugs/missing-second-journal-unseen.md)
- [A mistaken founder replaced the records of members that ran 0.3.1](bugs/mistaken-founder-outranks-old-release.md)
- [A moment without space or descriptors latched `disk_failed`, and a full disk stopped the start](bugs/shortage-latches-disk-failed.md)
- [A move to even the load hid an absent sender's batches from `GET /v1/inbox`](bugs/planned-move-hides-absent-senders-batches.md)
- [A name that the file system refused stopped the inbox](bugs/refused-name-stops-inbox.md)
- [A new `send` refused a file that a fork had dropped before it began](bugs/new-send-refuses-an-old-drop.md)
- [A new channel refused waiting reads](bugs/new-channel-refuses-reads.md)
- [A new cursor had no chain, and skipped batches after a rollback](bugs/new-cursor-skips-batches.md)
- [A new disk waited for batches that were collected after their channel left](bugs/departed-channel-is-never-collected.md)
- [A new file hid a rollback from the hot folders](bugs/new-file-hides-rollback.md)
- [A new file was filed as sent on an older file's receipt](bugs/old-receipt-for-new-file.md)
- [A new firm under a departed bank's id read its old batches](bugs/reused-bank-id.md)
- [A new format reached a member that could not read it](bugs/new-format-reaches-old-member.md)
- [A new map during a resolver's outage kept a link down](bugs/new-map-forgets-resolved-addresses.md)
- [A new map made a group refuse batches to a peer that was down](bugs/handover-stops-spooling.md)
- [A new map made infeasible sessions accept batches](bugs/new-map-forgets-a-broken-cut.md)
- [A new map that only the old advice fitted could crash a gateway](bugs/map-that-only-advice-fits-crashes.md)
- [A new run of the sender had reads turned away](bugs/new-sender-refuses-reads.md)
- [A no-break space in `nodes.csv` defeated `avoid` and `unit=carrier`](bugs/no-break-space-defeats-policies.md)
- [A node never listened again after a change of its port was undone](bugs/undone-port-change-never-listens.md)
- [A node never tried its coordinator's second address](bugs/http-tries-one-address.md)
- [A node that held only its second listed key was cut off](bugs/second-listed-key-is-dead.md)
- [A node that missed the undoing of a thief's map stayed on it](bugs/node-stays-on-a-thiefs-map.md)
- [A node that stopped while out of the map never started again, and SIGHUP killed one that was starting](bugs/node-added-back.md)
- [A node that was down for the end of its rotation stayed out while there was no coordinator](bugs/missed-rotation-keeps-a-node-out.md)
- [A node that woke from a pause closed its own links](bugs/paused-node-closes-its-links.md)
- [A page of names that could not be read gave blank entries](bugs/unreadable-page-gives-blanks.md)
- [A page that was dated again twice was in two bills](bugs/page-dated-twice-is-in-two-bills.md)
- [A page that was refused under a wrong clock was billed twice](bugs/wrong-clock-bills-a-page-twice.md)
- [A passing shortage of disk space gave `413`, which is final](bugs/passing-shortage-gives-413.md)
- [A paused member made a long poll miss the others' batches](bugs/paused-member-deafens-a-poll.md)
- [A paused or slow member stopped the owner's other uploads](bugs/forwarder-holds-the-turnstile.md)
- [A payment was stored after a void one whose name was forgotten](bugs/payment-outlives-its-void-predecessor.md)
- [A peer forgot whom a takeover had left behind](bugs/new-key-lifts-the-fence.md)
- [A peer gave receipts to members on 0.3.3 that were left behind](bugs/fence-passes-old-members.md)
- [A peer that was down made `receive --all` crawl](bugs/down-peer-slows-receive-all.md)
- [A peer that was down was taken for a broken cut](bugs/dead-peer-taken-for-a-broken-cut.md)
- [A peer's old backup put files in `failed` that were then delivered](bugs/peers-restore-fails-delivered-files.md)
- [A plain refusal became `504 in_doubt` while a group was founded](bugs/founding-doubts-a-refusal.md)
- [A plan kept a draining relay that no session needed](bugs/needless-draining-relay.md)
- [A policer at a tenth of the rented rate closed a very short link](bugs/policer-closes-a-short-link.md)
- [A policy missed a relay whose region was spelt in another case](bugs/policy-misses-relay-by-case.md)
- [A poll denied a channel that had left the map](bugs/poll-denies-a-channel-that-left.md)
- [A power cut undid `leftovers drop`](bugs/dropped-leftover-returns.md)
- [A power loss soon after a restore emptied the restored segments](bugs/restored-segments-never-synced.md)
- [A process that had not heard of its clone denied a stored batch](bugs/clone-denies-batch.md)
- [A process that slept through its clone's start and a key rotation answered `422`](bugs/rotation-hides-a-clone.md)
- [A proxy's password with `%20` was changed](bugs/percent-in-a-proxy-password.md)
- [A reader that kept removing and making `inbox/PEER` got files twice](bugs/remade-inbox-doubles-files.md)
- [A receipt said that a payment was stored after its expiry](bugs/receipt-dated-after-its-expiry.md)
- [A receipt was signed for a resumed batch that was damaged](bugs/resumed-part-taken-on-trust.md)
- [A receiver gave a receipt for a batch that it knew it had lost](bugs/receipt-for-batch-known-lost.md)
- [A receiver on a backup older than the sender's names stayed stopped](bugs/old-backup-sticks-hot-folders.md)
- [A receiver whose folder was deleted went on signing receipts](bugs/deleted-store-gives-receipts.md)
- [A receiver's limit on names made a wiped sender deliver a repeat twice](bugs/name-limit-doubles-batch.md)
- [A refill and then a wipe revived a forgotten name](bugs/refill-redates-names.md)
- [A refill filled the inbox with collected batches, and restarted their retention](bugs/refill-restarts-retention.md)
- [A refill kept a shared file once for each peer](bugs/refill-multiplies-a-shared-file.md)
- [A refill that ran out of disk kept that disk full until a restart](bugs/refill-fills-a-disk-for-good.md)
- [A refill took another peer's damaged copy, and fetched nothing](bugs/refill-takes-a-damaged-twin.md)
- [A refilled receiver's receipts carried the day of the refill](bugs/refill-redates-receipts.md)
- [A refused `collected` still collected, and unread batches were deleted](bugs/refused-collection-deletes.md)
- [A refused change of members was carried out by the next one](bugs/refused-change-happens-later.md)
- [A refused reload gave the node token the operator's scopes](bugs/node-token-becomes-the-operators.md)
- [A relay that dropped data left the list of the accused once it was stopped](bugs/outage-excuses-a-dropper.md)
- [A relay that spoilt some answers put a refusal off](bugs/spoilt-answers-put-off-refusal.md)
- [A relay that stopped beside dead neighbours hid a broken cut](bugs/stopped-relay-hides-the-cut.md)
- [A relay that was down twice was listed as accused](bugs/relay-down-twice-is-accused.md)
- [A relay with dead neighbours was closed, and a feasible session got `422`](bugs/refused-on-a-guess.md)
- [A removal was taken though too few members answered, and stopped the shards that still served](bugs/removal-stops-shards.md)
- [A removed holder's word let an empty disk revive an old term](bugs/removed-holder-revives-a-term.md)
- [A rename that failed after it had its effect doubled or skipped a file](bugs/failed-rename-had-its-effect.md)
- [A repeated `send` failed at once after its gateway's restart](bugs/send-repeat-fails-after-restart.md)
- [A repeated file let a later one overtake an earlier one](bugs/repeated-file-breaks-order.md)
- [A repeated request got `207` with every part refused](bugs/every-part-refused-with-207.md)
- [A replaced gateway denied a batch of a channel that had ended](bugs/replaced-gateway-denies-an-ended-channels-batch.md)
- [A replaced gateway said that there were no more receipts](bugs/replaced-gateway-denies-receipts.md)
- [A replaced machine handed over collected files again](bugs/new-machine-doubles-files.md)
- [A replaced machine that returned ignored the proof of its replacement](bugs/replaced-gateway-ignores-dismissal.md)
- [A replaced signer's map passed with the present `operator.pub`](bugs/replaced-signer-passes-the-present-file.md)
- [A replay hid a segment that was cut short](bugs/replay-hides-a-short-segment.md)
- [A request to fetch vanished files outlived another collector's turn](bugs/stale-fetch-repeats-files.md)
- [A restart forgot a handover that neighbours had shown](bugs/restart-forgets-handover.md)
- [A restart in a takeover set the best copy aside](bugs/restart-in-a-takeover.md)
- [A restart went back to a map in which a revoked key was valid](bugs/restart-forgets-revocation.md)
- [A restart within the second of a crash left no gap](bugs/quick-restart-hides-a-crash.md)
- [A restore and a lost cursor handed files over twice](bugs/restore-and-lost-cursor-double-files.md)
- [A lease that was granted blind let a reader import payments twice](bugs/blind-lease-doubles-payments.md)
- [A lower claim erased what a start had presumed](bugs/claim-erases-a-presumption.md)
- [After a restore that forks, a standby handed files over again](bugs/fork-hides-batches-from-a-standby.md)
- [A restore or a revocation moved receipts out of their period](bugs/restored-sender-misdates-receipts.md)
- [A restored coordinator refused the map that every node ran](bugs/restored-coordinator-cannot-read-later-statuses.md)
- [A restored coordinator stayed on its backup's map, where a retired key could publish](bugs/restored-coordinator-stays-behind.md)
- [A restored gateway denied the sessions that its old map lacked](bugs/restored-map-denies-session.md)
- [A restored gateway took a bank that had left, returned and rotated its key for another firm](bugs/returned-bank-is-a-stranger.md)
- [A restored gateway trusted an old map that a session had left](bugs/old-map-denies-returned-session.md)
- [A restored map refused a refill, and the session hung](bugs/old-map-refuses-checkpoint.md)
- [A restored receiver answered a look-up with an id's older use](bugs/old-inbox-gives-older-use-of-id.md)
- [A restored receiver gave out collected files again, if its old key was revoked](bugs/revoked-key-undoes-collections.md)
- [A restored receiver gave out collected files again, if their channel had left the map](bugs/restored-disk-repeats-a-departed-channel.md)
- [A restored receiver said that a removed session had no batches](bugs/old-disk-hides-removed-session.md)
- [A restored receiver served another chain's batches under their old numbers](bugs/remnant-of-a-left-chain.md)
- [A restored root sent a waiting file a second time](bugs/restored-root-sends-a-file-again.md)
- [A restored sender answered for a name that had been used again](bugs/restored-gateway-refuses-delivered-batch.md)
- [A restored sender booked its old batches as payload again](bugs/restore-doubles-payload.md)
- [A restored sender delivered the payments that `fork resolve` had dropped](bugs/restore-sends-what-a-fork-dropped.md)
- [A restored sender forgot that a segment was short, and fetched nothing back](bugs/adoption-forgets-lost-bytes.md)
- [A restored sender refused a delivered batch as `session_closing`](bugs/closing-refuses-delivered-batch.md)
- [A restored sender that had forked gave the receipt of an id's older use](bugs/forked-sender-gives-older-use-of-id.md)
- [A restored sender took on its peer's shorter name retention](bugs/peer-setting-cuts-name-retention.md)
- [A resumed or encoded upload got a receipt for other bytes](bugs/partial-put-is-delivered.md)
- [A retired key returned under another id, unremarked](bugs/retired-key-returns-under-another-id.md)
- [A revocation never spread once a request for it was dropped](bugs/revocation-never-spreads.md)
- [A revoked certificate got in](bugs/revoked-certificate-gets-in.md)
- [A running client never showed its renewed certificate](bugs/renewed-certificate-never-shown.md)
- [A salvaged batch with a file name could not be sent again](bugs/salvaged-named-batch-cannot-be-sent.md)
- [A second map of one version repriced past traffic](bugs/twin-map-reprices-ledger.md)
- [A second restore copied the first one's ledger](bugs/second-restore-copies-old-ledger.md)
- [A second upgrade erased what 0.3.3 had logged meanwhile](bugs/second-upgrade-erases-audit-lines.md)
- [A sender at its limit on names answered `429` for ever](bugs/names-never-forgotten.md)
- [A sender that started while its receiver withheld receipts never caught up](bugs/withheld-receipts-stop-sender.md)
- [A sender that started without a segment froze for every peer](bugs/lost-segment-freezes-gateway.md)
- [A sender with a backlog accepted batches for a broken cut after one pause](bugs/busy-sender-accepts-after-a-pause.md)
- [A sender with a backlog accepts batches for a broken cut after a second pause](bugs/busy-sender-accepts-after-a-second-pause.md)
- [A sender with a lost disk fetched batches back across a broken cut](bugs/infeasible-session-fetches-batches.md)
- [A sender's restart turned a missed deadline into "on course"](bugs/restart-clears-a-missed-deadline.md)
- [A sending rule for one file's name was ignored](bugs/rule-for-one-file-is-ignored.md)
- [A session held its batches for good, and never refused](bugs/refusal-never-proved.md)
- [A session that left the map hid and stranded its batches](bugs/removed-session-hides-batches.md)
- [A session was refused because its cheapest copies formed a cycle](bugs/carrier-copies-cycle-refused.md)
- [A session with a tiny reserve delivered only every few seconds](bugs/slow-pace-stalls-a-small-session.md)
- [A shard that was handed on took its last second of payload out of the statement](bugs/handover-drops-payload.md)
- [A short vault let go of names that the sender still needed](bugs/short-vault-drops-early-names.md)
- [A short-lived clone left the original refused, and never `displaced`](bugs/clone-strands-original.md)
- [A shortage of descriptors in a repair passed for damage](bugs/shortage-spoils-a-repair.md)
- [A shortage of descriptors was taken for damage](bugs/shortage-taken-for-damage.md)
- [A silence still counted after its test had been answered](bugs/answered-silence-still-counts.md)
- [A site that had only very slow disks stopped the group](bugs/slow-site-stops-a-group.md)
- [A site that returned over a narrow line held receipts up](bugs/returning-site-holds-receipts-up.md)
- [A slow `rm -r` of many files passed for a reader](bugs/slow-rm-passes-for-a-reader.md)
- [A slow member's network cut off a multipart request again and again](bugs/slow-member-cuts-off-multipart.md)
- [A slow reader's download ended short](bugs/slow-download-is-cut.md)
- [A spare JMS bridge sent later messages first](bugs/spare-bridge-overtakes.md)
- [A spare with no way to the gateway kept the lock](bugs/spare-without-a-gateway-keeps-the-lock.md)
- [A stale draft of a group took the place of a lone store](bugs/stale-draft-becomes-group.md)
- [A standby showed again the files that were imported behind an unread one](bugs/standby-repeats-imported-files.md)
- [A standby's report hid a vanished file from `status`](bugs/standby-hides-vanished-files.md)
- [A start on a full disk without a segment ruined the journal](bugs/dropped-part-ruins-journal.md)
- [A start on a short `redo` destroyed both journals](bugs/short-redo-destroys-journals.md)
- [A start on an old map broke the audit log's chain](bugs/old-map-breaks-audit-chain.md)
- [A starved gateway answered `503` before it could learn that the mesh lagged](bugs/starved-gateway-gives-up-at-once.md)
- [A starved member did not see that it ran late](bugs/reviews-hide-a-starved-members-lateness.md)
- [A stop during a call of the token crashed or hung](bugs/stop-during-a-token-call.md)
- [A stop left a waiting submission out of the audit log](bugs/stop-drops-audit-lines.md)
- [A stopped `receive` never printed files that it had saved](bugs/receive-never-prints-file.md)
- [A store whose lost batches were fetched back was still called damaged](bugs/mended-store-still-called-damaged.md)
- [A takeover ignored a member that was being removed](bugs/takeover-ignores-a-leaving-member.md)
- [A thin generation in the hostile close at 6 Gbit/s](bugs/thin-at-the-close.md)
- [A token's line with no token made its limit the secret](bugs/limit-becomes-the-secret.md)
- [A total of bytes that a spreadsheet had shortened was called false](bugs/shortened-total-of-bytes.md)
- [A version that was never published misled `bill`](bugs/unpublished-version-misleads-bill.md)
- [A very narrow link made a session's state flap](bugs/narrow-link-flaps-the-state.md)
- [A volume that came late, or was away, gave files the wrong bytes](bugs/late-mount.md)
- [A volume that failed with no reboot made `receive` print up to 64 paths twice](bugs/failed-volume-repeats-paths.md)
- [A volume that was away for a second stranded files](bugs/disk-hiccup-strands-files.md)
- [A volume that was mounted late made `receive --follow` repeat files](bugs/late-mount-repeats-files.md)
- [A waiting `map_file` was taken too soon, unseated, or forgotten](bugs/waiting-map-file-goes-astray.md)
- [A waiting `send --all` sent again what a fork had dropped](bugs/send-all-resends-a-dropped-batch.md)
- [A waiting file was overtaken, if another program took its id](bugs/taken-id-breaks-order.md)
- [A waiting file went to a newcomer once the folders' `keys` was tidied away](bugs/tidied-keys-let-a-file-go.md)
- [A warning that tests did not bear out held every batch for 5 s](bugs/warning-holds-every-batch.md)
- [A what-if spared a relay whose region was spelt in another letter case](bugs/what-if-misses-relay-by-case.md)
- [A what-if took `Zürich` and `ZÜRICH` for two regions](bugs/letter-case-beyond-ascii.md)
- [A whole copy filled in the store's holes, and so did not fit](bugs/whole-copy-fills-in-holes.md)
- [A wiped sender dropped names that had fitted its limit](bugs/wipe-forgets-names-that-fit.md)
- [A wiped sender learned names that it had forgotten](bugs/wipe-revives-forgotten-names.md)
- [A wiped sender's channel came back at 3 MB/s, beside an idle stream](bugs/one-way-channel-comes-back-slowly.md)
- [A withdrawal was refused, and stopped the batch all the same](bugs/refused-withdrawal-stops-the-batch.md)
- [A withdrawn token was still given batches](bugs/withdrawn-token-keeps-open-requests.md)
- [A withdrawn token's waiting upload was delivered, through another member](bugs/owner-never-hears-that-a-client-left.md)
- [A write to etcd was sent twice, and lost to itself](bugs/etcd-swap-loses-to-itself.md)
- [A wrong token left no audit line if it came with `Relaymesh-Keys`](bugs/posing-node-leaves-no-line.md)
- [After a blip, a member never again answered a large upload](bugs/uploads-hang-after-a-blip.md)
- [After a crash at `fork resolve`, the audit log named dropped batches for good](bugs/audit-log-misses-a-renumbering.md)
- [After a crash, a failed file was reported as withdrawn](bugs/failed-file-called-withdrawn.md)
- [After a crash, hot folders held their own files as if a fork had dropped them](bugs/folders-fail-own-files.md)
- [After a fork was resolved, a session reported two copies and had one](bugs/resolve-leaves-unsigned-collection.md)
- [After a gateway's restore, `bill` failed with nothing missing, or passed with most of it missing](bugs/two-lost-disks-lower-bill.md)
- [After a group's owner was paused, the dashboard counted its traffic again](bugs/dashboard-counts-a-members-past-again.md)
- [After a long outage, `422` outlasted the repair by up to 4 s](bugs/long-outage-keeps-422.md)
- [After a power loss on btrfs, a file in `sent` was called withdrawn](bugs/sent-file-called-withdrawn.md)
- [After a power loss on btrfs, an imported file was in the inbox again](bugs/btrfs-brings-back-an-imported-file.md)
- [After a power loss, `receive` printed hundreds of paths again with no warning](bugs/receive-reprints-after-a-power-loss.md)
- [After a power loss, one flipped bit dropped a second's accepted batches](bugs/flipped-bit-after-a-power-loss.md)
- [After a price change, the ledger's own figures were `price_too_high`](bugs/price-change-disputes-ledgers-figures.md)
- [After a renumbering, a file for several peers counted twice in the spool](bugs/renumbering-counts-shared-bytes-twice.md)
- [After a restore, lost days passed for days on which the gateway was stopped](bugs/restored-gateway-hides-lost-days.md)
- [After a sender lost a backlog, each new payment was unreadable for 10 s](bugs/reads-stall-after-a-lost-backlog.md)
- [After a snapshot was restored, hot folders sent a file that `fork resolve` dropped](bugs/snapshot-vouches-for-a-dropped-file.md)
- [After a start over, a coordinator fetched no earlier map from its peer](bugs/no-backfill-after-a-start-over.md)
- [After a takeover or a restore, a collector was not told of another's claims](bugs/start-forgets-a-collector.md)
- [After an outage, a session with uneven routes crawled for 10 s](bugs/uneven-routes-crawl.md)
- [After both disks rolled back, `collected` took any number](bugs/collected-takes-any-number.md)
- [After recovery from a stolen key, honest traffic stayed on the thief's ledger page](bugs/recovery-map-on-the-thiefs-page.md)
- [After the coordinator's clock was set back, `history` hid outages](bugs/history-after-a-clock-is-set-back.md)
- [After the recovery from a stolen operator's key, a bank was another firm for good](bugs/operator-key-recovery-strands-bank.md)
- [Agreements raised the bill of a stoppable channel](bugs/agreements-raise-the-bill.md)
- [An `in` bridge did not start where its machine's name did not resolve](bugs/bridge-resolves-its-host.md)
- [An inbox at `max_names` took 1,100 bytes of its vault for each batch](bugs/names-at-their-limit-bloat-the-vault.md)
- [An old disk with no agreement served a stopped payment of an ended channel](bugs/old-disk-shows-an-ended-channels-outcome.md)
- [A plain `statement from` made an old disk serve a stopped payment](bugs/plain-statement-shows-a-stopped-payment.md)
- [An owner of 0.6.0 dropped the expiry and properties of a `POST`'s parts](bugs/old-owner-drops-a-parts-expiry.md)
- [An `out` bridge did not start with its settings from a pipe](bugs/out-bridge-refuses-settings-from-a-pipe.md)
- [An `rm -r` that failed on a new file collected the unread files](bugs/failed-rm-collects-unread.md)
- [An `rm -r` that is interrupted among the held files collects them](bugs/interrupted-rm-collects-held-files.md)
- [An `rm -r` that lists the inbox between the moves of two held files collects the first](bugs/rm-lists-between-two-moves.md)
- [An `rm -r` that paused after its listing, while a file came, collected the unread files](bugs/rm-that-pauses-after-its-listing.md)
- [An `rm -r` that paused before the folder itself collected every unread file](bugs/rm-that-pauses-before-the-folder.md)
- [An `rm -rf` of all the hot folders collected the held files](bugs/rm-rf-collects-held-files.md)
- [An archive that dates everything 1970 stranded files whose markers came first](bugs/undated-archive-strands-files.md)
- [An empty `RELAYMESH_GATEWAY` meant the default gateway](bugs/empty-variable-means-default.md)
- [An empty part got a receipt for the next part's bytes](bugs/empty-part-swallows-the-next.md)
- [An identical file under a used name was logged as sent](bugs/identical-file-logged-as-sent.md)
- [An idle session accepted batches across a broken cut during a new handshake](bugs/handshake-accepts-across-a-broken-cut.md)
- [An inbox that was full of names told its bank to collect](bugs/full-of-names-says-collect.md)
- [An interrupted `rsync -P` with no `-t` has half a file delivered](bugs/rsync-without-times-sends-half-file.md)
- [An interrupted `rsync -aP` had half a file delivered](bugs/interrupted-rsync-sends-half-file.md)
- [An invoice at three times the price was `ok`, if the price had since risen](bugs/invoice-passes-at-later-price.md)
- [An invoice lost charges, and its totals were counted as fees](bugs/invoice-rows-misread.md)
- [An invoice passed though its total left out its own credit](bugs/total-leaves-out-a-credit.md)
- [An invoice with other carriers' links passed](bugs/invoice-with-rivals-links-passes.md)
- [An invoice's currency was guessed from its words](bugs/invoice-currency-was-guessed.md)
- [An old backup on a read-only disk answered look-ups by name](bugs/read-only-backup-answers-by-name.md)
- [An old disk gave `accepted_through` for a channel that had left](bugs/old-disk-says-accepted-through.md)
- [An old disk showed an outcome that a later disk had signed otherwise](bugs/takeover-calls-a-receipted-payment-void.md)
- [An open fork went on ageing](bugs/fork-ages-while-stopped.md)
- [An option that was left on answered a spare's question](bugs/leftover-again-answers-a-spare.md)
- [An outsider could wrap a secret as a tag, and guess it from compressed sizes](bugs/secret-wrapped-as-a-tag.md)
- [An owner on 0.3.3 took a named channel for the unnamed one](bugs/old-owner-ignored-the-channel.md)
- [An owner that had lost a sender's relays kept its shard for good](bugs/cut-off-owner-waits-for-absent-sender.md)
- [An owner that had lost its relays kept its shards](bugs/owner-keeps-shard-without-relays.md)
- [An owner whose journal alone went back replaced two sound copies](bugs/old-journal-under-a-new-position.md)
- [An owner with no route to a peer kept the shard while a long upload lasted](bugs/owner-waits-for-upload.md)
- [An unusable `node_token_file` raised no alarm](bugs/node-token-reload-unreported.md)
- [An upgrade locked the batches of a stoppable channel that had ended](bugs/upgrade-locks-an-ended-stoppable-channel.md)
- [An upgrade sent a half rewritten file](bugs/upgrade-sends-rewritten-file.md)
- [An upgraded receiver forgot names before it had their receipts](bugs/upgraded-inbox-loses-receipts.md)
- [An upload that fitted the disk got `429`](bugs/streamed-upload-counts-twice.md)
- [An upload that was cut short was filed as refused for good](bugs/cut-upload-filed-as-failed.md)
- [Another file in `done` collected an unread batch of the same number](bugs/namesake-in-done-collects.md)
- [Another group's entry in etcd stopped a group for good](bugs/another-groups-entry-in-etcd.md)
- [Another session's policy kept a feasible session at `422`](bugs/other-policy-keeps-422.md)
- [Any `200` passed for a receipt](bugs/any-200-is-a-receipt.md)
- [Arguments were not taken as typed](bugs/arguments-not-as-typed.md)
- [At a group, `wait` started again with each owner](bugs/wait-starts-again-at-handover.md)
- [At a group, one peer's batches hid another's from `GET /v1/inbox`](bugs/group-poll-hides-a-peer.md)
- [At the receiver, `trace` missed a file's name once its bytes had expired](bugs/trace-misses-namesakes.md)
- [Backlogs that met at one member starved its other peers](bugs/moved-shards-starve-a-peer.md)
- [Batches waited out a back-off after the cut was repaired](bugs/back-offs-outlast-repair.md)
- [Batches were accepted across a broken cut, for a peer that still answered traces](bugs/peer-that-answers-traces-is-taken-for-gone.md)
- [Batches were accepted long after the cut had broken](bugs/accepted-across-a-broken-cut.md)
- [Batches were sent to a peer that was known to be down](bugs/batches-sent-to-a-peer-that-is-down.md)
- [Batches with receipts were lost if the peer was wiped just after a takeover](bugs/leftovers-go-with-a-wiped-peer.md)
- [Behind a proxy, `send` called a delivered batch refused](bugs/send-says-refused-after-502.md)
- [Bugs of sessions and links that the work on 0.3.0 had already fixed](bugs/older-session-bugs.md)
- [Commands exited with 0 when their output was lost](bugs/stdout-write-errors.md)
- [Commands sent their token in clear off loopback](bugs/commands-send-tokens-in-clear.md)
- [Commands took their list of peers from a member that was cut off](bugs/clients-stay-with-a-cut-off-member.md)
- [Commands waited up to 37 s on a silent member](bugs/commands-wait-on-a-silent-member.md)
- [Damage near a segment's end reached every copy after a restart of all](bugs/settled-tail-spreads-damage.md)
- [Damage replaced the only sound bytes](bugs/damage-replaces-sound-bytes.md)
- [Damage to the journal's last block passed for a torn write](bugs/journal-tail-damage-unseen.md)
- [Dead relays that were neighbours gave neither delivery nor `422`](bugs/dead-neighbours-hide-the-cut.md)
- [Does a takeover lose what a survivor holds?](bugs/takeover-passes-over-a-later-stamp.md)
- [Draining slowed sessions that the draining relay would have carried](bugs/drain-slows-sessions-that-share.md)
- [Each restart of a full member made the bank answer `429` for 7 s](bugs/full-member-restart-stops-bank.md)
- [Each run of `send` mended only one damaged batch](bugs/damage-found-one-at-a-time.md)
- [Evidence against a thief's relay stopped `incidents export`, and then framed another](bugs/thiefs-relay-frames-a-later-one.md)
- [Failures on another session's routes closed an honest relay, and gave `422`](bugs/honest-relay-closed-gives-422.md)
- [Files came twice if the cursor was removed during an outage](bugs/cursor-forgotten-in-outage.md)
- [Folders from a backup older than retention never got another batch](bugs/restored-folders-stick-at-410.md)
- [`fork resolve` said "resending" of a withdrawn batch](bugs/resolve-says-it-resends-a-stopped-batch.md)
- [`fork resolve` guessed which batches would be stopped](bugs/resolve-guesses-outcomes.md)
- [Frequent restarts stopped the retention clock](bugs/restarts-stop-retention-clock.md)
- [Full and failed members misjudged or misnamed themselves](bugs/full-and-failed-members.md)
- [Going back to 0.2.0 stranded files in `sending/`](bugs/way-back-strands-files.md)
- [Going back to 0.4.1 skipped an unprinted file, and handed over files in doubt](bugs/going-back-misreads-a-cursor.md)
- [Headers and deadlines were ignored in silence](bugs/headers-ignored-in-silence.md)
- [Headers on a multipart request were ignored in silence](bugs/multipart-request-headers-are-ignored.md)
- [Held files that the bank had removed were held again](bugs/held-files-held-again.md)
- [Held files that were deleted at once came back for ever](bugs/held-files-came-back-for-ever.md)
- [Honest invoices for a group's quiet links were disputed](bugs/group-keepalives-dispute-invoice.md)
- [Honest relays that were starved gave wrong `422`s](bugs/starved-relays-refuse-batches.md)
- [Honest relays that were very narrow or starved brought a `422`, and were named](bugs/narrow-relays-are-refused-and-named.md)
- [Honest relays' top-ups were in no ledger](bugs/top-ups-missing-from-ledger.md)
- [Honest subtotals and credits were disputed](bugs/subtotals-and-credits-disputed.md)
- [Honest totals were billed again, and bare figures were left out](bugs/invoice-totals-billed-again.md)
- [Honest traffic under a thief's map could not be billed](bugs/thiefs-bank-leaves-a-page-unbilled.md)
- [Hot folders from a backup that fell between saving files and showing them showed them again](bugs/backup-between-saving-and-showing.md)
- [Hot folders sent a departed bank's waiting file to another firm that got its id](bugs/waiting-files-go-to-a-newcomer.md)
- [Hot folders with no copy of a peer's keys send a waiting file to a newcomer](bugs/folders-without-keys-trust-a-newcomer.md)
- [Idle checks took the place of a slow round, for as long as a fault lasted](bugs/idle-check-replaces-a-slow-round.md)
- [In a fork, `trace` denied every batch](bugs/trace-denies-forked-batches.md)
- [In a group of four, one member's stop filled the other three disks](bugs/stand-in-overfills-its-disk.md)
- [In a lab, `bill` called every stopped gateway's run missing](bugs/lab-hides-a-gateways-start.md)
- [Just after a start, batches were accepted for an old broken cut](bugs/accepted-just-after-a-start.md)
- [Later files passed one in doubt, which stayed failed though it was delivered](bugs/files-pass-one-in-doubt.md)
- [`leftovers list` deleted a withdrawal that a takeover had left behind](bugs/leftover-withdrawal-is-deleted.md)
- [Long polls stayed after their clients had gone](bugs/abandoned-polls.md)
- [Lost names made a takeover give up a whole copy](bugs/lost-names-condemn-a-copy.md)
- [Lowering `api.old_audit_files` deleted the file between those set aside and the log](bugs/lowered-limit-leaves-a-hole-in-the-log.md)
- [Making a member a witness stopped shards](bugs/witness-change-stops-shards.md)
- [Many names froze a gateway, and under a cap on memory it could not start again](bugs/many-names.md)
- [Many slow readers erased batches that had receipts](bugs/slow-readers-erase-batches.md)
- [Maps, bills and receipts were written open to all, whatever the umask](bugs/outputs-ignore-umask.md)
- [Members kept a token that etcd would never take](bugs/etcd-token-is-kept.md)
- [Members that were left behind could neither deliver nor take over](bugs/fenced-site-cannot-take-over.md)
- [Mending still destroyed the last sound bytes, in two ways](bugs/mending-destroys-the-last-sound-bytes.md)
- [Mixes of flippers and one-way cuts got batches accepted across a broken cut](bugs/flippers-get-batches-accepted.md)
- [Mounted keys were refused, a command as PID 1 ignored SIGTERM, the example missed IPv6, and health checks were warnings](bugs/hosts-as-people-run-them.md)
- [Moving a held file into the inbox after a failed `rm -r` had the deleted files collected](bugs/held-file-moved-in-after-failed-rm.md)
- [New hot folders keep the key in an old `map_file`, and hold every file for the real peer](bugs/new-folders-keep-an-old-maps-key.md)
- [No refusal came when the peer was heard only against one-way links](bugs/refusal-missing-behind-one-way-links.md)
- [No revocation spread over the links in a very large map](bugs/large-map-spreads-no-revocation.md)
- [Nodes stayed cut off from the coordinator after its certificate was renewed](bugs/renewed-certificate.md)
- [Nothing read an idle copy](bugs/idle-copies-rot-unseen.md)
- [On a tight disk, a shard's third copy never gave back collected batches](bugs/nudges-hold-back-removals.md)
- [On btrfs, a power loss put collected files back in the inbox](bugs/moves-half-stored-on-btrfs.md)
- [On slow links a live bank showed as `peer_down`](bugs/slow-links-show-peer-down.md)
- [On sshfs, `--collect removed` collected the files of an inbox that was replaced](bugs/share-hides-a-replaced-inbox.md)
- [One bad bit in a member's `group` made `store salvage` save nothing](bugs/salvage-needs-the-pledges.md)
- [One bad bit in a page of names hid up to 128 sound batches](bugs/damaged-name-hides-sound-bytes.md)
- [One bad bit on one member destroyed all three copies](bugs/damage-spreads-to-all-copies.md)
- [One bad byte sent every later file to `failed/`, and they were then delivered](bugs/mended-fork-fails-files.md)
- [One bank's page crashed the statement](bugs/page-crashes-the-statement.md)
- [One bank's pages kept `bill` from ending](bugs/pages-stall-the-bill.md)
- [One bank's statuses filled the coordinator's memory](bugs/statuses-fill-the-coordinator.md)
- [One bank's word about a stranger made an overcharge `not_known`](bugs/strangers-word-shields-an-overcharge.md)
- [One damaged volume of old receipts stopped `group create`](bugs/damaged-volume-blocks-founding.md)
- [One damaged volume of old receipts stopped the whole gateway](bugs/damaged-volume-stops-gateway.md)
- [One dead carrier and a restart stopped a session](bugs/one-dead-carrier-stops-session.md)
- [One fault held a session on dear stripes](bugs/faults-put-sessions-on-stripes.md)
- [One file that could not be moved or read stopped all sending to its peer](bugs/stuck-file-blocks-outbox.md)
- [One flipped bit in the kept map undid a handover](bugs/damaged-kept-map.md)
- [One flipped bit made a takeover give up a whole copy](bugs/one-bit-condemns-a-copy.md)
- [One large batch to a stuck peer starved every other](bugs/one-batch-starves-peers.md)
- [One member on an old map or release spoiled the group's answers](bugs/stale-members-spoil-answers.md)
- [One member's hung disk stopped shards that the others owned](bugs/hung-second-holder-chosen-again.md)
- [One member's hung or full disk stopped its group](bugs/one-bad-disk-stops-group.md)
- [One moving channel hid a stuck one from the dashboard](bugs/moving-channel-hides-a-stuck-one.md)
- [One peer that was down stopped `send --all` for the others](bugs/collected-shared-copies-block-peers.md)
- [One peer's unusable folder stopped every later peer](bugs/one-peers-folder-stops-others.md)
- [One retired key took the map back from the quorum](bugs/retired-key-takes-the-map.md)
- [One rotten batch stopped a refill, and the advice then lost the sound ones](bugs/collected-damage-blocks-refill.md)
- [One session's policy kept a restarted uplink closed for the others](bugs/policy-keeps-uplink-closed.md)
- [One slow answer stopped the hot folders' collection for ten times as long](bugs/slow-answer-delays-collection.md)
- [One start with a wrong key broke the audit log for good](bugs/wrong-key-breaks-audit-log.md)
- [One text that ActiveMQ could not decode stopped a queue for ever](bugs/bridge-wedges-on-a-text.md)
- [One waiting file with a Latin-1 name stopped the hot folders' reports](bugs/latin1-name-blinds-status.md)
- [One wide, slow or distant failure got batches refused](bugs/wide-or-slow-faults-within-z-get-503.md)
- [Ordinary titles and totals were refused, and a misspelt carrier was accused of everything](bugs/invoice-forms.md)
- [Over a slow link, each file was uploaded 14 to 28 times](bugs/slow-link-repeats-uploads.md)
- [Overload could raise the bill](bugs/overload-thins-and-names.md)
- [Peers that seldom send gave a bank workers](bugs/workers-for-peers-that-seldom-send.md)
- [Peers that were down held up a sound peer's files](bugs/dead-peers-hold-up-receive-all.md)
- [Read files came again if their emptied folder was tidied away](bugs/tidy-doubles-read-files.md)
- [Receipts that list every void batch made `bundle export` fail](bugs/receipts-list-every-void-batch.md)
- [Relays that spoil some answers could put off a refusal for ever](bugs/flippers-put-off-the-refusal.md)
- [Relays that started with no network in a key rotation kept batches refused for 2.9 s](bugs/dials-try-keys-slowly.md)
- [Relays that were only starved were named](bugs/starved-relays-named.md)
- [Relays that were working off a backlog brought a `422`](bugs/moving-backlog-brings-a-refusal.md)
- [Removing a member made `bill` fail for that day](bugs/removed-member-fails-bill.md)
- [Renewing the token ended `receive --follow`](bugs/renewal-ends-a-waiting-command.md)
- [Requests for a dead peer delayed other peers' uploads](bugs/dead-peer-holds-the-turnstile.md)
- [Resending a name that was twice in doubt marked unread batches as collected](bugs/resend-twin-collects-unread.md)
- [Resolving a damaged vault's fork let repeats be delivered twice](bugs/resolved-vault-fork-doubles.md)
- [Resolving a fork dropped batches that the operator had named](bugs/fork-drops-batch-named-for-resending.md)
- [Resolving rewound a sound sender to its peer's old backup](bugs/resolve-rewinds-sound-sender.md)
- [Restored hot folders sent a file again, once the retention of ids was raised](bugs/raised-retention-doubles-a-restored-file.md)
- [Restored hot folders sent a file that `fork resolve` had dropped](bugs/restored-folders-send-a-dropped-file.md)
- [Retired keys returned with no `--accept-weaker`](bugs/retired-keys-return-unremarked.md)
- [Retired relays were named as suspects, and accused their honest neighbour](bugs/retired-relays-are-named.md)
- [Rot during a mending replaced the last sound bytes](bugs/rot-during-a-mending.md)
- [Rotating a coordinator's `key_file` broke its audit log](bugs/coordinators-key-rotation-breaks-its-log.md)
- [Routes that share carriers hid a broken cut](bugs/overlapping-carriers-hide-the-cut.md)
- [Rows that a sort had put above the header vanished](bugs/rows-above-header.md)
- [Salvage of a follower left out confirmed batches, and exited with 0](bugs/salvage-of-follower-omits-batches.md)
- [Salvage stopped at a peer whose name has a slash](bugs/salvage-stops-at-slash-in-peer.md)
- [Sessions paid for full copies whenever a relay was late](bugs/bystanders-bill-under-load.md)
- [Silent uploads held up a new owner's others](bugs/silent-uploads-hold-up-a-new-owner.md)
- [Six smaller faults of the dashboard](bugs/six-faults-of-the-dashboard.md)
- [Slow uploads held up other peers](bugs/slow-uploads.md)
- [Small batches to a stuck peer took nearly the whole disk](bugs/small-batches-starve-peers.md)
- [Soon after one member's restart, the owner's failure costs a whole copy](bugs/failover-waits-for-whole-copy.md)
- [Stalls of 2 s gave `422` if they recurred after just over 1 s](bugs/recurring-stalls-refuse.md)
- [Starved relays in series give `422`, though no stall lasts 2.5 s](bugs/starved-relays-in-series.md)
- [Status counts a copy on a removed member that it no longer lists](bugs/unlisted-members-copy-counts.md)
- [Status raised a false alarm about etcd, and missed a true one](bugs/etcd-alarm-is-wrong.md)
- [Stops and `history` refused the times of the product's own logs](bugs/stops-and-history-refuse-times.md)
- [Subtotals in more forms were disputed, or hid an overcharge](bugs/subtotals-in-more-forms.md)
- [The JMS bridge collected payments that never reached the queue](bugs/bridge-loses-under-flow-control.md)
- [The JMS bridge delivered a void payment if its queue had an option](bugs/bridge-fails-into-its-own-queue.md)
- [The JMS bridge delivered again what the hot folders had handed over](bugs/bridge-repeats-another-collector.md)
- [The JMS bridge dropped properties, and passed on some that steer STOMP](bugs/bridge-drops-properties.md)
- [The JMS bridge hung on a backlog, and could block its whole broker](bugs/bridge-waits-for-its-own-memory.md)
- [The JMS bridge sent a dropped payment again after its broker's restart](bugs/bridge-trusts-redelivered.md)
- [The JMS bridge sent its token in clear off loopback](bugs/bridge-token-in-clear.md)
- [The JMS bridge took its own collection for the staff's answer](bugs/bridge-takes-its-collection-for-the-staffs.md)
- [The Java client got "void" for a batch that lost disks may have had](bugs/java-never-says-sent-before.md)
- [The Java client never got a large file through a proxy that buffers](bugs/java-hangs-up-on-a-buffering-proxy.md)
- [The SFTP page's loop imported files out of order](bugs/sftp-loop-passes-a-file.md)
- [The SFTP page's loop stopped for good at a name that is not ASCII](bugs/sftp-loop-stops-at-an-umlaut.md)
- [The bystander test failed when the bad bank's own sessions were slow to start](bugs/bystander-test-counts-the-bad-banks-retries.md)
- [The collector took its own look at a file for the bank's, and unread files were lost with their folder](bugs/own-read-loses-unread.md)
- [The commands never left a dead member whose proxy answered 502](bugs/commands-stay-with-a-dead-members-proxy.md)
- [The coordinator's memory grew for hours](bugs/coordinator-memory-grows.md)
- [The dashboard blamed a bank's uplinks for a member that was cut off](bugs/dashboard-believes-a-cut-off-member.md)
- [The dashboard counted a session's past dollars again when it returned to the map](bugs/returned-session-counts-its-past-again.md)
- [The dashboard said "No billed traffic" of billed traffic](bugs/dashboard-denies-billed-traffic.md)
- [The dashboard said "Not by the deadline" of a compressed batch that was in good time](bugs/compressed-backlog-looks-late.md)
- [The dashboard said "on course" and "up" of a group that had stopped](bugs/dashboard-misses-a-stopped-group.md)
- [The dashboard said "on course" while a session refused every batch](bugs/dashboard-on-course-with-full-spool.md)
- [The dashboard said "on course" while every batch got `503`](bugs/dashboard-on-course-while-refusing.md)
- [The etcd test failed whenever a sync took over 200 ms](bugs/etcd-test-fails-on-a-slow-disk.md)
- [The example client hung on a dead machine, and never recovered from an error](bugs/example-client-keeps-a-dead-connection.md)
- [The example reader died of a proxy's error page](bugs/example-reader-dies-of-a-502.md)
- [The folders of an earlier group took over a new one](bugs/earlier-group-takes-over.md)
- [The history of takeovers failed now and then with `never_stale`](bugs/history-heals-a-stale-majority.md)
- [The history said that no bank waited in the first of two outages](bugs/history-gives-a-wait-to-one-outage.md)
- [The hot folders collected the unread files of an ended channel](bugs/ended-channel-collects-unread-files.md)
- [The hot folders filled the audit log after a bank had left](bugs/folders-ask-for-an-ended-inbox.md)
- [The hot folders overwrote a signed receipt](bugs/folders-overwrite-receipts.md)
- [The hot folders sent again a batch that the operator had dropped](bugs/folders-resend-dropped.md)
- [The key of a bank that had left could not be revoked](bugs/departed-key-cannot-be-revoked.md)
- [The lab called a surplus thin that a later attacker had thinned](bugs/thin-after-a-later-fault.md)
- [The lab called batches lost that it had only not read](bugs/lab-calls-unread-batches-lost.md)
- [The lab made a bank's uplinks lossy when it had members](bugs/lab-plays-members-links-out-of-order.md)
- [The lab reported a broken policy for a route that a liar chose](bugs/lab-blames-a-liars-route.md)
- [The last invoice for a removed relay was `unknown_link`](bugs/removed-relays-invoice-is-disputed.md)
- [The ledger counted bytes that terse links no longer sent](bugs/ledger-overcounts-terse-links.md)
- [The ledger counted late symbols twice](bugs/top-ups-counted-twice.md)
- [The leftovers of two takeovers were shuffled together](bugs/leftovers-interleave.md)
- [The loss of one unused link moved a shard whose peer was down](bugs/lost-relay-moves-a-spooling-shard.md)
- [The manual and two tests counted one of the journal's two files](bugs/manual-counts-one-journal.md)
- [The manual's key rotation cut off an owner that got the second map late](bugs/rotation-cuts-off-late-owner.md)
- [The manual's restore failed on a new machine](bugs/restore-fails-on-a-new-machine.md)
- [The manual's rotation of the operator's key made the ledger unverified](bugs/rotation-unverifies-the-ledger.md)
- [The manual's steps for a doubt doubled collected batches](bugs/steps-for-a-doubt-double-collected-batches.md)
- [The manual's steps for lost operator keys failed](bugs/start-over-steps-fail.md)
- [The old map's advice stalled a session, or billed 63 times the optimum](bugs/old-advice-outlives-map.md)
- [The queue before a slow relay overflowed](bugs/slow-route-found-too-late.md)
- [The route check began again as it ended, so a batch got no answer](bugs/route-check-begins-again.md)
- [The space that a gateway holds aside was shown as free](bugs/ballast-counted-as-free.md)
- [The test of overtaking raced the thread that empties its queue](bugs/overtaking-test-races-its-own-queue.md)
- [The tests of wrong clocks hung under the sanitizers](bugs/wrong-clock-tests-hang-under-sanitizers.md)
- [The upgrade from 0.2.0 can hold files that were never sent](bugs/folders-hold-unsent-files.md)
- [The upgrade guessed which of the keys that 0.2.0 had withdrawn were stolen](bugs/upgrade-misjudges-old-keys.md)
- [The upgrade held files that 0.2.0 had never sent](bugs/upgrade-holds-unsent-files.md)
- [Three requests that were judged wrongly](bugs/small-api-leads.md)
- [Three tests did not wait for what they relied on](bugs/three-tests-raced.md)
- [Three ways in which a group stayed weak](bugs/three-stalls-of-a-group.md)
- [Tidying a hot folder away stopped sending](bugs/removed-folder-stops-sending.md)
- [Tidying the empty `inbox/PEER` away threw away each download](bugs/tidy-starves-inbox.md)
- [Two `key new` at once lost a key that was printed](bugs/concurrent-key-new.md)
- [Two banks with small disks waited for each other for ever](bugs/disk-room-deadlock.md)
- [Two changes of owner after a quiet day made a shard "damaged" on every member](bugs/reused-segment-number.md)
- [Two dead relays gave neither delivery nor a refusal](bugs/live-route-never-tried.md)
- [Two exports to one file left a bundle that did not verify](bugs/two-exports-share-a-draft.md)
- [Two faults with keys on a token](bugs/token-leads.md)
- [Two forks that needed no decision did not end](bugs/forks-that-were-never-judged-again.md)
- [Two imports at once left a key on a token unreadable](bugs/two-imports-at-once.md)
- [Two late answers by chance named an honest relay](bugs/chance-silences-name-a-relay.md)
- [Two mistakes about witnesses in a takeover](bugs/takeover-and-witnesses.md)
- [Two pauses of a group that were seen once, and did not repeat](bugs/two-unexplained-pauses-of-a-group.md)
- [Two peers' batches of one name in one folder: one was lost](bugs/two-peers-one-folder.md)
- [Two restarts left a shard unserved when the disks were over half full](bugs/two-restarts-wedge-half-full-group.md)
- [Two very slow disks of three stopped shards](bugs/two-slow-disks-stop-a-shard.md)
- [Under `--collect removed`, a file that `files fetch` asked for is collected](bugs/fetch-request-loses-to-removal.md)
- [Under `--settle`, a growing file was sent in pieces](bugs/slow-look-cuts-settling.md)
- [Undoing a thief's map crashed every node, and left no audit line](bugs/undoing-a-thiefs-map-crashes-nodes.md)
- [Upgraded gateways recoded though an old coordinator had `recoding = false`](bugs/recoding-against-an-old-coordinator.md)
- [Upgrading a group from 0.3.3 stops its spooling for a peer that is down](bugs/upgrade-stops-spooling.md)
- [Uploads that waited for one session's tests held up those to other peers](bugs/lobby-holds-up-other-peers.md)
- [What an earlier group left in etcd misled a new one](bugs/earlier-group-in-etcd.md)
- [While etcd hung, a planned move left a shard with no owner](bugs/hung-etcd-strands-planned-move.md)
- [With 39 busy sessions that count carriers, batches crossed a broken cut](bugs/many-carrier-sessions-refuse-late.md)
- [With `--settle` on FUSE, a live writer's half file was sent](bugs/settle-on-fuse-takes-live-file.md)
- [With `--settle`, a periodic `chmod -R` stopped an outbox](bugs/chmod-job-stops-settling.md)
- [With a commit, standby sessions were planned onto a link at 160%](bugs/commit-overloads-a-standby-route.md)
- [With a lost cursor, files that were being imported came again](bugs/lost-cursor-doubles-imports.md)
- [With a lost cursor, one unreadable file in `done` stopped its inbox](bugs/unreadable-file-stops-a-new-cursor.md)
- [With carriers dark, a gateway searched for excuses until it stopped reading its links](bugs/excuses-stall-the-gateway.md)
- [With large packets dropped, a session kept accepting batches and delivered none](bugs/large-packets-dropped.md)
- [With no birth times, a removed inbox passed for an emptied one](bugs/inbox-without-birth-time.md)
- [With no fault, a standby session resent and paid the full surplus for 10 s](bugs/standby-leaves-a-sound-route.md)
- [With workers, the audit log had false `renumber` lines and batches twice](bugs/workers-renumber-the-audit-log.md)
- [`withdraw NAME` stopped an earlier, good file of that name](bugs/withdraw-stops-an-earlier-file.md)
- [Withdrawals and an expired file held up later payments](bugs/withdrawals-rest-a-channel.md)
- [`--again` doubled payments that nobody had decided about](bugs/bridge-again-is-a-mode.md)
- [`--check` passed an expired revocation list](bugs/check-passes-an-expired-list.md)
- [`--check` passed settings with which the role does not start](bugs/check-skips-files.md)
- [`--collect removed` collected the files of an inbox that was replaced during a look](bugs/inbox-replaced-during-a-look.md)
- [`--each` and `map compare` left out a session that was slowed further](bugs/further-slowing-is-not-listed.md)
- [`--most-unknown-dollars` failed a bill within its sum](bugs/most-unknown-dollars-fails-within-the-sum.md)
- [`/onward` refused sound batches before a damaged one](bugs/onward-refuses-sound-batches.md)
- [`422` went on after the relays were mended, while the peer was down](bugs/peer-down-keeps-422.md)
- [`After` got `412` while its predecessor was being uploaded](bugs/after-misses-a-multipart-upload.md)
- [`GET /v1/inbox` listed collected batches as uncollected](bugs/inbox-news-lists-collected-batches.md)
- [`GET /v1/inbox` said "no batches" from a disk that had not caught up](bugs/all-inbox-says-nothing.md)
- [`MapBehind` never fired at a bank that watched only its own gateway](bugs/map-behind-never-fires-at-a-bank.md)
- [`Receipt.verify` passed a receipt that the receiver had made alone](bugs/java-verifies-one-signature.md)
- [`UndecodableGenerations` did not name a hub's lesser peer](bugs/undecodable-alert-names-no-peer.md)
- [`X.TMP` and `day.ready` were never sent, with no word](bugs/upper-case-tmp-never-sent.md)
- [`accepted_through` counted batches that were not yet synced](bugs/accepted-through-before-sync.md)
- [`api_folders` read a report too early](bugs/folders-test-reads-report-early.md)
- [`audit verify` called sound logs tampered with](bugs/audit-verify-blames-sound-logs.md)
- [`audit verify` failed a sound log after a rotation that came over the links](bugs/audit-verify-ignores-later-keys.md)
- [`audit verify` passed a rewritten log, and a line before the first](bugs/audit-verify-passes-forgeries.md)
- [`bill` called an idle member's short last run missing](bugs/idle-members-last-run-called-missing.md)
- [`bill` called an idle member's short, clean run missing](bugs/idle-members-run-called-missing.md)
- [`bill` did not notice that a member's pages were all missing](bugs/bill-misses-a-member.md)
- [`bill` forgot a member's missing run once it returned with an empty disk](bugs/members-run-forgotten-on-an-empty-disk.md)
- [`bill` missed a lost disk of its period, and failed for one of a later day](bugs/lost-disk-in-the-wrong-period.md)
- [`bill` passed over a lost idle day of a bank that only sends](bugs/bank-that-only-sends-has-no-witness.md)
- [`bill` passed though the pages of a run were missing](bugs/bill-passes-unwitnessed-runs.md)
- [`body=spooled` shared damaged bytes, and passed its session's share](bugs/spooled-body-goes-unchecked.md)
- [`chmod -R` made a stale marker vouch for a half-written file](bugs/chmod-revives-stale-marker.md)
- [`chmod` or a hard link changed the order of files](bugs/chmod-reorders-outbox.md)
- [`chown -R` reordered marked files](bugs/chown-reorders-marked-files.md)
- [`cp -a` into the outbox made a moved file overtake](bugs/cp-a-reorders-moved-files.md)
- [`ends_by_itself` was false in the very state that it names](bugs/ends-by-itself-was-false.md)
- [`files done` collected another channel's batch of the same number](bugs/files-done-goes-by-number.md)
- [`fork list` denied a fork after a restart](bugs/fork-denied-after-restart.md)
- [`fork resolve --drop-all=false` dropped every batch in doubt](bugs/false-flag-drops-all.md)
- [`fork resolve` forgot a withdrawal](bugs/resolution-forgets-a-withdrawal.md)
- [`fork resolve` said "no fork to resolve" after it had resolved the fork](bugs/resolve-says-refused-after-it-resolved.md)
- [`group add` stopped at an empty member](bugs/group-add-stops-at-an-empty-member.md)
- [`group add` succeeded at a member with an earlier group's disk](bugs/group-add-at-a-stranger-succeeds.md)
- [`group create` refused look-ups and polls](bugs/group-create-refuses-lookups.md)
- [`group create` stopped the spooling for a peer that was down](bugs/group-create-stops-spooling.md)
- [`group create` turned a known lack into "nothing newer"](bugs/group-forgets-a-known-lack.md)
- [`history` ended a member's link failure that lasted](bugs/history-ends-a-members-link-failure.md)
- [`history` said that banks waited while members restarted cleanly](bugs/history-takes-a-handover-for-a-wait.md)
- [`incidents` pinned old evidence on the carrier that has the relay's id now](bugs/incidents-blame-the-later-carrier.md)
- [`key import` took a cut TLS key, and an unwrapped key could be dumped](bugs/token-takes-a-cut-key.md)
- [`leftovers list` deleted the only copy of a batch that had a receipt](bugs/leftovers-delete-the-only-copy.md)
- [`leftovers send` doubled a batch whose id was forgotten, and broke `After`](bugs/leftovers-send-a-forgotten-batch.md)
- [`map keys`, `fetch` and `compare` each left something out](bugs/map-commands-miss-keys-and-changes.md)
- [`map publish --wait` repeated a `403` until its timeout](bugs/publish-repeats-a-403.md)
- [`map publish --wait` said that every node had the map, though a member lacked it](bugs/waiting-member-hides-the-list.md)
- [`may-stop` said yes beside a failure, and batches were then refused](bugs/may-stop-says-yes-beside-a-failure.md)
- [`may-stop` said yes on unprobed routes while a bank was down](bugs/may-stop-says-yes-while-a-bank-is-down.md)
- [The probes of `may-stop` filled narrow links](bugs/probes-fill-narrow-links.md)
- [`plan --each` missed a stall of small batches](bugs/each-judges-one-plan.md)
- [`plan --scale` let a standby session grow twice as far as it can](bugs/scale-mixes-plans.md)
- [`plan` showed other routes than the mesh ran](bugs/plan-breaks-ties-by-place.md)
- [`receipt verify` printed made-up properties of a receipt of version 1](bugs/version-1-receipt-with-properties.md)
- [`receive --all --follow` said nothing after a rollback](bugs/all-follow-misses-fork.md)
- [`receive --all --wait` said "nothing new" though a new channel had a batch](bugs/receive-all-misses-a-first-channel.md)
- [`receive --all` failed with many inboxes](bugs/receive-all-fails-at-a-hub.md)
- [`receive --all` said "nothing new" though its last check had failed](bugs/receive-ignores-a-failed-last-check.md)
- [`receive --follow` ended when its gateway restarted](bugs/follow-dies-with-gateway.md)
- [`receive` collected files that it had only staged](bugs/staged-files-count-as-printed.md)
- [`receive` printed and collected an empty file from a share](bugs/share-loses-a-write.md)
- [`receive` took a file in its folder for one that it had printed](bugs/twin-counts-as-printed.md)
- [`send --after` held only its first file, and `send --all` counted no receipt behind a void file](bugs/send-after-holds-only-the-first-file.md)
- [`send --after` let a file pass, if a pending repeat came before it](bugs/pending-repeat-displaces-after.md)
- [`send --all --no-wait` waited for a map, and did not say so](bugs/send-all-no-wait-waits-for-a-map.md)
- [`send --all` at a restored gateway left out a peer, and succeeded](bugs/send-all-leaves-out-a-peer.md)
- [`send --all` left out a peer, at a member that had missed a map](bugs/old-map-hides-an-outbound-peer.md)
- [`send --all` sent a file again before a restored gateway had heard its peer](bugs/send-all-outruns-the-peers-word.md)
- [`send --all`, run again, sent the file that a fork had dropped](bugs/send-all-again-sends-a-dropped-file.md)
- [A file that was dropped under 0.6.0 was sent after a lost disk](bugs/old-drop-is-unlisted.md)
- [`send --property` exited with 0 though a proxy had dropped the property](bugs/another-property-hides-a-dropped-one.md)
- [`send --to` refused a token for just those peers](bugs/send-to-refuses-a-limited-token.md)
- [`send --wait 0` failed for a stored batch of a session that had left the map](bugs/send-with-no-wait-misses-a-removed-sessions-receipt.md)
- [`send` called a batch in doubt stored if it could not ask about forks](bugs/send-ignores-failed-fork-query.md)
- [`send` delivered a mix of a file that was being written](bugs/send-mixes-a-changing-file.md)
- [`send` delivered half a file beside `NAME.SHA256`](bugs/send-misses-a-checksum-in-capitals.md)
- [`send` delivered half a file that it could have known of](bugs/send-takes-unchecked-for-checked.md)
- [`send` refused the batch whose bytes would end a fork](bugs/send-refuses-to-mend-fork.md)
- [`send` said "was refused" of a file that a paused member then delivered](bugs/send-says-refused-after-silent-member.md)
- [`send` tried again an upload that a fork had dropped](bugs/send-repeats-a-dropped-upload.md)
- [`status PEER` left out that peer's vanished files](bugs/peers-status-hides-its-vanished-files.md)
- [`status` counted void payments as receipts](bugs/status-hides-void-payments.md)
- [`status` said that compression would have saved 130%](bugs/compression-saves-over-everything.md)
- [`store check` and `store salvage` did not read a member's folder](bugs/store-check-refuses-member.md)
- [`store check` listed nothing once a segment was short or missing](bugs/store-check-stops-at-segment.md)
- [`store salvage` did not say that a payment was `After` a withdrawn one](bugs/salvage-leaves-out-after.md)
- [`tar` stranded marked files](bugs/tar-strands-marked-files.md)
- [`trace` exited with 0 for a batch in doubt](bugs/trace-succeeds-for-a-batch-in-doubt.md)
- [`trace` showed the peer's file in place of one in doubt](bugs/trace-hides-fork-behind-namesake.md)
- [`trace` showed yesterday's file with no warning while the hot folders were dead](bugs/trace-hides-stopped-folders.md)
- [`trace` showed yesterday's file, with no word of what held up today's](bugs/trace-shows-yesterdays-file.md)
- [`trace` told a limited token about other channels](bugs/trace-beyond-a-tokens-channels.md)
- [Workers multiply a refilled file](bugs/workers-multiply-a-refilled-file.md)
