#include <gmock/gmock.h>

#include "planner/routes.h"
#include "protocol/small_mesh.h"

namespace relaymesh::testing {
namespace {

struct RouteProberTest : ::testing::Test {
  std::vector<std::optional<size_t>> probe(const std::vector<wire::Route>& asked) {
    std::optional<protocol::ProbedRoutes> found;
    mesh.sender().endpoint->probe(asked, [&](protocol::ProbedRoutes probed) { found = std::move(probed); });
    mesh.run_traffic(5s, 0.01);
    return found.value().links_crossed;
  }

  StreamMesh mesh{small_network(), small_session(1)};
  std::vector<wire::Route> routes = planner::disjoint_routes(small_network(), {mesh.session.from, mesh.session.to, 2});
};

TEST_F(RouteProberTest, StopsAtARelayThatDropsOrRewrites) {
  using adversary::Misbehaviour;
  EXPECT_THAT(probe(routes), ::testing::ElementsAre(routes[0].size() - 1, routes[1].size() - 1));
  for (const Misbehaviour fault : {Misbehaviour::kDrop, Misbehaviour::kFlip, Misbehaviour::kForge}) {
    mesh.misbehave(routes[0][1], fault);
    EXPECT_THAT(probe(routes), ::testing::ElementsAre(::testing::Optional(::testing::Le(1)), routes[1].size() - 1));
  }
}

TEST(NarrowRoutes, AreNotFilledByTheirProbes) {
  std::vector<network::Link> links = small_network().links();
  for (network::Link& link : links) link.capacity_mbps = 0.024;
  network::Session session = small_session(1);
  session.mbps = 0.005;
  const network::Network narrow(small_network().nodes(), links, {session});
  const std::vector<wire::Route> routes = planner::disjoint_routes(narrow, {session.from, session.to, 2});
  StreamMesh mesh(narrow, session);
  mesh.mesh.time.run_for(30s);
  size_t sent_bytes = 0;
  mesh.mesh.on_send = [&](const VirtualNode& from, NodeId to, const wire::Frame& frame) {
    if (from.id() == session.from && to == routes[0][1]) sent_bytes += frame.size();
  };
  std::optional<protocol::ProbedRoutes> found;
  mesh.sender().endpoint->probe(routes, [&](protocol::ProbedRoutes probed) { found = std::move(probed); });
  ASSERT_TRUE(mesh.mesh.time.run_until([&] { return found.has_value(); }, 10s));
  EXPECT_THAT(found.value().links_crossed, ::testing::ElementsAre(routes[0].size() - 1, routes[1].size() - 1));
  EXPECT_LT(sent_bytes, 4500) << "the link carries 3,000 bytes a second";
}

TEST_F(RouteProberTest, TakesNoRouteThatASessionCouldNot) {
  const NodeId from = mesh.session.from;
  const NodeId to = mesh.session.to;
  const wire::Route& sound = routes[0];
  wire::Route looped = sound;
  looped.insert(looped.begin() + 1, {sound[1], sound[2]});
  const std::vector<wire::Route> bad{{},
                                     {from},
                                     {from, to},
                                     {from, NodeId{60'000}, to},
                                     {sound.rbegin(), sound.rend()},
                                     {sound.begin(), sound.end() - 1},
                                     looped};
  EXPECT_THAT(probe(bad), ::testing::Each(std::nullopt));
}

}  // namespace
}  // namespace relaymesh::testing
