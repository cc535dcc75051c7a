#pragma once

#include "group/types.h"

namespace relaymesh::group {

/// For each shard, all the members, from the one that should own it to the one least wanted for a copy. Each member
/// gets about the same weight as owner, as second holder and as follower.
using Placement = std::array<std::vector<MemberId>, kShards>;

Placement place_shards(const Members& members, const std::array<double, kShards>& weights);

}  // namespace relaymesh::group
