// Honest relays that get a processor only now and then. All times are virtual.

#include <gmock/gmock.h>

#include "protocol/drawn_network.h"

namespace relaymesh::testing::starved_relay_test {
namespace {

using protocol::Intake;

constexpr const char* kOneTier = "a-r1 a-r2 a-r3 r1-b r2-b r3-b";
constexpr const char* kThreeTiers =
    "a-r4 a-r5 a-r6 r4-r1 r4-r2 r5-r2 r5-r3 r6-r3 r6-r1 r1-r7 r2-r8 r3-r9 r7-b r8-b r9-b";

/// A bank that offers five batches a second, with no wait, while r1, r2 and r3 are starved.
class Starvation {
 public:
  Starvation(const char* drawing, uint64_t seed, double latency_ms = 1)
      : id_(drawing, 1000, latency_ms),
        mesh_(id_.network(), id_.session(), {}, seed, PacketFaults{}),
        random_(Random::from_seed(seed)) {
    refusals_in(1s);
  }

  /// From now on each runs for 3 ms at a time, after gaps of up to this. With none it runs freely.
  void set_longest_gap(Duration gap) {
    if (std::exchange(longest_gap_, gap) > 0s) return;
    for (const char* relay : {"r1", "r2", "r3"}) stall(id_[relay]);
  }
  void set_paused(bool paused) {
    for (const char* relay : {"r1", "r2"})
      paused ? mesh_.process(id_[relay]).pause() : mesh_.process(id_[relay]).resume();
  }
  /// From `first` on, it runs for 0.2 s after each stall of 2.1 s.
  void stall_regularly(const char* relay, Duration first) {
    VirtualTime& time = mesh_.mesh.time;
    for (Instant start = time.now() + first; start < time.now() + 20s; start += 2300ms) {
      time.schedule(start, [this, relay] { mesh_.process(id_[relay]).pause(); });
      time.schedule(start + 2100ms, [this, relay] { mesh_.process(id_[relay]).resume(); });
    }
  }
  /// It stalls that often from now on, and runs for `turn` after each.
  void stall_repeatedly(const char* relay, int stalls, Duration stall, Duration turn) {
    VirtualTime& time = mesh_.mesh.time;
    for (Instant start = time.now(); stalls-- > 0; start += stall + turn) {
      time.schedule(start, [this, relay] { mesh_.process(id_[relay]).pause(); });
      time.schedule(start + stall, [this, relay] { mesh_.process(id_[relay]).resume(); });
    }
  }
  void restart(const char* node) {
    mesh_.kill(id_[node]);
    mesh_.start(id_[node]);
  }
  void cut(const char* from, const char* to) { mesh_.mesh.cut(id_[from], id_[to]); }

  size_t refusals_in(Duration time) {
    size_t refused = 0;
    for (Duration done{}; done < time; done += 10ms) {
      waiting_ += done % 200ms == 0ms ? 1 : 0;
      for (; waiting_ > 0 && mesh_.intake() != Intake::kWaiting; --waiting_) {
        refused += mesh_.intake() == Intake::kRefusing ? 1 : 0;
        if (mesh_.intake() == Intake::kOpen) mesh_.offer(3000);
      }
      mesh_.mesh.time.run_for(10ms);
    }
    return refused;
  }
  bool accepts_any_in(Duration time) {
    const uint64_t before = mesh_.offered_bytes;
    refusals_in(time);
    return mesh_.offered_bytes > before;
  }
  bool delivers_once_fed() {
    longest_gap_ = {};
    return mesh_.drain(60s);
  }

 private:
  void stall(NodeId relay) {
    if (longest_gap_ == 0s) return;
    VirtualTime& time = mesh_.mesh.time;
    mesh_.process(relay).pause();
    const Instant turn = time.now() + from_seconds(to_seconds(longest_gap_) * (0.25 + 0.75 * random_.fraction()));
    time.schedule(turn, [this, relay] { mesh_.process(relay).resume(); });
    time.schedule(turn + 3ms, [this, relay] { stall(relay); });
  }

  DrawnNetwork id_;
  StreamMesh mesh_;
  Random random_;
  Duration longest_gap_{};
  size_t waiting_ = 0;
};

class StarvedRelays : public ::testing::TestWithParam<const char*> {};

TEST_P(StarvedRelays, RefuseNoBatchThoughTheirGapsGrowToTenSeconds) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    Starvation mesh(GetParam(), seed);
    for (const Duration gap : {2200ms, 5000ms, 10'000ms}) {
      mesh.set_longest_gap(gap);
      EXPECT_EQ(mesh.refusals_in(20s), 0U) << "seed " << seed << ", gaps of " << gap / 1ms;
    }
    EXPECT_TRUE(mesh.delivers_once_fed()) << seed;
  }
}

TEST_P(StarvedRelays, RefuseNoBatchThoughTheyBeginWithLongGaps) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    Starvation mesh(GetParam(), seed);
    mesh.set_longest_gap(6s);
    EXPECT_EQ(mesh.refusals_in(37s), 0U) << seed;
  }
}

TEST_P(StarvedRelays, GetNoBatchAcceptedThreeSecondsIntoAnyOfTheirPauses) {
  Starvation mesh(GetParam(), 1);
  for (const Duration more : {0s, 5s, 0s, 0s, 2s, 0s}) {
    mesh.set_paused(true);
    mesh.refusals_in(2800ms);
    EXPECT_FALSE(mesh.accepts_any_in(200ms + more));
    mesh.set_paused(false);
    mesh.refusals_in(200ms);
  }
}

INSTANTIATE_TEST_SUITE_P(, StarvedRelays, ::testing::Values(kOneTier, kThreeTiers));

/// They answer the pings that were waiting in their sockets, and no later ones.
TEST(StarvedRelay, IsNotOneThatWasCutOffOneWayWhileItWasPaused) {
  Starvation mesh("a-r4 a-r5 a-r6 r4-r1 r5-r2 r6-r3 r1-b r2-b r3-b", 1);
  mesh.set_paused(true);
  mesh.refusals_in(3s);
  mesh.cut("r4", "r1");
  mesh.cut("r5", "r2");
  mesh.refusals_in(1s);
  mesh.set_paused(false);
  mesh.refusals_in(3s);
  EXPECT_FALSE(mesh.accepts_any_in(10s));
  EXPECT_EQ(mesh.refusals_in(10s), 50U);
}

TEST(StarvedRelay, AFirstGapOfTenSecondsRefusesNoBatch) {
  for (const char* drawing : {kOneTier, kThreeTiers}) {
    Starvation mesh(drawing, 1);
    for (const char* relay : {"r1", "r2"}) mesh.stall_repeatedly(relay, 1, 10s, 0s);
    EXPECT_EQ(mesh.refusals_in(15s), 0U);
  }
}

TEST(StarvedRelay, AFirstGapOfTenSecondsRefusesNoBatchThoughItsNeighboursRestartMeanwhile) {
  for (const auto& [drawing, neighbours] :
       {std::pair(kOneTier, std::vector{"a"}), std::pair(kThreeTiers, std::vector{"r4", "r5", "r6"})}) {
    Starvation mesh(drawing, 1);
    mesh.set_paused(true);
    for (const char* neighbour : neighbours) mesh.restart(neighbour);
    EXPECT_EQ(mesh.refusals_in(10s), 0U);
    EXPECT_GT(mesh.refusals_in(4s), 0U);
  }
}

TEST(StarvedRelay, ShortGapsOfRelaysInSeriesRefuseNoBatch) {
  Starvation mesh("a-r1 a-r2 a-r3 r1-r4 r2-r5 r3-r6 r4-b r5-b r6-b", 1);
  Duration first{};
  for (const char* relay : {"r4", "r5", "r1", "r2"}) mesh.stall_regularly(relay, std::exchange(first, first + 300ms));
  EXPECT_EQ(mesh.refusals_in(20s), 0U);
}

size_t refusals_over_long_links(int stalls, Duration stall, Duration turn, uint64_t seed = 1) {
  Starvation mesh("a-r1 a-r2 a-r3 r1-r4 r2-r5 r3-r6 r4-r7 r5-r8 r6-r9 r7-b r8-b r9-b", seed, 40);
  for (const char* relay : {"r4", "r8"}) mesh.stall_repeatedly(relay, stalls, stall, turn);
  return mesh.refusals_in(stalls * (stall + turn));
}

TEST(StarvedRelay, GapsThatRecurAfterJustOverASecondRefuseNoBatch) {
  for (const Duration turn : {900ms, 1100ms, 1200ms, 1300ms, 2000ms})
    EXPECT_EQ(refusals_over_long_links(10, 2s, turn), 0U) << turn / 1ms;
}

TEST(StarvedRelay, RecurringGapsOfOverTwoSecondsRefuseNoBatch) {
  EXPECT_EQ(refusals_over_long_links(20, 2200ms, 1100ms), 0U);
  for (const uint64_t seed : {1, 2, 3}) EXPECT_EQ(refusals_over_long_links(20, 2200ms, 1200ms, seed), 0U);
  for (const Duration turn : {3ms, 200ms}) EXPECT_EQ(refusals_over_long_links(6, 9500ms, turn), 0U) << turn / 1ms;
}

TEST(StarvedRelay, OnesThatThenStopAreRefusedInTime) {
  Starvation mesh(kOneTier, 1);
  mesh.set_longest_gap(2s);
  mesh.refusals_in(5s);
  mesh.set_longest_gap(1h);
  mesh.refusals_in(5s);
  EXPECT_FALSE(mesh.accepts_any_in(10s));
  EXPECT_EQ(mesh.refusals_in(10s), 50U);
}

}  // namespace
}  // namespace relaymesh::testing::starved_relay_test
