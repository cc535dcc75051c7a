#pragma once

#include <limits>
#include <map>

#include "custody/wait.h"

namespace relaymesh::custody {

/// Requests that wait for something with a number. Each task runs once, when woken or at its deadline, and looks
/// again for itself.
class Waiters {
 public:
  explicit Waiters(Runtime& runtime) : runtime_(runtime) {}
  Waiters(const Waiters&) = delete;
  Waiters& operator=(const Waiters&) = delete;
  ~Waiters() {
    while (!waiters_.empty()) take(waiters_.begin());
  }

  [[nodiscard]] bool empty() const { return waiters_.empty(); }
  /// False at the deadline, and when so many wait that the request had better be answered at once.
  [[nodiscard]] bool may_wait(const Deadline& deadline) const {
    return runtime_.now() < deadline.at && !(deadline.caller && deadline.caller->has_left) && waiters_.size() < kMost;
  }

  void add(uint64_t key, const Deadline& deadline, Task task) {
    const auto added = waiters_.emplace(key, Waiter{.task = std::move(task), .caller = deadline.caller});
    const auto end = [this, added] { take(added)(); };
    added->second.timer = runtime_.schedule(deadline.at, end);
    if (deadline.caller) deadline.caller->on_leaving = end;
  }

  void wake(uint64_t first_key = 0, uint64_t last_key = std::numeric_limits<uint64_t>::max()) {
    std::vector<Task> tasks;
    for (auto next = waiters_.lower_bound(first_key); next != waiters_.end() && next->first <= last_key;) {
      tasks.push_back(take(next++));
    }
    for (const Task& task : tasks) task();
  }

 private:
  static constexpr size_t kMost = 100'000;

  struct Waiter {
    Task task;
    std::shared_ptr<Caller> caller;
    Runtime::TimerId timer = 0;
  };

  Task take(std::multimap<uint64_t, Waiter>::iterator place) {
    Waiter waiter = std::move(waiters_.extract(place).mapped());
    runtime_.cancel(waiter.timer);
    if (waiter.caller) waiter.caller->on_leaving = nullptr;
    return std::move(waiter.task);
  }

  Runtime& runtime_;
  std::multimap<uint64_t, Waiter> waiters_;
};

}  // namespace relaymesh::custody
