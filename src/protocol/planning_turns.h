#pragma once

#include <algorithm>
#include <atomic>

#include "base/runtime.h"
#include "planner/budget.h"

namespace relaymesh::protocol {

/// Keeps a gateway's searches from holding up its loop. On a large map each takes milliseconds, and every session may
/// want one at once. They are counted in the planner's steps, so a simulation takes the same turns as a real machine.
/// Only a timer pays those off, so the loop has looked at its input in between. A map of a thousand relays seldom has
/// to wait.
class PlanningTurns {
 public:
  enum class Haste : uint8_t { kIdle, kBusy };

  /// What may be owed before a search for a busy session waits: 10 to 20 ms of work. Any other waits at half.
  static constexpr uint64_t kMostSteps = 2'000'000;

  explicit PlanningTurns(Runtime& runtime) : runtime_(runtime), rest_(runtime, [this] { on_rested(); }) {}

  /// How late the mesh answers. Its links then seem to fail and mend all the time, and each gateway's searches would
  /// keep a machine that they share starved. So rests last that long.
  std::function<Duration()> congestion = [] { return Duration{}; };

  [[nodiscard]] bool is_free(Haste haste) const {
    return running_ || owed_ < (haste == Haste::kBusy ? kMostSteps : kMostSteps / 2);
  }

  /// Inside `run`: whether it should leave the rest of its work for another turn.
  [[nodiscard]] bool has_run_long() const {
    return running_ && planner::steps_on_this_thread - began_at_ > kMostSteps / 4;
  }

  /// Whatever the work calls is a part of it, and never waits.
  template <typename Work>
  void run(Work work) {
    if (running_) return work();
    began_at_ = planner::steps_on_this_thread;
    running_ = true;
    work();
    running_ = false;
    if (planner::steps_on_this_thread == began_at_) return;
    owed_ += planner::steps_on_this_thread - began_at_;
    if (rest_.armed() && (is_free(Haste::kIdle) || rested_at_ > runtime_.now() + kRest)) return;
    rest_for(std::clamp(congestion(), kRest, kLongestRest));
  }

  /// Inside `run`: whether searches are dear enough to hand over. On a small map they never are.
  [[nodiscard]] bool is_dear() const { return owed_ + planner::steps_on_this_thread - began_at_ > kMostSteps / 100; }

  /// Inside `run`. Has another thread do the search if the loop is busy. The loop may do it after all, so it counts for
  /// as much as the last one took.
  template <typename Search, typename Done>
  void run_apart(Search search, Done done) {
    began_at_ -= *steps_apart_;
    const auto answer = std::make_shared<decltype(search())>();
    const auto job = [search = std::move(search), answer, steps = steps_apart_] {
      const uint64_t began_at = planner::steps_on_this_thread;
      *answer = search();
      *steps = planner::steps_on_this_thread - began_at;
    };
    runtime_.offload(Work::kCompute, job, [answer, done = std::move(done)]() mutable { done(std::move(*answer)); });
  }

  /// After long work of another kind, behind which requests have queued.
  void rest() {
    owed_ += kMostSteps;
    rest_for(5 * kRest);
  }

  /// If its turn has not come, sets `again` for then instead. Busy sessions go first, and the rest keep their order.
  template <typename Work>
  void run_or_wait(Timer& again, Haste haste, Work work) {
    is_free(haste) ? run(work) : again.set_by(rested_at_ + (haste == Haste::kBusy ? 1us : 2us));
  }

 private:
  static constexpr Duration kRest = 5ms;
  static constexpr Duration kLongestRest = 1s;
  static constexpr Duration kLate = 2ms;
  static constexpr int kMostLateRests = 3;

  void rest_for(Duration time) {
    rested_at_ = runtime_.now() + time;
    rest_.set(rested_at_);
  }
  /// A timer that is late may have waited behind other work, with no look at the input. A loop that is always late
  /// must still plan.
  void on_rested() {
    const bool is_late = !is_free(Haste::kIdle) && runtime_.now() > rested_at_ + kLate;
    if (is_late && ++late_rests_ <= kMostLateRests) return rest_for(kLate);
    owed_ = 0;
    late_rests_ = 0;
  }

  Runtime& runtime_;
  uint64_t owed_ = 0;
  uint64_t began_at_ = 0;
  std::shared_ptr<std::atomic<uint64_t>> steps_apart_ = std::make_shared<std::atomic<uint64_t>>(kMostSteps / 8);
  bool running_ = false;
  int late_rests_ = 0;
  Instant rested_at_;
  Timer rest_;
};

}  // namespace relaymesh::protocol
