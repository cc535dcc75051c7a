#include "adversary/bank_tactic.h"

#include "planner/routes.h"

namespace relaymesh::adversary {

const std::vector<wire::Route>& BankTactic::routes_to_a_victim() {
  constexpr size_t kMostRoutes = 4;
  if (routes_.empty()) {
    for (size_t i = 0; i < network().nodes().size(); ++i) {
      const auto bank = static_cast<NodeId>(i);
      if (bank == self() || network().is_relay(bank)) continue;
      routes_[bank] = planner::disjoint_routes(network(), {self(), bank, kMostRoutes});
    }
  }
  return routes_.empty() ? routes_[self()] : attacker_.any_of(routes_).second;
}

}  // namespace relaymesh::adversary
