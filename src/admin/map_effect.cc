#include "admin/map_effect.h"

#include <fmt/format.h>

#include "admin/map_changes.h"
#include "network/signed_map.h"
#include "planner/billing.h"
#include "planner/by_name.h"
#include "planner/usage.h"

namespace relaymesh::admin {
namespace {

using network::Map;
using network::Network;

planner::Allocation allocate(const Map& map, bool recoding) {
  if (map.network.sessions().empty()) return {};
  return planner::allocate_by_name(map.network, {.recoding = recoding, .conditions = planner::conditions_of(map)});
}

Forecast forecast(const Network& network, const planner::Allocation& allocation) {
  Forecast total{.sessions = allocation.verdicts.size(),
                 .dollars_per_month = planner::usage_of(network, allocation).paid_per_month()};
  for (size_t place = 0; place < allocation.verdicts.size(); ++place) {
    const planner::Verdict& verdict = allocation.verdicts[place];
    if (verdict.slowed_by) ++total.slowed;
    if (!verdict.advice) {
      ++total.infeasible;
      continue;
    }
    total.reserved_mbps += verdict.advice->reserved_mbps;
    total.dollars_per_hour += planner::dollars_per_hour(network, network.sessions()[place], *verdict.advice);
  }
  return total;
}

std::string explain(const Network& network, const network::Session& session, const planner::Refusal& refusal) {
  const std::string name = pair_name(network, session);
  if (refusal.reason == planner::RefusalReason::kNotFound) return name + " may have a plan, but the search gave up";
  if (refusal.reason == planner::RefusalReason::kPolicy) return name + " has too few routes that its policy allows";
  if (refusal.cut.empty()) return name + " has no route that carries it";
  return fmt::format("{} at z={} is limited by the {} {}", name, session.z,
                     refusal.reason == planner::RefusalReason::kCut ? "cut" : "capacity of",
                     fmt::join(network.names(refusal.cut), ", "));
}

}  // namespace

Effect forecast_effect(const Map& before, const Map& after, bool recoding) {
  const planner::Allocation earlier = allocate(before, recoding);
  const planner::Allocation later =
      network::planning_digest(before) == network::planning_digest(after) ? earlier : allocate(after, recoding);
  Effect effect{.before = forecast(before.network, earlier), .after = forecast(after.network, later)};
  const planner::Conditions conditions = planner::conditions_of(after);
  for (size_t place = 0; place < later.verdicts.size(); ++place) {
    const network::Session& session = after.network.sessions()[place];
    const network::Session* old = before.network.find_session(session.from, session.to);
    const planner::Verdict* was = old != nullptr ? &earlier.verdicts[old - before.network.sessions().data()] : nullptr;
    const planner::Verdict& is = later.verdicts[place];
    if (const std::vector<NodeId> relays = planner::draining_in_use(conditions, is); !relays.empty()) {
      effect.still_draining.push_back(fmt::format("{} cannot do without {}", pair_name(after.network, session),
                                                  fmt::join(after.network.names(relays), ", ")));
    }
    if (!is.advice && (was == nullptr || was->advice)) {
      effect.newly_infeasible.push_back(explain(after.network, session, is.advice.error()));
    } else if (is.slowed_by && (was == nullptr || planner::is_newly_slowed(*was, is))) {
      effect.newly_slowed.push_back(fmt::format("{} gets {:.4g} of its {} Mbit/s", pair_name(after.network, session),
                                                is.advice->reserved_mbps, session.mbps));
    }
  }
  return effect;
}

}  // namespace relaymesh::admin
