#include "planner/losses.h"

#include <algorithm>

#include "network/network_files.h"
#include "network/spelling.h"
#include "planner/by_name.h"
#include "planner/parallel.h"
#include "planner/thinnest_cut.h"

namespace relaymesh::planner {

using network::Network;

bool close_named(const Network& network, std::string_view name, Conditions& conditions) {
  if (const auto node = network.find_node(name)) {
    conditions.closed_relays.insert(*node);
    return true;
  }
  const std::string_view item = name.substr(name.starts_with("tag:") ? 4 : 0);
  bool found = false;
  for (size_t at = 0; at < network.nodes().size(); ++at) {
    const auto node = static_cast<NodeId>(at);
    if (!network.is_relay(node) || !matches_in_any_spelling(network.node(node), item)) continue;
    conditions.closed_relays.insert(node);
    found = true;
  }
  for (size_t at = 0; at < network.links().size() && !found; ++at) {
    found = name == name_of(network, static_cast<LinkId>(at));
    if (found) conditions.closed_links.insert(static_cast<LinkId>(at));
  }
  return found;
}

bool stalls(const Network& network, const network::Session& session, const Plan& plan, const Conditions& closed) {
  const auto is_lost = [&](NodeId from, NodeId to) {
    return closed.closed_relays.contains(from) || closed.closed_relays.contains(to) ||
           closed.closed_links.contains(link_id(network, {from, to}));
  };
  Plan left = plan;
  for (PlanLink& link : left.links) {
    if (is_lost(link.from, link.to)) link.symbols = 0;
  }
  std::erase_if(left.stripes, [&](const Stripe& stripe) {
    return std::ranges::adjacent_find(stripe.route, is_lost) != stripe.route.end();
  });
  return thinnest_cut(network, {session.from, session.to}, left).symbols_left < plan.source_symbols;
}

bool stalls(const Network& network, const network::Session& session, const Advice& advice, const Conditions& closed) {
  return std::ranges::any_of(advice.plans, [&](const Plan& plan) { return stalls(network, session, plan, closed); });
}

std::vector<Loss> each_loss(const Network& network, const AllocationOptions& options, const Allocation& allocation,
                            LossKind kind) {
  std::map<std::string, std::set<NodeId>> groups;
  std::map<std::string, std::string> first_spellings;
  for (size_t at = 0; at < network.nodes().size(); ++at) {
    const network::Node& node = network.nodes()[at];
    if (node.kind != network::NodeKind::kRelay) continue;
    const std::string& spelt = kind == LossKind::kCarrier ? node.carrier : node.region;
    const std::string& group = first_spellings.try_emplace(network::plain_spelling(spelt), spelt).first->second;
    const char* prefix = kind == LossKind::kCarrier ? "carrier:" : "region:";
    groups[group.empty() ? node.name : prefix + group].insert(static_cast<NodeId>(at));
  }
  std::vector<Loss> losses;
  losses.reserve(groups.size());
  for (const auto& [name, relays] : groups) losses.push_back({name});
  parallel_for(losses.size(), options.threads, [&](size_t number) {
    Loss& loss = losses[number];
    AllocationOptions without{
        .alone = options.alone, .recoding = false, .threads = 1, .conditions = options.conditions};
    without.conditions.closed_relays.insert(groups.at(loss.name).begin(), groups.at(loss.name).end());
    const Allocation after = allocate_by_name(network, without);
    loss.stripes_per_gb = after.stripes_per_gb;
    for (size_t at = 0; at < after.verdicts.size(); ++at) {
      const Verdict& before = allocation.verdicts[at];
      if (!before.advice) continue;
      if (stalls(network, network.sessions()[at], *before.advice, without.conditions)) loss.stalled.push_back(at);
      if (!after.verdicts[at].advice) loss.infeasible.push_back(at);
      if (is_newly_slowed(before, after.verdicts[at])) loss.slowed.push_back(at);
    }
  });
  return losses;
}

}  // namespace relaymesh::planner
