// Resends on suspicion alone. All times are virtual.

#include <gtest/gtest.h>

#include "protocol/drawn_network.h"
#include "protocol/sending/send_stream.h"
#include "protocol/sending/stragglers.h"
#include "protocol/small_mesh.h"

namespace relaymesh::testing {
namespace {

constexpr const char* kFiveRoutes = "a-r1 a-r2 a-r3 a-r4 a-r5 r1-b r2-b r3-b r4-b r5-b";

/// It does not wait for them to be found, which takes over 600 ms.
TEST(Resend, CompletesABatchThatMoreThanZRelaysHaveThinned) {
  const DrawnNetwork id(kFiveRoutes, 1000, 10);
  StreamMesh mesh(id.network(), id.session());
  mesh.run_traffic(10s, 10);
  ASSERT_TRUE(mesh.drain(1s));
  for (const char* relay : {"r1", "r2"}) mesh.misbehave(id[relay], adversary::Misbehaviour::kDrop);
  mesh.offer(200'000);
  EXPECT_TRUE(mesh.drain(300ms));
  EXPECT_EQ(mesh.report().resent_generations, 1U);
}

/// The far link may need two round trips for its repairs, so a generation is not expected for 700 ms.
TEST(Resend, OfASmallGenerationWaitsForNoRepairsOnAPlanThatIsKnownToBeSevered) {
  const DrawnNetwork id(kFiveRoutes, 1000, 60);
  StreamMesh mesh(id.network(), id.session(), {.recoding = false});
  mesh.offer(100'000);
  ASSERT_TRUE(mesh.drain(2s));
  for (const char* relay : {"r1", "r2"}) mesh.kill(id[relay]);
  mesh.offer(100'000);
  EXPECT_TRUE(mesh.mesh.time.run_until([&] { return mesh.delivered_bytes == mesh.offered_bytes; }, 500ms));
  EXPECT_GT(mesh.report().resent_generations, 0U);
}

TEST(Resend, IsNotSetOffByZRelays) {
  using enum adversary::Misbehaviour;
  const DrawnNetwork id(kFiveRoutes, 1000, 10);
  for (const adversary::Misbehaviour lie : {kDrop, kDelay, kStall, kFlip}) {
    StreamMesh mesh(id.network(), id.session());
    mesh.run_traffic(2s, 10);
    mesh.misbehave(id["r1"], lie);
    mesh.run_traffic(2s, 10);
    EXPECT_TRUE(mesh.drain(1s));
    EXPECT_EQ(mesh.report().resent_generations, 0U) << static_cast<int>(lie);
  }
}

/// Every link is late, and relays stop in turn for much longer, as when they share one processor.
TEST(Resend, IsRareInAStarvedMeshThatLosesNothing) {
  const DrawnNetwork id(kFiveRoutes, 1000, 10);
  uint64_t generations = 0;
  uint64_t resent = 0;
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    StreamMesh mesh(id.network(), id.session(), {}, seed);
    mesh.run_traffic(1s, 5);
    for (const network::Link& link : mesh.mesh.network().links()) mesh.mesh.set_jitter(link.from, link.to, 200ms);
    Random random = Random::from_seed(seed);
    VirtualTime& time = mesh.mesh.time;
    for (const char* name : {"r1", "r2", "r3", "r4", "r5"}) {
      const NodeId relay = id[name];
      for (Instant at = time.now(); at < time.now() + 60s; at += from_seconds(2 * random.fraction())) {
        time.schedule(at, [&mesh, relay] { mesh.process(relay).pause(); });
        at += from_seconds(1.5 * random.fraction());
        time.schedule(at, [&mesh, relay] { mesh.process(relay).resume(); });
      }
    }
    mesh.run_traffic(60s, 2);
    ASSERT_TRUE(mesh.drain(1min));
    generations += mesh.report().generations;
    resent += mesh.report().resent_generations;
  }
  EXPECT_LE(resent, generations / 25);
}

/// The gateway has measured no lag yet, its traces find links silent, and small generations outrun large ones.
TEST(Resend, KeepsTheBillThoughABurstStarvesEveryRelay) {
  for (const double cores : {0.01, 0.03, 0.05}) {
    for (uint64_t seed = 1; seed <= 3; ++seed) {
      VirtualMachine machine{cores};
      StreamMesh mesh(small_network(), small_session(1), {}, seed);
      for (size_t node = 0; node < mesh.mesh.network().nodes().size(); ++node) {
        if (const auto id = static_cast<NodeId>(node); mesh.mesh.network().is_relay(id))
          mesh.process(id).move_to(machine);
      }
      mesh.run_traffic(1s, 160);
      ASSERT_TRUE(mesh.drain(5min));
      const double per_gb = mesh.dollars / static_cast<double>(mesh.offered_bytes) * 1e9;
      EXPECT_LT(per_gb / mesh.report().optimum_per_gb, 1.15) << cores << " cores, seed " << seed;
    }
  }
}

/// Two flights leave on one plan. The first goes again on another, and is then acknowledged.
bool is_the_second_lost(std::optional<uint64_t> needed_resends) {
  protocol::SendStream stream;
  Instant now(1h);
  const auto launch = [&](wire::PlanId plan) {
    protocol::Flight& flight = stream.launch(100).second;
    flight.plan = plan;
    flight.sent = now += 1s;
    if (flight.sendings == 1) flight.first_sent = now;
  };
  stream.write(Buffer::copy_of(Bytes(200)), 0, now);
  launch(wire::PlanId{1});
  launch(wire::PlanId{1});
  stream.lose_if([first = stream.first_flight()](const protocol::Flight& flight) { return &flight == first; });
  launch(wire::PlanId{2});
  stream.acknowledge({.received = 100, .needed_resends = needed_resends}, now + 1s, 100ms);
  return stream.first_flight()->is_passed_over;
}

TEST(Resend, OfTheRestFollowsOnlyIfTheFirstWasNeeded) {
  EXPECT_FALSE(is_the_second_lost(0));
  EXPECT_TRUE(is_the_second_lost(1));
  EXPECT_TRUE(is_the_second_lost(std::nullopt)) << "a receiver before 0.4.1 does not say";
}

TEST(Stragglers, DelayResendsOnlyAsFarAsTheMeshLagsAndAreForgotten) {
  protocol::Stragglers stragglers;
  const Instant now = Instant{} + 1h;
  stragglers.on_arrival(1s, 0s, now);
  EXPECT_EQ(stragglers.grace(now), 0s);
  stragglers.on_arrival(1s, 300ms, now);
  EXPECT_GT(stragglers.grace(now + 2s), 3s);
  EXPECT_LT(stragglers.grace(now + 1min), 50ms);
  for (int prompt = 0; prompt < 150; ++prompt) stragglers.on_arrival(-10ms, 300ms, now);
  EXPECT_LT(stragglers.grace(now), 50ms);
}

TEST(Stragglers, DelayNoResendUntilTooManyHaveBeenNeedless) {
  protocol::Stragglers stragglers;
  const Instant now = Instant{} + 1h;
  for (int prompt = 0; prompt < 1000; ++prompt) stragglers.on_arrival(-10ms, 0s, now);
  stragglers.on_arrival(2500ms, 2s, now);
  stragglers.on_needless_resends(10);
  EXPECT_EQ(stragglers.grace(now), 0s);
  stragglers.on_needless_resends(20);
  EXPECT_EQ(stragglers.grace(now), 10s);
  stragglers.on_needless_resends(UINT64_MAX);
  EXPECT_EQ(stragglers.grace(now), 10s);
}

}  // namespace
}  // namespace relaymesh::testing
