#pragma once

#include <bitset>

#include "group/context.h"

namespace relaymesh::group {

/// By then the others have begun the same write of their pledges, and would have shown that theirs is slow too.
inline constexpr Duration kFalteringSave = 750ms;

/// A fault that counts once it has lasted. It counts for a while after it has ended too, since relief from its load
/// may be all that ended it, and for longer with each relapse.
class Complaint {
 public:
  /// While it `is_excused`, the fault goes on lasting, but does not begin to count.
  void note(bool is_seen, Instant now, bool is_excused = false);
  [[nodiscard]] bool stands() const { return stands_; }

 private:
  bool stands_ = false;
  std::optional<Instant> seen_since_;
  Instant last_upheld_;
  Duration probation_{};
};

/// Finds out whether this member's disk or network is far slower than the others'. A wrong verdict only moves shards.
class SlownessWatch {
 public:
  explicit SlownessWatch(MemberContext& context) : context_(context) {}

  /// Comes with each heartbeat. `oldest_job` is the age of the oldest disk job under way.
  /// `loads_another` is whether a second holder is at work on a backlog of this member's writes.
  Slowness judge(Duration oldest_job, bool loads_another);
  /// Its writes have lately kept a second holder at work for so much of the time that no disk is far quicker at them.
  /// Its votes still take far longer than that holder's, since only an owner has several writes for them to wait
  /// behind.
  [[nodiscard]] bool is_only_busy() const { return kSlowerBy * loaded_.count() > loaded_.size(); }
  /// The members whose connection cannot carry what this one sends them.
  [[nodiscard]] Members clogged() const;
  /// The members whose disk may have just begun to hang. That cannot wait for a complaint, and is not reported.
  [[nodiscard]] Members faltering() const;

 private:
  /// Its last write of the pledges took longer than `least`, and far longer than those that it can be compared with.
  [[nodiscard]] bool is_outpaced(MemberId member, Duration least) const;
  void watch_disk(Duration oldest_job);
  void watch_connections();
  [[nodiscard]] bool has_slow_network() const;

  MemberContext& context_;
  Complaint disk_;
  std::map<MemberId, Complaint> connections_;
  Instant last_saving_;
  std::bitset<20> loaded_;  ///< `loads_another`, at each of the last heartbeats.
};

}  // namespace relaymesh::group
