#pragma once

#include <set>

#include "base/runtime.h"
#include "wire/messages.h"

namespace relaymesh::protocol {

/// When a lone gateway counts as started. Of two processes with one key the later goes on, so one whose clock is behind
/// that of the process before it must count from that one's start.
class Birth {
 public:
  /// A bad peer can claim any start. With a limit, a later process can always pass it.
  static constexpr Duration kMostCorrection = 10 * 366 * 24h;

  Birth(Runtime& runtime, WallTime started) : runtime_(runtime), born_(runtime.now()), started_(started) {}

  [[nodiscard]] WallTime started() const { return started_; }

  /// `before` is the process that the peer last spoke to. Returns whether that has moved the start, as it does once at
  /// most.
  bool meet(NodeId peer, wire::Incarnation before) {
    // At a later meeting, or with a start that this clock has passed, the other may be this one's replacement.
    if (!met_.insert(peer).second || has_moved_) return false;
    const WallTime theirs = wire::start_of(before).value_or(WallTime());
    const WallTime now = started_ + (runtime_.now() - born_);
    has_moved_ = theirs > now && theirs <= now + kMostCorrection;
    if (has_moved_) started_ = theirs + 1us;
    return has_moved_;
  }

 private:
  Runtime& runtime_;
  Instant born_;
  WallTime started_;
  std::set<NodeId> met_;
  bool has_moved_ = false;
};

}  // namespace relaymesh::protocol
