#include "planner/recoding/detours.h"

#include <algorithm>
#include <map>
#include <cmath>
#include <queue>
#include "planner/recoding/knob.h"

namespace relaymesh::planner::recoding {
namespace {

constexpr double kLeastProfit = 1e-4;
constexpr uint32_t kOutside = std::numeric_limits<uint32_t>::max();

struct Offer {
  double profit = 0;
  Detour detour;
};

/// Cheapest paths from one vertex of the subgraph to the others, through nodes outside it.
class DetourSearch {
 public:
  DetourSearch(const Terrain& terrain, const Subgraph& graph)
      : terrain_(terrain),
        graph_(graph),
        vertex_of_(terrain.node_count(), kOutside),
        in_graph_(terrain.network().links().size()),
        came_by_(terrain.node_count()) {
    for (uint32_t vertex = 0; vertex < graph.nodes().size(); ++vertex) vertex_of_[index(graph.nodes()[vertex])] = vertex;
    for (LinkId link : graph.links()) in_graph_[index(link)] = true;
  }

  /// `worth` is what a detour to each vertex would earn.
  void offer_from(NodeId start, std::span<const double> worth, std::vector<Offer>& offers) {
    explore(start, limits_for(worth));
    for (uint32_t vertex = 0; vertex < worth.size(); ++vertex) {
      const NodeId end = graph_.nodes()[vertex];
      const double profit = worth[vertex] - distance_[index(end)];
      if (end == start || profit < kLeastProfit) continue;
      Offer& offer = offers.emplace_back(Offer{KNOB("REL", 0) ? profit / std::pow(distance_[index(end)], KNOB("REL", 0)) : profit});
      for (NodeId node = end; node != start; node = terrain_.tail(offer.detour.back())) {
        offer.detour.push_back(came_by_[index(node)]);
      }
      std::ranges::reverse(offer.detour);
    }
  }

 private:
  /// By the triangle inequality, a path that passes any of these can end at no vertex with a profit.
  struct Limits {
    double price = 0;
    double with_way_to_sink = 0;
    double less_way_from_source = -kUnreachable;
  };

  [[nodiscard]] Limits limits_for(std::span<const double> worth) const {
    Limits limits;
    for (uint32_t vertex = 0; vertex < worth.size(); ++vertex) {
      if (worth[vertex] < kLeastProfit) continue;
      const NodeId end = graph_.nodes()[vertex];
      limits.price = std::max(limits.price, worth[vertex]);
      limits.with_way_to_sink = std::max(limits.with_way_to_sink, worth[vertex] + terrain_.to_sink(end));
      limits.less_way_from_source = std::max(limits.less_way_from_source, worth[vertex] - terrain_.from_source(end));
    }
    return limits;
  }

  void explore(NodeId start, const Limits& limits) {
    distance_.assign(terrain_.node_count(), kUnreachable);
    distance_[index(start)] = 0;
    queue_.emplace(0, start);
    while (!queue_.empty()) {
      const auto [reached, node] = queue_.top();
      queue_.pop();
      if (reached > distance_[index(node)]) continue;
      for (const Terrain::Step& step : terrain_.steps_from(node)) {
        const double price = reached + step.price;
        if (price >= limits.price) break;
        if (price >= distance_[index(step.to)] || price + terrain_.to_sink(step.to) >= limits.with_way_to_sink ||
            price - terrain_.from_source(step.to) >= limits.less_way_from_source || in_graph_[index(step.link)]) {
          continue;
        }
        distance_[index(step.to)] = price;
        came_by_[index(step.to)] = step.link;
        if (vertex_of_[index(step.to)] == kOutside) queue_.emplace(price, step.to);
      }
    }
  }

  using Entry = std::pair<double, NodeId>;

  const Terrain& terrain_;
  const Subgraph& graph_;
  std::vector<uint32_t> vertex_of_;
  std::vector<bool> in_graph_;
  std::vector<double> distance_;
  std::vector<LinkId> came_by_;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue_;
};

}  // namespace

std::vector<Detour> profitable_detours(const Terrain& terrain, const Subgraph& graph, std::span<const PricedCut> cuts,
                                       size_t most) {
  DetourSearch search(terrain, graph);
  std::vector<Offer> offers;
  std::vector<double> worth;
  for (NodeId start : graph.nodes()) {
    worth.assign(graph.nodes().size(), 0);
    for (const PricedCut& cut : cuts) {
      if (cut.sides[index(start)] != Side::kSource) continue;
      for (size_t end = 0; end < worth.size(); ++end) {
        if (cut.sides[index(graph.nodes()[end])] == Side::kSink) worth[end] += cut.value;
      }
    }
    search.offer_from(start, worth, offers);
  }
  std::ranges::stable_sort(offers, std::greater<>(), &Offer::profit);
  // The best offers are mostly variants of a few, so each dearest link, start and end is taken only a few times.
  std::vector<Detour> detours;
  std::map<LinkId, int> uses;
  std::map<NodeId, int> starts, ends;
  for (Offer& offer : offers) {
    if (detours.size() == most) break;
    const LinkId dearest = std::ranges::max(offer.detour, {}, [&](LinkId link) { return terrain.price(link); });
    int& s = starts[terrain.tail(offer.detour.front())];
    int& e = ends[terrain.head(offer.detour.back())];
    if (uses[dearest] >= KNOB("USES", 1) || s >= KNOB("ENDS", 3) || e >= KNOB("ENDS", 3)) continue;
    ++uses[dearest], ++s, ++e;
    detours.push_back(std::move(offer.detour));
  }
  return detours;
}

}  // namespace relaymesh::planner::recoding
