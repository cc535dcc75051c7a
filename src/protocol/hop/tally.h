#pragma once

#include <array>

#include "base/node_table.h"
#include "protocol/relay.h"

namespace relaymesh::protocol {

enum class Drop : uint8_t {
  kMalformed,
  kUnknownKind,
  kBadPlan,
  kUnknownPlan,
  kOverBudget,
  kBadTag,
  kMuted,
  kReplayed,
  kLate,
  kMisrouted,
  kBadMac,
  kUnasked,
  kLinkDown,
  kShed,
};

/// Counts what a node does with frames. No frame is dropped without a reason here.
class Tally {
 public:
  void drop(Drop reason) { ++drops_[static_cast<size_t>(reason)]; }
  /// Drops what a neighbour should not have sent.
  void reject(NodeId neighbour, size_t bytes, Drop reason) {
    link(neighbour).rejected_bytes += bytes;
    drop(reason);
  }
  LinkCounters& link(NodeId neighbour) { return links_.obtain(neighbour, LinkCounters{neighbour}); }
  NodeCounters& totals() { return totals_; }

  [[nodiscard]] NodeCounters snapshot() const {
    NodeCounters counters = totals_;
    for (const NodeId neighbour : links_.nodes()) counters.links.push_back(*links_.find(neighbour));
    for (size_t i = 0; i < kNames.size(); ++i) counters.dropped_frames[kNames[i]] = drops_[i];
    return counters;
  }

 private:
  static constexpr std::array kNames = {"malformed", "unknown_kind", "bad_plan",  "unknown_plan", "over_budget",
                                        "bad_tag",   "muted",        "replayed",  "late",         "misrouted",
                                        "bad_mac",   "unasked",      "link_down", "shed"};
  static_assert(kNames.size() == static_cast<size_t>(Drop::kShed) + 1);

  NodeCounters totals_;
  NodeTable<LinkCounters> links_;
  std::array<uint64_t, kNames.size()> drops_{};
};

}  // namespace relaymesh::protocol
