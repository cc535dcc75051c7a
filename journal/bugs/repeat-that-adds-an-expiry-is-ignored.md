# A repeat that added an expiry was taken, and the expiry ignored

**Found by** an independent tester (a model), on operating a mesh. A group had added a member that had yet to start. A repeat that added an expiry and properties got `202` in place of `409`, and the payment was stored late. It was in no release.

**Cause.** [A repeat is not compared](batch-conflicts-with-itself-in-an-upgrade.md) where an old owner may have stored the batch without its details. A member that has not been heard counts as old.

**Fix.** That holds only for a batch that this process did not accept itself, since no other can have been stripped.

**Still open.** If the shard has moved or its owner has restarted since the first try, a member is old or unheard, and the channel has never had properties or a stoppable batch, the repeat is still taken. A whole fix tells the outbox which member passed the request on, and spares only those of an old one.

**Tests.** `Stopping.AMemberRefusesARepeatThatAddsAnExpiryThoughAnotherIsUnheard`, and for what is open `Stopping.TheNextOwnerRefusesARepeatThatAddsAnExpiryThoughAMemberIsUnheard`.
