# Sites under real power cuts

## The question

On one machine a killed member keeps its page cache, so a sync that is missing never shows. Does a bank in two sites keep every `202` when its machines really lose what they had not synced: one site, both at once, and a majority followed by a takeover?
That takes seven machines: two for each site, the witness, the relays and the clients.

## The answer

One run of 270 s at 7c7fc58, with sites 20 ms apart there and back, 1,500-byte packets, and two cores for each member's machine. Each of the three sites lost power once, one was cut off, and all lost power together twice.
Then a site and the witness lost power, the other site took over, and they came back.

**No batch of 6,706 was lost, doubled or reordered.** No single site's loss stopped receipts for over 1.7 s, and one pause after a cut had healed was 2.1 s. Gaps of up to 1.7 s came with no fault too, so this run cannot time a failover closely.
When all lost power, receipts were back 1.7 to 2.2 s after the processes had been started again.

**The checker's verdict was still a failure:** `delivered_in_the_end`, for 715 batches. At the end it read batches back one at a time, at 70 ms each, and its time ran out at batch 2,800 of 3,515.
Read straight afterwards by another client, all 715 were there with the right SHA-256.
