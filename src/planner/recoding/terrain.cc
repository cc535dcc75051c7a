#include "planner/recoding/terrain.h"

#include <algorithm>
#include <map>
#include <queue>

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
  std::map<std::string_view, Unit> carriers;
  for (const network::Node& node : network_.nodes()) {
    const auto own = static_cast<Unit>(units_.size());
    if (node.kind != network::NodeKind::kRelay) {
      units_.push_back(kNeverFails);
    } else if (session_.unit == network::FailureUnit::kCarrier) {
      units_.push_back(carriers.try_emplace(node.carrier, own).first->second);
    } else {
      units_.push_back(own);
    }
  }
}

void Terrain::assign_prices(const Conditions& conditions, const Plan& stripes) {
  std::vector<double> tolls(node_count());
  for (const auto& [relay, surcharge] : conditions.relay_surcharges) tolls[index(relay)] = surcharge;
  for (NodeId relay : conditions.closed_relays) tolls[index(relay)] = kUnreachable;
  for (const network::Link& link : network_.links()) {
    const bool from_relay = network_.is_relay(link.from);
    const bool to_relay = network_.is_relay(link.to);
    const bool open = (from_relay || link.from == source()) && (to_relay || link.to == sink()) &&
                      (from_relay || to_relay) && tolls[index(link.to)] < kUnreachable;
    prices_.push_back(open ? link.price_per_gb + tolls[index(link.from)] : kUnreachable);
  }
  for (const auto& [link, surcharge] : conditions.link_surcharges) prices_[index(link)] += surcharge;
  for (LinkId link : conditions.closed_links) prices_[index(link)] = kUnreachable;

  double cost = 0;
  double bytes = 0;
  for (const PlanLink& link : stripes.links) {
    const double share = static_cast<double>(link.symbols) / stripes.source_symbols;
    cost += share * price(network_.find_link(link.from, link.to).value());
    bytes += share;
  }
  const double scale = cost > 0 ? 1 / cost : 1;
  for (double& price : prices_) price = price * scale + kWeightOfBytes / bytes;
}

void Terrain::index_steps() {
  for (size_t node = 0; node < node_count(); ++node) {
    first_step_.push_back(steps_.size());
    for (LinkId link : network_.links_from(static_cast<NodeId>(node))) {
      if (price(link) < kUnreachable && room(link) > 0) steps_.push_back({head(link), link, price(link)});
    }
    std::ranges::sort(std::span(steps_).subspan(first_step_.back()), {}, &Step::price);
  }
  first_step_.push_back(steps_.size());
}

std::vector<double> Terrain::distances(NodeId origin, bool forward) const {
  using Entry = std::pair<double, NodeId>;
  std::vector<double> distance(node_count(), kUnreachable);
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
