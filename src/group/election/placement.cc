#include "group/election/placement.h"

#include <algorithm>
#include <map>
#include <numeric>

namespace relaymesh::group {
namespace {

using Weights = std::array<double, kShards>;

std::array<ShardId, kShards> heaviest_first(const Weights& weights) {
  std::array<ShardId, kShards> shards{};
  std::iota(shards.begin(), shards.end(), ShardId{0});
  std::ranges::stable_sort(shards, std::greater(), [&](ShardId shard) { return weights[shard]; });
  return shards;
}

/// Idle shards are spread too.
double least_weight_of(const Weights& weights) { return std::max(std::ranges::max(weights) / 1000, 1e-9); }

}  // namespace

Placement place_shards(const Members& members, const Weights& weights, const Sites& sites) {
  const double least_weight = least_weight_of(weights);
  Placement placement;
  for (size_t rank = 0; rank < members.size(); ++rank) {
    std::map<MemberId, double> load;
    // By owner too, so that the shards of one that fails go to several.
    std::map<std::pair<MemberId, MemberId>, double> load_behind;
    for (const ShardId shard : heaviest_first(weights)) {
      std::vector<MemberId>& order = placement[shard];
      const MemberId owner = order.empty() ? 0 : order.front();
      const MemberId next = *std::ranges::min_element(members, {}, [&](MemberId member) {
        return std::tuple(std::ranges::count(order, member), sites.count_beside(member, order),
                          load[member] + load_behind[{owner, member}]);
      });
      order.push_back(next);
      load[next] += std::max(weights[shard], least_weight);
      load_behind[{owner, next}] += std::max(weights[shard], least_weight);
    }
  }
  return placement;
}

Deal deal_shards(const Directory& directory, const Weights& weights, size_t workers) {
  // One that has yet to hear from its group expects the usual one.
  const Members keepers = directory.keepers().size() > 1 ? directory.keepers() : Members{1, 2, 3};
  const Placement placement = place_shards(keepers, weights, Sites(directory));
  std::vector<size_t> all(workers);
  std::iota(all.begin(), all.end(), 0);
  std::vector<double> load(workers);
  std::map<std::pair<MemberId, size_t>, double> load_from;
  Deal deal{};
  for (const ShardId shard : heaviest_first(weights)) {
    const MemberId owner = placement[shard].front();
    deal[shard] = std::ranges::min(all, {}, [&](size_t worker) {
      return std::pair(load_from[{owner, worker}], load[worker]);
    });
    const double weight = std::max(weights[shard], least_weight_of(weights));
    load[deal[shard]] += weight;
    load_from[{owner, deal[shard]}] += weight;
  }
  return deal;
}

}  // namespace relaymesh::group
