# Full and failed members misjudged or misnamed themselves

**Found by** independent testers (models), on a group's copies. Each had been seen once, and each repeats in virtual time.

| Seen | Cause | Fix | Test |
|---|---|---|---|
| A full member restarted, and took all its copies again | What it lacked counted as nothing while it was unknown, which is also so whenever a shard has no owner | It keeps the last figure. After a start it judges again before it takes part | `FullMember.DoesNotForgetAtARestartThatItsCopiesWouldNotFit`, `DoesNotForgetThatItIsFullWhileItHearsNoOwner` |
| In a group of four, a member with room stayed full | It wanted room for all 24 shards | Only for those that it would keep | `FullMember.NeedsNoRoomForAShardThatItWouldNotKeep` |
| After `member_failed`, status said "catching up" for good | Its heartbeat said only that it took no part | It says that it has failed, and counts as impaired | `FailedMember.IsNotTakenForOneThatIsCatchingUp` |
| A group with all three disks restored was not whole after 60 s | etcd, or the latest of the backups, names a term that no holder's copy has. To serve would deny batches, so it rightly waits. But nothing said how to go on | Status and the manual name `group take-over` | `RestoredGroup.WhoseRegisterKnowsOfLaterTermsWaitsUntilTheStaffTakeOver` |

Of 40 such restores, the 10 from one moment with an emptied etcd came back by themselves, and the other 30 waited. The tester's own run was not kept.
