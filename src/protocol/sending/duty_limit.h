#pragma once

#include <algorithm>

#include "base/time.h"

namespace relaymesh::protocol {

/// Keeps some work to one part in so many of a thread's time, after a burst.
class DutyLimit {
 public:
  DutyLimit(int parts, Duration burst) : parts_(parts), burst_(burst) {}

  void spend(Instant began, Instant ended) { paid_until_ = std::max(paid_until_, began) + parts_ * (ended - began); }
  [[nodiscard]] Instant free_at() const { return paid_until_ - parts_ * burst_; }

 private:
  int parts_;
  Duration burst_;
  Instant paid_until_;
};

}  // namespace relaymesh::protocol
