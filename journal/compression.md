# Compression

## The problem

Settlement batches are mostly XML, and zstd makes them five times smaller. Coding had at most 9% left to give, so this was the one large saving.
But [full compression](#full-compression) had to stay off: an outsider who writes one line of a payment can guess another's account from the sizes. In a prototype that recovered 9 of 50 accounts from 3,200 batches each.

## Compress the markup, and never match values

zstd sees only tags and blanks, and each value is packed by its length and class. [The manual](../docs/banks/compression.md) has the rules. The same attack on a prototype of this recovered no account.

Times smaller, on payments from a generator with varied names, addresses and optional elements, which shares no code with the lab's. One seed served for tuning, and these are of another.

| Batches | Markup | Full zstd | Pack, GB/s | Unpack, GB/s |
|---|---|---|---|---|
| 5,000 pacs.008, unindented and indented | 3.75, 5.60 | 4.86, 6.93 | 1.20, 1.23 | 3.7, 4.0 |
| The same with a namespace's prefix on each tag | 4.93 | 5.84 | 1.23 | 4.6 |
| 5,000 pain.001 | 3.84, 6.28 | 5.09, 8.01 | 1.30, 1.80 | 3.6, 5.3 |
| 5,000 camt.053 | 4.66, 9.10 | 8.30, 14.81 | 1.33, 1.93 | 4.1, 6.6 |
| A stream of batches of ten | 3.84 | 3.36 | 1.14 | 3.5 |
| A stream of single payments | 4.48, 6.40 | 1.90, 2.47 | 0.66, 0.86 | 2.9, 4.5 |
| The same, signed, with a certificate | 2.32 | 1.78 | 1.08 | 3.3 |
| Ten public samples, each alone with no dictionary | 1.98 to 4.12 | 2.36 to 4.65 | | |

Speeds are medians of nine passes on one core of a shared AMD EPYC. With all its cores busy, the first row packed at 0.86 to 0.90 GB/s and unpacked at 2.6. Single payments miss the aim of 0.8: each takes 2.4 µs. The worst public sample has 110 lines with comments, which are values.
`bench_compression` gives the same table for the lab's payloads, or for any files.

The main job, scaled down to four cores: `bench/workloads/run.py small-hostile --mbps 600 --seconds 20`, seeds 6 and 7, one run each.

| Payload | Compression | Of three uncompressed copies | p99, ms | CPU-s/GB |
|---|---|---|---|---|
| XML | None | 0.570, 0.576 | 807, 3,820 | 24.2, 30.9 |
| XML | Markup | 0.151, 0.155 | 944, 3,794 | 21.9, 24.8 |
| XML | Full | 0.127, 0.127 | 613, 3,723 | 21.8, 24.4 |
| Random | None | 0.563, 0.566 | 831, 4,031 | 26.5, 28.3 |
| Random | Markup | 0.581, 0.560 | 1,094, 3,706 | 25.4, 27.8 |

Seed 5 gave 0.564 and 0.151 for the first two rows, with a p99 of 647 and 525 ms. The faults decide the p99 there, and two runs cannot show a small change in it. Random batches take the very same bytes on the stream, which a test checks.
Three copies under full zstd, the fair peer, would be about 0.21 of three uncompressed ones for this XML.

### What each choice gave

On the tuning seed's bulk pacs.008, unless it says otherwise. The machine was busy, so speeds are of alternating runs.

| Choice | Gave | Verdict |
|---|---|---|
| zstd's level for markup: -1, 1, 2, 3, 4, 5 | 3.67, 3.71, 3.75, 3.75, 3.79, 3.81 times | 3. From 4 on, packing fell by a third, in one run each |
| A first test for tags of only letters | Packing from 0.75 to 0.90 GB/s when busy, and 1.03 to 1.06 otherwise | Kept |
| Unpacking two characters with one look-up | 2.5 to 2.8 GB/s | Kept |
| `std::copy_n` for `std::ranges::copy`, which GCC 12 made a loop of single bytes | That loop was 30% of the decoder's own time | Kept |
| Blocks of 16 bytes, in the compiler's vector types | The aims are met with no choice of instruction set at run time | Kept. Wider ones were not tried |
| A lesson if zstd leaves over 16 or 32 bytes, plus a 32nd | Single payments 4.52 and 4.50 times, with dictionaries of 16.5 and 2.4 kB | 32, which leaves room for later kinds of message |

### The dictionary

The plan was to send the markup of a stream's first eight batches in a record. Instead a flag in a frame tells both ends to append that frame's markup.
That costs no bytes, serves the second batch already, and learns a kind of message that first comes after thousands of others. The sender sets it by the markup's compressed size alone.
The receiver must then unpack lessons in order, so only batches that it unpacks on its loop anyway can be lessons.

### Order

A chunk may begin inside CDATA or a comment. If that is forgotten, text in there passes for tags, and a contrived attack on the prototype recovered 6 of 20 accounts.

| Option | Verdict |
|---|---|
| Store the state of each chunk at intake | It changes the store, and leaves out batches that an older release accepted |
| Scan in order, and pack side by side | A second pass and a second lexer, to go past 10 Gbit/s of XML in one channel |
| Pack one stream's slots in turn | Chosen. Reads still run side by side, and so do streams |
| Send the rest of a resumed batch uncompressed | Four times the price after any restart. Instead its first chunks are read and split again, and not sent |

### Not done, on purpose

| Idea | Would give | Why not |
|---|---|---|
| Certificates as markup | Signed single payments 5.7 times, in the prototype | A certificate is a value. An unescaped `<X509Certificate>` would open hundreds of bytes of any text to matching |
| Four more classes | 4.35 times, by a count | Each tells a watcher more about a value |
| Compressing the headers | At most 5% | An outsider could then test guesses about each value's length |

### An attack on a running gateway

It stayed off until an independent tester (a model) had tried to recover secrets from the exact size of each batch.

| Trial | Full zstd | Markup |
|---|---|---|
| Guessing an account digit by digit, from an escaped line | 8 digits of 9 accounts in 12 | No signal for any |
| Whether a right guess shows, for a surname and an IBAN in 25 shapes: other batches, raw markup on one side, attributes, CDATA across a chunk's edge, comments, entities, UTF-16, CSV | 47 of 50 | 1 of 50: a surname between a raw `<` and `>`, which is the hole below |

### The hole in 0.6.0 and 0.7.0

If a sender escapes nothing, an outsider can wrap a secret as a tag. No lexer can tell that from the sender's own tags, since the bytes are the same.
The prototype kept account numbers out of names, but not out of `xmlns="urn:..."`. Now no markup has six digits in a row, and `CompressedSizes` wraps accounts both ways.

That test, or its neighbours, failed for each of five planted faults: no state across chunks, none after a resumption, a class for a cut value, and either limit on digits lifted.

A surname or a short code stayed exposed. To require that tags nest would make the end tag itself a test of the whole secret, and leave empty elements and attributes open.

## A fixed vocabulary

That [closed the hole](bugs/secret-wrapped-as-a-tag.md). Only public words, XML's punctuation and blanks now reach zstd. The frame and the unpacker are unchanged, and stores hold no frames.

> Whatever surrounds a secret, another of the same length that fits the same alphabets gives the same sizes, unless one of them has XML's punctuation or could be a piece of markup.

A value begins and ends only at punctuation or a chunk's edge. So a secret without any lies wholly in one value, or wholly in markup, where it is made of the vocabulary.

No packer can drop that condition. With a raw `<` and `>` around it, the secret `Dbtr` gives the very bytes of a real tag, and to shrink those is the whole gain. The same goes for `btr` after `<D`. So a watcher can still test for the vocabulary's words and their pieces, which include every single letter and digit, some pairs, and plain words such as `Case`. Quotes count as punctuation, and so does a dash at a secret's end, which can open or close a comment.

A model wrote the list from its knowledge of the standard. It has all but a few names of the published schemas for pacs.002 to pacs.009, pain.001 to pain.008 and camt.056, and nine in ten of camt.052 to camt.054.

| Choice | Why |
|---|---|
| Not all of ISO 20022's names | Each word adds pieces that a secret may equal |
| A message's number and version are a value | As markup, any code of three digits could pass for one. It costs a single payment 2% |
| An unknown prefix is a value, in each tag | With the whole tag as text, such a batch did not shrink at all. Now it does 2.5 times |
| No prefix or name is learned from the batch's first tag | An outsider who writes the first bytes would plant the guess there |
| A batch is XML if it begins with `<` and is text | The old test for a name told how many digits a secret at the start had |

On real gateways, a sender of 0.7.0 packed a batch into 25,624 bytes for the right guess at a surname, 25,625 for one wrong letter and 25,632 for another name. Now it is 25,628 for each, and a receiver of 0.7.0 gave every batch back exact.

Times smaller. The bulk files repeat the transactions of public sample messages 5,000 times, with every value drawn anew. They have 1 to 33 shapes each, so they flatter both packers. No word was added for them.

| Batches | Before | After |
|---|---|---|
| Bulk pacs.008, pacs.009 and pacs.004, unindented | 5.54, 5.83, 5.26 | The same |
| Bulk pain.013, camt.053 and camt.054 | 4.66, 5.52, 4.22 | The same |
| That pacs.008 with the prefix `ns2`, and with `bankx` | 7.38, 8.31 | 7.38, 2.53 |
| A stream of 99 public samples of Fedwire, and one of 28 statements | 5.18, 6.80 | 5.06, 6.74 |
| One sample of a report in Fedwire's own envelope, alone | 4.12 | 3.53 |
| A stream of 26 samples, many of corporate actions or in private envelopes | 3.52 | 1.98 |
| The lab's 5,000 payments, unindented and indented | 3.79, 5.66 | The same |
| The lab's single payments | 4.38, 6.22 | 4.30, 6.11 |

Packing is about 15% slower on the lab's payments, and was 20% to 30% slower on the public shapes, in noisier runs. Unpacking is as before. These are three alternating runs of `bench_compression`, in GB/s, on a machine with several times more work than cores:

| The lab's payments | Before | After |
|---|---|---|
| 5,000, unindented | 0.63, 0.63, 0.61 | 0.53, 0.53, 0.52 |
| 5,000, indented | 0.76, 0.76, 0.75 | 0.65, 0.64, 0.64 |
| Single, unindented | 0.29, 0.29, 0.29 | 0.25, 0.25, 0.25 |

The first version made 0.44 in the first row. It had no short path for tags of only letters, and masked each name as a vector, which the compiler then passed through the stack.

## Full compression

A byte saved is saved on eight links, but most of the reference traffic cannot shrink, and must not pay for the attempt.

`bench_compression`, one core of a busy machine, zstd 1.5.4 at level 1 on chunks of 256 KiB:

| Batches | Times smaller | Sender, CPU-s/GB | Receiver, CPU-s/GB |
|---|---|---|---|
| XML, 3 KB | 3.1 | 3.5 | 1.3 |
| XML, 10 KB | 5.4 | 1.5 | 0.66 |
| XML, 100 KB | 9.2 | 1.1 | 0.26 |
| XML, 1 MB | 9.9 | 1.0 | 0.28 |

That XML was the lab's first, which flattered: indented pacs.008 with a random reference, amount, names, addresses and accounts in each transfer.
Real files will differ, and ones with no indentation will shrink less. A 3 KB batch holds two transfers, so it misses
the aim of five times. A shared dictionary should help there. It was not tried, since it must be versioned and agreed
between banks. Compressing across batches would too, but then one batch's size would tell of another's text.

### Why it is off

A payment file mixes outsiders' text, such as a remittance line, with secrets. Whoever can submit payments and watch one
relay can then test guesses by the size on the wire. Padding to coarse sizes only slows that down, and gives back part of the
gain. So it is off, and a bank whose files are safe turns it on for the savings above.

So that a bank can judge, the gateway compresses a random sample of chunks and throws the result away: every chunk of the
first megabyte, and ever fewer down to one in 128. By the table, that costs 0.01 to 0.03 CPU-s/GB on text. In the test, 10 MB
of alternating text and noise is estimated within 15%. Taking every 128th chunk was rejected, since batches that alternate
in kind would be sampled all of one kind.

### Skipping random bytes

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
