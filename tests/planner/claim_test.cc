#include "planner/claim.h"

#include <gtest/gtest.h>

#include "network/network_files.h"
#include "planner/allocation.h"

namespace relaymesh::planner {
namespace {

network::Network busy_network() {
  const network::Network small = network::load_network(RELAYMESH_SOURCE_DIR "/examples/small").value();
  std::vector<network::Session> sessions = small.sessions();
  for (network::Session& session : sessions) session.mbps *= 10;
  return {small.nodes(), small.links(), sessions};
}

class Claims : public ::testing::Test {
 protected:
  Claims() {
    for (const Verdict& verdict : allocate(network, {.recoding = false, .threads = 1}).verdicts) {
      const Advice& advice = verdict.advice.value();
      claims.emplace_back(network, at_rate(*network.find_session(advice.from, advice.to), advice.reserved_mbps),
                          advice.plans, advice.unreserved);
    }
  }

  /// What the sessions that hold the link, or those that do not, may count on there together, over its capacity.
  double claimed(LinkId link, bool by_holders) const {
    double mbps = 0;
    for (const CapacityClaim& claim : claims)
      mbps += claim.held().contains(link) == by_holders ? claim.mbps(network, link) : 0;
    return mbps / network.link(link).capacity_mbps;
  }

  network::Network network = busy_network();
  std::vector<CapacityClaim> claims;
};

TEST_F(Claims, HoldersDivideALinksSpareAndNobodyElseHasAny) {
  double most = 0;
  for (size_t at = 0; at < network.links().size(); ++at) {
    most = std::max(most, claimed(static_cast<LinkId>(at), true));
    EXPECT_EQ(claimed(static_cast<LinkId>(at), false), 0);
  }
  EXPECT_NEAR(most, 1 - kHeadroom, 1e-9);
}

TEST_F(Claims, SessionsThatOneRelayDisplacesNeverClaimTheSameSpare) {
  double most = 0;
  for (size_t relay = 0; relay < network.nodes().size(); ++relay) {
    for (CapacityClaim& claim : claims) claim.displace(network, {.closed_relays = {static_cast<NodeId>(relay)}});
    for (size_t at = 0; at < network.links().size(); ++at)
      most = std::max(most, claimed(static_cast<LinkId>(at), false));
  }
  EXPECT_GT(most, 0.9);
  EXPECT_LE(most, 1 - kHeadroom);
}

TEST_F(Claims, ARoomHoldsTheReservationAndAgreesWithEachPlace) {
  CapacityClaim& claim = claims.front();
  claim.displace(network, {.closed_links = {std::get<LinkId>(claim.held().begin()->first)}});
  for (const double shares : {1, 4}) {
    const Room room = claim.room(network, idle_room(network), shares);
    EXPECT_TRUE(fits(claim.held(), room));
    for (size_t at = 0; at < network.links().size(); ++at)
      EXPECT_NEAR(room.link_mbps[at], claim.mbps(network, static_cast<LinkId>(at), shares), 1e-6);
  }
}

}  // namespace
}  // namespace relaymesh::planner
