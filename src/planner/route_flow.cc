#include "planner/route_flow.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace relaymesh::planner {
namespace {

constexpr size_t kStepsForEachVertex = 8;
/// A search from the receiver that has come this far looks at the sender's end, which may be what stops it.
constexpr size_t kLongSearch = 400;
constexpr size_t kFewVertices = 48;

uint32_t entry_of(NodeId node) { return 2 * index(node); }
uint32_t exit_of(NodeId node) { return 2 * index(node) + 1; }
bool is_exit(uint32_t vertex) { return vertex % 2 == 1; }

}  // namespace

RouteFlow::RouteFlow(const PricedGraph& graph, NodeId from, NodeId to, FlowLimits limits)
    : graph_(graph),
      from_(from),
      to_(to),
      limits_(limits),
      on_direct_link_(limits.per_relay),
      symbols_per_mbps_(kFitTolerance / std::max(limits.symbol_mbps, kTrickleMbps)),
      labels_(2 * graph.network().nodes().size()),
      on_arc_(graph.arcs().size()),
      across_(graph.network().nodes().size()) {
  RM_CHECK(from != to);
  const std::vector<Cost>& costs = graph.costs_from(from);
  // The shared tree knows nothing of surcharges, but every route pays the least that its first link has gained.
  Cost extra = graph.arcs_from(from).empty() ? 0 : kUnreachable;
  for (const uint32_t place : graph.arcs_from(from)) {
    const Arc& arc = graph.arcs()[place];
    extra = std::min(extra, std::max<Cost>(arc.cost - costs[index(arc.to)], 0));
  }
  for (Vertex vertex = 0; vertex < labels_.size(); ++vertex) {
    labels_[vertex].from_sender = vertex / 2 == index(from) ? 0 : std::min(costs[vertex / 2] + extra, kUnreachable);
  }
  close(to);
  if (limits.spares_draining) {
    for (const NodeId relay : graph.draining()) close(relay);
  }
  if (limits.carrier_of != nullptr) into_carrier_.resize(across_.size());
  spend(labels_.size() + on_arc_.size() / 16);
}

void RouteFlow::spend(size_t steps) const {
  if (limits_.budget != nullptr) return limits_.budget->spend(steps);
  steps_on_this_thread += steps;
}

void RouteFlow::close(NodeId relay) { labels_[exit_of(relay)].from_sender = kUnreachable; }

void RouteFlow::close(LinkId link) {
  closed_links_.resize(graph_.network().links().size());
  closed_links_[index(link)] = true;
}

bool RouteFlow::grow_to(uint32_t symbols, Cost below) {
  RM_CHECK(symbols <= kMaxSymbols);
  const uint32_t most = limits_.room != nullptr ? symbols_in(limits_.room->node_mbps[index(from_)], symbols) : symbols;
  const auto may_search = [&] { return limits_.budget == nullptr || !limits_.budget->spent(); };
  while (symbols_ < most && may_search() && search(below)) send(most - symbols_);
  return symbols_ >= symbols;
}

bool RouteFlow::search(Cost below) {
  for (const Vertex vertex : reached_) labels_[vertex] = {.from_sender = labels_[vertex].from_sender};
  reached_ = {entry_of(to_)};
  labels_[entry_of(to_)] = {.to_receiver = 0, .settled = true};
  CostHeap frontier;
  expand(entry_of(to_), frontier);
  for (size_t popped = 0; !frontier.empty(); ++popped) {
    const auto [cost, vertex] = frontier.pop();
    if (cost >= below || (popped == kLongSearch && is_hemmed_in())) return false;
    if (std::exchange(labels_[vertex].settled, true)) continue;
    if (vertex != exit_of(from_)) {
      expand(vertex, frontier);
      continue;
    }
    // Raising the bounds to what this search proved keeps them consistent once the route's arcs are reversed.
    for (const Vertex seen : reached_) {
      if (labels_[seen].settled) labels_[seen].from_sender = cost - labels_[seen].to_receiver;
    }
    return true;
  }
  return false;
}

bool RouteFlow::is_hemmed_in() {
  std::vector<Vertex> near{exit_of(from_)};
  const auto add = [&](Vertex vertex) {
    const bool is_open = vertex == entry_of(to_) || labels_[vertex | 1].from_sender != kUnreachable;
    if (is_open && std::ranges::count(near, vertex) == 0) near.push_back(vertex);
  };
  for (size_t next = 0; next < near.size(); ++next) {
    const Vertex vertex = near[next];
    const auto node = static_cast<NodeId>(vertex / 2);
    if (node == to_ || near.size() > kFewVertices) return false;
    if (is_exit(vertex) ? across_[index(node)] > 0 : spare_across(index(node)) > 0) add(vertex ^ 1);
    for (const uint32_t place : is_exit(vertex) ? graph_.arcs_from(node) : std::span<const uint32_t>()) {
      if (spare_on_arc(place) > 0) add(entry_of(graph_.arcs()[place].to));
    }
    for (const Arc& arc : is_exit(vertex) ? std::span<const Arc>() : graph_.arcs_into(node)) {
      if (on_arc_[&arc - graph_.arcs().data()] > 0) add(exit_of(arc.from));
    }
  }
  hemmed_in_ = std::move(near);
  return true;
}

void RouteFlow::expand(Vertex vertex, CostHeap& frontier) {
  const auto node = static_cast<NodeId>(vertex / 2);
  const Cost so_far = labels_[vertex].to_receiver;
  const bool in_use = across_[index(node)] > 0;
  spend(kStepsForEachVertex + (is_exit(vertex) ? 0 : graph_.arcs_into(node).size()));
  if (is_exit(vertex)) {
    if (spare_across(index(node)) > 0) reach(entry_of(node), so_far, kAcrossNode, frontier);
    if (!in_use) return;
    for (const uint32_t place : graph_.arcs_from(node)) {
      const Arc& arc = graph_.arcs()[place];
      if (on_arc_[place] > 0) reach(entry_of(arc.to), so_far - limits_.hop_cost - arc.cost, place, frontier);
    }
    return;
  }
  if (in_use) reach(exit_of(node), so_far, kAcrossNode, frontier);
  for (const Arc& arc : graph_.arcs_into(node)) {
    // A relay may serve hundreds of other banks.
    if (labels_[exit_of(arc.from)].from_sender == kUnreachable) continue;
    const auto place = static_cast<uint32_t>(&arc - graph_.arcs().data());
    const Cost cost = so_far + limits_.hop_cost + arc.cost;
    if (cost < labels_[exit_of(arc.from)].to_receiver && spare_on_arc(place) > 0) {
      reach(exit_of(arc.from), cost, place, frontier);
    }
  }
}

void RouteFlow::reach(Vertex vertex, Cost to_receiver, uint32_t next_arc, CostHeap& frontier) {
  Label& label = labels_[vertex];
  if (label.settled || to_receiver >= label.to_receiver || label.from_sender == kUnreachable) return;
  if (label.to_receiver == kUnreachable) reached_.push_back(vertex);
  label.to_receiver = to_receiver;
  label.next_arc = next_arc;
  frontier.push(to_receiver + label.from_sender, vertex);
}

RouteFlow::Vertex RouteFlow::next_of(Vertex vertex) const {
  const uint32_t place = labels_[vertex].next_arc;
  if (place == kAcrossNode) return vertex ^ 1;
  return is_exit(vertex) ? entry_of(graph_.arcs()[place].to) : exit_of(graph_.arcs()[place].from);
}

uint32_t RouteFlow::spare_after(Vertex vertex) const {
  const uint32_t place = labels_[vertex].next_arc;
  if (place == kAcrossNode) return is_exit(vertex) ? across_[vertex / 2] : spare_across(vertex / 2);
  return is_exit(vertex) ? spare_on_arc(place) : on_arc_[place];
}

void RouteFlow::send(uint32_t most) {
  for (Vertex at = exit_of(from_); at != entry_of(to_); at = next_of(at)) most = std::min(most, spare_after(at));
  std::set<NodeId> carriers;
  for (Vertex at = exit_of(from_); at != entry_of(to_); at = next_of(at)) {
    const uint32_t place = labels_[at].next_arc;
    const auto carrier = is_exit(at) && place != kAcrossNode ? carrier_entered(place) : std::nullopt;
    if (carrier && carriers.insert(*carrier).second) into_carrier_[index(*carrier)] += most;
    uint8_t& flow = place == kAcrossNode ? across_[at / 2] : on_arc_[place];
    const bool forward = is_exit(at) != (place == kAcrossNode);
    flow = forward ? flow + most : flow - most;
  }
  symbols_ += most;
  cost_ += static_cast<double>(labels_[exit_of(from_)].to_receiver) * most;
}

uint32_t RouteFlow::symbols_in(double mbps, uint32_t most) const {
  return static_cast<uint32_t>(std::clamp<double>(mbps * symbols_per_mbps_, 0, most));
}

uint32_t RouteFlow::spare_on_arc(uint32_t place) const {
  // Only relays limit a flow that ignores capacity, so that its cut holds nothing else.
  const Arc& arc = graph_.arcs()[place];
  if (!closed_links_.empty() && closed_links_[index(arc.link)]) return 0;
  const uint32_t most = arc.from == from_ && arc.to == to_ ? on_direct_link_ : kMaxSymbols;
  const uint32_t spare =
      (limits_.room != nullptr ? symbols_in(limits_.room->link_mbps[index(arc.link)], most) : most) - on_arc_[place];
  const auto carrier = carrier_entered(place);
  return carrier ? std::min(spare, limits_.per_relay - into_carrier_[index(*carrier)]) : spare;
}

std::optional<NodeId> RouteFlow::carrier_entered(uint32_t place) const {
  if (limits_.carrier_of == nullptr) return std::nullopt;
  const Arc& arc = graph_.arcs()[place];
  const NodeId carrier = (*limits_.carrier_of)[index(arc.to)];
  if (arc.to == to_ || carrier == (*limits_.carrier_of)[index(arc.from)]) return std::nullopt;
  return carrier;
}

uint32_t RouteFlow::spare_across(size_t node) const {
  const uint32_t most = limits_.per_relay;
  return (limits_.room != nullptr ? symbols_in(limits_.room->node_mbps[node], most) : most) - across_[node];
}

std::vector<Stripe> RouteFlow::stripes() const {
  std::vector<uint8_t> left = on_arc_;
  std::vector<Stripe> stripes;
  for (uint32_t placed = 0; placed < symbols_; placed += stripes.back().symbols) {
    Stripe stripe{{from_}, symbols_};
    std::vector<uint32_t> places;
    // The widest arc at each step makes for few stripes.
    while (stripe.route.back() != to_) {
      places.push_back(
          std::ranges::max(graph_.arcs_from(stripe.route.back()), {}, [&](uint32_t place) { return left[place]; }));
      stripe.symbols = std::min<uint32_t>(stripe.symbols, left[places.back()]);
      RM_CHECK(stripe.symbols > 0);
      stripe.route.push_back(graph_.arcs()[places.back()].to);
    }
    for (const uint32_t place : places) left[place] -= stripe.symbols;
    stripes.push_back(std::move(stripe));
  }
  return stripes;
}

std::vector<NodeId> RouteFlow::cut() const {
  std::set<NodeId> relays;
  for (const Vertex vertex : hemmed_in_) {
    if (!is_exit(vertex) && std::ranges::count(hemmed_in_, vertex ^ 1) == 0)
      relays.insert(static_cast<NodeId>(vertex / 2));
  }
  if (!hemmed_in_.empty()) return {relays.begin(), relays.end()};
  for (const Vertex vertex : reached_) {
    if (is_exit(vertex) && !labels_[vertex ^ 1].settled) relays.insert(static_cast<NodeId>(vertex / 2));
  }
  relays.erase(from_);
  return {relays.begin(), relays.end()};
}

}  // namespace relaymesh::planner
