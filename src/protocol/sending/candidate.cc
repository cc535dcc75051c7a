#include "protocol/sending/candidate.h"

namespace relaymesh::protocol {
namespace {

constexpr size_t kPlanBytes = 130;
constexpr size_t kPlanBytesPerLink = 10;

}  // namespace

Candidate::Candidate(const network::Network& network, planner::Plan certified)
    : plan(std::move(certified)),
      tariff(network, plan),
      bottleneck_mbps(planner::bottleneck_mbps(network, plan)),
      most_bytes(most_generation_bytes(plan, bottleneck_mbps)) {
  const auto bytes = static_cast<double>(kPlanBytes + kPlanBytesPerLink * plan.links.size());
  for (const planner::PlanLink& link : plan.links)
    install_dollars += network.link(planner::link_id(network, link)).price_per_gb * bytes / 1e9;
}

}  // namespace relaymesh::protocol
