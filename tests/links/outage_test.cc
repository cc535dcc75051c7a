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

TEST(Outage, ALinkThatStaysFullAndLostMoreThanItHadSavedDoesNotCloseAfterwards) {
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

/// Returns how long it then takes for all that was sent meanwhile to arrive, while the load goes on.
Duration time_to_recover(TwoEnds& link, Duration outage, double mbps) {
  for (Way& way : link.ways) way.tamper = [](const Bytes& datagram) { return datagram.size() <= 200; };
  link.run(outage, mbps);
  for (Way& way : link.ways) way.tamper = nullptr;
  const Instant ended = link.now;
  for (const uint64_t frames = link.sent_frames; link.arrived_frames < frames && link.now < ended + 10s;)
    link.run(10ms, mbps);
  return link.now - ended;
}

TEST(Outage, ALinkCarriesOnAtItsRateWithinAFewRoundTripsOfTheEnd) {
  for (const Duration latency : {500us, 5000us, 40'000us}) {
    for (const Duration outage : {1s, 5s}) {
      for (const double mbps : {20, 300}) {
        SCOPED_TRACE(fmt::format("{} ms away, out for {} ms at {} Mbit/s", to_ms(latency), to_ms(outage), mbps));
        TwoEnds link(1000, latency);
        link.waits_for_processor = 5ms;
        link.run(100ms, mbps);
        const double flight_seconds = 1.25 * to_seconds(2 * latency) + 0.035;
        EXPECT_LT(time_to_recover(link, outage, mbps), 100ms + 6 * latency + from_seconds(flight_seconds));
        EXPECT_NEAR(link.measures().mbps.value_or(0), 1000, 1);
        EXPECT_EQ(link.end(0).mtu().datagram_bytes(), 1472);
        EXPECT_TRUE(link.end(0).mtu().segments());
      }
    }
  }
}

TEST(Outage, ALinkOfSmallFramesDoesNotBlameTheirSize) {
  TwoEnds link(1000, 1ms);
  link.run(100ms, 1, 400);
  link.ways[0].tamper = [](const Bytes& datagram) { return datagram.size() <= 200; };
  for (int i = 0; i < 100; ++i) {
    link.send(i % 10 == 0 ? 400 : 100);
    link.run(20ms);
  }
  EXPECT_EQ(link.end(0).mtu().datagram_bytes(), 1472);
  link.ways[0].tamper = nullptr;
  EXPECT_TRUE(link.drain(50ms));
}

TEST(Outage, ALinkPaysOnlyOnceForWhatItLost) {
  TwoEnds link(1000, 5ms);
  link.run(100ms, 300);
  const uint64_t before = link.sent_bytes;
  link.ways[0].tamper = [](const Bytes& datagram) { return datagram.size() <= 200; };
  link.run(3s, 300);
  link.ways[0].tamper = nullptr;
  ASSERT_TRUE(link.drain());
  EXPECT_LT(link.measures().repair_ip_bytes, 1.05 * static_cast<double>(link.sent_bytes - before));
}

TEST(Outage, ALinkOnANarrowLineComesBackAtTheRateThatItHadFound) {
  TwoEnds link(1000, 5ms);
  link.ways[0].mbps = 50;
  link.run(5s, 1e5);
  EXPECT_LT(time_to_recover(link, 2s, 1e5), 1500ms);
  EXPECT_LT(link.measures().mbps.value_or(1000), 100);
  EXPECT_GT(link.carried_mbps(1s), 40);
}

TEST(Outage, ThatNeverEndsClosesTheLink) {
  TwoEnds link(2000, 1ms);
  link.ways[0].tamper = [](const Bytes& datagram) { return datagram.size() <= 200; };
  link.run(20s, 1500);
  EXPECT_TRUE(link.end(0).ending());
}

}  // namespace
}  // namespace relaymesh::io
