#pragma once

#include "group/context.h"

namespace relaymesh::group {

/// Members may not reach the same relays, and only an owner learns whether its own will carry a session. One whose
/// relays do not is a dead end for that shard, which then tries a member that has others. A trial holds up the shard's
/// other sessions, so a member that reaches fewer relays is tried only if it offers, which it does by the map.
class DeadEnds {
 public:
  explicit DeadEnds(const MemberContext& context) : context_(context) {}

  void set_silent_relays(std::vector<NodeId> relays);
  [[nodiscard]] const std::vector<NodeId>& silent_relays() const { return silent_relays_; }
  /// Before the heartbeat replaces the member's last.
  void hear(MemberId member, const Heartbeat& heartbeat);
  /// With each heartbeat.
  void tick(ShardId shard, std::optional<MemberId> owner);

  /// Those for which this member is a dead end.
  [[nodiscard]] std::vector<ShardId> shards() const;
  /// While a member that reaches more relays lacks one of this member's: the shards that this member could carry.
  [[nodiscard]] const std::vector<ShardId>& offers() const { return offers_; }
  /// With each heartbeat, before `tick`.
  void review_offers(uint64_t reach);
  /// The members that are no candidates, or reach no relay but those of a dead end. Empty unless there is a dead end,
  /// and another is left to try.
  [[nodiscard]] Members passed_over(ShardId shard) const;
  /// One that has a relay that this member lacks, or may have: it had one just now, or has yet to dial them. This
  /// member's own lack is then not known to be the bank's.
  [[nodiscard]] bool has_another_to_try(ShardId shard) const;

 private:
  struct Trial {
    bool has_failed = false;
    std::optional<Instant> in_doubt_since;  ///< Whether that is still right.
    Duration pause{};                       ///< Before it tries again, while the owner does no better.
  };

  /// Since when each of a member's relays has been silent.
  using Silences = std::map<NodeId, Instant>;
  struct Dialler {
    Silences silences;
    std::map<ShardId, Instant> last_offered;
    Instant began = Instant::min();  ///< At the latest: as it started, or once it had caught up.
  };

  void note_silences(Silences& silences, const std::vector<NodeId>& relays) const;
  /// Leaves out those that fell silent for that member alone, and may be back in a moment.
  [[nodiscard]] std::vector<NodeId> lastingly_silent(const Silences& silences) const;
  /// The members that could own a shard, with the relays that each lacks.
  [[nodiscard]] std::map<MemberId, const std::vector<NodeId>*> candidates(ShardId shard) const;
  [[nodiscard]] bool is_dead_end(MemberId member, ShardId shard) const;

  const MemberContext& context_;
  std::vector<NodeId> silent_relays_;  ///< Sorted.
  Silences own_silences_;
  std::vector<ShardId> offers_;
  std::map<MemberId, Dialler> others_;
  std::array<Trial, kShards> trials_;
};

}  // namespace relaymesh::group
