#pragma once

#include "group/election/sites.h"

namespace relaymesh::group {

/// For each shard, all the members, from the one that should own it to the one least wanted for a copy. Each member
/// gets about the same weight as owner, as second holder and as follower, and the sites take turns.
using Placement = std::array<std::vector<MemberId>, kShards>;

Placement place_shards(const Members& members, const std::array<double, kShards>& weights, const Sites& sites = {});

/// For each shard, which of a member's workers keeps its store.
using Deal = std::array<size_t, kShards>;

/// The shards that one member is meant to own are spread evenly, and so are those that it may take from another.
Deal deal_shards(const Directory& directory, const std::array<double, kShards>& weights, size_t workers);

/// Twice what the stores keep free, since batches go on arriving while the copies are made.
inline constexpr uint64_t kLeastRoomAfterCopies = 256 << 20;

constexpr bool has_room_for_copies(uint64_t free_bytes, uint64_t batch_bytes) {
  return batch_bytes == 0 || free_bytes >= batch_bytes + kLeastRoomAfterCopies;
}

}  // namespace relaymesh::group
