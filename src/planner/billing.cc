#include "planner/billing.h"

#include <map>
#include <set>

#include "coding/symbols.h"

namespace relaymesh::planner {
namespace {

/// A frame's head, and what its link adds.
constexpr double kFrameBytes = 38;

/// For each node of an acyclic plan, the nodes that it reaches, itself included.
class Reach {
 public:
  explicit Reach(const Plan& plan) {
    for (const PlanLink& link : plan.links) next_[link.from].push_back(link.to);
  }

  const std::set<NodeId>& from(NodeId node) {
    const auto [place, added] = reached_.try_emplace(node, std::set{node});
    if (!added) return place->second;
    for (NodeId next : next_[node]) {
      const std::set<NodeId>& further = from(next);
      place->second.insert(further.begin(), further.end());
    }
    return place->second;
  }

 private:
  std::map<NodeId, std::vector<NodeId>> next_;
  std::map<NodeId, std::set<NodeId>> reached_;
};

}  // namespace

double mean_link_price(const network::Network& network, const Plan& plan) {
  return cost_per_gb(network, plan) / link_bytes(plan);
}

Tariff::Tariff(const network::Network& network, const Plan& plan) : source_symbols_(plan.source_symbols) {
  Reach reach(plan);
  for (const PlanLink& link : plan.links) {
    const double per_byte = network.link(link_id(network, link)).price_per_gb / 1e9;
    const double tag_bytes = coding::kTagBytes * static_cast<double>(reach.from(link.to).size());
    per_symbol_byte_ += per_byte * link.symbols;
    per_generation_ += per_byte * (link.symbols * (plan.source_symbols + tag_bytes) + kFrameBytes);
  }
}

double Tariff::dollars(size_t generation_bytes) const {
  const size_t symbol_bytes = (generation_bytes + source_symbols_ - 1) / source_symbols_;
  return per_symbol_byte_ * static_cast<double>(symbol_bytes) + per_generation_;
}

}  // namespace relaymesh::planner
