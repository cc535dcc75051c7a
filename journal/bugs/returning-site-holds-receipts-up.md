# A site that returned over a narrow line held receipts up

- **Found by:** a developer (a model), on [where a failover's time goes](../failover-time.md#a-site-that-returns).
- **How it showed:** When a cut healed, receipts paused for 2 to 10 s.
- **Cause:** An owner chose a returning member as second holder as soon as its copy was within 32 MiB, and then confirmed nothing until it had the rest. A group with no sites did the same when a member came back to its place.
- **Fix:** While the present second holder will do, another is chosen only once it has *closed in*. Its feed runs in laps, each to where the log ended as the lap began. It has closed in when it lacks under 64 KiB, a lap takes under 0.5 s, or a lap is hardly shorter than the one before. So no rate has to be known, and a busy shard does not stay in one site for good.
  The owner also took two clogged connections to that site for a fault of its own network, and handed the shard on to a member that chose the lagging copy at once. They now count as one.
- **Test:** `Stalls.NoneOverTwoSecondsIfASiteReturnsOverANarrowLine`, and `Stalls.NoneOverTwoSecondsIfAMemberReturnsOverANarrowLineThatItsShardKeepsBusy`.
- **Cost:** The site counts as lost until it has closed in, and the other confirms alone meanwhile. That is up to nine times as long as the pause was, if the shard's writes nearly fill the line. If they do fill it, waiting gains nothing, and receipts wait for the line as before.
