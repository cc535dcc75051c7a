#pragma once

#include "protocol/sending/sender.h"

namespace relaymesh::protocol {

/// The first batch after an idle time waits a round trip for a check of its routes, and across an ocean those are the
/// slowest batches of all. So a busy gateway checks its far sessions before they need it, out of a share of its bill.
class ChecksAhead {
 public:
  ChecksAhead(Runtime& runtime, const Senders& senders) : senders_(senders), timer_(runtime, [this] { on_timer(); }) {}

  void on_sent(size_t bytes);

 private:
  void on_timer();

  const Senders& senders_;
  size_t earned_bytes_ = 0;
  Timer timer_;
};

}  // namespace relaymesh::protocol
