#pragma once

#include <algorithm>
#include <cstdint>

namespace relaymesh::planner {

/// Rises with every search for routes, and every graph that is laid out, whether or not it has a budget.
inline thread_local uint64_t steps_on_this_thread = 0;

/// For links that go into a set or a map.
inline void count_steps_for_links(size_t links) { steps_on_this_thread += 16 * links; }

/// What a search may still do. A step is about one arc looked at, a few nanoseconds. Steps and not time, so that the
/// same map gives the same plans on any machine.
class Budget {
 public:
  explicit Budget(int64_t steps) : left_(steps) {}

  void spend(uint64_t steps) {
    steps_on_this_thread += steps;
    left_ -= static_cast<int64_t>(steps);
  }
  void leave_at_most(int64_t steps) { left_ = std::min(left_, steps); }
  [[nodiscard]] bool spent() const { return left_ <= 0; }

 private:
  int64_t left_;
};

}  // namespace relaymesh::planner
