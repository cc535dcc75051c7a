#include "coordinator/causes.h"
#include "coordinator/view_parts.h"
#include "planner/certifier.h"
#include "planner/drawing.h"
#include "planner/room.h"
#include "planner/thinnest_cut.h"

namespace relaymesh::coordinator {
namespace {

namespace json = boost::json;
using network::Network;

/// What the mesh or the session's own gateway finds failed.
struct Failures {
  const Network& network;
  const MeshHealth& health;
  const SessionView& view;
  const node::SessionStatus* status;
  bool of_a_gateway = false;

  [[nodiscard]] bool of(NodeId relay) const {
    return health.has_failed(relay) ||
           (status != nullptr && status->cut_has_failed && std::ranges::count(status->cut, relay) > 0 &&
            !health.link_to_blame(network, relay, view.from, view.to));
  }
};

/// The plan with nothing on the links that have failed, or on the stripes that cross them.
planner::Plan as_it_is_now(const Network& network, planner::Plan plan, const Failures& failures) {
  const auto is_dead = [&](NodeId from, NodeId to) {
    return (network.is_relay(from) && failures.of(from)) || (network.is_relay(to) && failures.of(to)) ||
           failures.health.failing_links.contains({from, to});
  };
  for (planner::PlanLink& link : plan.links) {
    if (plan.kind == planner::PlanKind::kStripes || is_dead(link.from, link.to)) link.symbols = 0;
  }
  for (planner::Stripe& stripe : plan.stripes) {
    if (std::ranges::adjacent_find(stripe.route, is_dead) != stripe.route.end()) stripe.symbols = 0;
    for (planner::PlanLink& link : plan.links) {
      const std::array hop{link.from, link.to};
      if (std::search(stripe.route.begin(), stripe.route.end(), hop.begin(), hop.end()) != stripe.route.end())
        link.symbols += stripe.symbols;
    }
  }
  return plan;
}

/// A gateway's word is drawn only once it is proved well formed, which takes no surplus.
void describe_plan(json::object& page, const Network& network, network::Session session, const planner::Plan& planned,
                   const Failures& failures) {
  const uint32_t z = std::exchange(session.z, 0);
  if (!planner::certify(network, session, planned)) return;
  const planner::Plan plan = as_it_is_now(network, planned, failures);
  int64_t survives = -1;
  while (survives < z &&
         planner::thinnest_cut(network, session, plan, plan.source_symbols).symbols_left >= plan.source_symbols) {
    session.z = static_cast<uint32_t>(++survives) + 1;
  }
  session.z = z;
  const planner::ThinnestCut cut = planner::thinnest_cut(network, session, plan);
  std::set<NodeId> failed;
  for (const planner::PlanLink& link : plan.links) {
    if (network.is_relay(link.to) && failures.of(link.to)) failed.insert(link.to);
  }
  const double per_gb = planner::cost_per_gb(network, planned);
  json::object facts{{"kind", planner::name_of(plan.kind)},
                     {"source_symbols", plan.source_symbols},
                     {"links", plan.links.size()},
                     {"per_gb", per_gb},
                     {"failed", names(network, failed)},
                     {"thinnest_cut", names(network, cut.relays)},
                     {"symbols_left", cut.symbols_left},
                     {"drawn_mbps", session.mbps},
                     {"svg", planner::draw_svg(network, session, plan, per_gb)}};
  if (failures.of_a_gateway) survives = -1;
  // Without its gateway's word, this is only the plan that was advised.
  if (failures.status != nullptr || failures.of_a_gateway) {
    facts["survives"] = std::max<int64_t>(survives, 0);
    facts["delivers"] = survives >= 0;
    facts["lacks_a_gateway"] = failures.of_a_gateway;
  }
  page["plan"] = std::move(facts);
}

}  // namespace

json::object session_row(const Overview& overview, const SessionView& view) {
  const Network& network = overview.map.network;
  json::object row{{"from", network.node(view.from).name},
                   {"to", network.node(view.to).name},
                   {"z", view.session != nullptr ? view.session->z : 0},
                   {"state", kConditionNames[static_cast<size_t>(view.condition)]},
                   {"blocked", view.blocked},
                   {"overdue", view.overdue},
                   {"undated", view.undated},
                   {"closing", view.session != nullptr && view.session->closing}};
  if (const Cause cause = explain(overview, view); !cause.code.empty()) {
    row["cause"] = cause.code;
    row["why"] = cause.sentence;
  }
  if (view.inbox != nullptr) row["uncollected_batches"] = view.inbox->uncollected_batches;
  if (view.watched == nullptr) return row;
  const node::SessionStatus& status = view.watched->status();
  row["current"] = view.is_current;
  row["pending_batches"] = status.backlog.pending_batches;
  row["pending_bytes"] = status.backlog.pending_bytes;
  row["mbps"] = view.bytes_per_second() * 8 / 1e6;
  row["cut"] = names(network, status.cut);
  row["cut_has_failed"] = status.cut_has_failed;
  row["held_by"] = protocol::name(status.held_by);
  return row;
}

std::string session_json(const Overview& overview, const SessionView& view) {
  const Network& network = overview.map.network;
  json::object page = session_row(overview, view);
  if (view.session == nullptr) return json::serialize(page);
  page["declared_mbps"] = view.session->mbps;
  if (overview.slack != nullptr) {
    // The count sees only the narrowest cut, and pools the failures of a group's members. The sender knows better.
    int64_t spare = overview.slack->spare_failures[view.session - network.sessions().data()];
    if (view.condition == SessionCondition::kInfeasible) spare = std::min<int64_t>(spare, -1);
    if (view.condition == SessionCondition::kProtected) spare = std::max<int64_t>(spare, 0);
    page["spare_failures"] = spare;
  }
  page["unit"] = name_of(view.session->unit);
  page["three_copies_per_gb"] = view.prices.three_copies.value_or(0);
  network::Session drawn = *view.session;
  const planner::Plan* plan = nullptr;
  if (view.verdict != nullptr && view.verdict->advice) {
    page["reserved_mbps"] = drawn.mbps = view.verdict->advice->reserved_mbps;
    page["optimum_per_gb"] = view.verdict->advice->optimum_per_gb;
    if (view.verdict->slowed_by) page["slowed_by"] = planner::name_of(network, *view.verdict->slowed_by);
    plan = &view.verdict->advice->plans.front();
  }
  const node::SessionStatus* status = view.is_current ? &view.watched->status() : nullptr;
  if (status != nullptr) {
    page["standing_by"] = status->standing_by;
    page["resent_generations"] = status->resent_generations;
    page["seconds_to_drain"] = view.seconds_to_drain;
    const Costs costs = view.watched->costs(overview.now, view.prices);
    if (costs.gb >= kLeastPricedGb) page["billed_per_gb"] = costs.billed / costs.gb;
    if (costs.gb >= kLeastPricedGb && costs.saved_gb > 0) page["times_smaller"] = 1 + costs.saved_gb / costs.gb;
    // Both are at the prices that the bytes had when they moved.
    if (costs.gb >= kLeastPricedGb && costs.optimum > 0) page["billed_over_optimum"] = costs.billed / costs.optimum;
    plan = &status->plan;
  }
  const bool lacks_a_gateway = overview.health.has_failed(view.from) || overview.health.has_failed(view.to) ||
                               (status != nullptr && status->state == protocol::SessionState::kPeerDown);
  if (plan != nullptr)
    describe_plan(page, network, drawn, *plan, {network, overview.health, view, status, lacks_a_gateway});
  return json::serialize(page);
}

}  // namespace relaymesh::coordinator
