// The map lists two keys for a node, which holds only one of them. All times are virtual.

#include <gmock/gmock.h>

#include "protocol/drawn_network.h"

namespace relaymesh::testing {
namespace {

using protocol::SessionState;

class ListedKeys : public ::testing::TestWithParam<std::vector<std::string>> {
 protected:
  ListedKeys() {
    for (const std::string& name : GetParam()) spares.emplace(id[name], crypto::Identity::generate(random));
    mesh.publish([&](network::Map& map) {
      for (const auto& [node, key] : spares) map.enrolments[index(node)].keys.push_back(key.public_key());
    });
    trickle(mesh, 1s);
  }

  /// Each node comes back on a machine that has the key which it did not have.
  void move_to_other_machines() {
    for (auto& [node, key] : spares) {
      mesh.kill(node);
      const crypto::Identity held = mesh.mesh.credentials(node).keys.front();
      mesh.mesh.set_keys(node, {std::exchange(key, held)});
      mesh.start(node);
      trickle(mesh, 15s);
    }
  }

  void expect_no_trouble() {
    ASSERT_TRUE(mesh.drain(1s));
    EXPECT_EQ(mesh.report().state, SessionState::kProtected);
    EXPECT_FALSE(mesh.has_refused_or_doubted());
    EXPECT_THAT(mesh.sender().endpoint->health().failing_links, ::testing::IsEmpty());
  }

  Random random = Random::from_seed(2);
  DrawnNetwork id{"a-r1 a-r2 r1-r3 r2-r4 r3-b r4-b"};
  StreamMesh mesh{id.network(), id.session()};
  std::map<NodeId, crypto::Identity> spares;
};

TEST_P(ListedKeys, EitherOneServes) {
  expect_no_trouble();
  move_to_other_machines();
  expect_no_trouble();
  move_to_other_machines();
  expect_no_trouble();
}

TEST_P(ListedKeys, ARelaysOtherKeyIsFoundWithinTwoSeconds) {
  for (auto& [node, key] : spares) {
    if (!mesh.mesh.network().is_relay(node)) continue;
    mesh.kill(node);
    mesh.mesh.set_keys(node, {key});
    mesh.start(node);
  }
  trickle(mesh, 2s);
  EXPECT_EQ(mesh.intake(), protocol::Intake::kOpen);
  EXPECT_THAT(mesh.sender().endpoint->health().failing_links, ::testing::IsEmpty());
}

TEST_P(ListedKeys, ALaterMapDoesNotMakeANodeAStrangerAgain) {
  move_to_other_machines();
  mesh.sender().states.clear();
  mesh.publish([](network::Map&) {});
  trickle(mesh, 2s);
  expect_no_trouble();
  EXPECT_THAT(mesh.sender().states, ::testing::IsEmpty());
}

TEST_P(ListedKeys, GatewaysThatStartLaterFindTheKey) {
  move_to_other_machines();
  for (const char* bank : {"a", "b"}) mesh.kill(id[bank]);
  for (const char* bank : {"a", "b"}) mesh.start(id[bank]);
  trickle(mesh, 4s);
  expect_no_trouble();
}

INSTANTIATE_TEST_SUITE_P(, ListedKeys,
                         ::testing::ValuesIn(std::vector<std::vector<std::string>>{
                             {"a"}, {"b"}, {"r3"}, {"a", "b", "r1", "r2", "r3", "r4"}}));

}  // namespace
}  // namespace relaymesh::testing
