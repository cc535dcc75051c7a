# Refusing releases before 0.6.0

A mesh upgrades from 0.6.0 or 0.7.0, and an older one goes to 0.7.0 first. Beside 0.4.1, three promises had exclusions that could double a payment: two collectors could both run, a restored receiver could repeat an ended session's batches, and it could miss which collector ran last.
The tests of upgrades still began on 0.4.1, so nothing in CI ran 0.7.0 beside its successor. They now begin on 0.7.0, and on 0.6.0 where they are about properties, expiry or instant channels.

## The marks

As [the last time](old-releases.md), no greeting names a release, so each refusal rests on something that 0.6.0 and 0.7.0 always send.

| Who refuses | The mark that is missing | It catches | Deleted |
|---|---|---|---|
| A sender | The head's answer states abilities. Every setting of compression gives some | 0.5.0 and earlier | Lists of channels, asking for the marks of channels that have left the map, and holding batches for a receiver that reads no tombstone |
| A receiver | The position has the collector's turn | 0.5.0 and earlier | Carrying those marks, leases that the sender does not store, and taking compression that was refused |
| A member | The heartbeat has a store format | 0.4.1 and earlier | |
| `receive` and the hot folders | The gateway knows the request for a lease | 0.4.1 and earlier | Collecting from it with no lease |
| `bundle export --id` | The page says that it searched names | 0.4.1 and earlier | A second export with only ids |

A sender's stream can overtake its position, so an old sender may get a batch stored before it is refused. That batch has both signatures and is read like any other.

## What cannot be refused

The greeting and frames of a relay of 0.4.1 or 0.5.0, and the heartbeat of a member of 0.5.0, are those of 0.6.0. A new mark would refuse 0.6.0 and 0.7.0 too.
Only their reports name their release, so the coordinator names them. A relay is not trusted in any case, and a member of 0.5.0 has leases and is refused by its bank's upgraded peers.

## What stays

| Code | Why |
|---|---|
| Every reader of stored data | All that any release stored must open |
| Batches with no time of acceptance | Old chains have them. A group of 0.6.0 also states label format 0 while one of its members is unheard |
| Collecting with no lease behind a proxy that never passed one | It serves that proxy, whatever the release. The log warns of it |
| What [the last time](old-releases.md#what-stays) left in the transport, the coordinator and the commands | A few lines each, in code that was being changed for other bugs |

The exclusion for empty polls stays too. It is about [maps and backups that 0.4.1 or 0.4.0 wrote](tombstones.md#what-is-still-assumed), which no refusal of a program can mend.

## Costs

A mesh on 0.4.1 or 0.5.0 needs two rolling upgrades. No test runs a program of those releases any more, so the refusals are tested on messages that lack the marks.
Stores, hot folders and meshes of 0.2.0 to 0.4.0 are fixtures. No fixture was written by 0.4.1 or 0.5.0 themselves.
