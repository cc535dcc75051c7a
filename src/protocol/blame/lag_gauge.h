#pragma once

#include <deque>

#include "base/runtime.h"
#include "protocol/blame/link_ends.h"

namespace relaymesh::protocol {

/// How much longer than the map says an answer may take just now, through no one's fault. It rises when most links
/// lag together, when most sessions queue, or when this node's own timers run late. A few slow relays can move none.
class LagGauge {
 public:
  explicit LagGauge(Runtime& runtime);

  void add(LinkEnds link, Duration lag);
  void add_queueing(Duration queued);
  /// Watches this node's own timers for a while.
  void wake();
  [[nodiscard]] Duration lag() const;
  [[nodiscard]] Duration own() const { return own_[1]; }

 private:
  struct Sample {
    LinkEnds link;
    Duration lag{};
    Instant taken;
  };

  void on_tick();

  Runtime& runtime_;
  /// Oldest first. A node has one link in and one out here at most, however many it has in the map.
  std::deque<Sample> links_;
  Duration of_most_links_{};
  /// The longest and second longest lateness, fading. One pause alone says nothing of the next answer.
  std::array<Duration, 2> own_{};
  Duration queued_{};  ///< The longest, fading.
  Instant tick_due_;
  Instant awake_until_;
  Timer timer_;
};

}  // namespace relaymesh::protocol
