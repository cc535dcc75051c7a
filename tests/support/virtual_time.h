#pragma once

#include <map>
#include <unordered_map>

#include "base/runtime.h"

namespace relaymesh::testing {

/// A runtime on virtual time. Offloaded jobs run on the one thread, a seeded moment later.
class VirtualTime : public Runtime {
 public:
  explicit VirtualTime(uint64_t seed = 1) : random_(Random::from_seed(seed)) {}

  [[nodiscard]] Instant now() const override { return now_; }
  [[nodiscard]] WallTime wall_time() const override { return WallTime(1'800'000'000s + now_.time_since_epoch()); }
  Random& random() override { return random_; }
  TimerId schedule(Instant when, Task task) override;
  void cancel(TimerId id) override;
  void offload(Work kind, Task job, Task done) override;

  void run_for(Duration duration);
  /// Returns whether the condition came true within the limit.
  bool run_until(const std::function<bool()>& condition, Duration limit);

 private:
  Random random_;
  Instant now_{1h};
  TimerId last_id_ = 0;
  std::map<std::pair<Instant, TimerId>, Task> tasks_;
  std::unordered_map<TimerId, Instant> due_;
};

}  // namespace relaymesh::testing
