#include "planner/slack.h"

#include "planner/failure_units.h"

namespace relaymesh::planner {
namespace {

/// How many relays or carriers a bank has working links with, in the direction that the session uses.
size_t working_units(const network::Network& network, const network::Session& session, NodeId bank,
                     const Conditions& closed, const std::vector<NodeId>& carrier_of) {
  std::set<NodeId> units;
  for (const LinkId id : bank == session.from ? network.links_from(bank) : network.links_to(bank)) {
    const network::Link& link = network.link(id);
    const NodeId relay = bank == link.from ? link.to : link.from;
    if (!network.is_relay(relay) || !session.policy.allows(network.node(relay)) ||
        is_closed(network, closed, link.from, link.to))
      continue;
    units.insert(session.unit == network::FailureUnit::kCarrier ? carrier_of[index(relay)] : relay);
  }
  return units.size();
}

}  // namespace

std::set<NodeId> Trouble::down() const {
  std::set<NodeId> relays = shared.closed_relays;
  for (const NodeId relay : suspects) relays.erase(relay);
  return relays;
}

Conditions Trouble::for_sender(NodeId sender) const {
  Conditions closed{shared.closed_relays, shared.closed_links};
  if (const auto own = by_sender.find(sender); own != by_sender.end()) {
    closed.closed_relays.insert(own->second.closed_relays.begin(), own->second.closed_relays.end());
    closed.closed_links.insert(own->second.closed_links.begin(), own->second.closed_links.end());
  }
  return closed;
}

bool is_closed(const network::Network& network, const Conditions& closed, NodeId from, NodeId to) {
  return closed.closed_relays.contains(from) || closed.closed_relays.contains(to) ||
         (!closed.closed_links.empty() && closed.closed_links.contains(link_id(network, {from, to})));
}

int64_t spare_failures(uint32_t z, size_t on_the_map, size_t now) {
  if (on_the_map <= z) return -1;
  return static_cast<int64_t>(now) - 1 - static_cast<int64_t>(std::min<size_t>(z, on_the_map - z - 1));
}

Slack SlackFinder::find(const Trouble& trouble, const std::stop_token& stop) {
  const network::Network& network = graph_.network();
  const std::vector<NodeId> carrier_of = failure_unit_of(network, network::FailureUnit::kCarrier);
  std::map<NodeId, Conditions> by_sender;
  Slack slack;
  for (size_t at = 0; at < network.sessions().size() && !stop.stop_requested(); ++at) {
    const network::Session& session = network.sessions()[at];
    const auto count = [&](const Conditions& closed, size_t most) {
      return connectivity(*SessionGraph(graph_, session.policy), session, closed, most);
    };
    if (at == known_.size()) {
      Connectivity whole = count({}, 2 * size_t{session.z} + 1 + kMostSpare);
      known_.push_back({whole.units, std::move(whole)});
    }
    if (!by_sender.contains(session.from)) by_sender[session.from] = trouble.for_sender(session.from);
    const Conditions& closed = by_sender[session.from];
    const auto is_broken = [&](const Route& route) {
      return std::ranges::adjacent_find(
                 route, [&](NodeId from, NodeId to) { return is_closed(network, closed, from, to); }) != route.end();
    };
    const size_t on_the_map = known_[at].on_the_map;
    Connectivity& last = known_[at].last;
    if (last.units < on_the_map || std::ranges::any_of(last.routes, is_broken)) last = count(closed, on_the_map);
    const int64_t spare = spare_failures(session.z, on_the_map, last.units);
    slack.spare_failures.push_back(std::min<int64_t>(spare, kMostSpare));
    if (spare != 0 || last.units == on_the_map) continue;
    std::vector banks{session.from, session.to};
    std::erase_if(banks,
                  [&](NodeId bank) { return working_units(network, session, bank, closed, carrier_of) > last.units; });
    for (const NodeId bank : banks.empty() ? std::vector{session.from, session.to} : banks) ++slack.at_risk[bank];
  }
  return slack;
}

}  // namespace relaymesh::planner
