# A spare symbol, or a larger field

Random combinations over GF(2^8) that exactly fill a cut are dependent about once in 255 times, and the aim is under
one resend in 1,000 generations with a relay lost. `bench_spare_symbol` sends 24 symbols across one tight cut, half from
each of two relays, a million times. The GF(2^8) rows use the real recoder. The GF(2^16) row is a model that draws only the
coefficients.

| Code | Fell short | Extra bytes |
|---|---|---|
| GF(2^8), no spare | 3,862 | none |
| GF(2^8), one spare | 8 | 1/k on that cut: 2.1% at k = 48 |
| GF(2^8), two spares | 0 | 2/k |
| GF(2^16), no spare | 16 | k bytes a symbol: 0.2% at k = 48 and 22 KB |

GF(2^16) with no spare is about as reliable as one spare, and would save some 2% of the bytes of recoded sessions. But no
instruction multiplies in it: one product is three or four in GF(2^8), so recoding and decoding would cost three to four
times as much by count (not built, so not timed). The tags would have to be linear over the larger field too, which
doubles their cost for the same length. We kept GF(2^8) and the spare.

Two things make the spare needed less often. The sender's rows are systematic Cauchy rows, so its own cut never falls
short. And a relay draws all its links' symbols from one such code, so a cut of one relay's links never does.
