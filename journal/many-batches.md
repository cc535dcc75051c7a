# Many batches in one request

## The problem

A client that needs order could send one batch for each sync. One that waited for receipts held a connection for each pending batch, and the lab's clearing house ran out of 20,000 descriptors.

## The form

| Choice | Why |
|---|---|
| Multipart, not tar or JSON lines | `curl -F` makes it, bytes need no encoding, and a part takes the headers of a single `PUT` |
| The whole body first, up to 4 MiB | A group's router repeats a request, and calls it refused, on the rule that nothing has an effect before its body has ended. Accepting part by part would break that |
| `207` for a refusal after the first part | An error promises that nothing changed. The price is that `curl --fail` passes it |
| Receipts by a request of their own | An answer for many waits for the last receipt, so the lab could not time each |

A tester (a model) found that Beast's parser of parameters stops silently, so that `filename=pay 1.xml` gave the id `pay`. What it has read must now add up to the whole header.

## The loop's time for each batch

`bench/gateway/small_batches.py many`, with 3 kB batches in memory and one client, on four cores of a busy machine. Single runs, whose rates swung twofold with the other load.

| After | Sender's loop, µs | Receiver's loop, µs |
|---|---|---|
| The first version | 40.6, 42.7 | 19.0, 19.4 |
| Neighbours' proofs share steps, flat indexes, short pieces joined for the transport | 33.6, 29.2 | 18.6, 16.0 |
| No hasher for a short batch, and two more flat indexes | 19.7 | 12.3 |

The last row had a quieter moment too, so it flatters its change.
With the second row's code and the whole machine, one client on disk submitted 33,200 a second in order, and another read and collected 32,900. The first row's had 16,900.
With the last, three clients submitted 53,800, while one read 42,900 and one fetched 28,600 receipts.

Of the sender's loop, receipts and their JSON are then 41%, `malloc` and `free` 26%, and SHA-256 14%. These overlap. Parsing and JSON leave the loop once it is overworked.

## Signatures

Checking heads took 12% of a clearing house's loop, and signing 3.5%. `Notary::prepare` does both banks' checks and the receiver's signature as a compute job, and leaves the answers where the old calls find them.
So no rule of custody changed, and a job that a new map has overtaken is only wasted. The sender's signature and that of a collection stay on the loop. This change's gain was not measured by itself.

## glibc's heap

Two runs each, in turn, in µs of the sender's loop: 28.4 and 29.3 as it is, 27.8 and 28.8 with no fast bins, 26.8 and 26.6 with a thread cache of 2,000. That can be set only in the environment, so it was left.
Those runs had the last row's code, on starved cores, and two clients submitted only 8,100 to 25,100 a second.

## Measured again

On four cores of a machine with a load of 100 to 160, three runs each.

| | Runs | Aim |
|---|---|---|
| One client in turn on disk, in times one sync | 1.72, 1.47, 1.40 | 1.3 |
| One client, 1,000 in a request, on disk | 17,200, 18,200, 6,800 a second | 20,000 |
| Three clients, in memory | 24,000, 19,800, 14,600 a second | 50,000 |

The sender's loop took 25 to 33 µs a batch there, and 18 to 21 at a quieter time. 50,000 a second needs under 20.

## Two wrong answers

`After` was checked for the first part alone, so a new part passed without its predecessor if the first was a repeat. And an id that is not UTF-8 came back raw in the JSON of a `207`. Both have tests now.
