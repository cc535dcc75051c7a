#pragma once

#include <algorithm>

#include "base/time.h"

namespace relaymesh::io {

/// A token bucket that starts full.
class RateLimit {
 public:
  RateLimit(double per_second, double burst) : per_second_(per_second), burst_(burst), tokens_(burst) {}

  bool allow(Instant now) {
    tokens_ = std::min(burst_, tokens_ + per_second_ * to_seconds(now - counted_at_));
    counted_at_ = now;
    if (tokens_ < 1) return false;
    tokens_ -= 1;
    return true;
  }

 private:
  double per_second_;
  double burst_;
  double tokens_;
  Instant counted_at_;
};

}  // namespace relaymesh::io
