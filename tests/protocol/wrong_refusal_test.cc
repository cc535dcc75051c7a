// All times are virtual. A disabled test shows a fault that is still open: see journal/history-checker.md.

#include <gmock/gmock.h>

#include "planner/stripes.h"
#include "protocol/small_mesh.h"

namespace relaymesh::testing {
namespace {

using protocol::SessionState;

/// Each bank has three uplinks, and each of those reaches all six cables.
const network::Network& ocean() {
  static const network::Network network = network::load_network(RELAYMESH_SOURCE_DIR "/examples/ocean").value();
  return network;
}

NodeId id(std::string_view name) { return ocean().find_node(name).value(); }

TEST(WrongRefusal, DISABLED_AnUplinkThatReturnsIsReopenedThoughTwoOfItsNeighboursStayDead) {
  StreamMesh mesh(ocean(), *ocean().find_session(id("london"), id("newyork")));
  mesh.run_traffic(500ms, 1);
  for (const char* relay : {"elm-bude", "cedar-bude", "birch-london", "cedar-london"}) mesh.kill(id(relay));
  mesh.run_traffic(3s, 1);
  ASSERT_EQ(mesh.report().state, SessionState::kInfeasible);

  mesh.start(id("birch-london"));
  const planner::Conditions dead{.closed_relays = {id("elm-bude"), id("cedar-bude"), id("cedar-london")}};
  ASSERT_TRUE(planner::plan_stripes(ocean(), mesh.session, dead).has_value());
  mesh.offer(1000);
  EXPECT_TRUE(mesh.drain(600s));
  EXPECT_EQ(mesh.report().state, SessionState::kProtected);
}

TEST(WrongRefusal, DISABLED_AnIdleSessionIsNotInfeasibleWhileItsPeersLinksComeBackOneByOne) {
  // With this seed's traffic, no poll goes unanswered during the outage.
  StreamMesh mesh(ocean(), *ocean().find_session(id("london"), id("newyork")), {}, 286);
  const auto cut = [&](std::string_view relay, bool is_cut) {
    mesh.mesh.cut(id(relay), mesh.session.to, is_cut);
    mesh.mesh.cut(mesh.session.to, id(relay), is_cut);
  };
  mesh.run_traffic(1s, 5);
  for (const char* relay : {"alder-newyork", "birch-newyork", "cedar-newyork"}) cut(relay, true);
  mesh.mesh.time.run_for(3390ms);
  cut("cedar-newyork", false);
  // The other two last resent just before the end. The promise excuses the first 2 s.
  mesh.mesh.time.run_for(2800ms);
  EXPECT_NE(mesh.report().state, SessionState::kInfeasible);
}

}  // namespace
}  // namespace relaymesh::testing
