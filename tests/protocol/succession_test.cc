// Of two gateways with one key, one works and the other says that it is displaced.

#include <gmock/gmock.h>

#include "protocol/small_mesh.h"
#include "support/known_bug.h"
#include "wire/messages.h"

namespace relaymesh::testing {
namespace {

class Succession : public ::testing::TestWithParam<bool> {
 protected:
  StreamMesh::Bank& newest() { return GetParam() ? mesh.sender() : mesh.receiver(); }
  [[nodiscard]] NodeId bank() const { return GetParam() ? mesh.session.from : mesh.session.to; }

  void cut_off(NodeId relay, bool is_cut) {
    mesh.mesh.cut(bank(), relay, is_cut);
    mesh.mesh.cut(relay, bank(), is_cut);
  }

  StreamMesh mesh{small_network(), small_session(2)};
};

INSTANTIATE_TEST_SUITE_P(AsSender, Succession, ::testing::Bool());

TEST_P(Succession, AShortLivedCloneThatReachedOneRelayStillStopsTheOriginal) {
  StreamMesh::Bank& original = newest();
  const std::vector<NodeId> relays = mesh.mesh.network().neighbours(bank());
  for (const NodeId relay : std::span(relays).subspan(1)) cut_off(relay, true);
  mesh.start(bank());
  ASSERT_TRUE(mesh.mesh.time.run_until([&] { return original.displaced; }, 2s));
  EXPECT_FALSE(newest().displaced);
}

TEST_P(Succession, AMachineThatComesBackStopsAndItsReplacementGoesOn) {
  StreamMesh::Bank& original = newest();
  original.node.pause();
  for (const NodeId relay : mesh.mesh.network().neighbours(bank())) mesh.mesh.reset(bank(), relay);
  mesh.mesh.time.run_for(20s);
  mesh.start(bank());
  mesh.offer(100'000);
  ASSERT_TRUE(mesh.drain());

  original.node.resume();
  mesh.mesh.time.run_for(5s);
  EXPECT_TRUE(original.displaced);
  EXPECT_FALSE(newest().displaced);
  mesh.offer(100'000);
  EXPECT_TRUE(mesh.drain());
}

TEST_P(Succession, AMachineThatComesBackDoesNotStopAReplacementWhoseClockIsBehind) {
  StreamMesh::Bank& original = newest();
  original.node.pause();
  for (const NodeId relay : mesh.mesh.network().neighbours(bank())) mesh.mesh.reset(bank(), relay);
  mesh.mesh.time.run_for(20s);
  mesh.mesh.wall_offset = -1h;
  mesh.start(bank());
  mesh.offer(100'000);
  ASSERT_TRUE(mesh.drain());

  original.node.resume();
  mesh.mesh.time.run_for(5s);
  EXPECT_NE(original.displaced, newest().displaced);
  known_bug("the replacement stopped", [&] { EXPECT_FALSE(newest().displaced) << "the replacement stopped"; });
}

TEST(Incarnations, OfTwoLoneProcessesOnlyTheLaterMaySignForTheOther) {
  Random random = Random::from_seed(1);
  const WallTime start(1'800'000'000s);
  for (int round = 0; round < 100; ++round) {
    const wire::Incarnation earlier = wire::draw_incarnation(start, random);
    const wire::Incarnation later = wire::draw_incarnation(start + 1us, random);
    EXPECT_TRUE(may_succeed(later, earlier));
    EXPECT_FALSE(may_succeed(earlier, later));
  }
}

}  // namespace
}  // namespace relaymesh::testing
