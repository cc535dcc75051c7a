# Retired relays were named as suspects, and accused their honest neighbour

- **Found by.** An independent tester (a model), on maps, the coordinator and bills.
- **How it showed.** In 0.2.0 an honest relay beside four drained ones was closed and named for good. In the unreleased 0.3.0 the
  four stopped relays were named instead, and their links still counted against the neighbour.
- **Cause.** Blame did not look at the map's word on a relay.
- **Fix.** No record is kept for a link of a revoked node. An outage of a draining relay is no charge against its neighbour, and
  does not name it. Spoilt symbols still do.
- **Test.** `Retirement.NamesNeitherTheRelaysNorTheirNeighbour` in `tests/protocol/feasibility_test.cc`, and
  `tests/protocol/random_map_test.cc`.
- **Cost.** A draining relay that only stays silent is never named.
