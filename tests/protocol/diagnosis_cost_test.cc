// What a failure costs in frames. All times are virtual.

#include <gtest/gtest.h>

#include "protocol/small_mesh.h"
#include "wire/frames.h"

namespace relaymesh::testing {
namespace {

class DiagnosisCost : public ::testing::Test {
 protected:
  DiagnosisCost() {
    mesh.run_traffic(1s, 20);
    mesh.mesh.on_send = [this](const VirtualNode& from, NodeId, const wire::Frame& frame) {
      if (from.id() != mesh.session.from || !frame.body.empty()) return;
      const wire::ParsedFrame parsed = wire::parse_frame(Buffer::copy_of(frame.head)).value();
      if (const auto* signed_plan = std::get_if<wire::SignedPlan>(&parsed)) plans.push_back(signed_plan->plan);
    };
  }

  [[nodiscard]] NodeId last_relay() {
    const planner::Plan plan = mesh.report().plan;
    return std::ranges::find(plan.links, mesh.session.to, &planner::PlanLink::to)->from;
  }
  [[nodiscard]] protocol::HealthReport health() { return mesh.sender().endpoint->health(); }

  StreamMesh mesh{small_network(), small_session(1), {.refining = false}};
  std::vector<wire::Plan> plans;  ///< Once for each link that they left the sender by.
};

TEST_F(DiagnosisCost, ADeadRelayIsNamedAndWatchedWithoutAProbe) {
  const NodeId relay = last_relay();
  const auto is_probe = [](const wire::Plan& plan) { return plan.edges.size() + 1 == plan.vertices.size(); };
  mesh.kill(relay);
  mesh.run_traffic(8s, 20);
  ASSERT_EQ(health().suspects.size(), 1U);
  EXPECT_EQ(health().suspects.front().relay, relay);
  EXPECT_EQ(std::ranges::count_if(plans, is_probe), 0);

  mesh.start(relay);
  mesh.run_traffic(3s, 20);
  EXPECT_TRUE(health().failing_links.empty());
  EXPECT_GT(std::ranges::count_if(plans, is_probe), 0) << "an answer alone must not reopen a link";
}

}  // namespace
}  // namespace relaymesh::testing
