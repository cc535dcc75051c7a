#include "protocol/blame/shortfall.h"

#include <gtest/gtest.h>

namespace relaymesh::protocol {
namespace {

enum Place : uint16_t { kFrom, kTo, kShared, kFirstBad, kSecondBad, kAfterFirst, kAfterSecond, kClear, kPlaces };

TEST(Shortfall, ZRelaysCannotPassForMoreByFailingTowardOneNeighbour) {
  std::vector<network::Node> nodes;
  for (int place = 0; place < kPlaces; ++place) {
    const std::string name = std::to_string(place);
    nodes.push_back({name, place <= kTo ? network::NodeKind::kSite : network::NodeKind::kRelay, name, "", 1000});
  }
  const std::vector<std::pair<Place, Place>> failing{
      {kFirstBad, kShared}, {kSecondBad, kShared}, {kFirstBad, kAfterFirst}, {kSecondBad, kAfterSecond}};
  std::vector<std::pair<Place, Place>> ends = failing;
  for (const Place relay : {kFirstBad, kSecondBad, kClear}) ends.emplace_back(kFrom, relay);
  for (const Place relay : {kShared, kAfterFirst, kAfterSecond, kClear}) ends.emplace_back(relay, kTo);
  std::vector<network::Link> links;
  links.reserve(ends.size());
  for (const auto& [from, to] : ends) links.push_back({NodeId{from}, NodeId{to}, 0.01, 1000, 1});
  const network::Session session{NodeId{kFrom}, NodeId{kTo}, 1, 2};
  const network::Network network(nodes, links, {session});
  const planner::PricedGraph whole(network, {});

  planner::Conditions failures;
  for (const auto& [from, to] : failing) failures.closed_links.insert(*network.find_link(NodeId{from}, NodeId{to}));
  EXPECT_FALSE(find_shortfall(whole, session, failures).exceeds_surplus);
  failures.closed_links.insert(*network.find_link(NodeId{kClear}, NodeId{kTo}));
  EXPECT_TRUE(find_shortfall(whole, session, failures).exceeds_surplus);
}

}  // namespace
}  // namespace relaymesh::protocol
