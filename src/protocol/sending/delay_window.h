#pragma once

#include <cstdint>
#include <limits>
#include <optional>

#include "base/time.h"

namespace relaymesh::protocol {

/// How long one generation took to be acknowledged.
struct Delay {
  Instant sent;
  /// Beyond the longest that its plan takes with z bad relays and no queue, so they cannot add to it.
  Duration queued{};
};

/// How much may be in the mesh at once, so that it queues there only briefly. Busy processors raise no congestion
/// mark, and only delay shows them. There is no limit until it does.
class DelayWindow {
 public:
  static constexpr Duration kTarget = 100ms;

  void set_least_bytes(double bytes) { least_bytes_ = bytes; }

  /// One pause on the way makes all that was in flight late. So without a limit, a moderate delay counts only if what
  /// was sent after it was seen is late too. Takes note of it.
  bool is_borne_out(Delay delay, Instant now);
  [[nodiscard]] bool was_late(Instant now) const { return first_late_ && now - *first_late_ < kLateMemory; }
  /// `load_bytes` is what is in the mesh now.
  void on_delay(Delay delay, uint64_t load_bytes, Instant now);

  [[nodiscard]] double bytes() const { return bytes_; }
  [[nodiscard]] bool has_limit() const { return bytes_ != kNoLimit; }
  /// Delays of what was sent before this say nothing of the present limit.
  [[nodiscard]] Instant narrowed_at() const { return narrowed_; }

 private:
  static constexpr double kNoLimit = std::numeric_limits<double>::infinity();
  static constexpr Duration kLateMemory = 1500ms;

  std::optional<Instant> first_late_;
  double least_bytes_ = 0;
  double bytes_ = kNoLimit;
  Instant narrowed_;
  Instant adjusted_;
};

}  // namespace relaymesh::protocol
