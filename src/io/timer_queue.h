#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/runtime.h"

namespace relaymesh::io {

/// Tasks in order of time, then of arrival. Most are cancelled before they are due, so that costs no search.
class TimerQueue {
 public:
  Runtime::TimerId add(Instant when, Task task);
  void cancel(Runtime::TimerId id);
  void cancel_all();

  std::optional<Instant> next();
  /// Runs the tasks that are due, but none that they add. After any of them it stops if it `must_yield`, and the rest
  /// keep their places. Returns whether there were any.
  bool run_due(Instant now, const std::function<bool()>& must_yield = {});

 private:
  struct Entry {
    Instant when;
    uint64_t order = 0;
    Runtime::TimerId id = 0;

    auto operator<=>(const Entry&) const = default;
  };
  using Heap = std::vector<Entry>;
  struct Slot {
    Task task;
    uint32_t uses = 1;
  };

  [[nodiscard]] bool waiting(Runtime::TimerId id) const;
  /// The heap whose front is due first, once cancelled tasks are out of the way. Null if none waits.
  Heap* first();
  Task take(Runtime::TimerId id);

  /// The few that are due soon come and go with each frame, and are kept out of the deep heap of the others.
  std::array<Heap, 2> heaps_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  uint64_t next_order_ = 0;
  Instant last_run_;
};

}  // namespace relaymesh::io
