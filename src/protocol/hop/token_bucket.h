#pragma once

#include <algorithm>

#include "base/time.h"

namespace relaymesh::protocol {

/// Starts full.
class TokenBucket {
 public:
  TokenBucket(double per_second, double burst) : per_second_(per_second), burst_(burst), tokens_(burst) {}

  bool take(Instant now, double tokens = 1) {
    tokens_ = std::min(burst_, tokens_ + to_seconds(now - filled_) * per_second_);
    filled_ = now;
    if (tokens_ < tokens) return false;
    tokens_ -= tokens;
    return true;
  }

 private:
  double per_second_;
  double burst_;
  double tokens_;
  Instant filled_;
};

}  // namespace relaymesh::protocol
