#include "planner/recoding/session_bound.h"

#include <algorithm>
#include <numeric>
#include <queue>
#include <utility>

#include "planner/budget.h"
#include "planner/recoding/optimum.h"

// A plan holds a whole flow for every failure set, and pays for the largest on each link. So split each link's price
// among the sets in any way: the cheapest routes at those parts, one for each set, add up to a lower bound. The best
// split is the LP's dual. A first-order method (Chambolle and Pock) comes near it on ten thousand links, where the
// simplex method would take minutes. Whatever it finds is checked by cheapest routes, so the bound is true even if the
// method has not converged.

namespace relaymesh::planner::recoding {
namespace {

constexpr size_t kMostSets = 128;
constexpr size_t kNewSetsAtOnce = 4;
constexpr int kRoundsBetweenScans = 5;
constexpr int kRoundsBetweenNewSets = 100;
constexpr int kRoundsBetweenBounds = 300;
constexpr int kMostBoundRounds = 3'000;
constexpr int64_t kSteps = 3'000'000'000;
constexpr double kNearEnough = 0.997;
/// Flows are about 1, and a link's part of the cost about the inverse of this.
constexpr float kFlowsPerPrice = 15;
/// A link is left out of the rounds while it would earn less than this share of its price.
constexpr float kNearlyWorthIt = 0.9F;
constexpr float kLeastBoundShare = 0.02F;
constexpr double kThin = 0.9;

/// A number for each of four failure sets.
using Four = float __attribute__((vector_size(16)));
using BySet = std::array<Four, kMostSets / 4>;

Four at_least(Four value, Four least) { return value > least ? value : least; }
float sum_of(Four value) { return value[0] + value[1] + value[2] + value[3]; }
float of_set(const BySet& values, size_t set) { return values[set / 4][set % 4]; }

class PriceSplit {
 public:
  PriceSplit(const Terrain& terrain, double optimum_per_gb) : terrain_(terrain), nodes_(terrain.node_count()) {
    for (const LinkId link : terrain.open_links()) {
      nodes_[index(terrain.tail(link))].out.push_back(edges_.size());
      const double price = terrain.network().link(link).price_per_gb / optimum_per_gb;
      edges_.push_back({link, &nodes_[index(terrain.tail(link))], &nodes_[index(terrain.head(link))], price});
    }
  }

  /// As a share of the optimum.
  double run(const Shares& plan) && {
    add_thin_sets(plan, 2 - kThin, kMostSets / 2);
    if (sets_.empty()) add_set({});
    double best = 0;
    for (int round = 1; round <= kMostBoundRounds && best < kNearEnough && !budget_.spent(); ++round) {
      if (round % kRoundsBetweenScans == 1) choose_active();
      move_flows();
      move_potentials();
      if (round % kRoundsBetweenBounds == 0 || budget_.spent()) best = std::max(best, bound());
      if (round % kRoundsBetweenNewSets == 0) add_thin_sets(largest_flows(), kThin, kNewSetsAtOnce);
    }
    return best;
  }

 private:
  struct Node {
    BySet potential{};
    BySet ahead{};  ///< The potential, one step further on.
    BySet lacks{};  ///< What leaves it, less what enters.
    BySet works{};  ///< 1 or 0.
    float active_links = 0;
    std::vector<size_t> out;
  };
  struct Edge {
    LinkId link{};
    Node* tail = nullptr;
    Node* head = nullptr;
    double price = 0;
    float largest = 0;
    std::vector<Four> flows;  ///< Empty while it is left out.
  };

  [[nodiscard]] size_t blocks() const { return (sets_.size() + 3) / 4; }

  void add_set(const std::vector<Unit>& failed) {
    const size_t set = sets_.size();
    sets_.insert(failed);
    for (size_t node = 0; node < nodes_.size(); ++node) {
      nodes_[node].works[set / 4][set % 4] =
          std::ranges::count(failed, terrain_.unit(static_cast<NodeId>(node))) == 0 ? 1 : 0;
    }
    for (Edge* edge : active_) edge->flows.resize(blocks());
  }

  /// Adds the failure sets that leave these shares the least, of those that leave under `enough`.
  void add_thin_sets(const Shares& shares, double enough, size_t most) {
    const Subgraph graph(terrain_, shares.links);
    CutFinder finder(graph, searchable_z(graph, terrain_.z()));
    std::vector<std::pair<double, std::vector<Unit>>> thin;
    for (Cut& cut : finder.thin_cuts(shares.amounts, enough, 8 * kMostSets)) {
      std::ranges::sort(cut.failed);
      thin.emplace_back(total(shares.amounts, crossing_arcs(graph, cut)), std::move(cut.failed));
    }
    budget_.spend(finder.work());
    std::ranges::sort(thin);
    const size_t limit = std::min(sets_.size() + most, kMostSets);
    for (const auto& [left, failed] : thin) {
      if (sets_.size() < limit && !failed.empty() && !sets_.contains(failed)) add_set(failed);
    }
  }

  [[nodiscard]] Shares largest_flows() const {
    Shares shares;
    for (const Edge* edge : active_) {
      if (edge->largest < kLeastBoundShare) continue;
      shares.links.push_back(edge->link);
      shares.amounts.push_back(edge->largest);
    }
    return shares;
  }

  void choose_active() {
    active_.clear();
    for (Node& node : nodes_) node.active_links = 0;
    for (Edge& edge : edges_) {
      Four earns{};
      for (size_t at = 0; at < blocks() && edge.largest == 0; ++at)
        earns += at_least(edge.head->ahead[at] - edge.tail->ahead[at], Four{});
      if (edge.largest == 0 && sum_of(earns) < kNearlyWorthIt * edge.price) continue;
      edge.flows.resize(blocks());
      active_.push_back(&edge);
      ++edge.tail->active_links;
      ++edge.head->active_links;
    }
    budget_.spend(edges_.size() * blocks());
  }

  /// Each flow grows with the rise in potential. The link's price then cuts them all down to one level.
  void move_flows() {
    constexpr float kStep = kFlowsPerPrice / 2;
    const size_t count = blocks();
    for (Edge* edge : active_) {
      const std::span<Four> flows(edge->flows);
      Node& tail = *edge->tail;
      Node& head = *edge->head;
      for (size_t at = 0; at < count; ++at) {
        flows[at] =
            at_least(flows[at] + kStep * (head.ahead[at] - tail.ahead[at]), Four{}) * head.works[at] * tail.works[at];
      }
      edge->largest = level_for(flows, kStep * static_cast<float>(edge->price));
      for (size_t at = 0; at < count; ++at) {
        flows[at] = -at_least(-flows[at], Four{} - edge->largest);
        tail.lacks[at] += flows[at];
        head.lacks[at] -= flows[at];
      }
    }
    budget_.spend(6 * active_.size() * count);
  }

  /// The level above which the flows add up to `excess`, or zero if they are less. Each pass comes nearer from below.
  static float level_for(std::span<const Four> flows, float excess) {
    for (float level = 0;;) {
      Four above{};
      Four count{};
      for (const Four flow : flows) {
        above += flow > level ? flow : Four{};
        count += flow > level ? Four{} + 1 : Four{};
      }
      const float next = (sum_of(above) - excess) / std::max(sum_of(count), 1.0F);
      if (next <= level * 1.0001F) return level;
      level = next;
    }
  }

  void move_potentials() {
    for (size_t at = 0; at < blocks(); ++at) {
      nodes_[index(terrain_.sink())].lacks[at] += nodes_[index(terrain_.sink())].works[at];
      nodes_[index(terrain_.source())].lacks[at] -= nodes_[index(terrain_.source())].works[at];
    }
    for (Node& node : nodes_) {
      const float step = 1 / (kFlowsPerPrice * std::max(node.active_links, 1.0F));
      for (size_t at = 0; at < blocks(); ++at) {
        const Four change = step * std::exchange(node.lacks[at], Four{});
        node.potential[at] += change;
        node.ahead[at] = node.potential[at] + change;
      }
    }
    budget_.spend(nodes_.size() * blocks());
  }

  static double rise(const Edge& edge, size_t set) {
    const double rise = of_set(edge.head->potential, set) - of_set(edge.tail->potential, set);
    return std::max(rise, 0.0) * of_set(edge.head->works, set) * of_set(edge.tail->works, set);
  }

  /// A set's part of a price is its rise in potential, scaled down if they come to more. What is left over goes by each
  /// set's whole rise.
  double bound() {
    const Edge whole{.tail = &nodes_[index(terrain_.source())], .head = &nodes_[index(terrain_.sink())]};
    const auto all_rises = [&](const Edge& edge) {
      double sum = 0;
      for (size_t set = 0; set < sets_.size(); ++set) sum += rise(edge, set);
      return sum;
    };
    std::vector<double> claimed(edges_.size());
    std::ranges::transform(edges_, claimed.begin(), all_rises);
    const double whole_rise = std::max(all_rises(whole), kNothing);
    double sum = 0;
    for (size_t set = 0; set < sets_.size(); ++set) {
      sum += cheapest_route(set, [&, weight = rise(whole, set) / whole_rise](size_t at) {
        const Edge& edge = edges_[at];
        return claimed[at] > edge.price ? rise(edge, set) * edge.price / claimed[at]
                                        : rise(edge, set) + (edge.price - claimed[at]) * weight;
      });
    }
    budget_.spend(4 * edges_.size() * sets_.size());
    return sum;
  }

  template <typename PartOfPrice>
  [[nodiscard]] double cheapest_route(size_t set, PartOfPrice part) const {
    using Entry = std::pair<double, size_t>;
    std::vector<double> cost(nodes_.size(), kInfinite);
    std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
    for (queue.emplace(0, index(terrain_.source())); !queue.empty();) {
      const auto [reached, node] = queue.top();
      queue.pop();
      if (node == index(terrain_.sink())) return reached;
      if (reached > cost[node]) continue;
      for (const size_t at : nodes_[node].out) {
        const size_t next = edges_[at].head - nodes_.data();
        const double further = reached + part(at);
        if (further < cost[next] && of_set(nodes_[next].works, set) > 0) queue.emplace(cost[next] = further, next);
      }
    }
    return 0;
  }

  const Terrain& terrain_;
  std::vector<Node> nodes_;
  std::vector<Edge> edges_;
  std::vector<Edge*> active_;
  std::set<std::vector<Unit>> sets_;
  Budget budget_{kSteps};
};

}  // namespace

double session_bound(const Terrain& terrain, const Plan& best, double optimum_per_gb) {
  if (optimum_per_gb <= 0) return 0;
  return optimum_per_gb * PriceSplit(terrain, optimum_per_gb).run(shares_of(terrain.network(), best));
}

}  // namespace relaymesh::planner::recoding
