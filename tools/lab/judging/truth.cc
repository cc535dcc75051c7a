#include "lab/judging/truth.h"

#include <algorithm>

namespace relaymesh::lab {
namespace {

using Outcome = FlowGraph::Outcome;

bool overlap(const Failures& one, const Failures& other) {
  return std::ranges::any_of(one.relays, [&](NodeId relay) { return other.relays.contains(relay); }) ||
         std::ranges::any_of(one.links, [&](LinkId link) { return other.links.contains(link); });
}

}  // namespace

bool touches(const network::Network& network, const Spell& spell, NodeId one, NodeId other) {
  if (!spell.on_link) return spell.place == index(one) || spell.place == index(other);
  // Each direction carries the other's acknowledgements.
  const network::Link& faulty = network.link(static_cast<LinkId>(spell.place));
  return std::minmax(faulty.from, faulty.to) == std::minmax(one, other);
}

bool touches(const network::Network& network, const Spell& spell, const planner::Plan& plan) {
  return std::ranges::any_of(
      plan.links, [&](const planner::PlanLink& link) { return touches(network, spell, link.from, link.to); });
}

bool touches(const network::Network& network, const Spell& spell, const wire::Plan& plan) {
  return std::ranges::any_of(plan.edges, [&](const wire::Edge& edge) {
    return touches(network, spell, plan.vertices[edge.from], plan.vertices[edge.to]);
  });
}

Truth::Truth(const network::Network& network, const Record& record)
    : network_(network), record_(record), spells_(record.spells), cuts_(network), known_(network.sessions().size()) {}

Truth::OnMap Truth::on_map(SessionIndex index) {
  std::optional<OnMap>& known = known_[index].on_map;
  if (known) return *known;
  const network::Session& session = network_.sessions()[index];
  if (cuts_.surely_carries(session, {})) return known.emplace(OnMap::kFeasible);
  if (cuts_.surely_fails(session)) return known.emplace(OnMap::kInfeasible);
  return known.emplace(record_.optima[index].feasible ? OnMap::kFeasible : OnMap::kInDoubt);
}

bool Truth::gateway_had_fault(SessionIndex index, double from_ms, double until_ms) const {
  const network::Session& session = network_.sessions()[index];
  // A member that has returned takes its sessions back a few seconds later, which restarts them.
  return spells_.any_during(from_ms - kRecoveryMs, until_ms, [&](const Spell& spell) {
    return !spell.on_link && touches(network_, spell, session.from, session.to) &&
           (spell.member != 0 || spell.until_ms >= from_ms);
  });
}

bool Truth::more_faults_than(size_t most, SessionIndex index, std::span<const planner::Plan* const> plans,
                             double from_ms, double until_ms) const {
  if (gateway_had_fault(index, from_ms, until_ms)) return true;
  Failures failed;
  return spells_.any_during(from_ms, until_ms, [&](const Spell& spell) {
    if (std::ranges::none_of(plans, [&](const planner::Plan* plan) { return touches(network_, spell, *plan); })) {
      return false;
    }
    failed.add(network_, spell);
    return cuts_.count_units(network_.sessions()[index], failed) > most;
  });
}

bool Truth::surely_feasible(SessionIndex index, double from_ms, double until_ms, double stall_ms) {
  const network::Session& session = network_.sessions()[index];
  if (on_map(index) != OnMap::kFeasible) return false;
  const auto is_a_stall = [&](const Spell& spell) {
    return (spell.name == "pause" || spell.name == "cut") &&
           std::min(spell.until_ms, until_ms) - spell.from_ms < stall_ms;
  };
  // Faults that follow one another are taken as simultaneous, which errs toward doubt.
  Failures failed;
  const bool sender_had_fault = spells_.any_during(from_ms, until_ms, [&](const Spell& spell) {
    if (!is_a_stall(spell)) failed.add(network_, spell);
    return !spell.on_link && spell.place == relaymesh::index(session.from);
  });
  // A sender that is cut off cannot tell that from the loss of all its relays.
  if (sender_had_fault) return false;
  if (cuts_.count_units(session, failed) <= session.z) return true;
  for (const LinkId id : std::set(failed.links)) {
    const network::Link& link = network_.link(id);
    if (const auto back = network_.find_link(link.to, link.from)) failed.links.insert(*back);
  }
  auto& last = known_[index].carried;
  if (last && last->first == failed) return last->second;
  return last.emplace(failed, cuts_.surely_carries(session, failed)).second;
}

bool Truth::surely_infeasible(SessionIndex index, double from_ms, double until_ms) {
  if (on_map(index) == OnMap::kInfeasible) return true;
  const network::Session& session = network_.sessions()[index];
  Failures failed;
  spells_.any_during(from_ms, from_ms, [&](const Spell& spell) {
    if (spell.total && spell.until_ms >= until_ms) failed.add(network_, spell);
    return false;
  });
  Known& known = known_[index];
  if (cuts_.count_units(session, failed) <= session.z) return false;
  if (known.routes && !overlap(failed, *known.routes)) return false;
  if (known.broken && known.broken->first == failed) return known.broken->second;
  return known.broken.emplace(failed, is_broken(session, failed, known)).second;
}

bool Truth::is_broken(const network::Session& session, const Failures& failed, Known& known) const {
  Cuts::Routes routes = cuts_.keeps_a_route(session, failed, session.z);
  if (routes.outcome == Outcome::kHolds) known.routes = std::move(routes.needed);
  if (routes.outcome != Outcome::kFails) return false;
  uint32_t left = 0;
  while (left < session.z && cuts_.keeps_a_route(session, failed, left).outcome != Outcome::kFails) ++left;
  // One failure takes at most one route away, so the loss of more than z needs more than z to explain it.
  return cuts_.keeps_a_route(session, {}, left + session.z).outcome == Outcome::kHolds;
}

}  // namespace relaymesh::lab
