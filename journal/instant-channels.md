# Instant channels

## The problem

At 50 payments a second over a round trip of 16 ms, a request and its reply took 360 ms at the median, nearly all of it [company](company.md). The first payment after a silence took two round trips, one of them for [the lease](route-lease.md).
Under attack the slowest small batches waited for resends. Each of those waits saves money for files, so the map now says which channels do without them.

## Measured

On four cores of a busy machine. The limit is the round trips on the map, since a sync in memory takes next to nothing.
