#pragma once

#include "group/context.h"

namespace relaymesh::group {

/// Members that reach equally many relays may not reach the same, and only an owner learns whether its own will carry a
/// session. One whose relays do not is a dead end for that shard, which then tries a member that has others.
class DeadEnds {
 public:
  explicit DeadEnds(const Context& context) : context_(context) {}

  void set_silent_relays(std::vector<NodeId> relays);
  [[nodiscard]] const std::vector<NodeId>& silent_relays() const { return silent_relays_; }
  /// With each heartbeat.
  void tick(ShardId shard, std::optional<MemberId> owner);

  /// Those for which this member is a dead end.
  [[nodiscard]] std::vector<ShardId> shards() const;
  /// The members that reach no relay but those of a dead end. Empty unless another is left to try.
  [[nodiscard]] Members passed_over(ShardId shard) const;
  /// One that has a relay that this member lacks.
  [[nodiscard]] bool has_another_to_try(ShardId shard) const;

 private:
  struct Trial {
    bool has_failed = false;
    std::optional<Instant> in_doubt_since;  ///< Whether that is still right.
    Duration pause{};                       ///< Before it tries again, while the owner does no better.
  };

  /// The members that could own a shard, with the relays that each lacks.
  [[nodiscard]] std::map<MemberId, const std::vector<NodeId>*> candidates() const;
  [[nodiscard]] bool is_dead_end(MemberId member, ShardId shard) const;
  [[nodiscard]] Members hopeless(ShardId shard) const;

  const Context& context_;
  std::vector<NodeId> silent_relays_;  ///< Sorted.
  std::array<Trial, kShards> trials_;
};

}  // namespace relaymesh::group
