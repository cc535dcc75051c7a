#include "planner/billing.h"

#include <boost/dynamic_bitset.hpp>

#include "coding/symbols.h"
#include "wire/link.h"

namespace relaymesh::planner {
namespace {

constexpr size_t kFrameHeadBytes = 27;
/// As a multiple of the optimum's. Headers, tags and messages need the rest of the promised 15%.
constexpr double kFreeLinkBytes = 1.04;

/// For each node of an acyclic plan, the nodes that it reaches, itself included.
class Reach {
 public:
  explicit Reach(const Plan& plan) : links_(plan.links) {
    std::ranges::sort(links_, {}, &PlanLink::from);
    for (const PlanLink& link : links_) heads_.push_back(link.to);
    std::ranges::sort(heads_);
    reached_.resize(heads_.size());
  }

  /// For a node that some link leads to.
  const boost::dynamic_bitset<>& from(NodeId node) {
    const size_t place = std::ranges::lower_bound(heads_, node) - heads_.begin();
    boost::dynamic_bitset<>& reached = reached_[place];
    if (!reached.empty()) return reached;
    reached.resize(heads_.size());
    reached.set(place);
    auto link = std::ranges::lower_bound(links_, node, {}, &PlanLink::from);
    for (; link != links_.end() && link->from == node; ++link) reached |= from(link->to);
    return reached;
  }

 private:
  std::vector<PlanLink> links_;
  std::vector<NodeId> heads_;
  std::vector<boost::dynamic_bitset<>> reached_;  ///< By place in `heads_`.
};

}  // namespace

double mean_link_price(const network::Network& network, const Plan& plan) {
  return cost_per_gb(network, plan) / link_bytes(plan);
}

double weight_of_bytes(double link_bytes, double optimum_link_bytes) {
  return std::max(1.0, link_bytes / (kFreeLinkBytes * optimum_link_bytes));
}

Tariff::Tariff(const network::Network& network, const Plan& plan)
    : source_symbols_(plan.source_symbols), wide_(plan.kind == PlanKind::kRecoded) {
  const size_t coefficient_bytes = coding::Geometry::holding(1, source_symbols_, wide_).coefficient_bytes();
  Reach reach(plan);
  for (const PlanLink& link : plan.links) {
    const size_t beside_symbol = coefficient_bytes + coding::kTagBytes * reach.from(link.to).count();
    frames_.push_back({network.link(link_id(network, link)).price_per_gb / 1e9, link.symbols,
                       kFrameHeadBytes + link.symbols * beside_symbol});
  }
}

double Tariff::dollars(size_t generation_bytes) const {
  const size_t symbol_bytes = coding::Geometry::holding(generation_bytes, source_symbols_, wide_).symbol_bytes;
  double dollars = 0;
  for (const Frame& frame : frames_) {
    dollars += frame.per_byte * static_cast<double>(wire::ip_bytes(frame.symbols * symbol_bytes + frame.other_bytes));
  }
  return dollars;
}

Plan running_plan(const network::Network& network, const network::Session& session, const Advice& advice) {
  if (session.surplus == network::Surplus::kFull) return advice.plans.front();
  return plan_of_stripes(1, {{standby_route(network, advice.plans.back()), 1}});
}

double running_per_gb(const network::Network& network, const network::Session& session, const Advice& advice) {
  return cost_per_gb(network, running_plan(network, session, advice));
}

double dollars_per_hour(const network::Network& network, const network::Session& session, const Advice& advice) {
  return advice.reserved_mbps * kGbPerHourPerMbps * running_per_gb(network, session, advice);
}

}  // namespace relaymesh::planner
