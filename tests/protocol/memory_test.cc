// What a long churn leaves behind. All times are virtual.

#include <gtest/gtest.h>

#include "protocol/small_mesh.h"

namespace relaymesh::testing {
namespace {

TEST(Churn, ASenderLetsGoOfThePlansThatItHasLeft) {
  StreamMesh mesh(small_network(), small_session(1));
  const auto plans_at_rest = [&] {
    mesh.run_traffic(60s, 2);
    return mesh.sender().endpoint->counters().plans;
  };
  const auto before = plans_at_rest();
  for (int round = 0; round < 10; ++round) {
    const NodeId relay = mesh.thinnest_cut().at(0);
    mesh.kill(relay);
    mesh.run_traffic(3s, 2);
    mesh.start(relay);
  }
  EXPECT_LE(plans_at_rest(), before + 1);
}

}  // namespace
}  // namespace relaymesh::testing
