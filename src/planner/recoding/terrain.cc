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
                 const Plan& stripes, const Room& room, std::stop_token stop)
    : network_(network), session_(session), room_(room), stop_(std::move(stop)) {
  assign_units();
  assign_prices(conditions, stripes);
  index_steps();
  order_nodes();
}

double Terrain::in_shares(double mbps) const {
  return session_.mbps > 0 ? std::clamp(mbps / session_.mbps, 0.0, kAmpleRoom) : kAmpleRoom;
}

std::span<const Terrain::Step> Terrain::steps_from(NodeId node) const {
  return std::span(steps_).subspan(first_step_[index(node)], first_step_[index(node) + 1] - first_step_[index(node)]);
}

std::vector<LinkId> Terrain::open_links() const {
  std::vector<LinkId> links(steps_.size());
  std::ranges::transform(steps_, links.begin(), &Step::link);
  return links;
}

void Terrain::assign_units() {
  for (NodeId first : failure_unit_of(network_, session_.unit)) {
    units_.push_back(network_.is_relay(first) ? static_cast<Unit>(first) : kNeverFails);
  }
}

void Terrain::assign_prices(const Conditions& conditions, const Plan& stripes) {
  prices_.assign(network_.links().size(), kInfinite);
  const PricedGraph open(network_, conditions);
  std::vector<bool> spared(node_count());
  for (const NodeId relay : open.draining()) spared[index(relay)] = true;
  for (const PlanLink& link : stripes.links) spared[index(link.to)] = false;
  for (size_t node = 0; node < node_count() && !session_.policy.empty(); ++node) {
    if (!session_.policy.allows(network_.nodes()[node])) spared[node] = true;
  }
  for (const Arc& arc : open.arcs()) {
    if (spared[index(arc.from)] || spared[index(arc.to)]) continue;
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
      if (is_step(link)) steps_.push_back({head(link), link, price(link)});
    }
  }
  first_step_.push_back(steps_.size());
}

void Terrain::order_nodes() {
  using Entry = std::pair<double, NodeId>;
  std::vector<double> distance(node_count(), kInfinite);
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  distance[index(source())] = 0;
  queue.emplace(0, source());
  while (!queue.empty()) {
    const auto [reached, node] = queue.top();
    queue.pop();
    if (reached > distance[index(node)]) continue;
    nearest_first_.push_back(node);
    for (const Step& step : steps_from(node)) {
      if (reached + step.price >= distance[index(step.to)]) continue;
      distance[index(step.to)] = reached + step.price;
      queue.emplace(distance[index(step.to)], step.to);
    }
  }
}

}  // namespace relaymesh::planner::recoding
