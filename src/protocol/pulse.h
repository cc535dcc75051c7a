#pragma once

#include "base/runtime.h"

namespace relaymesh::protocol {

/// Tells whether this process has just been paused, so that what it knows of the mesh is old.
class Pulse {
 public:
  explicit Pulse(Runtime& runtime) : runtime_(runtime), timer_(runtime, [this] { on_timer(); }) {}

  /// It wakes the process, so it runs only while the answer matters.
  void set_running(bool running) {
    if (!running) return timer_.cancel();
    if (!timer_.armed()) beat();
  }

  /// Since when what it knows is not from before a pause. That may be in the future, also before the timer has had its
  /// turn.
  [[nodiscard]] Instant awake_since() const {
    return timer_.armed() && is_overdue() ? runtime_.now() + kTimeToCatchUp : awake_since_;
  }

  /// When the last pause began, or a little before.
  [[nodiscard]] Instant paused_at() const { return timer_.armed() && is_overdue() ? beaten_ : paused_at_; }

 private:
  static constexpr Duration kInterval = 100ms;
  static constexpr Duration kLeastPause = 400ms;
  /// To read what has come meanwhile, and for its links to dial.
  static constexpr Duration kTimeToCatchUp = 400ms;

  [[nodiscard]] bool is_overdue() const { return runtime_.now() - beaten_ > kLeastPause; }
  void beat() {
    beaten_ = runtime_.now();
    timer_.set_after(kInterval);
  }
  void on_timer() {
    if (is_overdue()) {
      awake_since_ = runtime_.now() + kTimeToCatchUp;
      paused_at_ = beaten_;
    }
    beat();
  }

  Runtime& runtime_;
  Instant beaten_;
  Instant awake_since_;
  Instant paused_at_;
  Timer timer_;
};

}  // namespace relaymesh::protocol
