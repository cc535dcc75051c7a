#include "group/election/placement.h"

#include <algorithm>
#include <map>
#include <numeric>

namespace relaymesh::group {

Placement place_shards(const Members& members, const std::array<double, kShards>& weights, const Sites& sites) {
  std::array<ShardId, kShards> heaviest_first{};
  std::iota(heaviest_first.begin(), heaviest_first.end(), ShardId{0});
  std::ranges::stable_sort(heaviest_first, std::greater(), [&](ShardId shard) { return weights[shard]; });
  // Idle shards are spread too.
  const double least_weight = std::max(weights[heaviest_first.front()] / 1000, 1e-9);

  Placement placement;
  for (size_t rank = 0; rank < members.size(); ++rank) {
    std::map<MemberId, double> load;
    // By owner too, so that the shards of one that fails go to several.
    std::map<std::pair<MemberId, MemberId>, double> load_behind;
    for (const ShardId shard : heaviest_first) {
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

}  // namespace relaymesh::group
