#include "planner/ceiling.h"

#include <algorithm>
#include <boost/graph/boykov_kolmogorov_max_flow.hpp>
#include <boost/graph/compressed_sparse_row_graph.hpp>
#include <boost/range/iterator_range.hpp>
#include <cmath>
#include <numeric>

#include "planner/failure_units.h"
#include "planner/route_flow.h"

namespace relaymesh::planner {
namespace {

using network::Session;

/// Capacities are whole parts of the session's rate, rounded up, so that a shortfall is real.
constexpr int64_t kWholeRate = int64_t{1} << 36;
constexpr int64_t kAmple = kWholeRate << 8;
constexpr uint64_t kStepsForEachEdge = 12;

/// The most that arrives past some failed relays or carriers. Each node is two vertices, joined by an edge for what it
/// may send.
class MaxFlow {
 public:
  MaxFlow(const PricedGraph& graph, const Session& session, double mbps)
      : graph_(graph), session_(session), unit_of_(failure_unit_of(graph.network(), session.unit)) {
    std::vector<std::pair<size_t, size_t>> ends;
    const auto add = [&](size_t from, size_t to, double edge_mbps) {
      ends.insert(ends.end(), {{from, to}, {to, from}});
      when_sound_.push_back(static_cast<int64_t>(std::ceil(std::min<double>(edge_mbps / mbps * kWholeRate, kAmple))));
    };
    for (size_t at = 0; at < units(); ++at) {
      const auto node = static_cast<NodeId>(at);
      add(2 * at, 2 * at + 1, node == session.from || graph.network().is_relay(node) ? graph.capacity()[node] : 0);
    }
    for (const Arc& arc : graph.arcs()) add(2 * index(arc.from) + 1, 2 * index(arc.to), graph.capacity()[arc.link]);
    std::vector<EdgeData> data(ends.size());
    for (size_t at = 0; at < data.size(); ++at) data[at].number = at;
    flow_ = Graph(boost::edges_are_unsorted_multi_pass, ends.begin(), ends.end(), data.begin(), 2 * units());
    edges_.resize(ends.size());
    for (const Edge edge : boost::make_iterator_range(edges(flow_))) edges_[flow_[edge].number] = edge;
    for (size_t at = 0; at < edges_.size(); ++at) flow_[edges_[at]].reverse = edges_[at ^ 1];
  }

  [[nodiscard]] uint64_t steps() const { return kStepsForEachEdge * when_sound_.size(); }
  [[nodiscard]] size_t units() const { return unit_of_.size(); }

  int64_t solve(const std::vector<bool>& failed) {
    for (size_t at = 0; at < when_sound_.size(); ++at) {
      flow_[edges_[2 * at]].capacity = at < units() && failed[index(unit_of_[at])] ? 0 : when_sound_[at];
    }
    return boost::boykov_kolmogorov_max_flow(
        flow_, get(&EdgeData::capacity, flow_), get(&EdgeData::spare, flow_), get(&EdgeData::reverse, flow_),
        get(&VertexData::came_by, flow_), get(&VertexData::side, flow_), get(&VertexData::distance, flow_),
        get(boost::vertex_index, flow_), 2 * index(session_.from), 2 * index(session_.to));
  }

  /// What the last flow sends into each unit, heaviest first. A unit is named by its first relay.
  [[nodiscard]] std::vector<std::pair<int64_t, NodeId>> loads() const {
    std::vector<int64_t> into(units());
    for (size_t place = 0; place < graph_.arcs().size(); ++place) {
      const Arc& arc = graph_.arcs()[place];
      const NodeId unit = unit_of_[index(arc.to)];
      if (!graph_.network().is_relay(arc.to) || unit == unit_of_[index(arc.from)]) continue;
      const EdgeData& edge = flow_[edges_[2 * (units() + place)]];
      into[index(unit)] += edge.capacity - edge.spare;
    }
    std::vector<std::pair<int64_t, NodeId>> loads;
    for (size_t unit = 0; unit < into.size(); ++unit) {
      if (into[unit] > 0) loads.emplace_back(into[unit], static_cast<NodeId>(unit));
    }
    std::ranges::stable_sort(loads, std::greater(), &std::pair<int64_t, NodeId>::first);
    return loads;
  }

  /// The relays on the last flow's narrowest cut: those that failed, are full, or end a full link.
  [[nodiscard]] std::vector<NodeId> cut() const {
    const auto is_near = [&](size_t vertex) { return flow_[vertex].side == boost::black_color; };
    std::set<NodeId> relays;
    for (const Arc& arc : graph_.arcs()) {
      if (!is_near(2 * index(arc.from) + 1) || is_near(2 * index(arc.to) + 1)) continue;
      const NodeId relay = arc.to == session_.to ? arc.from : arc.to;
      if (graph_.network().is_relay(relay)) relays.insert(relay);
    }
    return {relays.begin(), relays.end()};
  }

 private:
  using Edge = boost::compressed_sparse_row_graph<>::edge_descriptor;
  struct VertexData {
    Edge came_by;
    boost::default_color_type side{};
    int64_t distance = 0;
  };
  struct EdgeData {
    size_t number = 0;
    int64_t capacity = 0;
    int64_t spare = 0;
    Edge reverse;
  };
  using Graph = boost::compressed_sparse_row_graph<boost::directedS, VertexData, EdgeData>;

  const PricedGraph& graph_;
  const Session& session_;
  std::vector<NodeId> unit_of_;
  std::vector<int64_t> when_sound_;  ///< For each node, and then each arc.
  std::vector<Edge> edges_;          ///< Two for each of those: along it, and back.
  Graph flow_;
};

/// Tries the heaviest units first. A set can only take from a flow in hand what that flow sends into its units.
class WorstFailure {
 public:
  WorstFailure(MaxFlow& flow, Budget& budget)
      : flow_(flow), budget_(budget), failed_(flow.units()), tried_(flow.units()) {}

  /// Goes on past the first shortfall, since the worst one says what rate to declare.
  void fail_up_to(size_t more) {
    budget_.spend(flow_.steps());
    const int64_t arrives = flow_.solve(failed_);
    if (arrives < least_) {
      least_ = arrives;
      cut_ = flow_.cut();
    }
    if (more == 0) return;
    auto loads = flow_.loads();
    std::erase_if(loads, [&](const auto& load) { return tried_[index(load.second)]; });
    for (size_t at = 0; at < loads.size() && !budget_.spent(); ++at) {
      int64_t at_stake = 0;
      for (size_t next = at; next < std::min(at + more, loads.size()); ++next) at_stake += loads[next].first;
      if (least_ == 0 || arrives - at_stake >= least_) break;
      const size_t unit = index(loads[at].second);
      tried_[unit] = failed_[unit] = true;
      fail_up_to(more - 1);
      failed_[unit] = false;
    }
    for (const auto& [load, unit] : loads) tried_[index(unit)] = false;
  }

  [[nodiscard]] double share_of_rate() const { return static_cast<double>(least_) / kWholeRate; }
  [[nodiscard]] const std::vector<NodeId>& cut() const { return cut_; }

 private:
  MaxFlow& flow_;
  Budget& budget_;
  std::vector<bool> failed_;
  std::vector<bool> tried_;
  int64_t least_ = kWholeRate;
  std::vector<NodeId> cut_;
};

/// The sender's capacity holds the surplus too. It gets the most through by sending each first relay or carrier the
/// same, as far as their links allow, and z of those may be lost.
double most_from_sender(const PricedGraph& graph, const Session& session) {
  const std::vector<NodeId> unit_of = failure_unit_of(graph.network(), session.unit);
  std::map<NodeId, double> uplinks;
  for (const uint32_t place : graph.arcs_from(session.from)) {
    const Arc& arc = graph.arcs()[place];
    uplinks[unit_of[index(arc.to)]] += graph.capacity()[arc.link];
  }
  std::vector<double> sent;
  sent.reserve(uplinks.size());
  for (const auto& [unit, mbps] : uplinks) sent.push_back(mbps);
  std::ranges::sort(sent);
  double left = graph.capacity()[session.from];
  for (size_t at = 0; at < sent.size(); ++at) {
    sent[at] = std::min(sent[at], left / static_cast<double>(sent.size() - at));
    left -= sent[at];
  }
  return std::accumulate(sent.begin(), sent.end() - std::min<ptrdiff_t>(session.z, std::ssize(sent)), 0.0);
}

}  // namespace

std::optional<Refusal> prove_too_fast(const PricedGraph& graph, const Session& session, Budget budget) {
  const double mbps = std::max(session.mbps, kTrickleMbps);
  MaxFlow flow(graph, session, mbps);
  WorstFailure worst(flow, budget);
  worst.fail_up_to(session.z);
  Refusal refusal{RefusalReason::kCapacity, worst.cut(), worst.share_of_rate() * mbps};
  if (const double most = most_from_sender(graph, session); !fits(refusal.most_mbps, most)) {
    refusal = {RefusalReason::kCapacity, {}, most};
  }
  return fits(mbps, refusal.most_mbps) ? std::nullopt : std::optional(std::move(refusal));
}

}  // namespace relaymesh::planner
