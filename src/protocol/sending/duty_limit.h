#pragma once

#include <algorithm>

#include "base/time.h"

namespace relaymesh::protocol {

/// Keeps some work to one part in so many of a thread's time, after a burst. It never waits over `longest_wait`.
class DutyLimit {
 public:
  DutyLimit(int parts, Duration burst, Duration longest_wait = 1h)
      : parts_(parts), burst_(burst), longest_wait_(longest_wait) {}

  void spend(Instant began, Instant ended) {
    paid_until_ =
        std::min(std::max(paid_until_, began) + parts_ * (ended - began), ended + parts_ * burst_ + longest_wait_);
  }
  [[nodiscard]] Instant free_at() const { return paid_until_ - parts_ * burst_; }

 private:
  int parts_;
  Duration burst_;
  Duration longest_wait_;
  Instant paid_until_;
};

}  // namespace relaymesh::protocol
