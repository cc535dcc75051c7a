# Random loss together with jitter slows a link of 200 Mbit/s to 0.2 (partly open)

- **Found by:** an independent tester (a model), on networks.
- **Showed:** three routes had 8% loss and 20 ms of jitter on every link, and no bottleneck. A session sent 4 of its 10 Mbit/s. In three runs of three, links fell to about 0.2 Mbit/s, and 41 to 82% of batches had receipts after 70 s.
  Two runs got `503 checking_routes`. Links also fell at 3% with 20 ms, and at 4% with 10 ms. They kept up at 2%, and with loss or jitter alone. Release 0.4.0 fails too.
- **On virtual time:** with the same loss and jitter, 29 links of 72 fell under 1 Mbit/s within 70 s, over several latencies, loads and frame sizes. With either alone, none of 144 did.
- **Cause:** jitter over `kQueue` (4 ms) made most counts look queued. Once loss over 3% had put the link in CUBIC, random losses passed for overflows, and each cut the rate to 0.7. In a log of 24 links, 952 of 998 cuts were of that kind.
- **Fix:** a loss is an overflow only if the count's least delay is over three quarters of its greatest. A full queue delays every datagram, and jitter only some.
- **Test:** `Congestion.ALinkKeepsUpThroughHighRandomLossAndJitterTogether`. `Congestion.ALinkKeepsUpThroughHighRandomLossOrJitter` is its control.
- **Cost:** none seen on virtual time. The same branch makes a link [share a line with TCP](../link-congestion.md), and all 36 paths of `bench_paths` carry what they did, over three seeds.
- **On real processes,** in one run each: at 8% and 20 ms a session carried 0.5 of its 10 Mbit/s before, and 9.5 after. On a `tbf` line of 100 Mbit/s, a busy session and one TCP flow had 30.5 and 52.3 before, and 31.4 and 45.7 after.

| 24 links at 8% and 20 ms, each offered 2 Mbit/s | Carried under 1.8 |
|---|---|
| Before | 11 |
| No overflow within the path's own loss | 12 |
| None unless the pacer held something back | 10 |
| An overflow keeps the run of lossy counts | 14 |
| The least delay must be a queue too | 2 |
| It must be over half of the greatest | 0, but 5 of 12 at 40 ms |
| Over three quarters (chosen) | 0, and 0 of 12 at 40 ms |

## Still open

Where datagrams keep their order, each waits for the latest before it, so on a busy link jitter looks steady. These are 72 links for each load, with 3 to 14% loss and 10 to 40 ms of jitter.

| Offered, Mbit/s | Carried under nine tenths, before and after | The least carried, before and after |
|---|---|---|
| 2 | 24, 0 | 0.38, 1.99 |
| 20 | 44, 31 | 0.59, 5.25 |

[A later change](../freezing-paths.md) mended it for 8% and more, and `Congestion.ALinkKeepsUpThroughLossAndJitterAtTenTimesTheLoad` passes. At 3 to 5% the loss is seldom found to be the path's own, so
`Congestion.ALinkKeepsUpThroughJitterAndLossThatIsNotQuiteHigh` is expected to fail.

## What the fix broke

A second tester (a model) shared lines of 2 and 10 Mbit/s with real TCP. Behind a short queue, the link took 2.2 to 2.9 times TCP's share, where it had taken 0.2 to 0.4.
A true overflow there looks like jitter. The fix stays, since the collapse was worse. `Congestion.ALinkAndTcpShareANarrowLineWithinAFactorOfTwoBehindAShortQueueWithJitter` is expected to fail.
On virtual time the tester's lines were fair, and it takes a queue of 6 ms, where a line of 2 Mbit/s gives up to 19 times.
