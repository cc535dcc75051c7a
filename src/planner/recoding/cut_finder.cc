#include "planner/recoding/cut_finder.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <utility>

namespace relaymesh::planner::recoding {
namespace {

constexpr double kSaturated = 1e-10;

constexpr uint32_t kWordBits = 64;

bool has(const uint64_t* set, uint32_t vertex) { return (set[vertex / kWordBits] >> vertex % kWordBits & 1) != 0; }

void put(uint64_t* set, uint32_t vertex, bool member) {
  uint64_t& word = set[vertex / kWordBits];
  word = (word & ~(uint64_t{1} << vertex % kWordBits)) | uint64_t{member} << vertex % kWordBits;
}

/// Nearly all subgraphs fit one word, and loops that know so are far shorter.
template <typename Loops>
auto with_words(size_t words, Loops loops) {
  return words == 1 ? loops(std::integral_constant<size_t, 1>()) : loops(words);
}

/// The sum of the `count` largest.
double heaviest(std::span<const double> loads, size_t count) {
  if (count == 0 || loads.empty()) return 0;
  if (count == 1) return std::ranges::max(loads);
  std::vector<double> top(std::min(count, loads.size()));
  std::ranges::partial_sort_copy(loads, top, std::greater<>());
  return std::accumulate(top.begin(), top.end(), 0.0);
}

}  // namespace

std::vector<uint32_t> crossing_arcs(const Subgraph& graph, const Cut& cut) {
  std::vector<uint32_t> crossing(graph.arcs().size());
  size_t count = 0;
  for (uint32_t arc = 0; arc < crossing.size(); ++arc) {
    crossing[count] = arc;
    count += cut.is_crossed(graph.arcs()[arc].tail, graph.arcs()[arc].head) ? 1 : 0;
  }
  crossing.resize(count);
  return crossing;
}

CutFinder::CutFinder(const Subgraph& graph, uint32_t z)
    : graph_(graph),
      z_(z),
      words_((graph.nodes().size() + kWordBits - 1) / kWordBits),
      failed_vertices_(words_),
      seen_(words_),
      rings_((graph.nodes().size() + 1) * words_),
      levels_(z) {
  const std::vector<Subgraph::Arc>& arcs = graph.arcs();
  for (uint32_t arc = 0; arc < arcs.size(); ++arc) {
    const std::vector<uint32_t>& onward = graph.arcs_from(arcs[arc].head);
    const auto back = std::ranges::find(onward, arcs[arc].tail, [&](uint32_t other) { return arcs[other].head; });
    const bool is_second = back != onward.end() && *back < arc;
    edge_of_arc_.push_back(is_second ? edge_of_arc_[*back] + 1 : edges_.size());
    if (!is_second) edges_.insert(edges_.end(), {{arcs[arc].tail, arcs[arc].head}, {arcs[arc].head, arcs[arc].tail}});
  }
  for (uint32_t vertex = 0; vertex < graph.nodes().size(); ++vertex) {
    first_edge_in_.push_back(edges_in_.size());
    for (const uint32_t arc : graph.arcs_to(vertex)) edges_in_.push_back(edge_of_arc_[arc]);
    for (const uint32_t arc : graph.arcs_from(vertex)) edges_in_.push_back(edge_of_arc_[arc] ^ 1);
  }
  first_edge_in_.push_back(edges_in_.size());
  with_no_flow_ = {std::vector<double>(edges_.size()), std::vector<Word>(graph.nodes().size() * words_)};
}

std::vector<Cut> CutFinder::thin_cuts(std::span<const double> capacities, double needed, size_t most) {
  needed_ = needed;
  most_ = most;
  for (size_t arc = 0; arc < capacities.size(); ++arc) set_room(with_no_flow_, edge_of_arc_[arc], capacities[arc]);
  residual_ = with_no_flow_;
  search(0, 0);
  return std::exchange(cuts_, {});
}

/// Tries `failed_` with every addition of units from `first_unit` on. The residual graph holds a flow of `value`.
void CutFinder::search(uint32_t first_unit, double value) {
  const size_t more = z_ - failed_.size();
  if (more == 0) {
    if (augment(value, needed_) < needed_) record_cuts();
    return;
  }
  value = augment(value, kInfinite);
  if (value < needed_) record_cuts();
  Level& level = levels_[failed_.size()];
  split_into_paths(level);
  for (uint32_t unit = first_unit; unit < level.loads.size() && cuts_.size() < most_; ++unit) {
    const double at_risk = level.loads[unit] + heaviest(std::span(level.loads).subspan(unit + 1), more - 1);
    if (at_risk == 0 || value - at_risk >= needed_) continue;
    set_failed(unit, true);
    search(unit + 1, keep_spared_paths(level));
    set_failed(unit, false);
  }
}

void CutFinder::set_failed(uint32_t unit, bool failed) {
  failed ? failed_.push_back(unit) : failed_.pop_back();
  for (uint32_t vertex = 0; vertex < graph_.nodes().size(); ++vertex) {
    if (graph_.unit_of(vertex) == unit) put(failed_vertices_.data(), vertex, failed);
  }
}

inline void CutFinder::set_room(Residual& residual, uint32_t edge, double room) const {
  residual.room[edge] = room;
  put(&residual.ways_out[edges_[edge].from * words_], edges_[edge].to, room > kSaturated);
}

inline void CutFinder::push(uint32_t edge, double amount) {
  set_room(residual_, edge, residual_.room[edge] - amount);
  set_room(residual_, edge ^ 1, residual_.room[edge ^ 1] + amount);
}

/// Takes the paths that a failure cuts out of the level's flow.
double CutFinder::keep_spared_paths(const Level& level) {
  residual_ = level.residual;
  work_ += level.edges.size();
  double value = 0;
  for (size_t at = 0; at < level.paths.size(); ++at) {
    const Path& path = level.paths[at];
    Word cut = 0;
    for (size_t word = 0; word < words_; ++word) cut |= level.vertices[at * words_ + word] & failed_vertices_[word];
    value += cut == 0 ? path.amount : 0;
    if (cut == 0) continue;
    for (uint32_t step = path.begin; step < path.end; ++step) push(level.edges[step], -path.amount);
  }
  return value;
}

double CutFinder::augment(double value, double enough) {
  while (value < enough && reach_sink()) {
    const double amount = find_path();
    for (const uint32_t edge : path_) push(edge, amount);
    value += amount;
  }
  return value;
}

/// Breadth first in the residual graph, a ring at a time.
bool CutFinder::reach_sink() {
  work_ += graph_.nodes().size() * words_;
  return with_words(words_, [this](auto words) {
    Word* __restrict seen = seen_.data();
    Word* __restrict ring = rings_.data();
    const Word* __restrict ways_out = residual_.ways_out.data();
    for (size_t word = 0; word < words; ++word) {
      seen[word] = failed_vertices_[word];
      ring[word] = 0;
    }
    put(ring, Subgraph::kSource, true);
    put(seen, Subgraph::kSource, true);
    for (size_t depth = 1;; ++depth, ring += words) {
      Word any = 0;
      for (size_t to = 0; to < words; ++to) {
        Word next = 0;
        for (size_t from = 0; from < words; ++from) {
          for (Word left = ring[from]; left != 0; left &= left - 1)
            next |= ways_out[(from * kWordBits + std::countr_zero(left)) * words + to];
        }
        any |= ring[words + to] = next & ~seen[to];
        seen[to] |= next;
      }
      depth_ = depth;
      if (any == 0 || has(seen, Subgraph::kSink)) return any != 0;
    }
  });
}

/// After the sink was reached: sets `path_`, from its end, and gives what it can take.
double CutFinder::find_path() {
  path_.resize(depth_);
  double amount = kInfinite;
  uint32_t vertex = Subgraph::kSink;
  for (size_t step = 0; step < depth_; ++step) {
    const Word* ring = &rings_[(depth_ - 1 - step) * words_];
    const uint32_t* edge = &edges_in_[first_edge_in_[vertex]];
    while (!has(ring, edges_[*edge].from) || residual_.room[*edge] <= kSaturated) ++edge;
    path_[step] = *edge;
    amount = std::min(amount, residual_.room[*edge]);
    vertex = edges_[*edge].from;
  }
  return amount;
}

/// By sweeps over every vertex, which have no branch to mispredict.
void CutFinder::reach_from_sink() {
  work_ += edges_.size();
  std::ranges::fill(seen_, 0);
  put(seen_.data(), Subgraph::kSink, true);
  with_words(words_, [this, vertices = graph_.nodes().size()](auto words) {
    const Word* ways_out = residual_.ways_out.data();
    for (Word any = 1; std::exchange(any, 0) != 0;) {
      for (size_t from = 0; from < words; ++from) {
        Word next = 0;
        for (size_t vertex = std::min(vertices, (from + 1) * kWordBits); vertex-- > from * kWordBits;) {
          Word onward = 0;
          for (size_t to = 0; to < words; ++to) onward |= ways_out[vertex * words + to] & seen_[to];
          next = 2 * next + static_cast<Word>(onward != 0);
        }
        next &= ~failed_vertices_[from] & ~seen_[from];
        seen_[from] |= next;
        any |= next;
      }
    }
  });
  for (size_t word = 0; word < words_; ++word) seen_[word] |= failed_vertices_[word];
}

/// Whatever of the flow only goes round in circles is left out.
void CutFinder::split_into_paths(Level& level) {
  level.paths.clear();
  level.edges.clear();
  level.vertices.clear();
  level.loads.assign(graph_.units().size(), 0);
  for (uint32_t edge = 0; edge < edges_.size(); ++edge)
    set_room(residual_, edge, with_no_flow_.room[edge] - residual_.room[edge]);
  while (reach_sink()) {
    const double amount = find_path();
    const auto begin = static_cast<uint32_t>(level.edges.size());
    level.paths.push_back({amount, begin, static_cast<uint32_t>(begin + path_.size())});
    level.edges.insert(level.edges.end(), path_.begin(), path_.end());
    level.vertices.resize(level.paths.size() * words_);
    for (const uint32_t edge : path_) {
      set_room(residual_, edge, residual_.room[edge] - amount);
      put(&level.vertices[level.vertices.size() - words_], edges_[edge].to, true);
      if (const uint32_t unit = graph_.unit_of(edges_[edge].to); unit != kNeverFails) level.loads[unit] += amount;
    }
  }
  residual_ = with_no_flow_;
  for (const Path& path : level.paths) {
    for (uint32_t step = path.begin; step < path.end; ++step) push(level.edges[step], path.amount);
  }
  level.residual = residual_;
}

/// After a maximum flow: the minimum cuts nearest to the source and to the sink.
void CutFinder::record_cuts() {
  const auto record = [&](Side reached, Side unreached) {
    Cut& cut = cuts_.emplace_back();
    for (uint32_t unit : failed_) cut.failed.push_back(graph_.units()[unit]);
    cut.sides = std::vector(graph_.nodes().size(), Side::kSource);
    const std::array sides{unreached, reached, Side::kFailed};
    for (uint32_t vertex = 0; vertex < cut.sides.size(); ++vertex)
      cut.sides[vertex] = sides[size_t{has(seen_.data(), vertex)} + size_t{has(failed_vertices_.data(), vertex)}];
  };
  record(Side::kSource, Side::kSink);
  if (cuts_.size() >= most_) return;
  reach_from_sink();
  record(Side::kSink, Side::kSource);
}

}  // namespace relaymesh::planner::recoding
