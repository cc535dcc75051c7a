#include "planner/failure_units.h"

#include <algorithm>

#include "planner/budget.h"

namespace relaymesh::planner {
namespace {

/// The search for culprits takes up to two to this power passes.
constexpr uint32_t kMostSearchedCulprits = 8;

size_t explained_with(const network::Network& network, const std::vector<NodeId>& unit_of,
                      std::span<const LinkId> links, std::vector<NodeId>& culprits, uint32_t more) {
  const auto is_culprit = [&](NodeId end) { return std::ranges::count(culprits, unit_of[index(end)]) > 0; };
  const size_t first =
      std::ranges::find_if(
          links, [&](LinkId id) { return !is_culprit(network.link(id).from) && !is_culprit(network.link(id).to); }) -
      links.begin();
  steps_on_this_thread += first;
  if (first == links.size() || more == 0) return first;
  size_t most = 0;
  for (const NodeId end : {network.link(links[first]).from, network.link(links[first]).to}) {
    if (!network.is_relay(end)) continue;
    culprits.push_back(unit_of[index(end)]);
    most = std::max(most, explained_with(network, unit_of, links.subspan(first), culprits, more - 1));
    culprits.pop_back();
  }
  return first + most;
}

}  // namespace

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

size_t links_within_z(const network::Network& network, const std::vector<NodeId>& unit_of,
                      std::span<const LinkId> links, uint32_t z) {
  std::vector<NodeId> culprits;
  return explained_with(network, unit_of, links, culprits, std::min(z, kMostSearchedCulprits));
}

}  // namespace relaymesh::planner
