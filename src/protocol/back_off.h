#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace relaymesh::protocol {

/// `first`, doubled this many times, up to `longest`.
inline Duration doubled(Duration first, uint32_t times, Duration longest) {
  return std::min(first * (int64_t{1} << std::min(times, 20U)), std::max(first, longest));
}

/// A wait that doubles each time, and starts afresh once it has not been needed for as long as the longest.
class BackOff {
 public:
  BackOff(Duration first, Duration longest) : first_(first), longest_(longest) {}

  [[nodiscard]] bool is_on(Instant now) const { return now < until_; }
  [[nodiscard]] Instant until() const { return until_; }

  void start(Instant now) {
    length_ = now - until_ < longest_ ? std::clamp(2 * length_, first_, longest_) : first_;
    until_ = now + length_;
  }
  /// The same, but a wait that is still on begins again at its present length.
  void renew(Instant now) { is_on(now) ? void(until_ = now + length_) : start(now); }
  /// The next is still longer.
  void end(Instant now) { until_ = std::min(until_, now); }
  /// The next is the first again.
  void reset() { length_ = {}; }

 private:
  Duration first_;
  Duration longest_;
  Instant until_;
  Duration length_{};
};

}  // namespace relaymesh::protocol
