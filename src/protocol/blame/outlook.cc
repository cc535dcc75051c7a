#include "protocol/blame/outlook.h"

#include <cmath>

#include "planner/failure_units.h"
#include "protocol/detours.h"

namespace relaymesh::protocol {
namespace {

template <typename Map, typename Key>
double surcharge_at(const Map& surcharges, Key key) {
  const auto found = surcharges.find(key);
  return found == surcharges.end() ? 0 : found->second;
}

/// Keeps the map or the graph that it is built on alive.
template <typename... Parts>
std::shared_ptr<planner::PricedGraph> graph_on(std::shared_ptr<const void> base, const Parts&... parts) {
  struct Both {
    std::shared_ptr<const void> base;
    std::optional<planner::PricedGraph> graph;
  };
  const auto both = std::make_shared<Both>();
  both->base = std::move(base);
  return {both, &both->graph.emplace(parts...)};
}

}  // namespace

Outlook::Outlook(const Keyring& keyring, const Health& health, bool replanning)
    : keyring_(keyring), health_(health), replanning_(replanning) {
  on_new_map();
}

void Outlook::on_new_map() {
  by_map_ = planner::conditions_of(*map());
  graphs_.clear();
  whole_.reset();
  brief_.reset();
  version_ = 0;
  refresh();
}

void Outlook::refresh() {
  if (!replanning_) return;
  evidence_version_ = health_.evidence_version();
  if (version_ == health_.version()) return;
  version_ = health_.version();
  doubts_ = health_.conditions();
  in_doubt_.assign(network().nodes().size(), false);
  for (const auto& [link, surcharge] : doubts_.link_surcharges) {
    in_doubt_[index(network().link(link).from)] = in_doubt_[index(network().link(link).to)] = true;
  }
  for (const NodeId relay : doubts_.closed_relays) in_doubt_[index(relay)] = true;
  graphs_.clear();
}

planner::Conditions Outlook::conditions(double usual_cost) const {
  planner::Conditions conditions = doubts_;
  for (auto& [relay, surcharge] : conditions.relay_surcharges) surcharge *= usual_cost;
  for (auto& [link, surcharge] : conditions.link_surcharges) surcharge *= usual_cost;
  conditions.closed_relays.insert(by_map_.closed_relays.begin(), by_map_.closed_relays.end());
  conditions.draining_relays = by_map_.draining_relays;
  return conditions;
}

const planner::PricedGraph& Outlook::whole() {
  if (whole_) return *whole_;
  const auto graph = graph_on(map(), network(), by_map_);
  graph->hurry();
  return *(whole_ = graph);
}

const planner::PricedGraph& Outlook::brief() {
  if (brief_) return *brief_;
  const auto& links = network().links();
  double toll = 0;
  for (const network::Link& link : links) toll += link.price_per_gb / static_cast<double>(links.size());
  planner::Conditions tolled = by_map_;
  for (size_t link = 0; link < links.size(); ++link)
    tolled.link_surcharges.emplace_hint(tolled.link_surcharges.end(), static_cast<LinkId>(link), toll);
  brief_.emplace(network(), tolled).hurry();
  return *brief_;
}

const planner::PricedGraph& Outlook::working(double usual_cost) { return *graph(usual_cost, false); }
const planner::PricedGraph& Outlook::hopeful(double usual_cost) { return *graph(usual_cost, true); }

Outlook::GraphPtr Outlook::graph(double usual_cost, bool hopeful) {
  const planner::PricedGraph& base = whole();
  if (!has_doubts()) return whole_;
  const int power = 2 * static_cast<int>(std::lround(std::log2(usual_cost) / 2));
  if (const auto found = graphs_.find({power, hopeful}); found != graphs_.end()) return found->second;
  planner::Conditions priced = conditions(std::ldexp(1, power));
  if (hopeful) priced = soften(network(), std::move(priced));
  return graphs_[{power, hopeful}] = graph_on(whole_, base, priced);
}

bool Outlook::map_allows(const planner::Plan& plan) const { return !crosses(plan, by_map_.closed_relays); }

bool Outlook::drains(const planner::Plan& plan) const { return crosses(plan, by_map_.draining_relays); }

bool Outlook::is_closed(NodeId from, NodeId to) const {
  if (!has_doubts() || !in_doubt_[index(to)]) return false;
  return doubts_.closed_relays.contains(to) ||
         (in_doubt_[index(from)] && doubts_.closed_links.contains(*network().find_link(from, to)));
}

double Outlook::surcharge(const planner::Plan& plan) const {
  if (!has_doubts()) return 0;
  double sum = 0;
  for (const planner::PlanLink& link : plan.links) {
    if (!in_doubt_[index(link.to)]) continue;
    sum += link.symbols * surcharge_at(doubts_.relay_surcharges, link.to);
    if (!in_doubt_[index(link.from)]) continue;
    sum += link.symbols * surcharge_at(doubts_.link_surcharges, planner::link_id(network(), link));
  }
  return sum / plan.source_symbols;
}

std::optional<double> Outlook::exposure(const planner::Plan& plan) const {
  const auto is_out = [&](const planner::PlanLink& link) { return is_closed(link.from, link.to); };
  if (!map_allows(plan) || std::ranges::any_of(plan.links, is_out)) return std::nullopt;
  return surcharge(plan);
}

bool Outlook::is_only_late(const planner::Plan& stripes) const {
  uint32_t prompt_symbols = 0;
  for (const planner::Stripe& stripe : stripes.stripes) {
    const planner::Route& route = stripe.route;
    bool is_open = true;
    for (size_t hop = 1; hop < route.size(); ++hop) {
      if (!is_closed(route[hop - 1], route[hop])) continue;
      is_open = false;
      const NodeId relay = network().is_relay(route[hop]) ? route[hop] : route[hop - 1];
      if (!health_.is_late_at_worst(relay)) return false;
    }
    prompt_symbols += is_open ? stripe.symbols : 0;
  }
  return prompt_symbols >= stripes.source_symbols && map_allows(stripes);
}

std::set<NodeId> Outlook::failures_within_surplus(const planner::Plan& stripes, const network::Session& session) const {
  const std::vector<NodeId> unit_of = planner::failure_unit_of(network(), session.unit);
  const auto guilt = [&](NodeId end) {
    return std::tuple(network().is_relay(end), doubts_.closed_relays.contains(end), health_.failing_neighbours(end));
  };
  std::set<NodeId> relays;
  std::set<NodeId> units;
  for (const planner::Stripe& stripe : stripes.stripes) {
    for (size_t hop = 1; hop < stripe.route.size(); ++hop) {
      const NodeId from = stripe.route[hop - 1];
      const NodeId to = stripe.route[hop];
      if (!is_closed(from, to) || relays.contains(from) || relays.contains(to)) continue;
      const NodeId relay = std::ranges::max(to, from, {}, guilt);
      if (!network().is_relay(relay)) return {};
      relays.insert(relay);
      units.insert(unit_of[index(relay)]);
    }
  }
  return units.size() <= session.z ? relays : std::set<NodeId>{};
}

}  // namespace relaymesh::protocol
