#pragma once

#include "protocol/sending/sender.h"

namespace relaymesh::protocol {

using Senders = std::map<NodeId, std::unique_ptr<Sender>>;

/// Runs the recoding LP in the background for busy sessions that have no advice, or whose advice a lasting failure
/// has closed. One at a time, the session with most at stake first.
class Refiner {
 public:
  Refiner(Runtime& runtime, const Outlook& outlook, const Senders& senders);

  /// Looks again in a while. It goes on looking for as long as any session is busy.
  void wake();

 private:
  void on_timer();
  void refine(NodeId peer, planner::Conditions closures);

  Runtime& runtime_;
  const Outlook& outlook_;
  const Senders& senders_;
  std::map<NodeId, uint64_t> stream_bytes_;  ///< At the last look.
  /// What each session was last refined for, so that one which recoding does not help is not tried for ever.
  std::map<NodeId, std::pair<uint64_t, planner::Conditions>> tried_;
  bool running_ = false;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::protocol
