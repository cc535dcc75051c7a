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
      if (const auto* envelope = std::get_if<wire::Envelope>(&parsed)) messages += envelope->trace ? 0 : 1;
    };
  }

  [[nodiscard]] NodeId last_relay() {
    const planner::Plan plan = mesh.report().plan;
    return std::ranges::find(plan.links, mesh.session.to, &planner::PlanLink::to)->from;
  }
  [[nodiscard]] protocol::HealthReport health() { return mesh.sender().endpoint->health(); }

  StreamMesh mesh{small_network(), small_session(1), {.refining = false}};
  std::vector<wire::Plan> plans;  ///< Once for each link that they left the sender by.
  int messages = 0;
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

TEST_F(DiagnosisCost, ASessionWithNothingToSendLeavesItsRoutesUntilItHas) {
  ASSERT_TRUE(mesh.drain());
  mesh.mesh.time.run_for(500ms);
  messages = 0;
  for (NodeId uplink : mesh.mesh.network().neighbours(mesh.session.from)) {
    mesh.kill(uplink);
    mesh.mesh.time.run_for(50ms);
    mesh.start(uplink);
    mesh.mesh.time.run_for(200ms);
  }
  EXPECT_EQ(messages, 0);
  mesh.offer(100'000);
  EXPECT_TRUE(mesh.drain(500ms));
}

}  // namespace
}  // namespace relaymesh::testing
