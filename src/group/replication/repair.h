#pragma once

#include "group/replication/copy.h"

namespace relaymesh::group {

/// Puts right the damaged chunks of a copy that is at rest, with the bytes that other members have in those places.
/// Each must fit the checksum in this copy's own records, so the others' may be behind, damaged or half mended.
class Repair {
 public:
  /// `done` is told of what is left, and may destroy this.
  Repair(MemberContext& context, ShardId shard, store::DiskPtr store, Members donors,
         std::function<void(const Flaws&)> done);

  /// The other side. `copy` may be null.
  static void answer(MemberContext& context, const Copy* copy, MemberId to, Need need);
  void on_spares(MemberId from, Spares spares);
  [[nodiscard]] bool has_mended_all() const {
    return has_found_any_ && flaws_.chunks.empty() && flaws_.has_sound_records;
  }
  /// For one that will never answer.
  void pass_over(MemberId donor);

 private:
  void find_flaws();
  void ask();
  void turn_to_next_donor();

  MemberContext& context_;
  ShardId shard_;
  store::DiskPtr store_;
  Members donors_;
  std::function<void(const Flaws&)> done_;
  Flaws flaws_;
  bool has_found_any_ = false;
  Members unasked_;  ///< The first is being asked.
  size_t next_flaw_ = 0;
  std::optional<Need> asked_;
  DiskQueue writes_;
  Timer retry_timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::group
