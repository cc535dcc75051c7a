#pragma once

#include <memory>
#include <utility>

#include "base/runtime.h"

namespace relaymesh::custody {

/// Whoever waits for an answer. If it leaves, its wait ends as at the deadline, and holds nothing more.
struct Caller {
  bool has_left = false;
  /// Set while it is among some `Waiters`.
  Task on_leaving;

  void leave() {
    has_left = true;
    if (on_leaving) std::exchange(on_leaving, nullptr)();
  }
};

struct Deadline {
  Deadline(Instant at = {}, std::shared_ptr<Caller> caller = nullptr) : at(at), caller(std::move(caller)) {}

  Instant at;
  /// Null for one that never leaves.
  std::shared_ptr<Caller> caller;
};

/// The same, before the wait has begun.
struct Wait {
  template <typename Count, typename Unit>
  Wait(std::chrono::duration<Count, Unit> most) : most(most) {}

  [[nodiscard]] Deadline from(Instant now) const { return {now + most, caller}; }

  Duration most;
  std::shared_ptr<Caller> caller;
};

}  // namespace relaymesh::custody
