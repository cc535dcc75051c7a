#pragma once

#include "protocol/sending/sender.h"

namespace relaymesh::protocol {

using Senders = std::map<NodeId, std::unique_ptr<Sender>>;

/// Runs the recoding LP in the background for busy sessions that have no advice, or that a lasting failure keeps
/// off their recoded plans. A busier one has its plan mended as soon as a failure breaks it. One at a time, the
/// session with most at stake first.
class Refiner {
 public:
  Refiner(Runtime& runtime, const Outlook& outlook, const Senders& senders);

  /// Called on traffic. It goes on looking for as long as any session is busy.
  void wake();

 private:
  struct Record {
    uint64_t stream_bytes = 0;
    /// What stood in at the last look, and at how many looks in a row it had.
    std::optional<planner::Plan> stand_in;
    uint32_t looks = 0;
    Instant next_try;
    Duration wait{};
    /// Of late, and not counting the bytes since the last look.
    double bytes_per_look = 0;
    Instant next_mending;
    /// Doubles while mending does not get the session off its stripes.
    Duration mending_wait{};

    [[nodiscard]] uint64_t bytes_since(const Sender& sender) const {
      return sender.stream_bytes() - std::min(sender.stream_bytes(), stream_bytes);
    }
  };

  void on_timer();
  void refine(NodeId peer);
  void mend_the_dearest();
  void mend(NodeId peer);
  /// Runs the LP on another thread, and gives its plans to the session.
  void solve(NodeId peer, std::function<std::vector<planner::Plan>()> lp);

  Runtime& runtime_;
  const Outlook& outlook_;
  const Senders& senders_;
  std::map<NodeId, Record> records_;
  Instant next_glance_;
  DutyLimit duty_{8, 100ms};
  bool solving_ = false;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::protocol
