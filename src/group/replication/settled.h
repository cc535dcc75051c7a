#pragma once

#include "group/replication/log.h"
#include "group/types.h"
#include "store/segments.h"

// While a store is open, each of its segments is written once, in order, under a name that it never uses again. So two
// copies from one term agree on as much of a segment as both have synced, and after a power cut neither need read that.

namespace relaymesh::group {

/// What a follower has synced in a term, and so has any holder whose copy has reached `position`.
struct Settled {
  Term term;
  store::SegmentLengths segments;
  Position position = 0;
};

/// How much of each segment the store itself had synced at its last mark. A holder may lose the rest in a power cut.
class SyncedSegments {
 public:
  SyncedSegments() = default;
  SyncedSegments(store::SegmentLengths lengths, Position position)
      : lengths_(std::move(lengths)), position_(position) {}

  /// `after` is the position after the operation.
  void follow(const Operation& operation, Position after);
  [[nodiscard]] const store::SegmentLengths& lengths() const { return lengths_; }
  [[nodiscard]] Position position() const { return position_; }

 private:
  void forget(const std::string& name);

  store::SegmentLengths unsynced_;
  store::SegmentLengths unmarked_;
  store::SegmentLengths lengths_;
  Position position_ = 0;
};

/// Zero unless it is a segment that they have.
uint64_t length_of(const store::SegmentLengths& lengths, const std::string& name);

// These block. `copy` has all of a copy's files, and `store` those of its store.

/// Empty if there is none. It names no more than the files hold.
Settled read_settled(store::Disk& copy, store::Disk& store);
/// The segments and their names must have been synced.
store::DiskStatus write_settled(store::Disk& copy, const Settled& settled);
store::DiskStatus forget_settled(store::Disk& copy);

}  // namespace relaymesh::group
