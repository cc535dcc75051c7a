#include "protocol/sending/repair_search.h"

#include <array>

#include "planner/carrier_lanes.h"
#include "planner/certifier.h"

namespace relaymesh::protocol {
namespace {

constexpr int64_t kStepsForCut = 1'000'000;
/// A session that does not fit in its share of the spare takes more, since not all that are displaced go its way.
constexpr std::array<std::optional<double>, 3> kSharesToTry{1, 4, std::nullopt};

/// The planner looks for this proof last, after searches that all run to their limits if the cut is broken.
bool has_too_few_carriers(const planner::PricedGraph& graph, const network::Session& session) {
  planner::Budget budget(kStepsForCut);
  const planner::SessionGraph allowed(graph, session.policy);
  const auto cover = planner::CarrierLanes(*allowed, session.from, session.to, {.budget = &budget}).cover(session.z);
  return !cover && cover.error().reason == planner::RefusalReason::kCut;
}

}  // namespace

Repair RepairSearch::run() const {
  const network::Network& network = graph->network();
  const auto found = [&](planner::Plan stripes, std::optional<double> shares) {
    RM_CHECK(planner::certify(network, session, stripes).has_value());
    return Repair{std::make_shared<Candidate>(network, std::move(stripes)), shares, outlook_version};
  };
  if (session.unit == network::FailureUnit::kCarrier && has_too_few_carriers(*graph, session))
    return {.outlook_version = outlook_version};
  for (const std::optional<double> shares : kSharesToTry) {
    if (!claim) break;
    const planner::Room room =
        shares ? claim->room(network, graph->capacity(), *shares) : claim->whole_room(network, graph->capacity());
    auto stripes = planner::plan_stripes(*graph, at_rate(session, reserved_mbps), room);
    if (stripes) return found(std::move(*stripes), shares);
    if (stripes.error().reason == planner::RefusalReason::kCut) break;
  }
  auto stripes = planner::plan_stripes(*graph, session);
  // The session slows down rather than thin its surplus.
  if (!stripes && stripes.error().reason == planner::RefusalReason::kCapacity)
    stripes = planner::plan_stripes(*graph, at_rate(session, 0));
  return stripes ? found(std::move(*stripes), std::nullopt) : Repair{.outlook_version = outlook_version};
}

}  // namespace relaymesh::protocol
