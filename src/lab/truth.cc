#include "lab/truth.h"

#include <algorithm>

#include "lab/shaped_stream.h"
#include "planner/routes.h"
#include "planner/stripes.h"

namespace relaymesh::lab {
namespace {

void close(const network::Network& network, const Spell& spell, planner::Conditions& conditions) {
  if (spell.on_link) {
    conditions.closed_links.insert(static_cast<LinkId>(spell.place));
  } else if (const auto node = static_cast<NodeId>(spell.place); network.has(node) && network.is_relay(node)) {
    conditions.closed_relays.insert(node);
  }
}

/// Relays of one carrier are one unit to a session that counts carriers.
size_t count_units(const network::Network& network, const network::Session& session,
                   const planner::Conditions& failed) {
  std::set<std::string_view> carriers;
  size_t others = failed.closed_links.size();
  for (const NodeId relay : failed.closed_relays) {
    const std::string& carrier = network.node(relay).carrier;
    if (session.unit == network::FailureUnit::kCarrier && !carrier.empty()) {
      carriers.insert(carrier);
    } else {
      ++others;
    }
  }
  return others + carriers.size();
}

bool on_a_gateway(const Spell& spell, const network::Session& session) {
  return !spell.on_link && (spell.place == index(session.from) || spell.place == index(session.to));
}

bool crosses(const network::Network& network, const planner::Route& route, const planner::Conditions& failed) {
  for (size_t i = 1; i < route.size(); ++i) {
    const auto link = network.find_link(route[i - 1], route[i]);
    if (failed.closed_relays.contains(route[i]) || (link && failed.closed_links.contains(*link))) return true;
  }
  return false;
}

/// The longest that a link may go on holding bytes after this cut heals: until their next retransmission.
double longest_hold_ms(const Spell& cut) {
  const double first_ms = to_ms(kFirstRetransmit);
  double gap_ms = first_ms;
  while (2 * gap_ms - first_ms <= cut.until_ms - cut.from_ms) gap_ms *= 2;
  return std::min(gap_ms, to_ms(kLongestRetransmit));
}

planner::RouteQuery all_routes(const network::Session& session) {
  return {session.from, session.to, planner::kMaxSymbols, session.unit};
}

}  // namespace

bool touches(const network::Network& network, const Spell& spell, const planner::Plan& plan) {
  return std::ranges::any_of(plan.links, [&](const planner::PlanLink& link) {
    if (!spell.on_link) return spell.place == index(link.from) || spell.place == index(link.to);
    // One connection serves both directions.
    const network::Link& faulty = network.link(static_cast<LinkId>(spell.place));
    return std::minmax(faulty.from, faulty.to) == std::minmax(link.from, link.to);
  });
}

Truth::Truth(const network::Network& network, const Record& record)
    : network_(network), record_(record), spells_(record.spells) {}

bool Truth::more_faults_than(size_t most, SessionIndex index, std::span<const planner::Plan* const> plans,
                             double from_ms, double until_ms) const {
  const network::Session& session = network_.sessions()[index];
  planner::Conditions failed;
  return spells_.any_during(from_ms, until_ms, [&](const Spell& spell) {
    if (on_a_gateway(spell, session)) return true;
    if (std::ranges::none_of(plans, [&](const planner::Plan* plan) { return touches(network_, spell, *plan); })) {
      return false;
    }
    close(network_, spell, failed);
    return count_units(network_, session, failed) > most;
  });
}

bool Truth::may_still_be_cut(const planner::Plan& plan, double at_ms) const {
  return spells_.any_during(at_ms - to_ms(kLongestRetransmit), at_ms, [&](const Spell& spell) {
    return spell.name == "cut" && spell.until_ms <= at_ms && at_ms <= spell.until_ms + longest_hold_ms(spell) &&
           touches(network_, spell, plan);
  });
}

bool Truth::recall(LastSearches& last, SessionIndex session, const planner::Conditions& failed,
                   const std::function<bool()>& search) {
  const auto [entry, fresh] = last.try_emplace(session);
  if (fresh || entry->second.failed != failed) entry->second = {failed, search()};
  return entry->second.answer;
}

bool Truth::surely_feasible(SessionIndex index, double from_ms, double until_ms) {
  if (!record_.optima[index].feasible) return false;
  const network::Session& session = network_.sessions()[index];
  // Faults that follow one another are taken as simultaneous, which errs toward doubt.
  planner::Conditions failed;
  const bool sender_had_fault = spells_.any_during(from_ms, until_ms, [&](const Spell& spell) {
    close(network_, spell, failed);
    return !spell.on_link && spell.place == relaymesh::index(session.from);
  });
  // A sender that is cut off cannot tell that from the loss of all its relays.
  if (sender_had_fault) return false;
  if (count_units(network_, session, failed) <= session.z) return true;
  for (const LinkId id : std::set(failed.closed_links)) {
    const network::Link& link = network_.link(id);
    if (const auto back = network_.find_link(link.to, link.from)) failed.closed_links.insert(*back);
  }
  return recall(has_stripes_, index, failed,
                [&] { return planner::plan_stripes(network_, session, failed).has_value(); });
}

bool Truth::surely_infeasible(SessionIndex index, double from_ms, double until_ms) {
  if (!record_.optima[index].feasible) return true;
  const network::Session& session = network_.sessions()[index];
  planner::Conditions failed;
  spells_.any_during(from_ms, from_ms, [&](const Spell& spell) {
    if (spell.total && spell.until_ms >= until_ms) close(network_, spell, failed);
    return false;
  });
  if (count_units(network_, session, failed) <= session.z) return false;
  // One failure takes at most one disjoint route away, so the loss of more than z needs more than z to explain it.
  const std::vector<planner::Route>& routes = routes_on_map(index);
  const size_t hit = std::ranges::count_if(routes, [&](const auto& route) { return crosses(network_, route, failed); });
  if (hit <= session.z) return false;
  return recall(lacks_routes_, index, failed, [&] {
    const size_t left = planner::disjoint_routes(network_, all_routes(session), failed).size();
    return left <= session.z && left + session.z < routes.size();
  });
}

const std::vector<planner::Route>& Truth::routes_on_map(SessionIndex session) {
  const auto [entry, fresh] = routes_on_map_.try_emplace(session);
  if (fresh) entry->second = planner::disjoint_routes(network_, all_routes(network_.sessions()[session]));
  return entry->second;
}

}  // namespace relaymesh::lab
