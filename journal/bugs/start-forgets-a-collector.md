# After a takeover or a restore, a collector was not told of another's claims

**Found by** independent testers (models), on groups and on client histories. The histories of a snapshot were a known issue.

| Showed | Cause |
|---|---|
| After a takeover, with the sender up, two collectors claimed one batch | The survivor had a lease that nobody was granted, so it presumed the lost claims for the wrong holder |
| Just after a restore, a superseded lease collected | Only claims waited for the sender |
| After a snapshot, files were handed over again, while the sender was away or after a run that it had missed | The start passed for a restart |
| After any restore, a former collector repeated the run of an inbox's first | The sender did not have to store a first collector |
| After the restore of a channel that had ended, its last collector could claim what another had collected | The lease did not name the awaited batches |

**Fix.** [A start catches up first](../start-catches-up.md#leases). That has the costs, and the one history that no design can mend.

Two more came from reading. A claim that was stored, and that the sender then did not confirm, got `503`, which says that nothing has changed. It now gets `504`. And a standby could use a `take-over` that was meant for another collector.

**Found on the way.** A first claim was answered before the sender's confirmation was synced here. A failover at that moment, with the sender away, would have held the collector.

**Tests.** `RestoredStore`, `CollectorLeases.TakeoverTellsOfClaimsThatWereMadeBehindALeaseThatNobodyGot`, `SupersededLeaseCollectsNothingAfterARestore`, `ClaimThatIsStoredButNotConfirmedByTheSenderIsInDoubtAndNotRefused`, `StandbyCannotUseATakeOverThatIsMeantForAnother`, the tests of snapshots in `tests/api/collectors_test.py`, and the searches of `lease`.

**Changed tests.** Those that said a restart holds no claim and casts no doubt, or that a first collector needs no sender, now say the opposite. The history checker lets a lone gateway answer a claim with `504`.
