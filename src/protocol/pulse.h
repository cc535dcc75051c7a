#pragma once

#include <algorithm>
#include <array>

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
    return timer_.armed() && is_overdue() ? runtime_.now() + kTimeToCatchUp : resumed_until_;
  }

  /// Whether what it knows may still be older than `wanted`, or than the first of its latest pauses. One that keeps
  /// being paused is never awake for long, and catches up by turns: in each it reads what has come, and tests again.
  [[nodiscard]] bool is_behind(Instant wanted) const {
    if (runtime_.now() >= awake_since()) return false;
    return had_caught_up() || turns_.front() < std::max(wanted, first_resumed_);
  }

 private:
  static constexpr Duration kInterval = 100ms;
  static constexpr Duration kLeastPause = 400ms;
  /// For a round of tests, and its answers.
  static constexpr Duration kTimeToCatchUp = 600ms;
  /// For a link to dial, and for its tests, if each round trip takes a turn.
  static constexpr size_t kTurnsToCatchUp = 12;

  [[nodiscard]] bool had_caught_up() const { return turns_.back() >= resumed_until_; }
  [[nodiscard]] bool is_overdue() const { return runtime_.now() - turns_.back() > kLeastPause; }
  void beat() {
    std::shift_left(turns_.begin(), turns_.end(), 1);
    turns_.back() = runtime_.now();
    timer_.set_after(kInterval);
  }
  void on_timer() {
    if (is_overdue()) {
      if (had_caught_up()) first_resumed_ = runtime_.now();
      resumed_until_ = runtime_.now() + kTimeToCatchUp;
    }
    beat();
  }

  Runtime& runtime_;
  std::array<Instant, kTurnsToCatchUp> turns_;  ///< The latest beats, oldest first.
  Instant first_resumed_;
  Instant resumed_until_;
  Timer timer_;
};

}  // namespace relaymesh::protocol
