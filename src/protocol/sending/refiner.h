#pragma once

#include "protocol/sending/sender.h"

namespace relaymesh::protocol {

/// Runs the recoding LP in the background for a session that a failure keeps off its advice, or that has none, once
/// what it overpays is worth the time. New damage gets a quick mend, and damage that lasts the whole search.
class Refiner {
 public:
  Refiner(Runtime& runtime, const Outlook& outlook, const Senders& senders)
      : runtime_(runtime), outlook_(outlook), senders_(senders) {}

  /// `stake` is as `PlanBook::stake_in_mending` gives it. Returns whether the session's plan is now being mended.
  bool mend(NodeId peer, double stake);

 private:
  /// The same damage is not mended again while what came of it is open and recent.
  struct Mended {
    std::vector<planner::Place> damage;
    planner::Plan outcome;
    network::MapPtr map;
    Instant when;
  };
  struct Record {
    std::vector<Mended> mended;     ///< Oldest first.
    BackOff searching{10s, 10min};  ///< Recoding may not help it at all.
  };

  /// Runs the LP on another thread, and gives its plans to the session.
  void solve(NodeId peer, bool is_quick);

  Runtime& runtime_;
  const Outlook& outlook_;
  const Senders& senders_;
  std::map<NodeId, Record> records_;
  std::map<NodeId, bool> solving_;  ///< For each peer whose LP runs, whether that is a quick mend.
  Lifetime lifetime_;
};

}  // namespace relaymesh::protocol
