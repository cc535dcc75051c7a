# Tags: the hash, and four bytes in place of eight

## The problem

Every relay checks every byte, and the sender of a recoded plan hashes its whole generation once for each of about 30
checkers. With eight-byte tags (commit 3eaee48) that made the sender the dearest step of all: 2.6 ms for a 1 MB
generation, against 0.23 ms to decode it.

## The hash

The first design weighted each 64-byte row by its own key. A 256 KiB symbol would need 32 KB of key, and a gateway
holds thousands of keys. The weight of a byte is now the product of three small keys, for its block, row and lane. The
key is 1.4 KB and takes under 2 us to make. The price is the bound: a forgery passes each tag byte with a chance of 3 in
256, not 2 in 256. The row step is the ordinary matrix kernel, so the hash has no vector code of its own.

The pads come from ChaCha20 under a nonce that is the SipHash of the header. They also bind the geometry and the
number of tags, since a linear hash cannot see zeros added at the end.

The sender hashes either the source symbols, and combines their tags, or the coded ones, whichever is fewer hashes.
Stripes share no relays, so there it is the coded ones. It runs all keys over one symbol before the next. Several keys
in one pass would gain nothing: the multiplier is the limit, not the loads.

## Length

`bench_coding_costs`, one core of a busy machine. The two builds cannot share a run, so these are from runs in which
the untouched steps ran equally fast.

| | 8 bytes | 4 bytes |
|---|---|---|
| Encode and tag 12 x 11 KB for 30 checkers | 299 us | 185 us |
| Encode and tag 48 x 5 KB | 741 us | 475 us |
| Encode and tag 3 stripes of 128 KiB | 181 us | 86 us |
| Verify, 128 KiB symbol | 15 GB/s | 31 GB/s |
| Verify, 500-byte symbol | 0.5 us | 0.5 us |
| 15 tags on a 5 KB symbol, share of the bill | 2.2% | 1.1% |
| Chance that one forgery passes (bound) | 3.6e-16 | 1.9e-8 |

Four bytes won, because of what a try costs and what a success buys. A forger cannot test a guess without sending it;
a wrong one closes that link to the plan for 250 ms (at first for good: see [simulator.md](simulator.md)) and is evidence against it; and a new plan has new keys. A success spoils
one generation: the next relay's check or the AEAD refuses it, the sender resends, and one honest link may be avoided for a
while. No wrong byte is released, since that rests on the AEAD alone.

## Not built

Encoding each symbol with a public code of distance 4 before hashing would let every checker's key cost about one
product for each byte, not four. It would slow each relay's check by about a third to speed the sender, and it needs
a second hash to finish. A byte is checked about eight times and tagged once, so by count of products the whole gain
is about a third of the tag work.

Recoded plans now fold these tags into [GF(2^16)](spare-symbol.md), at the same length.

## Seeds for coefficients, and shorter heads: not built

By the gateways' own count, coefficients and tags together are 0.6% of the bill on `close`. On `storm` they were 0.3%, and frames' heads
another 0.3%, in one run of 8 s on a crowded machine, where generations were larger than usual. A seed can stand only for the sender's
rows, since a mixer's coefficients depend on its inputs, so it would save well under half of the first figure. That run billed
0.996 of the optimum in bytes at the sockets and 1.128 in dollars: what is left is the price of short plans for small generations.
