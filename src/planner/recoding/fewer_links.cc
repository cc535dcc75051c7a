#include "planner/recoding/fewer_links.h"

#include <algorithm>
#include <map>

namespace relaymesh::planner::recoding {
namespace {

constexpr int kMostRounds = 6;
constexpr uint64_t kMostWork = 500'000'000;
/// A link that has fallen idle is priced as if it carried this.
constexpr double kLeastShare = 0.01;

double cost_with_fees(const Terrain& terrain, const Shares& shares, double link_fee) {
  double cost = 0;
  for (size_t arc = 0; arc < shares.links.size(); ++arc) {
    cost += shares.amounts[arc] * terrain.price(shares.links[arc]) + link_fee;
  }
  return cost;
}

/// Other links that skip one relay of the plan, and so close no cycle, with the share that each might take over.
Shares shortcuts(const Terrain& terrain, const Shares& shares) {
  const Subgraph graph(terrain, shares.links);
  std::map<LinkId, double> found;
  for (uint32_t first = 0; first < shares.links.size(); ++first) {
    for (const uint32_t second : graph.arcs_from(graph.arcs()[first].head)) {
      const auto link =
          terrain.network().find_link(terrain.tail(shares.links[first]), terrain.head(shares.links[second]));
      if (!link || terrain.price(*link) == kInfinite || std::ranges::count(shares.links, *link) > 0) continue;
      found[*link] += std::min(shares.amounts[first], shares.amounts[second]);
    }
  }
  Shares direct;
  for (const auto& [link, amount] : found) {
    direct.links.push_back(link);
    direct.amounts.push_back(amount);
  }
  return direct;
}

}  // namespace

/// An LP cannot charge for a link's mere use. So each round spreads the fee over what the link carried in the last,
/// which drives the load from thin links to thick ones.
Shares on_fewer_links(const Terrain& terrain, const Shares& shares, double link_fee, Accuracy accuracy) {
  const Shares direct = shortcuts(terrain, shares);
  CutLp lp(terrain, shares, direct.links);
  std::vector<double> amounts = shares.amounts;
  amounts.insert(amounts.end(), direct.amounts.begin(), direct.amounts.end());
  Shares best = shares;
  for (int round = 0; round < kMostRounds; ++round) {
    for (uint32_t arc = 0; arc < amounts.size(); ++arc) {
      lp.set_surcharge(arc, link_fee / std::max(amounts[arc], kLeastShare));
    }
    if (!lp.solve(accuracy, kMostWork)) break;
    Shares fewer = lp.used_links();
    if (cost_with_fees(terrain, fewer, link_fee) < cost_with_fees(terrain, best, link_fee) - kNothing) {
      best = std::move(fewer);
    } else if (round > 0) {
      break;
    }
    amounts.assign(lp.shares().begin(), lp.shares().end());
  }
  return best;
}

}  // namespace relaymesh::planner::recoding
