#pragma once

#include <limits>
#include <map>

#include "base/runtime.h"

namespace relaymesh::custody {

/// Requests that wait for something with a number. Each task runs once, when woken or at its deadline, and looks
/// again for itself.
class Waiters {
 public:
  explicit Waiters(Runtime& runtime) : runtime_(runtime) {}
  Waiters(const Waiters&) = delete;
  Waiters& operator=(const Waiters&) = delete;
  ~Waiters() {
    for (const auto& [key, waiter] : waiters_) runtime_.cancel(waiter.timer);
  }

  [[nodiscard]] bool empty() const { return waiters_.empty(); }
  /// False at the deadline, and when so many wait that the request had better be answered at once.
  [[nodiscard]] bool may_wait(Instant deadline) const { return runtime_.now() < deadline && waiters_.size() < kMost; }

  void add(uint64_t key, Instant deadline, Task task) {
    const auto added = waiters_.emplace(key, Waiter{.task = std::move(task)});
    added->second.timer = runtime_.schedule(deadline, [this, added] { waiters_.extract(added).mapped().task(); });
  }

  void wake(uint64_t first_key = 0, uint64_t last_key = std::numeric_limits<uint64_t>::max()) {
    std::vector<Task> tasks;
    for (auto next = waiters_.lower_bound(first_key); next != waiters_.end() && next->first <= last_key;) {
      runtime_.cancel(next->second.timer);
      tasks.push_back(std::move(next->second.task));
      next = waiters_.erase(next);
    }
    for (const Task& task : tasks) task();
  }

 private:
  static constexpr size_t kMost = 100'000;

  struct Waiter {
    Task task;
    Runtime::TimerId timer = 0;
  };

  Runtime& runtime_;
  std::multimap<uint64_t, Waiter> waiters_;
};

}  // namespace relaymesh::custody
