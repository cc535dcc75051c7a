# The lab made a bank's uplinks lossy when it had members

- **Found by:** The project's own lab runs, while tracing [thin generations](thin-when-a-starved-owner-changes.md).
- **How it showed:** In `wan` at 900 Mbit/s with `--members 3` on three cores, gateways logged `link_slowed` 40 to 71 times, down to 0.03% of the link's rate, and stripes were up to 18 s late. Relays never did.
- **Cause:** The relay plays a link from each datagram's timestamp, and took those to be in order. A bank's members share the link, but each has its own socket.
  A relay that was 100 ms behind read one to its end, and then put the next one's older datagrams behind all of those: a queue of 100 ms, which overflows at 25.
- **Fix:** A bank's line remembers when it was idle, and gives that time to datagrams that it hears of late. It never carries more than its capacity.
- **Test:** `ShaperTest.MembersShareALinkByWhenTheySentAndNotByWhenTheyWereRead`. That run then logged no `link_slowed`, and its latest stripe took 4 s.
- **Cost:** Earlier figures with `--members` on a busy machine had worse links than their maps said.
- **A wrong guess:** That the bank's own capacity, which its starved process plays, made the bursts. A hundred times the capacity changed nothing.
