#include "lab/judging/cuts.h"

#include <algorithm>
#include <map>

namespace relaymesh::lab {
namespace {

// A node is an arc from its way in to its way out.
uint32_t way_in(NodeId node) { return 2 * index(node); }
uint32_t way_out(NodeId node) { return 2 * index(node) + 1; }

}  // namespace

void Failures::add(const network::Network& network, const Spell& spell) {
  if (spell.on_link) {
    links.insert(static_cast<LinkId>(spell.place));
  } else if (const auto node = static_cast<NodeId>(spell.place); network.has(node) && network.is_relay(node)) {
    relays.insert(node);
  }
}

Cuts::Cuts(const network::Network& network) : network_(network) {
  std::map<std::string_view, FlowGraph::Unit> first_of_carrier;
  for (const network::Node& node : network.nodes()) {
    const FlowGraph::Unit own = carrier_units_.size();
    const bool alone = node.carrier.empty() || node.kind != network::NodeKind::kRelay;
    carrier_units_.push_back(alone ? own : first_of_carrier.try_emplace(node.carrier, own).first->second);
  }
}

FlowGraph::Unit Cuts::unit_of(const network::Session& session, NodeId relay) const {
  return session.unit == network::FailureUnit::kCarrier ? carrier_units_[index(relay)] : index(relay);
}

size_t Cuts::count_units(const network::Session& session, const Failures& failed) const {
  if (session.unit == network::FailureUnit::kRelay) return failed.relays.size() + failed.links.size();
  std::set<FlowGraph::Unit> units;
  for (const NodeId relay : failed.relays) units.insert(unit_of(session, relay));
  return units.size() + failed.links.size();
}

FlowGraph::Answer Cuts::ask(const network::Session& session, const Failures& failed, uint32_t z, Rates rates) const {
  const double wanted = rates == Rates::kAny || session.mbps <= 0 ? 1 : session.mbps;
  const auto rate_of = [&](double capacity) { return rates == Rates::kAny || session.mbps <= 0 ? 1 : capacity; };
  const size_t nodes = network_.nodes().size();
  FlowGraph graph(2 * nodes);
  std::vector<bool> usable(nodes);
  for (size_t i = 0; i < nodes; ++i) {
    const auto id = static_cast<NodeId>(i);
    const network::Node& node = network_.node(id);
    usable[i] = network_.is_relay(id) && !failed.relays.contains(id) && session.policy.allows(node);
    graph.add_arc(way_in(id), way_out(id), usable[i] ? rate_of(node.capacity_mbps) : 0, unit_of(session, id));
  }

  std::vector<double> link_rates;
  std::vector<double> node_rates(nodes);
  for (const network::Link& link : network_.links()) {
    const bool from_relay = usable[index(link.from)];
    const bool on_the_way =
        usable[index(link.to)] ? from_relay || link.from == session.from : from_relay && link.to == session.to;
    const bool works = on_the_way && !failed.links.contains(static_cast<LinkId>(link_rates.size()));
    link_rates.push_back(works ? std::min(rate_of(link.capacity_mbps), wanted) : 0);
    node_rates[index(link.from)] += link_rates.back();
  }
  for (size_t i = 0; i < link_rates.size(); ++i) {
    const network::Link& link = network_.links()[i];
    // One way to keep within a node's capacity is to cut all its links back alike.
    const double room = rate_of(network_.node(link.from).capacity_mbps);
    const double sent = node_rates[index(link.from)];
    const double share = rates == Rates::kAtLeast && session.mbps > 0 && sent > room ? room / sent : 1;
    graph.add_arc(way_out(link.from), way_in(link.to), link_rates[i] * share);
  }
  return graph.survives(way_out(session.from), way_in(session.to), wanted, z);
}

bool Cuts::surely_carries(const network::Session& session, const Failures& failed) const {
  return ask(session, failed, session.z, Rates::kAtLeast).outcome == FlowGraph::Outcome::kHolds;
}

bool Cuts::surely_fails(const network::Session& session) const {
  return network_.node(session.from).capacity_mbps < session.mbps ||
         ask(session, {}, session.z, Rates::kAtMost).outcome == FlowGraph::Outcome::kFails;
}

Cuts::Routes Cuts::keeps_a_route(const network::Session& session, const Failures& failed, uint32_t z) const {
  const FlowGraph::Answer answer = ask(session, failed, z, Rates::kAny);
  Routes routes{answer.outcome};
  const size_t nodes = network_.nodes().size();
  for (size_t arc = 0; arc < answer.needed.size(); ++arc) {
    if (!answer.needed[arc]) continue;
    if (arc < nodes) {
      routes.needed.relays.insert(static_cast<NodeId>(arc));
    } else {
      routes.needed.links.insert(static_cast<LinkId>(arc - nodes));
    }
  }
  return routes;
}

}  // namespace relaymesh::lab
