// A path that drops all data, and passes acknowledgements, for a while.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "links/two_ends.h"

namespace relaymesh::io {
namespace {

/// For two seconds, with short breaks.
void drop_data_in_spells(TwoEnds& link) {
  for (const Instant end = link.now + 2s; link.now < end;) {
    link.ways[0].tamper = [](const Bytes& datagram) { return datagram.size() <= 200; };
    link.run(from_seconds(0.1 + link.random.fraction()), 1500);
    link.ways[0].tamper = nullptr;
    link.run(from_seconds(0.02 * link.random.fraction()), 1500);
  }
}

TEST(Outage, ABusyLinkThatLastsThroughOneDoesNotCloseAfterIt) {
  for (const Duration latency : {1ms, 10ms, 40ms}) {
    for (uint64_t seed = 1; seed <= (latency == 1ms ? 10 : 3); ++seed) {
      SCOPED_TRACE(fmt::format("{} ms, seed {}", to_ms(latency), seed));
      TwoEnds link(2000, latency);
      link.random = Random::from_seed(seed);
      link.waits_for_processor = 10ms;
      link.run(50ms, 1500);
      drop_data_in_spells(link);
      link.run(4s, 10);
      EXPECT_EQ(link.end(0).ending().value_or(Connection::Ending{}).reason, "");
      EXPECT_TRUE(link.drain(1s));
    }
  }
}

TEST(Outage, NorDoesOneThatStaysFullAndLostMoreThanItHadSaved) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    TwoEnds link(200, 40ms);
    link.random = Random::from_seed(seed);
    link.waits_for_processor = 10ms;
    link.run(50ms, 1500);
    drop_data_in_spells(link);
    link.run(6s, 1500);
    EXPECT_GT(link.carried_mbps(1s), 40) << seed;
    EXPECT_TRUE(link.drain(2s)) << seed;
  }
}

TEST(Outage, ThatNeverEndsClosesTheLink) {
  TwoEnds link(2000, 1ms);
  link.ways[0].tamper = [](const Bytes& datagram) { return datagram.size() <= 200; };
  link.run(20s, 1500);
  EXPECT_TRUE(link.end(0).ending());
}

}  // namespace
}  // namespace relaymesh::io
