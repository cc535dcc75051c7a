#include "protocol/hop/backlog_watch.h"

#include <gtest/gtest.h>

namespace relaymesh::protocol {
namespace {

/// In how many of 50 looks, five a second, it sees a backlog move.
int sightings(const std::function<wire::LinkMeasures(uint64_t look)>& link) {
  BacklogWatch watch;
  int seen = 0;
  for (int look = 0; look < 50; ++look) seen += watch.sees_one_move(link(look), Instant(1h) + look * 200ms) ? 1 : 0;
  return seen;
}

TEST(BacklogWatch, SeesALongBacklogMoveInEitherDirection) {
  EXPECT_EQ(sightings([](uint64_t look) { return wire::LinkMeasures{.held_bytes = 900, .taken_bytes = look}; }), 45);
  EXPECT_EQ(sightings([](uint64_t look) { return wire::LinkMeasures{.arrived_bytes = look, .awaited_bytes = 900}; }),
            45);
}

TEST(BacklogWatch, ExcusesNoNeighbourThatTakesNothingOrKeepsUp) {
  EXPECT_EQ(sightings([](uint64_t look) { return wire::LinkMeasures{.held_bytes = 900 + look, .taken_bytes = 7}; }), 0);
  EXPECT_EQ(sightings([](uint64_t look) { return wire::LinkMeasures{.held_bytes = 900, .taken_bytes = 300 * look}; }),
            0);
}

}  // namespace
}  // namespace relaymesh::protocol
