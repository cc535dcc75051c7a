#include "node/status.h"

#include <gtest/gtest.h>

#include "support/enrolled_network.h"

namespace relaymesh::node {
namespace {

struct StatusListsTest : ::testing::Test, testing::EnrolledNetwork {};

TEST_F(StatusListsTest, CostNoMoreThanTheMapWhateverTheyRepeat) {
  NodeStatus sent{.sessions = {{.backlog = {kWest}}, {.backlog = {kOak}}}};
  for (int round = 0; round < 10; ++round) {
    for (uint16_t pair = 0; pair < 25; ++pair) {
      const auto from = static_cast<NodeId>(pair / 5);
      const auto to = static_cast<NodeId>(pair % 5);
      sent.health.failing_links.push_back({from, to});
      sent.sessions[0].cut_links.push_back({from, to});
    }
  }
  sent.health.suspects.assign(5, {kOak, sent.health.failing_links});
  const NodeStatus kept = decode_status(encode(sent), map(1).network).value();
  EXPECT_EQ(kept.health.failing_links.size(), 12) << "both directions of six links";
  ASSERT_EQ(kept.health.suspects.size(), 1);
  EXPECT_EQ(kept.health.suspects[0].evidence.size(), 4);
  ASSERT_EQ(kept.sessions.size(), 1);
  EXPECT_EQ(kept.sessions[0].cut_links.size(), 12);
}

}  // namespace
}  // namespace relaymesh::node
