# Random loss together with jitter slows a link of 200 Mbit/s to 0.2 (open)

- **Found by:** an independent tester (a model), on networks.
- **Showed:** three routes had 8% loss and 20 ms of jitter on every link, and no bottleneck. A session sent 4 of its 10 Mbit/s. In three runs of three, links fell to about 0.2 Mbit/s, and 41 to 82% of batches had receipts after 70 s.
  Two runs got `503 checking_routes`. Links also fell at 3% with 20 ms, and at 4% with 10 ms. They kept up at 2%, and with loss or jitter alone. Release 0.4.0 fails too.
- **On virtual time:** with the same loss and jitter, 29 links of 72 fell under 1 Mbit/s within 70 s, over several latencies, loads and frame sizes. With either alone, none of 144 did.
- **Likely cause,** from reading `RateControl::on_count`, and not proved: jitter over `kQueue` (4 ms) makes most counts look queued. Once loss over 3% has put the link in CUBIC, random losses pass for overflows, and each cuts the rate to 0.7.
  That branch ignores the path's own loss. Each cut also clears the run of lossy counts, so the rule that would give the rate back seldom runs.
- **No fix has been tried.** The same branch makes a link share a narrow line with TCP, so a change needs [those measurements](../link-congestion.md) again.
- **Test:** `Congestion.AndThroughBothTogether`, expected to fail. `Congestion.ALinkKeepsUpThroughHighRandomLossOrJitter` is its control.
