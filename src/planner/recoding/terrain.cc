#include "planner/recoding/terrain.h"

#include <algorithm>
#include <queue>

#include "planner/failure_units.h"
#include "planner/priced_graph.h"

namespace relaymesh::planner::recoding {
namespace {

/// What the stripes' bytes add to their scaled price of 1. It prefers fewer bytes where the money is equal, and
/// keeps free links from filling up.
constexpr double kWeightOfBytes = 0.005;
constexpr double kAmpleRoom = 1e6;

}  // namespace

Terrain::Terrain(const network::Network& network, const network::Session& session, const Conditions& conditions,
                 const Plan& stripes, const Room& room)
    : network_(network), session_(session), room_(room) {
  assign_units();
  assign_prices(conditions, stripes);
  index_steps();
  from_source_ = distances(source(), true);
  to_sink_ = distances(sink(), false);
}

double Terrain::in_shares(double mbps) const {
  return session_.mbps > 0 ? std::clamp(mbps / session_.mbps, 0.0, kAmpleRoom) : kAmpleRoom;
}

std::span<const Terrain::Step> Terrain::steps_from(NodeId node) const {
  return std::span(steps_).subspan(first_step_[index(node)], first_step_[index(node) + 1] - first_step_[index(node)]);
}

void Terrain::assign_units() {
  for (NodeId first : failure_unit_of(network_, session_.unit)) {
    units_.push_back(network_.is_relay(first) ? static_cast<Unit>(first) : kNeverFails);
  }
}

void Terrain::assign_prices(const Conditions& conditions, const Plan& stripes) {
  prices_.assign(network_.links().size(), kInfinite);
  const PricedGraph open(network_, conditions);
  for (const Arc& arc : open.arcs()) {
    const bool from_relay = network_.is_relay(arc.from);
    const bool to_relay = network_.is_relay(arc.to);
    if ((from_relay || arc.from == source()) && (to_relay || arc.to == sink()) && (from_relay || to_relay)) {
      prices_[index(arc.link)] = static_cast<double>(arc.cost);
    }
  }
  double cost = 0;
  for (const PlanLink& link : stripes.links) cost += price(link_id(network_, link)) * link.symbols;
  const double scale = stripes.source_symbols / cost;
  const double for_bytes = kWeightOfBytes / link_bytes(stripes);
  for (double& price : prices_) price = price * scale + for_bytes;
}

void Terrain::index_steps() {
  for (size_t node = 0; node < node_count(); ++node) {
    first_step_.push_back(steps_.size());
    for (LinkId link : network_.links_from(static_cast<NodeId>(node))) {
      if (price(link) < kInfinite && room(link) > 0) steps_.push_back({head(link), link, price(link)});
    }
    std::ranges::sort(std::span(steps_).subspan(first_step_.back()), {}, &Step::price);
  }
  first_step_.push_back(steps_.size());
}

std::vector<double> Terrain::distances(NodeId origin, bool forward) const {
  using Entry = std::pair<double, NodeId>;
  std::vector<double> distance(node_count(), kInfinite);
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  distance[index(origin)] = 0;
  queue.emplace(0, origin);
  while (!queue.empty()) {
    const auto [reached, node] = queue.top();
    queue.pop();
    if (reached > distance[index(node)]) continue;
    for (LinkId link : forward ? network_.links_from(node) : network_.links_to(node)) {
      const NodeId next = forward ? head(link) : tail(link);
      if (reached + price(link) >= distance[index(next)]) continue;
      distance[index(next)] = reached + price(link);
      queue.emplace(distance[index(next)], next);
    }
  }
  return distance;
}

}  // namespace relaymesh::planner::recoding
