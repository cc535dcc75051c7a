#pragma once

#include "group/context.h"

// Rule 17, by which a member can restart while a site is lost.

namespace relaymesh::group {

/// One member's vow as a holder of one shard. It binds later processes too, but those prove nothing to others, since a
/// disk may go back.
class VowKeeper {
 public:
  VowKeeper(const Pledges& pledges, ShardId shard);

  /// With each heartbeat. `has_served` is about the pledge's record.
  void review(Context& context, ShardId shard, const Holding& holding, bool has_served);
  /// Null if it has made none for that record.
  [[nodiscard]] const Vow* vow_for(const Record& record) const {
    return vow_ && vow_->term == record.term ? &*vow_ : nullptr;
  }

 private:
  std::optional<Vow> vow_;
};

/// Null if that member has made none for the record.
const Vow* vow_in(const Heartbeat& said, ShardId shard, const Record& record);

/// Whether a claim with those voters would keep the vow, if there is one.
template <typename Condition>
bool keeps(const Vow* vow, Condition votes) {
  return vow == nullptr || std::ranges::any_of(vow->sureties, votes);
}

/// The members that have `told` a restarted one its pledges show that no term can have followed any of those records.
bool vows_rule_out_later_terms(const Context& context, const Pledges& pledges, const Members& told);

}  // namespace relaymesh::group
