#pragma once

#include "group/context.h"
#include "group/election/placement.h"

// The map's declared rates say who has a copy of each shard. Which of those owns it follows the measured load.

namespace relaymesh::group {

using Loads = std::array<uint64_t, kShards>;
using Owners = std::array<MemberId, kShards>;

/// Moves shards off the busiest member, each to one that has a copy. Nothing moves unless the busiest then has much
/// less, since a move holds the shard's sessions up.
Owners evened(Owners owners, const Loads& loads, const Placement& placement, const Sites& sites);

/// Measures what each shard's store writes, minute by minute, from its owner's heartbeats.
class Balancer {
 public:
  /// Several times a second, with this member's own stances. Only in a calm does it measure, and only one member
  /// decides.
  void tick(const MemberContext& context, const std::array<Stance, kShards>& own, const Placement& placement,
            bool is_calm);
  void hear(const Balance& heard) { balance_ = std::max(balance_, heard); }
  [[nodiscard]] const Balance& balance() const { return balance_; }
  /// The placement's order, with the chosen owner first.
  [[nodiscard]] std::vector<MemberId> order_of(ShardId shard, const Placement& placement,
                                               const MemberContext& context) const;

 private:
  Balance balance_;
  std::optional<Instant> measured_at_;
  std::array<Position, kShards> positions_{};
  Loads loads_{};
};

}  // namespace relaymesh::group
