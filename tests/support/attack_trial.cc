#include "support/attack_trial.h"

#include "planner/refine.h"

namespace relaymesh::testing {
namespace {

/// If too few routes remain without the attackers, the session is degraded and pays for the whole network's.
double optimum_without(const network::Network& network, const network::Session& session,
                       const std::vector<NodeId>& relays) {
  const planner::Advice without = planner::refine(network, session, {{relays.begin(), relays.end()}});
  return without.plans.empty() ? planner::refine(network, session).optimum_per_gb : without.optimum_per_gb;
}

}  // namespace

AttackOutcome run_attack(const network::Network& network, const network::Session& session, const Attack& attack) {
  StreamMesh mesh(network, session, {.replanning = attack.replanning}, attack.seed);
  std::vector<NodeId> attackers = mesh.thinnest_cut();
  std::set<NodeId> ever_bad(attackers.begin(), attackers.end());
  const double optimum_per_gb = optimum_without(mesh.mesh.network(), session, attackers);
  for (NodeId relay : attackers) mesh.misbehave(relay, attack.misbehaviour);

  AttackOutcome outcome;
  const Instant start = mesh.mesh.time.now();
  mesh.run_traffic(attack.duration, attack.mbps, [&] {
    const Duration elapsed = mesh.mesh.time.now() - start;
    const std::vector<protocol::Suspect> suspects = mesh.sender().endpoint->health().suspects;
    const auto is_named = [&](NodeId relay) {
      return std::ranges::count(suspects, relay, &protocol::Suspect::relay) > 0;
    };
    if (!outcome.named && std::ranges::all_of(attackers, is_named)) outcome.named = elapsed;
    if (!outcome.out_of_plan && std::ranges::none_of(attackers, [&](NodeId relay) { return mesh.plan_uses(relay); })) {
      outcome.out_of_plan = elapsed;
    }
    for (const protocol::Suspect& suspect : suspects)
      outcome.named_an_honest_relay |= !ever_bad.contains(suspect.relay);
    if (!attack.moving || elapsed % 1s != 0s || mesh.report().plan.links.empty()) return;
    for (NodeId relay : attackers) mesh.misbehave(relay, std::nullopt);
    attackers = mesh.thinnest_cut();
    for (NodeId relay : attackers) mesh.misbehave(relay, attack.misbehaviour);
    ever_bad.insert(attackers.begin(), attackers.end());
  });

  outcome.delivered = mesh.drain();
  outcome.generations = mesh.report().generations;
  outcome.resent = mesh.report().resent_generations;
  outcome.longest_stall = mesh.longest_stall;
  outcome.refused_or_doubted = mesh.has_refused_or_doubted();
  outcome.bill_ratio = mesh.dollars / (optimum_per_gb * static_cast<double>(mesh.offered_bytes) / 1e9);
  return outcome;
}

}  // namespace relaymesh::testing
