#pragma once

#include <queue>

#include "planner/priced_graph.h"

namespace relaymesh::planner {

/// The frontier of a cheapest-route search. No cost pushed is below the last one popped.
class CostHeap {
 public:
  struct Entry {
    Cost cost = 0;
    uint32_t item = 0;

    bool operator<(const Entry& other) const { return cost > other.cost; }
  };

  [[nodiscard]] bool empty() const { return level_.empty() && heap_.empty(); }

  void push(Cost cost, uint32_t item) {
    if (cost == last_cost_) {
      level_.push_back(item);
    } else {
      heap_.push({cost, item});
    }
  }

  Entry pop() {
    if (!level_.empty()) {
      const uint32_t item = level_.back();
      level_.pop_back();
      return {last_cost_, item};
    }
    const Entry entry = heap_.top();
    heap_.pop();
    last_cost_ = entry.cost;
    return entry;
  }

 private:
  std::priority_queue<Entry> heap_;
  /// Under good potentials most steps cost nothing more, and these skip the heap.
  std::vector<uint32_t> level_;
  Cost last_cost_ = -kUnreachable;
};

}  // namespace relaymesh::planner
