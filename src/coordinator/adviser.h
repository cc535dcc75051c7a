#pragma once

#include <thread>

#include "base/buffer.h"
#include "coordinator/allocation_cache.h"
#include "io/event_loop.h"

namespace relaymesh::coordinator {

struct BankAdvice {
  Buffer message;
  uint64_t tag = 0;
};

/// One tier of the allocation for one map, ready to serve.
struct Tier : PricedAllocation {
  bool is_final = false;
  std::map<NodeId, BankAdvice> banks;  ///< Every site.
};

/// Allocates each map on a thread of its own: stripes first, then the final plans.
class Adviser {
 public:
  /// `advised` runs on the loop after each tier.
  Adviser(io::EventLoop& loop, PlanningSettings settings, Task advised);

  /// A map that changes only keys or addresses keeps the allocation, finished or not.
  void set_map(network::MapPtr map);
  /// Null until the current map has its stripes. Its verdicts are in the order of that map's sessions.
  [[nodiscard]] const Tier* tier() const { return tier_.get(); }
  [[nodiscard]] std::shared_ptr<const Tier> shared_tier() const { return tier_; }

 private:
  void start();

  io::EventLoop& loop_;
  PlanningSettings settings_;
  Task advised_;
  network::MapPtr map_;
  crypto::Digest planning_digest_{};
  std::shared_ptr<const Tier> tier_;
  Lifetime lifetime_;
  Lifetime current_map_;
  Timer retry_timer_{loop_, [this] { start(); }};
  std::jthread worker_;
};

}  // namespace relaymesh::coordinator
