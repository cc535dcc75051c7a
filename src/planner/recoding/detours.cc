#include "planner/recoding/detours.h"

#include <algorithm>
#include <functional>
#include <queue>
#include <set>

namespace relaymesh::planner::recoding {
namespace {

constexpr double kLeastProfit = 1e-4;
/// A new relay may pay only once it has several links, which no one detour shows. So a detour through one may cost this
/// many times what it earns.
constexpr double kBenefitOfDoubt = 1.5;

struct Offer {
  double return_on_price = 0;
  Detour detour;
};

/// Cheapest paths from one vertex of the subgraph to the others, through nodes outside it.
class DetourSearch {
 public:
  DetourSearch(const Terrain& terrain, const Subgraph& graph)
      : terrain_(terrain),
        graph_(graph),
        roles_(terrain.node_count()),
        in_graph_(terrain.network().links().size()),
        came_by_(terrain.node_count()) {
    for (LinkId link : graph.links()) in_graph_[index(link)] = true;
  }

  /// Offers the detours whose inner nodes' units are all `passable`, at the worth of these cuts.
  void make_offers(const std::function<bool(Unit)>& passable, std::span<const PricedCut> cuts,
                   std::vector<Offer>& offers) {
    for (size_t node = 0; node < roles_.size(); ++node) {
      roles_[node] = passable(terrain_.unit(static_cast<NodeId>(node))) ? Role::kInner : Role::kBarred;
    }
    for (NodeId node : graph_.nodes()) roles_[index(node)] = Role::kEnd;
    std::vector<double> worth;
    for (NodeId start : graph_.nodes()) {
      worth.assign(graph_.nodes().size(), 0);
      for (const auto& [value, cut] : cuts) {
        if (cut->sides[index(start)] != Side::kSource) continue;
        for (size_t end = 0; end < worth.size(); ++end) {
          worth[end] += cut->sides[index(graph_.nodes()[end])] == Side::kSink ? value : 0;
        }
      }
      offer_from(start, worth, offers);
    }
  }

 private:
  enum class Role : uint8_t { kBarred, kInner, kEnd };

  /// `worth` is what a detour to each vertex would earn.
  void offer_from(NodeId start, std::span<const double> worth, std::vector<Offer>& offers) {
    explore(start, limits_for(worth));
    for (uint32_t vertex = 0; vertex < worth.size(); ++vertex) {
      const NodeId end = graph_.nodes()[vertex];
      if (end == start || distance_[index(end)] == kInfinite) continue;
      const bool is_one_link = terrain_.tail(came_by_[index(end)]) == start;
      if (worth[vertex] * (is_one_link ? 1 : kBenefitOfDoubt) - distance_[index(end)] < kLeastProfit) continue;
      Offer& offer = offers.emplace_back(Offer{worth[vertex] / distance_[index(end)]});
      for (NodeId node = end; node != start; node = terrain_.tail(offer.detour.back())) {
        offer.detour.push_back(came_by_[index(node)]);
      }
      std::ranges::reverse(offer.detour);
    }
  }

  /// By the triangle inequality, a path that passes any of these can end at no vertex with a profit.
  struct Limits {
    double price = 0;
    double with_way_to_sink = 0;
    double less_way_from_source = -kInfinite;
  };

  [[nodiscard]] Limits limits_for(std::span<const double> worth) const {
    Limits limits;
    for (uint32_t vertex = 0; vertex < worth.size(); ++vertex) {
      if (worth[vertex] < kLeastProfit) continue;
      const NodeId end = graph_.nodes()[vertex];
      const double most = worth[vertex] * kBenefitOfDoubt;
      limits.price = std::max(limits.price, most);
      limits.with_way_to_sink = std::max(limits.with_way_to_sink, most + terrain_.to_sink(end));
      limits.less_way_from_source = std::max(limits.less_way_from_source, most - terrain_.from_source(end));
    }
    return limits;
  }

  void explore(NodeId start, const Limits& limits) {
    distance_.assign(terrain_.node_count(), kInfinite);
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
        if (roles_[index(step.to)] == Role::kInner) queue_.emplace(price, step.to);
      }
    }
  }

  using Entry = std::pair<double, NodeId>;

  const Terrain& terrain_;
  const Subgraph& graph_;
  std::vector<Role> roles_;
  std::vector<bool> in_graph_;
  std::vector<double> distance_;
  std::vector<LinkId> came_by_;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue_;
};

/// A detour earns nothing from a cut whose failed carrier it passes, so each such carrier is searched apart.
std::vector<Offer> all_offers(const Terrain& terrain, const Subgraph& graph, std::span<const PricedCut> cuts) {
  std::set<Unit> failed;
  if (terrain.carriers_fail()) {
    for (const PricedCut& priced : cuts) failed.insert(priced.cut->failed.begin(), priced.cut->failed.end());
  }
  DetourSearch search(terrain, graph);
  std::vector<Offer> offers;
  search.make_offers([&](Unit unit) { return !failed.contains(unit); }, cuts, offers);
  for (Unit carrier : failed) {
    std::vector<PricedCut> survived(cuts.begin(), cuts.end());
    std::erase_if(survived, [&](const PricedCut& priced) { return priced.cut->fails(carrier); });
    search.make_offers([&](Unit unit) { return unit == carrier || !failed.contains(unit); }, survived, offers);
  }
  return offers;
}

}  // namespace

std::vector<Detour> profitable_detours(const Terrain& terrain, const Subgraph& graph, std::span<const PricedCut> cuts,
                                       size_t most) {
  std::vector<Offer> offers = all_offers(terrain, graph, cuts);
  std::ranges::stable_sort(offers, std::greater<>(), &Offer::return_on_price);
  std::vector<Detour> detours;
  for (Offer& offer : offers) {
    const auto overlaps = [&](const Detour& taken) {
      return terrain.tail(taken.front()) == terrain.tail(offer.detour.front()) ||
             terrain.head(taken.back()) == terrain.head(offer.detour.back()) ||
             *dearest_link(terrain, taken) == *dearest_link(terrain, offer.detour);
    };
    if (std::ranges::none_of(detours, overlaps)) detours.push_back(std::move(offer.detour));
    if (detours.size() == most) break;
  }
  return detours;
}

}  // namespace relaymesh::planner::recoding
