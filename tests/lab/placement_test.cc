#include "lab/placement.h"

#include <gtest/gtest.h>

#include "lab/small_world.h"

namespace relaymesh::lab {
namespace {

/// With three more relays, which have no link and so no traffic.
network::Network with_regions(const std::array<const char*, 8>& regions) {
  const network::Network small = three_paths();
  std::vector<network::Node> nodes = small.nodes();
  for (const char* name : {"r4", "r5", "r6"}) nodes.push_back({name, network::NodeKind::kRelay, "", "", 1000});
  for (size_t i = 0; i < nodes.size(); ++i) nodes[i].region = regions.at(i);
  return {std::move(nodes), small.links(), {{kA, kB, 150, 1}}};
}

TEST(Placement, SplitsARegionThatWouldOverloadItsHost) {
  const std::vector<uint32_t> hosts = place_on_hosts(with_regions({"x", "x", "x", "x", "x", "y", "z", "z"}), 3);
  EXPECT_NE(hosts[index(kA)], hosts[index(kB)]);
  // Each bank weighs as much as two of the busy relays.
  for (const NodeId bank : {kA, kB}) {
    EXPECT_NE(hosts[index(relay_id(2))], hosts[index(bank)]);
    EXPECT_NE(hosts[index(relay_id(3))], hosts[index(bank)]);
  }
}

TEST(Placement, KeepsRegionsTogetherWhereThatIsAsEven) {
  const std::vector<uint32_t> hosts = place_on_hosts(with_regions({"x", "y", "x", "x", "y", "y", "y", "y"}), 2);
  EXPECT_EQ(hosts, (std::vector<uint32_t>{0, 1, 0, 0, 1, 1, 1, 1}));
}

TEST(Placement, ByRegionGivesEachAHostInTurn) {
  const network::Network network = with_regions({"y", "y", "y", "y", "y", "x", "z", "x"});
  EXPECT_EQ(place_by_region(network, 3).value(), (std::vector<uint32_t>{0, 0, 0, 0, 0, 1, 2, 1}));
  EXPECT_FALSE(place_by_region(network, 2));
}

}  // namespace
}  // namespace relaymesh::lab
