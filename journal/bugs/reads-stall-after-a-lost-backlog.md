# After a sender lost a backlog, each new payment was unreadable for 10 s

**Found by** an independent tester (a model), on lost disks. The payments had receipts at once, and reads got `503 catching_up`. It was in no release.

**Cause.** A receiver withholds unconfirmed outcomes up to the last batch that another disk may have been offered, and took that number from the first position that it heard. The sender then lost those batches and gave their numbers to new ones. It saw nothing to withhold, so it confirmed only every 10 s.

**Fix.** A later position lowers the bound, unless the session is forked, but not below what the receiver had as that channel opened. A receiver that started at that moment would have the same bound.

**An option that lost.** A sender that confirms at once after it has lost its disk would forget that at its next start.

**Test.** `Stopping.NewPaymentsAreReadAtOnceAfterTheSenderHasLostABacklog`.
