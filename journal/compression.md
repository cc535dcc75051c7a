# Compression

A byte saved is saved on eight links, but most of the reference traffic cannot shrink, and must not pay for the attempt.

`bench_compression`, one core of a busy machine, zstd 1.5.4 at level 1 on chunks of 256 KiB:

| Batches | Times smaller | Sender, CPU-s/GB | Receiver, CPU-s/GB |
|---|---|---|---|
| XML, 3 KB | 3.1 | 3.5 | 1.3 |
| XML, 10 KB | 5.4 | 1.5 | 0.66 |
| XML, 100 KB | 9.2 | 1.1 | 0.26 |
| XML, 1 MB | 9.9 | 1.0 | 0.28 |

The XML is made up: indented pacs.008 with a random reference, amount, names, addresses and accounts in each transfer.
Real files will differ, and ones with no indentation will shrink less. A 3 KB batch holds two transfers, so it misses
the aim of five times. A shared dictionary should help there. It was not tried, since it must be versioned and agreed
between banks. Compressing across batches would too, but then one batch's size would tell of another's text.

## Why it is off

A payment file mixes outsiders' text, such as a remittance line, with secrets. Whoever can submit payments and watch one
relay can then test guesses by the size on the wire. Padding to coarse sizes only slows that down, and gives back part of the
gain. So it is off, and a bank whose files are safe turns it on for the savings above.

So that a bank can judge, the gateway compresses a random sample of chunks and throws the result away: every chunk of the
first megabyte, and ever fewer down to one in 128. By the table, that costs 0.01 to 0.03 CPU-s/GB on text. In the test, 10 MB
of alternating text and noise is estimated within 15%. Taking every 128th chunk was rejected, since batches that alternate
in kind would be sampled all of one kind.

## Skipping random bytes

zstd gives up on random input by itself, so the first question was whether a probe is needed at all.

| Random batches | zstd alone, CPU-s/GB | Probe first |
|---|---|---|
| 3 KB | 1.11 | 0.20 |
| 100 KB | 0.18 | 0.015 |
| 1 MB | 0.17 | 0.009 |

The probe counts equal pairs among 256 bytes, taken from eight places. At 0.01 CPU-s/GB it is a quarter of a percent of
what custody alone costs for both ends on `close`. It also runs on the gateway's own thread, so a random chunk is sent
from the buffer that it came in, with no job and no copy. It misses data whose bytes are evenly spread and yet repeat.

Batches are compressed when they are sent, not when they are stored. That costs disk, but the hash, the receipt and the
bytes on disk are then all of the same thing, and turning compression off takes effect on what is already spooled.
