# Resolving a damaged vault's fork let repeats be delivered twice

- **Found by:** a developer (a model), as what was left of [the fix for a damaged vault](damaged-vault-doubles-repeats.md).
- **Showed:** a wiped sender needed names from a damaged volume of its peer's vault, and forked. After `fork resolve`, on real processes, a repeat of batch 1 became batch 201.
  Where the chains also disagreed, or the head was not signed, resolving lost those names with no word of it.
- **Cause:** resolving adopted a chain that lacked names within the sender's retention. An operator cannot tell a repeat from a new batch any more than the gateway can.
- **Fix:** no fork is resolved past such names. The sender asks again once they are past its retention, and then goes on by itself. A fork that has no other cause says `ends_by_itself`, so hot folders wait.
- **Test:** `Vault.ADamagedVolumeCostsOnlyItsOwnReceiptsAndNames`, which used to resolve that fork and now must be refused, and `Vault.NoOtherForkIsResolvedPastThemEither`.
  `ASenderThatKeepsNamesForLessTimeNeedNotWaitForThose` guards the way out.
- **Cost:** that session stops for up to the sender's `name_retention_seconds`, 7 days by default, and its uncollected batches have one copy meanwhile. An operator who cannot wait lowers that setting, for all the gateway's sessions.
  It takes a lost disk, damage at the peer, and a peer that keeps names for less time than the sender or has reached `max_names`.
- **Rejected:** a second copy of each volume makes it rarer, but a lost segment takes both. The sound volumes before the damage could be learned, but the damaged one's ids are on neither disk, so the wait would stay.
