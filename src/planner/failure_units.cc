#include "planner/failure_units.h"

namespace relaymesh::planner {

std::vector<NodeId> failure_unit_of(const network::Network& network, network::FailureUnit unit) {
  std::vector<NodeId> units;
  std::unordered_map<std::string_view, NodeId> first_of_carrier;
  for (const network::Node& node : network.nodes()) {
    const auto id = static_cast<NodeId>(units.size());
    const bool alone = unit == network::FailureUnit::kRelay || !network.is_relay(id) || node.carrier.empty();
    units.push_back(alone ? id : first_of_carrier.try_emplace(node.carrier, id).first->second);
  }
  return units;
}

}  // namespace relaymesh::planner
