#pragma once

#include "group/context.h"
#include "group/room/allotment.h"
#include "group/room/recent_peak.h"

namespace relaymesh::group {

/// Hands out the room on this member's disk, and tells its stores what the disks of their copies allow. All of it
/// travels in heartbeats.
class Steward {
 public:
  /// What this member has of one shard.
  struct Stake {
    bool has_copy = false;
    /// If its store is open here: the members that have a copy, this one too.
    Members disks;
    uint64_t unapplied_bytes = 0;
  };
  using Stakes = std::array<Stake, kShards>;

  Steward(MemberContext& context, uint64_t boot) : context_(context), boot_(boot) {}

  /// Before each heartbeat. `free_bytes` is as of the disk's last write.
  void allot(uint64_t free_bytes, const Stakes& stakes);
  /// After that, and after each heartbeat that comes.
  void tell_stores(const Stakes& stakes);

  [[nodiscard]] const RoomNews& news() const { return news_; }
  /// A batch waits that two other members have room for, and a disk of this size never will.
  [[nodiscard]] bool is_too_small(uint64_t size_bytes) const;

 private:
  /// Null for a member that is not in touch with this one.
  [[nodiscard]] const RoomNews* news_of(MemberId member) const;
  /// What that member's news say to this process.
  [[nodiscard]] Allowance allowance_from(MemberId member) const;
  void limit_retention(const Stakes& stakes);

  MemberContext& context_;
  uint64_t boot_;
  Allotment allotment_;
  /// A copy's space comes back a little after its owner's.
  RecentPeak returning_{1500ms};
  uint64_t free_bytes_ = 0;
  RoomNews news_;
  /// The last from each disk. It still holds while that member does not hear this one.
  std::map<MemberId, uint64_t> limits_;
};

}  // namespace relaymesh::group
