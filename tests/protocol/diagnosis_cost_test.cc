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
      if (const auto* envelope = std::get_if<wire::Envelope>(&parsed))
        messages += envelope->cargo == wire::Cargo::kMessage ? 1 : 0;
    };
  }

  static bool is_probe(const wire::Plan& plan) { return plan.edges.size() + 1 == plan.vertices.size(); }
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
  mesh.kill(relay);
  mesh.run_traffic(8s, 20);
  ASSERT_EQ(health().suspects.size(), 1U);
  EXPECT_EQ(health().suspects.front().relay, relay);
  EXPECT_EQ(std::ranges::count_if(plans, is_probe), 0);

  mesh.start(relay);
  mesh.run_traffic(3s, 20);
  EXPECT_TRUE(health().failing_links.empty());
  EXPECT_EQ(std::ranges::count_if(plans, is_probe), 0) << "its neighbours say that it is back";
}

TEST_F(DiagnosisCost, AnAnswerAloneDoesNotReopenALinkThatFailedATest) {
  const NodeId relay = last_relay();
  mesh.misbehave(relay, adversary::Misbehaviour::kDrop);
  mesh.run_traffic(3s, 20);
  ASSERT_FALSE(health().failing_links.empty());
  plans.clear();
  mesh.misbehave(relay, std::nullopt);
  mesh.run_traffic(3s, 20);
  EXPECT_TRUE(health().failing_links.empty());
  EXPECT_GT(std::ranges::count_if(plans, is_probe), 0);
}

/// The address sanitizer judges these two: the runtime's tasks go after the endpoint.
TEST_F(DiagnosisCost, AnEndpointMayGoWithAProbeOnItsWay) {
  mesh.misbehave(last_relay(), adversary::Misbehaviour::kForge);
  mesh.offer(20'000'000);
  ASSERT_TRUE(mesh.mesh.time.run_until([&] { return std::ranges::any_of(plans, is_probe); }, 10s));
  mesh.sender().endpoint.reset();
  mesh.sender().node.kill();
}

TEST_F(DiagnosisCost, AnEndpointMayGoWithAGenerationBeingCoded) {
  ASSERT_TRUE(mesh.drain());
  const uint64_t generations = mesh.report().generations;
  mesh.offer(20'000'000);
  ASSERT_TRUE(mesh.mesh.time.run_until([&] { return mesh.report().generations > generations; }, 1s));
  mesh.sender().endpoint.reset();
  mesh.sender().node.kill();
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
