# Sites under real power cuts

## The question

On one machine a killed member keeps its page cache, so a sync that is missing never shows. Does a bank in two sites keep every `202` when its machines really lose what they had not synced: one site, both at once, and a majority followed by a takeover?
That takes seven machines: two for each site, the witness, the relays and the clients.
