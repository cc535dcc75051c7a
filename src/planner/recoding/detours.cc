#include "planner/recoding/detours.h"

#include <algorithm>
#include <array>
#include <functional>
#include <list>
#include <set>
#include <utility>

#include "planner/recoding/full_width.h"

namespace relaymesh::planner::recoding {
namespace {

constexpr float kLeastProfit = 1e-4F;
/// A new relay may pay only once it has several links, which no one detour shows. So a detour through one may cost this
/// many times what it earns.
constexpr float kBenefitOfDoubt = 1.5F;
constexpr float kFar = std::numeric_limits<float>::infinity();

/// One price for each of several starts, so that a link is tried for all of them by a few vector instructions.
struct alignas(64) Prices {
  static constexpr size_t kStarts = 16;

  explicit Prices(float all) { each.fill(all); }
  [[nodiscard]] float operator[](size_t start) const { return each[start]; }
  void set(size_t start, float price) { each[start] = price; }
  void lower_to(Prices from, float step) {
    for (size_t at = 0; at < kStarts; ++at) each[at] = from[at] + step < each[at] ? from[at] + step : each[at];
  }
  [[nodiscard]] bool any_under(const Prices& other) const {
    int under = 0;
    for (size_t at = 0; at < kStarts; ++at) under |= each[at] < other[at] ? -1 : 0;
    return under != 0;
  }

  std::array<float, kStarts> each{};
};

/// Cheapest paths between the subgraph's vertices through nodes outside it, by sweeps of Bellman and Ford.
class DetourSearch {
 public:
  struct Offer {
    float return_on_price = 0;
    uint32_t start = 0;
    uint32_t end = 0;
    const DetourSearch* search = nullptr;
  };

  /// Finds the detours whose inner nodes' units are all `passable`, and offers them at the worth of these cuts.
  DetourSearch(const Terrain& terrain, const Subgraph& graph, const std::function<bool(Unit)>& passable,
               std::span<const PricedCut> cuts, std::vector<Offer>& offers)
      : terrain_(terrain), graph_(graph), is_inner_(terrain.node_count()) {
    for (size_t node = 0; node < is_inner_.size(); ++node)
      is_inner_[node] = passable(terrain.unit(static_cast<NodeId>(node)));
    for (const NodeId node : graph.nodes()) is_inner_[index(node)] = false;
    for (uint32_t first = 0; first < graph.nodes().size(); first += Prices::kStarts) offer_from(first, cuts, offers);
  }

  /// Empty if it is too long for a plan, as it seems to be where rounding hides the price of a loop.
  [[nodiscard]] Detour detour(const Offer& offer) const {
    const std::vector<Prices>& reached = reached_[offer.start / Prices::kStarts];
    const size_t lane = offer.start % Prices::kStarts;
    const NodeId start = graph_.nodes()[offer.start];
    const auto price_by = [&](LinkId link) {
      const NodeId from = terrain_.tail(link);
      if (!terrain_.is_step(link) || (from == start ? has(offer.start, link) : !is_inner_[index(from)])) return kFar;
      return (from == start ? 0 : reached[index(from)][lane]) + static_cast<float>(terrain_.price(link));
    };
    Detour links;
    for (NodeId node = graph_.nodes()[offer.end]; node != start; node = terrain_.tail(links.back())) {
      if (links.size() == kMaxPlanRelays) return {};
      links.push_back(std::ranges::min(terrain_.network().links_to(node), {}, price_by));
    }
    std::ranges::reverse(links);
    return links;
  }

 private:
  [[nodiscard]] bool has(uint32_t vertex, LinkId link) const {
    return std::ranges::any_of(graph_.arcs_from(vertex), [&](uint32_t arc) { return graph_.links()[arc] == link; });
  }

  /// What a detour to each vertex would earn.
  [[nodiscard]] std::vector<Prices> worth_from(std::span<const NodeId> starts, std::span<const PricedCut> cuts) const {
    std::vector<Prices> worth(graph_.nodes().size(), Prices(0));
    for (const auto& [value, cut] : cuts) {
      Prices earned(0);
      for (size_t lane = 0; lane < starts.size(); ++lane)
        earned.set(lane, cut->sides[index(starts[lane])] == Side::kSource ? static_cast<float>(value) : 0);
      for (size_t end = 0; end < worth.size(); ++end) {
        if (cut->sides[index(graph_.nodes()[end])] != Side::kSink) continue;
        for (size_t at = 0; at < Prices::kStarts; ++at) worth[end].each[at] += earned[at];
      }
    }
    return worth;
  }

  void offer_from(uint32_t first, std::span<const PricedCut> cuts, std::vector<Offer>& offers) {
    const auto starts =
        std::span(graph_.nodes()).subspan(first, std::min(Prices::kStarts, graph_.nodes().size() - first));
    const std::vector<Prices> worth = worth_from(starts, cuts);
    std::vector<Prices>& reached = reached_.emplace_back(terrain_.node_count(), Prices(kFar));
    Prices limits(0);
    for (uint32_t lane = 0; lane < starts.size(); ++lane) {
      for (const Terrain::Step& step : terrain_.steps_from(starts[lane])) {
        if (!has(first + lane, step.link)) reached[index(step.to)].set(lane, static_cast<float>(step.price));
      }
      for (const Prices& to_end : worth) limits.set(lane, std::max(limits[lane], to_end[lane] * kBenefitOfDoubt));
    }
    std::vector<Prices> direct;
    for (const NodeId end : graph_.nodes()) direct.push_back(reached[index(end)]);
    at_full_width([&] { sweep(reached, limits); });
    for (uint32_t lane = 0; lane < starts.size(); ++lane) {
      for (uint32_t end = 0; end < worth.size(); ++end) {
        const float price = reached[index(graph_.nodes()[end])][lane];
        if (worth[end][lane] * (price == direct[end][lane] ? 1 : kBenefitOfDoubt) - price >= kLeastProfit)
          offers.push_back({worth[end][lane] / price, first + lane, end, this});
      }
    }
  }

  /// No path that costs more than its start's limit has a profit.
  void sweep(std::vector<Prices>& reached, const Prices& limits) const {
    std::vector<Prices> passed_on(reached.size(), limits);
    for (bool changed = true; std::exchange(changed, false);) {
      for (const NodeId node : terrain_.nearest_first()) {
        const Prices here = reached[index(node)];
        if (!is_inner_[index(node)] || !here.any_under(passed_on[index(node)])) continue;
        passed_on[index(node)].lower_to(here, 0);
        changed = true;
        for (const Terrain::Step& step : terrain_.steps_from(node))
          reached[index(step.to)].lower_to(here, static_cast<float>(step.price));
      }
    }
  }

  const Terrain& terrain_;
  const Subgraph& graph_;
  std::vector<bool> is_inner_;
  /// For each `kStarts` vertices, by node.
  std::vector<std::vector<Prices>> reached_;
};

}  // namespace

std::vector<Detour> profitable_detours(const Terrain& terrain, const Subgraph& graph, std::span<const PricedCut> cuts,
                                       size_t most) {
  // A detour earns nothing from a cut whose failed carrier it passes, so each such carrier is searched apart.
  std::set<Unit> failed;
  if (terrain.carriers_fail()) {
    for (const PricedCut& priced : cuts) failed.insert(priced.cut->failed.begin(), priced.cut->failed.end());
  }
  std::list<DetourSearch> searches;
  std::vector<DetourSearch::Offer> offers;
  searches.emplace_back(
      terrain, graph, [&](Unit unit) { return !failed.contains(unit); }, cuts, offers);
  for (const Unit carrier : failed) {
    std::vector<PricedCut> survived(cuts.begin(), cuts.end());
    std::erase_if(survived, [&](const PricedCut& priced) { return priced.cut->fails(carrier); });
    const auto passable = [&](Unit unit) { return unit == carrier || !failed.contains(unit); };
    searches.emplace_back(terrain, graph, passable, survived, offers);
  }

  std::ranges::stable_sort(offers, std::greater<>(), &DetourSearch::Offer::return_on_price);
  std::vector<Detour> detours;
  for (const DetourSearch::Offer& offer : offers) {
    const auto shares_an_end = [&](const Detour& taken) {
      return terrain.tail(taken.front()) == graph.nodes()[offer.start] ||
             terrain.head(taken.back()) == graph.nodes()[offer.end];
    };
    if (std::ranges::any_of(detours, shares_an_end)) continue;
    Detour detour = offer.search->detour(offer);
    if (detour.empty()) continue;
    const LinkId dearest = *dearest_link(terrain, detour);
    if (std::ranges::none_of(detours, [&](const Detour& taken) { return *dearest_link(terrain, taken) == dearest; }))
      detours.push_back(std::move(detour));
    if (detours.size() == most) break;
  }
  return detours;
}

}  // namespace relaymesh::planner::recoding
