#pragma once

#include "protocol/sending/sender.h"

namespace relaymesh::protocol {

/// Runs the recoding LP in the background for busy sessions that have no advice, or that a lasting failure keeps
/// off their recoded plans. A plan that a failure has broken is mended as soon as that is worth its time.
class Refiner {
 public:
  Refiner(Runtime& runtime, const Outlook& outlook, const Senders& senders);

  /// Called on traffic. It goes on looking for as long as any session is busy.
  void wake();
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
    uint64_t stream_bytes = 0;
    /// What stood in at the last look, and at how many looks in a row it had.
    std::optional<planner::Plan> stand_in;
    uint32_t looks = 0;
    BackOff refining{10s, 10min};  ///< Recoding may not help it at all.
    std::vector<Mended> mended;
  };

  /// Advice with no recoded plan for any session may mean that the operator forbids them.
  [[nodiscard]] bool may_recode(const PlanBook& book) const;
  void on_timer();
  void refine(NodeId peer);
  /// Runs the LP on another thread, and gives its plans to the session.
  void solve(NodeId peer, std::function<std::vector<planner::Plan>()> lp);

  Runtime& runtime_;
  const Outlook& outlook_;
  const Senders& senders_;
  std::map<NodeId, Record> records_;
  DutyLimit duty_{8, 100ms};
  std::map<NodeId, bool> solving_;  ///< For each peer whose LP runs, whether that is a mend.
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::protocol
