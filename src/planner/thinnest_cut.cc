#include "planner/thinnest_cut.h"

#include <algorithm>
#include <map>
#include <numeric>

namespace relaymesh::planner {
namespace {

constexpr size_t kMaxFailureSets = 30'000;

/// The relays of a plan that fail together.
struct Unit {
  std::string_view name;
  std::vector<NodeId> relays;
  uint32_t symbols = 0;
};

/// In the order that breaks ties.
std::vector<Unit> units_of(const network::Network& network, const network::Session& session, const Plan& plan) {
  std::map<std::pair<std::string_view, bool>, Unit> by_name;
  for (const PlanLink& link : plan.links) {
    if (link.to == session.to) continue;
    const network::Node& relay = network.node(link.to);
    const bool as_carrier = session.unit == network::FailureUnit::kCarrier && !relay.carrier.empty();
    const std::string_view name = as_carrier ? relay.carrier : relay.name;
    Unit& unit = by_name.try_emplace({name, as_carrier}, Unit{name}).first->second;
    if (std::ranges::count(unit.relays, link.to) == 0) unit.relays.push_back(link.to);
    unit.symbols += link.symbols;
  }
  std::vector<Unit> units;
  units.reserve(by_name.size());
  for (auto& [name, unit] : by_name) units.push_back(std::move(unit));
  std::ranges::stable_sort(units, std::greater(), &Unit::symbols);
  return units;
}

/// What arrives past some failed units, and the most of it that one more failure of each unit could take away.
struct Delivery {
  uint32_t symbols = 0;
  std::vector<uint32_t> through_unit;
};

/// A plan with its nodes numbered from zero: the sender, the receiver, then the relays.
class PlanGraph {
 public:
  PlanGraph(const network::Session& session, const Plan& plan, const std::vector<Unit>& units)
      : recoded_(plan.kind == PlanKind::kRecoded), unit_of_(2, units.size()) {
    std::map<NodeId, size_t> numbers{{session.from, kSender}, {session.to, kReceiver}};
    for (size_t unit = 0; unit < units.size(); ++unit) {
      for (const NodeId relay : units[unit].relays) {
        numbers[relay] = unit_of_.size();
        unit_of_.push_back(unit);
      }
    }
    edges_at_.resize(unit_of_.size());
    for (const PlanLink& link : plan.links) {
      add_edge(numbers[link.from], numbers[link.to], link.symbols);
      add_edge(numbers[link.to], numbers[link.from], 0);
    }
    for (const Stripe& stripe : plan.stripes) {
      Path& path = stripes_.emplace_back(Path{stripe.symbols});
      for (const NodeId node : stripe.route) path.units.push_back(unit_of_[numbers[node]]);
      std::ranges::sort(path.units);
      path.units.erase(std::unique(path.units.begin(), path.units.end()), path.units.end());
    }
  }

  /// `failed` has an entry for each unit, and a last one that is false, for the banks.
  [[nodiscard]] Delivery deliver(const std::vector<bool>& failed) const {
    return recoded_ ? max_flow(failed) : whole_stripes(failed);
  }

 private:
  static constexpr size_t kSender = 0;
  static constexpr size_t kReceiver = 1;

  struct Path {
    uint32_t symbols = 0;
    std::vector<size_t> units;
  };

  /// Edge 2i is a link and edge 2i + 1 its reverse.
  void add_edge(size_t from, size_t to, uint32_t symbols) {
    edges_at_[from].push_back(head_.size());
    head_.push_back(to);
    capacity_.push_back(symbols);
  }

  [[nodiscard]] Delivery whole_stripes(const std::vector<bool>& failed) const {
    Delivery delivery{0, std::vector<uint32_t>(failed.size())};
    for (const Path& path : stripes_) {
      if (std::ranges::any_of(path.units, [&](size_t unit) { return failed[unit]; })) continue;
      delivery.symbols += path.symbols;
      for (const size_t unit : path.units) delivery.through_unit[unit] += path.symbols;
    }
    return delivery;
  }

  [[nodiscard]] Delivery max_flow(const std::vector<bool>& failed) const {
    Delivery delivery{0, std::vector<uint32_t>(failed.size())};
    std::vector<uint32_t> spare = capacity_;
    std::vector<size_t> came_by;
    std::vector<size_t> queue;
    while (find_path(spare, failed, came_by, queue)) {
      uint32_t symbols = UINT32_MAX;
      for (size_t at = kReceiver; at != kSender; at = head_[came_by[at] ^ 1])
        symbols = std::min(symbols, spare[came_by[at]]);
      for (size_t at = kReceiver; at != kSender; at = head_[came_by[at] ^ 1]) {
        spare[came_by[at]] -= symbols;
        spare[came_by[at] ^ 1] += symbols;
      }
      delivery.symbols += symbols;
    }
    for (size_t edge = 0; edge < head_.size(); edge += 2) {
      const size_t entered = unit_of_[head_[edge]];
      if (entered != unit_of_[head_[edge + 1]]) delivery.through_unit[entered] += spare[edge + 1];
    }
    return delivery;
  }

  bool find_path(const std::vector<uint32_t>& spare, const std::vector<bool>& failed, std::vector<size_t>& came_by,
                 std::vector<size_t>& queue) const {
    came_by.assign(unit_of_.size(), SIZE_MAX);
    queue.assign(1, kSender);
    for (size_t next = 0; next < queue.size(); ++next) {
      for (const size_t edge : edges_at_[queue[next]]) {
        const size_t to = head_[edge];
        if (spare[edge] == 0 || to == kSender || came_by[to] != SIZE_MAX || failed[unit_of_[to]]) continue;
        came_by[to] = edge;
        if (to == kReceiver) return true;
        queue.push_back(to);
      }
    }
    return false;
  }

  bool recoded_;
  std::vector<size_t> unit_of_;
  std::vector<std::vector<size_t>> edges_at_;
  std::vector<size_t> head_;
  std::vector<uint32_t> capacity_;
  std::vector<Path> stripes_;
};

/// Covers every failure set without listing them all. A set can only do worse than a delivery in hand by taking a
/// unit that it crosses, and by no more than what crosses the units taken.
class FailureSearch {
 public:
  FailureSearch(const PlanGraph& graph, size_t units, uint32_t enough)
      : graph_(graph), failed_(units + 1), tried_(units), worst_(failed_), least_(enough) {}

  void fail_up_to(size_t more) {
    if (++sets_ > kMaxFailureSets) return;
    const Delivery delivery = graph_.deliver(failed_);
    if (delivery.symbols < least_) {
      least_ = delivery.symbols;
      worst_ = failed_;
    }
    std::vector<size_t> tried_here;
    for (size_t unit = 0; unit < tried_.size() && more > 0; ++unit) {
      if (tried_[unit] || delivery.through_unit[unit] == 0) continue;
      const uint64_t at_stake = delivery.through_unit[unit] + most_through(delivery, more - 1, unit);
      tried_[unit] = true;
      tried_here.push_back(unit);
      if (least_ == 0 || delivery.symbols >= least_ + at_stake) continue;
      failed_[unit] = true;
      fail_up_to(more - 1);
      failed_[unit] = false;
    }
    for (const size_t unit : tried_here) tried_[unit] = false;
  }

  [[nodiscard]] const std::vector<bool>& worst() const { return worst_; }
  [[nodiscard]] uint32_t least() const { return least_; }
  [[nodiscard]] bool complete() const { return sets_ <= kMaxFailureSets; }

 private:
  /// What crosses the `count` busiest units that are left, beside `taken`.
  [[nodiscard]] uint64_t most_through(const Delivery& delivery, size_t count, size_t taken) const {
    if (count == 0) return 0;
    std::vector<uint32_t> loads;
    for (size_t unit = 0; unit < tried_.size(); ++unit) {
      if (!tried_[unit] && unit != taken) loads.push_back(delivery.through_unit[unit]);
    }
    const auto end = loads.begin() + std::min(count, loads.size());
    std::ranges::nth_element(loads, end, std::greater());
    return std::accumulate(loads.begin(), end, uint64_t{0});
  }

  const PlanGraph& graph_;
  std::vector<bool> failed_;
  /// Every set that holds one of these, beside the failed ones, is covered already.
  std::vector<bool> tried_;
  std::vector<bool> worst_;
  uint32_t least_;
  size_t sets_ = 0;
};

}  // namespace

ThinnestCut thinnest_cut(const network::Network& network, const network::Session& session, const Plan& plan,
                         uint32_t enough) {
  const std::vector<Unit> units = units_of(network, session, plan);
  const PlanGraph graph(session, plan, units);
  FailureSearch search(graph, units.size(), enough);
  search.fail_up_to(session.z);

  ThinnestCut cut{.symbols_left = search.least(), .proven = search.complete()};
  size_t idle_failures = session.z - std::ranges::count(search.worst(), true);
  for (size_t unit = 0; unit < units.size(); ++unit) {
    if (!search.worst()[unit]) {
      if (idle_failures == 0) continue;
      --idle_failures;
    }
    cut.relays.insert(cut.relays.end(), units[unit].relays.begin(), units[unit].relays.end());
  }
  return cut;
}

}  // namespace relaymesh::planner
