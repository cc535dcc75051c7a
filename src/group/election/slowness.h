#pragma once

#include "group/context.h"

namespace relaymesh::group {

inline constexpr int kSlowerBy = 4;
/// By then the others have begun the same write of their pledges, and would have shown that theirs is slow too.
inline constexpr Duration kFalteringSave = 750ms;
/// A slower second holder would be given up, since one step of a commit can take it twice as long.
inline constexpr Duration kLongestSave = 1500ms;

/// A fault that counts once it has lasted. It counts for a while after it has ended too, since relief from its load
/// may be all that ended it, and for longer with each relapse.
class Complaint {
 public:
  void note(bool is_seen, Instant now);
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
  Slowness judge(Duration oldest_job);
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
};

}  // namespace relaymesh::group
