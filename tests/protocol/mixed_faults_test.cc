// Cuts that are broken by faults of several kinds at once, or one after another. All times are virtual.

#include <gtest/gtest.h>

#include "protocol/drawn_network.h"

namespace relaymesh::testing::mixed_faults_test {
namespace {

using adversary::Misbehaviour;
using protocol::Intake;

constexpr const char* kThreeRoutes = "a-r1 a-r2 a-r3 r1-r4 r2-r5 r3-r6 r4-b r5-b r6-b";

/// On each route, a relay flips bits or drops, or its next link is cut one way.
void break_every_route(StreamMesh& mesh, const DrawnNetwork& id, Random& random) {
  for (uint64_t route = 1; route <= 3; ++route) {
    const uint64_t tier = random.below(2);
    const NodeId relay = id[fmt::format("r{}", route + 3 * tier)];
    const NodeId next = tier == 1 ? id["b"] : id[fmt::format("r{}", route + 3)];
    const uint64_t kind = random.below(4);
    if (kind < 2) mesh.misbehave(relay, kind == 0 ? Misbehaviour::kFlip : Misbehaviour::kDrop);
    if (kind == 2) mesh.mesh.cut(relay, next);
    if (kind == 3) mesh.mesh.cut(next, relay);
  }
}

/// Over 3 s after anything last got through, and not for a peer that seems to be down.
int batches_accepted_late(uint32_t z, uint64_t seed) {
  Random random = Random::from_seed(seed);
  const DrawnNetwork id(kThreeRoutes, 100, std::array{1, 5, 20}.at(random.below(3)));
  network::Session session = id.session();
  session.z = z;
  StreamMesh mesh(id.network(), session, {}, seed, PacketFaults{});
  trickle(mesh, 1s + random.below(15) * 200ms);
  break_every_route(mesh, id, random);
  int late = 0;
  Duration broken{};
  for (Duration done{}; done < 30s; done += 200ms) {
    if (mesh.intake() == Intake::kOpen) {
      late += broken > 3s && mesh.report().state != protocol::SessionState::kPeerDown ? 1 : 0;
      mesh.offer(3000);
    }
    const uint64_t delivered = mesh.delivered_bytes;
    mesh.mesh.time.run_for(200ms);
    broken = mesh.delivered_bytes == delivered ? broken + 200ms : 0ms;
  }
  return late;
}

TEST(MixedFaults, GetNoBatchAcceptedThoughAFlipperLetsSomeChecksPass) {
  for (const uint64_t seed : {556, 700, 708, 1581, 1962}) EXPECT_EQ(batches_accepted_late(0, seed), 0) << seed;
}

TEST(MixedFaults, GetNoBatchAcceptedWhileThePeerIsHeardOnlyNowAndThen) {
  for (const uint64_t seed : {41, 68, 85, 90, 128}) EXPECT_EQ(batches_accepted_late(1, seed), 0) << seed;
}

TEST(MixedFaults, GetNoBatchAcceptedWhenAPeerThatSeemedDownIsHeardOverOneWayLinks) {
  for (const uint64_t seed : {54, 73, 89}) EXPECT_EQ(batches_accepted_late(1, seed), 0) << seed;
  EXPECT_EQ(batches_accepted_late(0, 10), 0);
}

/// The longer it has forged, the older its last test is.
TEST(MixedFaults, ASilenceCountsFromItsOwnStartAndNotFromAnEarlierForgery) {
  for (Duration forged = 41s; forged < 43s; forged += 800ms) {
    const DrawnNetwork id(kThreeRoutes);
    StreamMesh mesh(id.network(), id.session(), {}, 1, PacketFaults{});
    trickle(mesh, 1s);
    mesh.misbehave(id["r1"], Misbehaviour::kForge);
    trickle(mesh, forged);
    mesh.misbehave(id["r1"], std::nullopt);
    mesh.mesh.cut(id["r1"], id["r4"]);
    mesh.mesh.cut(id["r4"], id["r1"]);
    mesh.kill(id["r2"]);
    const auto refuses = [&] { return mesh.intake() == Intake::kRefusing; };
    EXPECT_FALSE(mesh.mesh.time.run_until(refuses, 10s)) << forged / 1ms;
    EXPECT_TRUE(mesh.mesh.time.run_until(refuses, 3s)) << forged / 1ms;
  }
}

TEST(MixedFaults, ASessionKeepsOneStateThoughALinkThatItNeedsIsVeryNarrow) {
  const DrawnNetwork id(kThreeRoutes);
  StreamMesh mesh(id.network(), id.session(), {}, 1, PacketFaults{});
  trickle(mesh, 1s);
  mesh.kill(id["r3"]);
  mesh.mesh.set_width(id["r1"], id["r4"], 0.003);
  mesh.run_traffic(30s, 4);
  EXPECT_LE(mesh.sender().states.size(), 4U);
  mesh.run_traffic(3s, 4, [&] {
    EXPECT_EQ(mesh.report().state, protocol::SessionState::kDegraded);
    EXPECT_EQ(std::ranges::count(mesh.report().cut_links, protocol::LinkEnds{id["r1"], id["r4"]}), 1);
  });
  mesh.mesh.set_width(id["r1"], id["r4"], 1);
  mesh.mesh.time.run_for(5s);
  EXPECT_EQ(mesh.sender().states.back(), protocol::SessionState::kProtected);
}

}  // namespace
}  // namespace relaymesh::testing::mixed_faults_test
