#pragma once

#include <algorithm>

#include "base/time.h"

namespace relaymesh::io {

/// Bytes that may be sent. Unlike a token bucket it can go into debt, so a datagram need not be priced before it is
/// made. It starts full.
class Allowance {
 public:
  Allowance(double per_second, double most) : per_second_(per_second), most_(most), level_(most) {}

  [[nodiscard]] double level(Instant now) const {
    return std::min(std::max(most_, level_),
                    level_ + to_seconds(std::max(now - since_, Duration::zero())) * per_second_);
  }
  [[nodiscard]] double share_left(Instant now) const { return level(now) / most_; }
  [[nodiscard]] double most() const { return most_; }
  /// When it will hold more than this, if nothing is spent or earned. That may be in the past.
  [[nodiscard]] Instant holds_at(double bytes) const {
    return level_ > bytes ? since_ : since_ + from_seconds((bytes - level_) / per_second_) + 2us;
  }

  void spend(Instant now, double bytes) {
    level_ = level(now) - bytes;
    since_ = std::max(since_, now);
  }
  /// Time only fills it, but earnings may take it to so many times full.
  void earn(double bytes, double times_full = 1) { level_ = std::min(times_full * most_, level_ + bytes); }
  void reset(Instant now, double per_second, double most) {
    spend(now, 0);
    per_second_ = per_second;
    most_ = most;
    level_ = std::min(level_, most);
  }

 private:
  double per_second_;
  double most_;
  double level_;
  Instant since_;
};

}  // namespace relaymesh::io
