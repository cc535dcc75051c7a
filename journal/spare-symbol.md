# A larger field, and no spare symbol

## The problem

Random combinations over GF(2^8) that exactly fill a cut are dependent about once in 255 times, and the aim is under
one resend in 1,000 generations with a relay lost. So recoded plans carried k + 1 symbols across every cut. To dilute that spare, k
was 60 to 120, which made coefficients and tags dear. The [breakdown](bill-by-cause.md) of quiet `close` gave the three 1.4% of the optimum,
and they kept a third of its bill on stripes, since recoding did not pay for small generations.

`bench_spare_symbol` sends 24 symbols across one tight cut, half from each of two relays, a million times, with the real recoder.

| Code | Fell short |
|---|---|
| GF(2^8), no spare | 3,862 |
| GF(2^8), one spare | 8 |
| GF(2^16), no spare | 6 |

A whole plan has many tight cuts. By `shortfall_bench examples/close bank-09 bank-02`, 0.2 in 10,000 generations fall short behind a silent relay, and 1 behind the
worst. With the spare it was 0.1 and 2.

## A wrong guess

At first we kept the spare, having reckoned that GF(2^16) would take three to four times the work and twice the tag bytes. Both were wrong.

- A product in GF(2^16) is four in GF(2^8), but it covers two bytes. And with no spare, k need only round well, which 6 to 24 does. So there is less work than before.
- A symbol is two rows of GF(2^8), and a weight is a matrix of 2 by 2. Elimination on those rows keeps the pairs together, so the kernels and matrices are unchanged.
- A tag can stay at four bytes. Two bytes for each row would not do: a forger who changed one row would pass once in 7,000 tries. So each row gets the whole hash,
  and the eight bytes are folded into two elements. An element is then missed with a chance of at most 11 in 65,536, where two bytes of the old tag had 9. The two cases more are
  those in which both hashes of a change fall on one line of the field.

Only a symbol's first row of coefficients is sent, and the second is derived. So a bad relay cannot pass a mix that is linear only over GF(2^8).

## The gain

On virtual time, as multiples of the optimum. Nothing else changed between the columns.

| | GF(2^8) and a spare | GF(2^16) |
|---|---|---|
| Quiet `close` at 1 Gbit/s | 1.070 | 1.050 |
| Of which the spare, coefficients and tags | 0.014 | 0.001 |
| Of which stripes, for small generations | 0.020 | 0.014 |
| `wan` | 1.055 | 1.040 |
| `storm` | 1.193 | 1.194 |

Stripes stay in GF(2^8), since their code is fixed and never falls short.

Not built: mixers' weights that the sender fixes and proves against every failure. They would need no spare in GF(2^8), but a bad relay that learned them could cancel honest symbols.
