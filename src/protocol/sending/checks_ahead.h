#pragma once

#include "protocol/sending/sender.h"

namespace relaymesh::protocol {

/// The first batch after an idle time waits a round trip for a check of its routes, and across an ocean those are the
/// slowest batches of all. So a busy gateway checks its far sessions before they need it, out of a share of its bill.
/// A session with an instant channel pays to have its lease at all times.
class ChecksAhead {
 public:
  ChecksAhead(Runtime& runtime, const Senders& senders)
      : senders_(senders),
        timer_(runtime, [this] { on_timer(); }),
        instant_timer_(runtime, [this] { keep_leases(); }) {}

  void set_instant_peers(std::vector<NodeId> peers);
  void on_sent(size_t bytes);

 private:
  void on_timer();
  void keep_leases();

  const Senders& senders_;
  size_t earned_bytes_ = 0;
  std::vector<NodeId> instant_peers_;
  Timer timer_;
  Timer instant_timer_;
};

}  // namespace relaymesh::protocol
