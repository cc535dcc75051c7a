#pragma once

#include <optional>

#include "base/time.h"

namespace relaymesh::node {

/// The wall clock, less its passing steps: traffic that is dated by a clock that jumped for a moment is missing from
/// the bill. A step is followed at once if a witness already agreed with it, and else once it has lasted, unless the
/// witness is against it.
class SteadyCalendar {
 public:
  static constexpr Duration kLeastStep = 10s;
  static constexpr Duration kStepLastsAfter = 10min;

  /// `witness` is another machine's clock.
  WallTime read(Instant now, WallTime wall, std::optional<WallTime> witness) {
    const auto offset_of = [&](WallTime time) { return time.time_since_epoch() - now.time_since_epoch(); };
    const Duration own = offset_of(wall);
    const Duration held = offset_.value_or(own);
    const auto backs_step = [&](Duration other) { return abs(other - own) < abs(other - held); };
    bool follow = abs(own - held) < kLeastStep;
    if (!follow && !stepped_at_) {
      stepped_at_ = now;
      follow = earlier_witness_ && backs_step(*earlier_witness_);
    } else if (!follow && stepped_at_) {
      follow = now - *stepped_at_ >= kStepLastsAfter && (!witness || backs_step(offset_of(*witness)));
    }
    if (follow) {
      offset_ = own;
      stepped_at_.reset();
    }
    if (witness) earlier_witness_ = offset_of(*witness);
    return WallTime(now.time_since_epoch() + offset_.value_or(own));
  }

 private:
  /// These two are from the steady clock.
  std::optional<Duration> offset_;
  std::optional<Duration> earlier_witness_;
  std::optional<Instant> stepped_at_;
};

}  // namespace relaymesh::node
