#pragma once

#include "protocol/sending/sender.h"

namespace relaymesh::protocol {

using Senders = std::map<NodeId, std::unique_ptr<Sender>>;

/// Runs the recoding LP in the background for busy sessions that have no advice, or that a lasting failure keeps
/// off their recoded plans. One at a time, the session with most at stake first.
class Refiner {
 public:
  Refiner(Runtime& runtime, const Outlook& outlook, const Senders& senders);

  /// Looks again in a while. It goes on looking for as long as any session is busy.
  void wake();

 private:
  struct Record {
    uint64_t stream_bytes = 0;
    /// The stripes that stood in at the last look. A failure is lasting if they still do at the next, or if
    /// stripes of any kind go on doing so.
    std::optional<planner::Plan> stand_in;
    uint32_t looks = 0;  ///< In a row, at which any stripes stood in.
    Instant next_try;
    Duration wait{};
  };

  void on_timer();
  void refine(NodeId peer);

  Runtime& runtime_;
  const Outlook& outlook_;
  const Senders& senders_;
  std::map<NodeId, Record> records_;
  std::optional<Instant> free_at_ = Instant();  ///< Nothing while the LP runs.
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::protocol
