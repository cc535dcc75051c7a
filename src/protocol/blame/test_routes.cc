#include "protocol/blame/test_routes.h"

#include "planner/route_flow.h"
#include "protocol/detours.h"

namespace relaymesh::protocol {
namespace {

constexpr size_t kMostSpareRoutes = 8;
/// Dollars a GB. It only scales how far tests go round doubtful links.
constexpr double kTypicalCost = 0.05;

/// The cheapest route to the link's near end that does not cross its far one, nor any of the others that are given.
planner::Route cheapest_to(const planner::PricedGraph& graph, NodeId self, LinkEnds link,
                           const std::set<NodeId>& relays, const std::set<LinkId>& links,
                           std::span<const LinkId> more_links = {}) {
  if (self == link.from) return {self};
  planner::RouteFlow flow(graph, self, link.from, {});
  planner::steps_on_this_thread += relays.size() + links.size() + more_links.size();
  flow.close(link.to);
  for (const NodeId relay : relays) flow.close(relay);
  for (const LinkId id : links) flow.close(id);
  for (const LinkId id : more_links) flow.close(id);
  return flow.grow_to(1) ? std::move(flow.stripes().front().route) : planner::Route{};
}

}  // namespace

bool may_cross(const network::Network& network, NodeId self, NodeId peer, std::span<const NodeId> nodes) {
  const network::Session* session = network.find_session(self, peer);
  return session == nullptr ||
         std::ranges::all_of(nodes, [&](NodeId node) { return session->policy.allows(network.node(node)); });
}

std::optional<NodeId> peer_that_may_test(const network::Network& network, NodeId self, LinkEnds link) {
  for (const network::Session& session : network.sessions()) {
    if (session.from == self && may_cross(network, self, session.to, std::array{link.from, link.to})) return session.to;
  }
  return std::nullopt;
}

std::optional<planner::Route> route_through(Outlook& outlook, NodeId self, NodeId peer, LinkEnds link) {
  const network::Network& network = outlook.network();
  if (!network.is_relay(link.to)) peer = link.to;
  if (!network.find_link(link.from, link.to) || !may_cross(network, self, peer, std::array{link.from, link.to}))
    return std::nullopt;
  const network::Session* session = network.find_session(self, peer);
  const network::Policy policy = session != nullptr ? session->policy : network::Policy{};
  const planner::SessionGraph brief(outlook.brief(), policy);
  const planner::Conditions& known = outlook.health().conditions();
  std::vector<LinkId> late;
  for (const LinkEnds ends : outlook.health().lagging_links()) {
    if (const LinkId id = *network.find_link(ends.from, ends.to); !known.closed_links.contains(id)) late.push_back(id);
  }
  planner::Route route = cheapest_to(*brief, self, link, known.closed_relays, known.closed_links, late);
  if (route.empty() && !late.empty()) route = cheapest_to(*brief, self, link, known.closed_relays, known.closed_links);
  // Relays that were closed in error could otherwise each hide the links that would clear the other.
  if (route.empty()) route = cheapest_to(*brief, self, link, {}, known.closed_links);
  // A link behind another that fails is still tried.
  if (route.empty()) {
    const planner::SessionGraph hopeful(outlook.hopeful(kTypicalCost), policy);
    route = cheapest_to(*hopeful, self, link, known.closed_relays, {});
  }
  if (route.empty() || route.size() >= wire::kMaxRouteNodes) return std::nullopt;
  route.push_back(link.to);
  return route;
}

planner::Route onward_to_a_peer(Outlook& outlook, NodeId peer, const planner::Route& route) {
  const network::Network& network = outlook.network();
  const planner::PricedGraph& graph = outlook.whole();
  std::vector<std::optional<NodeId>> came_from(network.nodes().size());
  for (NodeId node : route) came_from[index(node)] = node;
  const network::Session* session = network.find_session(route.front(), peer);
  const bool has_policy = session != nullptr && !session->policy.empty();
  std::vector<NodeId> queue{route.back()};
  for (size_t next = 0; next < queue.size(); ++next) {
    const NodeId node = queue[next];
    if (network.is_relay(node)) {
      for (uint32_t place : graph.arcs_from(node)) {
        const NodeId to = graph.arcs()[place].to;
        if (came_from[index(to)] || (next == 0 && outlook.health().is_failing({node, to}))) continue;
        if (has_policy && !session->policy.allows(network.node(to))) continue;
        came_from[index(to)] = node;
        queue.push_back(to);
      }
    } else if (network.find_session(route.front(), node) != nullptr) {
      planner::Route rest;
      for (NodeId at = node; at != route.back(); at = *came_from[index(at)]) rest.insert(rest.begin(), at);
      if (may_cross(network, route.front(), node, route) && may_cross(network, route.front(), node, rest)) return rest;
    }
  }
  return {};
}

std::vector<planner::Route> spare_routes(Outlook& outlook, const network::Session& session) {
  planner::Conditions avoiding{outlook.health().conditions().closed_relays, outlook.health().conditions().closed_links};
  std::vector<planner::Route> spare;
  for (size_t avoided = SIZE_MAX; spare.size() < kMostSpareRoutes && avoided != avoiding.closed_relays.size();) {
    avoided = avoiding.closed_relays.size();
    for (planner::Route& route : control_routes(outlook.brief(), session.policy,
                                                {.from = session.from,
                                                .to = session.to,
                                                .most = kMostSpareRoutes - spare.size(),
                                                .avoiding = &avoiding})) {
      if (route.size() > 4) avoiding.closed_relays.insert(route.begin() + 2, route.end() - 2);
      spare.push_back(std::move(route));
    }
  }
  return spare;
}

std::vector<planner::Route> routes_beside(Outlook& outlook, const network::Session& session,
                                          std::span<const planner::Route> answered,
                                          std::span<const planner::Route> unanswered) {
  planner::Conditions taken{outlook.health().conditions().closed_relays, outlook.health().conditions().closed_links};
  for (const planner::Route& route : answered) taken.closed_relays.insert(route.begin() + 1, route.end() - 1);
  // One bank may have relays to spare, though the other has none.
  std::array choices{taken, taken, taken, taken};
  for (const planner::Route& route : unanswered) {
    if (route.size() <= 2) continue;
    choices[0].closed_relays.insert(route.begin() + 1, route.end() - 1);
    choices[1].closed_relays.insert(route[1]);
    choices[2].closed_relays.insert(route[route.size() - 2]);
  }
  std::vector<planner::Route> most;
  for (const planner::Conditions& avoiding : choices) {
    auto routes =
        control_routes(outlook.brief(), session.policy,
                       {.from = session.from, .to = session.to, .most = unanswered.size() + 1, .avoiding = &avoiding});
    // A link between the banks has no relay to keep off.
    std::erase_if(routes, [&](const planner::Route& route) { return std::ranges::count(answered, route) > 0; });
    if (routes.size() > most.size()) most = std::move(routes);
    if (most.size() > unanswered.size()) break;
  }
  return most;
}

}  // namespace relaymesh::protocol
