#pragma once

#include "link/core/path_mtu.h"
#include "link/core/rate_control.h"

namespace relaymesh::io {

/// Follows a spell in which a path drops data, and still passes pings. Whatever a link sends into one is wasted, and
/// teaches it a rate and a size that are false afterwards. So it sends only probes until one arrives.
class Outage {
 public:
  /// What the link knows of its path.
  struct Lessons {
    RateControl rate;
    PathMtu mtu;
  };

  /// Returns whether nearly all that was sent of late is lost, unless a full queue may be the cause.
  bool has_begun(const PathMeter::Sample& sample, bool is_queued, size_t datagram_bytes);
  void begin(Lessons before, Instant now);
  /// Returns what the link knew before, unless the path may only have been full: what that teaches is true.
  std::optional<Lessons> end(Instant now);

  [[nodiscard]] bool lasts() const { return before_.has_value(); }
  /// While it lasts.
  [[nodiscard]] Instant probe_at() const { return probe_at_; }
  /// `answers_take` is how long pings have lately waited. The probes themselves may be what fills a narrow path.
  void on_probe(Duration answers_take, Instant now);

 private:
  uint64_t sent_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  double excess_loss_bytes_ = 0;
  /// A datagram's worth arrived of what left by then, and since then nothing has of what left for so long.
  Instant passed_;
  Duration closed_for_{};

  std::optional<Lessons> before_;
  Instant changed_;  ///< When one last began or ended.
  Instant probe_at_;
};

}  // namespace relaymesh::io
