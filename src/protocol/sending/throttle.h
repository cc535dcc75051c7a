#pragma once

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/time.h"

namespace relaymesh::protocol {

/// How long one generation took to be decoded, or has waited so far.
struct Transit {
  Instant sent;
  Instant expected;  ///< The latest that z bad relays can make it.
  Instant ended;
  uint64_t load_bytes = 0;  ///< Undecoded when it left, with itself.
};

/// Keeps an overload in the spools. Busy processors delay every route, and full windows would stand there for seconds.
/// So what is undecoded is held to what the mesh was last seen to carry in a generation's expected time and `kTarget`
/// more. There is no limit until one takes longer than that. Each session has a throttle, and so does its gateway.
class Throttle {
 public:
  /// Long enough that a busy node always has work waiting.
  static constexpr Duration kTarget = 300ms;

  /// By how much the load could have grown, or should have shrunk.
  static double headroom(const Transit& transit) {
    return to_seconds(transit.expected + kTarget - transit.sent) / to_seconds(transit.ended - transit.sent + 1ms);
  }

  void on_transit(const Transit& transit) {
    const double fitting = headroom(transit) * static_cast<double>(transit.load_bytes);
    if (headroom(transit) >= 1) {
      bytes_ = std::max(bytes(transit.ended), fitting);
      until_ = std::max(until_, transit.ended);
      return;
    }
    bytes_ = fitting;
    until_ = std::max(until_, transit.ended + kMemory + 2 * (transit.ended - transit.sent));
  }

  [[nodiscard]] double bytes(Instant now) const {
    return bytes_ * std::exp2(std::max(0.0, to_seconds(now - until_) / to_seconds(kDoubling)));
  }

 private:
  /// A limit holds for this long and twice the late generation's time, and then fades.
  static constexpr Duration kMemory = 1s;
  static constexpr Duration kDoubling = 500ms;

  double bytes_ = std::numeric_limits<double>::infinity();
  Instant until_;
};

}  // namespace relaymesh::protocol
