// What a link takes for congestion, and how it shares a line. bench_paths measures more such paths.

#include <gtest/gtest.h>

#include <cmath>

#include "links/two_ends.h"
#include "support/known_bug.h"

namespace relaymesh::io {
namespace {

TEST(Congestion, ALinkAndTcpShareANarrowLineWithinAFactorOfTwo) {
  for (const auto& [queue, flows] : {std::pair(50ms, 1), std::pair(15ms, 1), std::pair(50ms, 4)}) {
    TwoEnds link(200, 10ms);
    link.ways[0] = {.latency = 10ms, .mbps = 40, .queue = queue};
    link.run(1s, 1);
    link.downloads.resize(flows);
    link.run(1s);
    link.run(5s, 1e5);
    const double mbps = link.carried_mbps(25s);
    const double each_download = (40 * 1460.0 / 1500 - mbps) / flows;
    EXPECT_GT(mbps, each_download / 2) << flows << " behind " << to_ms(queue);
    EXPECT_LT(mbps, each_download * 2) << flows << " behind " << to_ms(queue);
  }
}

TEST(Congestion, ALinkAndTcpShareANarrowLineWithinAFactorOfTwoBehindAShortQueueWithJitter) {
  double most = 0;
  for (const Way& way : {Way{.latency = 10ms, .mbps = 10, .queue = 6ms, .jitter = 10ms},
                         Way{.latency = 10ms, .mbps = 2, .queue = 6ms, .jitter = 10ms}}) {
    TwoEnds link(5 * way.mbps, 10ms);
    link.ways[0] = way;
    link.run(1s, 1);
    link.downloads.resize(1);
    link.run(5s, 1e5);
    const double mbps = link.carried_mbps(40s);
    most = std::max(most, mbps / (way.mbps * 1460 / 1500 - mbps));
  }
  known_bug("TCP's share", [&] { EXPECT_LT(most, 2) << "times TCP's share"; });
}

TEST(Congestion, ALinkThatNeedsLessThanItsShareKeepsItBesideTcp) {
  TwoEnds link(20, 1ms);
  link.ways[0].mbps = 50;
  link.run(1s, 10);
  link.downloads.resize(1);
  link.run(3s, 10);
  EXPECT_GT(link.carried_mbps(15s, 10), 9.5);
}

TEST(Congestion, ALongerRouteAndJitterAreNoQueueEvenWithRandomLoss) {
  for (const Way& way : {Way{.latency = 40ms, .loss = 0.01}, Way{.latency = 10ms, .loss = 0.01, .jitter = 30ms}}) {
    TwoEnds link(50, 10ms);
    link.run(1s, 1e5);
    link.ways[0] = way;
    EXPECT_GT(link.carried_mbps(5s), 45);
  }
}

TEST(Congestion, ALongerRouteIsNoQueueOnALossyLineThatIsKnownToBeNarrow) {
  TwoEnds link(200, 10ms);
  link.ways[0] = {.latency = 10ms, .mbps = 40, .loss = 0.01};
  link.run(3s, 1e5);
  EXPECT_GT(link.carried_mbps(5s), 36);
  link.ways[0].latency = 80ms;
  link.run(5s, 1e5);
  EXPECT_GT(link.carried_mbps(10s), 32);
}

/// What the worst of six links of 200 Mbit/s carries of its load. Chance decides which of them slow down.
double least_carried_mbps(double loss, Duration jitter, double load_mbps = 2) {
  double least = load_mbps;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    TwoEnds link(200, 20ms);
    link.random = Random::from_seed(seed);
    link.run(1s);
    link.ways.fill({.latency = 20ms, .mbps = 200, .loss = loss, .jitter = jitter});
    least = std::min(least, link.carried_mbps(70s, load_mbps));
  }
  return least;
}

TEST(Congestion, ALinkKeepsUpThroughHighRandomLossOrJitter) {
  EXPECT_GT(least_carried_mbps(0.08, 0ms), 1.8);
  EXPECT_GT(least_carried_mbps(0, 20ms), 1.8);
}

TEST(Congestion, ALinkKeepsUpThroughHighRandomLossAndJitterTogether) {
  EXPECT_GT(least_carried_mbps(0.08, 20ms), 1.8);
  EXPECT_GT(least_carried_mbps(0.03, 20ms), 1.8);
}

TEST(Congestion, ALinkKeepsUpThroughLossAndJitterAtTenTimesTheLoad) {
  EXPECT_GT(least_carried_mbps(0.08, 40ms, 20), 18);
}

TEST(Congestion, ALinkKeepsUpThroughJitterAndLossThatIsNotQuiteHigh) {
  known_bug("least_carried_mbps", [] { EXPECT_GT(least_carried_mbps(0.03, 40ms, 20), 18); });
}

TEST(Congestion, ASlowLinkDoesNotSpendItsRateOnProbesForLargePackets) {
  TwoEnds link(200, 1ms);
  link.end(0).set_mtu(30'000);
  link.ways[0] = {.latency = 1ms, .mtu = 30'000, .loses_trains = true};
  link.send(200'000);
  ASSERT_TRUE(link.drain());
  link.run(3s, 0.05, 1000);
  ASSERT_FALSE(link.end(0).mtu().segments());
  link.ways[0].mbps = 0.1;
  link.run(20s, 0.1, 1000);
  EXPECT_GT(link.carried_mbps(30s, 0.1, 1000), 0.07);
}

TEST(Congestion, ALinkOutlastsAPolicerAtATenthOfItsRate) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    TwoEnds link(20, 100us);
    link.random = Random::from_seed(seed);
    link.run(2s, 1);
    link.ways[0] = {100us, 2, 80ms, true};
    EXPECT_GT(link.carried_mbps(50s, 1e5, 125'000), 1.5) << seed;
    EXPECT_EQ(link.end(0).ending().value_or(Connection::Ending{}).reason, "") << seed;
  }
}

TEST(Congestion, ALinkOfHugePacketsOutlastsAPolicer) {
  TwoEnds link(20, 100us);
  link.end(0).set_mtu(65535);
  link.ways[0].mtu = 65535;
  link.run(87ms, 1);
  link.ways[0] = {.latency = 100us, .mbps = 2, .queue = 80ms, .polices = true, .mtu = 65535};
  link.run(30s, 1e5, 20'000);
  known_bug("takes nothing", [&] { EXPECT_EQ(link.end(0).ending().value_or(Connection::Ending{}).reason, ""); });
}

TEST(Congestion, DatagramsThatTakeASlowerPathAreNotLost) {
  for (const Duration late : {30ms, 120ms}) {
    TwoEnds link(50, 10ms);
    link.ways[0] = {.latency = 10ms, .reordered = 0.5, .late = late};
    link.run(2s, 30);
    const uint64_t while_learning = link.measures().repair_ip_bytes;
    EXPECT_NEAR(link.carried_mbps(12s, 30), 30, 1);
    EXPECT_EQ(link.measures().repair_ip_bytes, while_learning);
  }
}

TEST(Congestion, AHoleIsAskedForAtOnceWhenReorderingHasEnded) {
  TwoEnds link(50, 10ms);
  link.ways[0] = {.latency = 10ms, .reordered = 0.5, .late = 120ms};
  link.run(1s, 5);
  link.ways[0].reordered = 0;
  link.run(11s);
  link.ways[0].tamper = [count = 0](Bytes&) mutable { return ++count != 2; };
  link.send(10'000);
  EXPECT_TRUE(link.drain(40ms));
}

TEST(Congestion, EndsThatWaitForAProcessorNeitherSlowTheLinkNorRepairAnything) {
  for (const Duration wait : {30ms, 300ms}) {
    TwoEnds link(200, 1ms);
    link.waits_for_processor = wait;
    for (int step = 0; step < 100; ++step) {
      link.run(100ms, 1e5);
      ASSERT_NEAR(link.measures().mbps.value_or(0), 200, 1);
    }
    EXPECT_TRUE(link.drain());
    EXPECT_EQ(link.measures().repair_ip_bytes, 0);
  }
}

TEST(Congestion, MachinesThatRunInBurstsCarryWhatTheirTimeAllows) {
  TwoEnds link(1000, 5ms);
  link.waits_for_processor = 200ms;
  link.share_of_processor = 0.67;
  link.machines_wait = true;
  EXPECT_GT(link.carried_mbps(4s, 100), 90);
  EXPECT_NEAR(link.measures().mbps.value_or(0), 1000, 1);
}

/// The path stands still for up to 200 ms and then runs for up to 130, over and over. Returns the Mbit/s that arrive.
double carried_through_freezes(TwoEnds& link, Duration time, double mbps) {
  const Instant began = link.now;
  const uint64_t before = link.arrived_bytes;
  while (link.now < began + time) {
    const Duration freeze = from_ms(200 * link.random.fraction());
    for (Way& way : link.ways) way.free_at = std::max(way.free_at, link.now) + freeze;
    link.run(freeze + from_ms(1 + 130 * link.random.fraction()), mbps);
  }
  return static_cast<double>(link.arrived_bytes - before) * 8e-6 / to_seconds(link.now - began);
}

Duration time_to_carry_most_of(TwoEnds& link, double mbps) {
  const Instant began = link.now;
  while (link.now < began + 10s && link.carried_mbps(100ms, mbps) < 0.7 * mbps) continue;
  return link.now - began;
}

/// As between a bank and its relay, when either host is short of processor time.
TEST(Congestion, AShortLinkCarriesMostOfItsLoadOverAPathThatKeepsFreezing) {
  for (const size_t mtu : {1500, 60'000}) {
    for (uint64_t seed = 1; seed <= 3; ++seed) {
      SCOPED_TRACE(testing::Message() << "packets of " << mtu << ", seed " << seed);
      TwoEnds link(1000, 500us);
      link.random = Random::from_seed(seed);
      for (Way& way : link.ways) way = {.latency = 500us, .queue = 25ms, .mtu = mtu};
      link.end(0).set_mtu(mtu);
      carried_through_freezes(link, 5s, 5);
      EXPECT_GT(carried_through_freezes(link, 8s, 100), 60);
      EXPECT_LT(time_to_carry_most_of(link, 100), 500ms);
    }
  }
}

/// A host that is short of processor time delays datagrams by some milliseconds, and now and then crawls.
TEST(Congestion, ALinkRegainsItsRateThoughAHostsPausesKeepDelayingIt) {
  double mean_mbps = 0;
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    TwoEnds link(1000, 500us);
    link.random = Random::from_seed(seed);
    link.end(0).set_mtu(58'000);
    for (Way& way : link.ways) way = {.latency = 500us, .queue = 300ms, .mtu = 58'000};
    link.run(1s, 1);
    Instant crawls_until;
    for (const Instant end = link.now + 20s; link.now < end;) {
      if (link.random.fraction() < 0.01) crawls_until = link.now + from_ms(400 * link.random.fraction());
      const Duration pause = from_ms(-10 * std::log(1 - link.random.fraction()));
      for (Way& way : link.ways) {
        way.mbps = link.now < crawls_until ? 10 + 40 * link.random.fraction() : 1000;
        way.free_at = std::max(way.free_at, link.now + pause);
      }
      link.run(pause + from_ms(1 + 20 * link.random.fraction()), 200);
    }
    mean_mbps += static_cast<double>(link.arrived_bytes) * 8e-6 / 20 / 3;
  }
  EXPECT_GT(mean_mbps, 120);
}

TEST(Congestion, ALinkIsSoonBackAtItsRateAfterBurstsOfLossBehindAQueue) {
  Duration longest{};
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    TwoEnds link(500, 40ms);
    link.random = Random::from_seed(seed);
    for (Way& way : link.ways) way = {40ms, 1000, 25ms};
    carried_through_freezes(link, 10s, 100);
    longest = std::max(longest, time_to_carry_most_of(link, 100));
  }
  known_bug("ms to recover", [&] { EXPECT_LT(to_ms(longest), 1000) << "ms to recover"; });
}

TEST(Congestion, ASenderThatRunsEveryFewMillisecondsStillFillsItsLink) {
  for (const double mbps : {200, 1000}) {
    TwoEnds link(mbps, 1ms);
    link.ways[0].queue = 25ms;
    link.waits_for_processor = 15ms;
    EXPECT_GT(link.carried_mbps(3s), 0.85 * mbps);
    EXPECT_LT(link.ways[0].ip_bytes, 3 * mbps * 1e6 / 8);
    EXPECT_EQ(link.measures().repair_ip_bytes, 0);
  }
}

TEST(Congestion, ASenderThatRunsEveryFewMillisecondsPaysLittleIfThePathCannotHoldItsBursts) {
  TwoEnds link(500, 5ms);
  link.ways[0].queue = 5ms;
  link.ways[0].polices = true;
  link.waits_for_processor = 15ms;
  EXPECT_GT(link.carried_mbps(10s), 150) << "bursts of 3 ms carry 160";
  ASSERT_TRUE(link.drain());
  EXPECT_LT(link.bill(), 1.04);
}

TEST(Congestion, ALinkThatAnOutageSlowedIsAtItsRateWhenItIsNextNeeded) {
  TwoEnds link(200, 50ms);
  link.ways[0].tamper = [&](const Bytes& datagram) { return datagram.size() < 200 || link.random.fraction() < 0.5; };
  link.send(2'000'000);
  link.run(400ms);
  ASSERT_LT(link.measures().mbps.value_or(0), 100);
  link.ways[0].tamper = nullptr;
  link.run(20s);
  EXPECT_NEAR(link.measures().mbps.value_or(0), 200, 1);
}

TEST(Congestion, ALossyPathIsFilledThoughTheLinkBeforeSpentAllRepairs) {
  TwoEnds link(50, 5ms);
  link.ways[0].loss = 0.05;
  link.spend_all_repairs();
  link.run(15s, 1e5);
  EXPECT_GT(link.carried_mbps(3s), 40);
}

TEST(Congestion, AWaitThatAFastClockTimedMakesNoQueue) {
  PathMeter meter;
  const Instant start(1000s);
  uint64_t bytes = 0;
  const auto acknowledge = [&](Duration sent, Duration held) {
    const auto by_its_clock = [](Duration time) { return time * 11 / 10; };
    bytes += 50'000;
    return meter.add({.sent = start + sent,
                      .arrived = by_its_clock(sent + 1ms),
                      .round_trip = 2ms + held - by_its_clock(held),
                      .held = by_its_clock(held),
                      .sent_bytes = bytes,
                      .received_bytes = bytes},
                     1472);
  };
  acknowledge(0s, 250ms);
  RateControl rate(10e6);
  int counts = 0;
  for (Duration sent = 1s; sent < 2s; sent += 5ms) {
    const std::optional<Count> count = acknowledge(sent, 1ms);
    if (!count) continue;
    ++counts;
    EXPECT_LT(count->most_delay, 1ms);
    rate.on_count(*count, true, start + sent + 3ms);
  }
  EXPECT_GT(counts, 60);
  EXPECT_EQ(rate.rate(), 10e6);
}

TEST(Congestion, ALinkSoonStopsCrawlingAfterAQueueThoughOneCountWasHigh) {
  RateControl rate(10e6);
  Instant now(1000s);
  const auto count = [&](Duration delay, double sent, double lost) {
    const Instant began = std::exchange(now, now + 20ms) + 1us;
    rate.on_count({.began = began,
                   .sent_over = 20ms,
                   .arrived_over = 20ms,
                   .datagram_bytes = 1500,
                   .sent_bytes = sent,
                   .lost_bytes = lost,
                   .paced_bytes = rate.rate() * 0.02,
                   .round_trip = delay + 2ms,
                   .least_delay = delay,
                   .most_delay = delay},
                  true, now);
  };
  for (int i = 0; i < 30; ++i) count(200ms, 40'000, 36'000);
  ASSERT_LT(rate.rate(), 40e3);
  count(0ms, 40'000, 8000);
  for (int round = 0; round < 7; ++round) count(0ms, 1500, 0);
  EXPECT_GT(rate.rate(), 360e3);
}

}  // namespace
}  // namespace relaymesh::io
