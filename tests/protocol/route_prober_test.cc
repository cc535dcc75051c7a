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
