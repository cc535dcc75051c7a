#include "planner/recoding/cut_lp.h"

#include <algorithm>
#include <set>
#include <utility>

namespace relaymesh::planner::recoding {
namespace {

/// The rest of the room is left for rounding.
constexpr double kUsableRoom = 0.98;
/// No link needs more than 1, but a bound that binds would take dual value from the cuts.
constexpr double kAmpleShare = 2;
constexpr size_t kMostCutsAtOnce = 30;
/// Capacity lent to every link while cuts are sought, so that among thin cuts those with few links are found.
constexpr double kCreep = 0.0005;
constexpr double kUnused = 1e-3;
constexpr double kRowsForEachColumn = 1.2;
constexpr int kSolvesBetweenRowDrops = 4;
constexpr size_t kMostPivotsInOneSolve = 20'000;

}  // namespace

Shares shares_of(const network::Network& network, const Plan& plan) {
  Shares shares;
  for (const PlanLink& link : plan.links) {
    shares.links.push_back(link_id(network, link));
    shares.amounts.push_back(static_cast<double>(link.symbols) / plan.source_symbols);
  }
  return shares;
}

Detour::const_iterator dearest_link(const Terrain& terrain, const Detour& detour) {
  return std::ranges::max_element(detour, {}, [&](LinkId link) { return terrain.price(link); });
}

CutLp::CutLp(const Terrain& terrain, const Shares& start, std::span<const LinkId> hints)
    : terrain_(terrain),
      graph_(terrain, {}),
      links_at_start_(start.links.size()),
      sent_at_start_(terrain.node_count()) {
  add_columns(start.links);
  for (uint32_t arc = 0; arc < columns_.size(); ++arc) {
    columns_[arc] = {std::max(columns_[arc].most, start.amounts[arc]), start.amounts[arc]};
    sent_at_start_[index(terrain.tail(start.links[arc]))] += start.amounts[arc];
    set_open(arc, true);
  }
  if (!hints.empty()) add_columns(hints);
  Row uplinks{{{}, std::vector(terrain.node_count(), Side::kSink)}, {}, graph_.arcs_from(Subgraph::kSource)};
  uplinks.cut.sides[index(terrain.source())] = Side::kSource;
  add_rows({uplinks});
}

std::span<const double> CutLp::shares() const { return model_.values(); }

Shares CutLp::used_links() const {
  Shares used;
  for (size_t arc = 0; arc < shares().size(); ++arc) {
    if (shares()[arc] <= kNothing) continue;
    used.links.push_back(graph_.links()[arc]);
    used.amounts.push_back(shares()[arc]);
  }
  return used;
}

double CutLp::cost() const { return model_.cost(); }

double CutLp::anchor_cost() const {
  double cost = 0;
  for (size_t arc = 0; arc < columns_.size(); ++arc) cost += columns_[arc].anchor * terrain_.price(graph_.links()[arc]);
  return cost;
}

double CutLp::usable_room(NodeId node) const {
  return std::max(kUsableRoom * terrain_.room(node), sent_at_start_[index(node)]);
}

void CutLp::set_open(uint32_t arc, bool open) { model_.set_most(arc, open ? columns_[arc].most : 0); }

void CutLp::set_surcharge(uint32_t arc, double surcharge) {
  model_.set_price(arc, terrain_.price(graph_.links()[arc]) + surcharge);
}

bool CutLp::solve(Accuracy accuracy, uint64_t work_limit) {
  double cost_at_drop = 0;
  for (int solves = 1; work() < work_limit && !terrain_.stopped(); ++solves) {
    if (!model_.solve(kMostPivotsInOneSolve)) return false;
    std::vector<Row> violated = full_nodes();
    if (violated.empty()) {
      if (cost() > anchor_cost() - accuracy.gap) return true;
      violated = thin_cuts(accuracy.thinness);
    }
    if (violated.empty()) return true;
    // Only once the cost has risen, or the same rows could leave and return for ever.
    if (rows_.size() > columns_.size() && solves % kSolvesBetweenRowDrops == 0 && cost() > cost_at_drop + kNothing) {
      cost_at_drop = cost();
      drop_slack_rows();
    }
    add_rows(std::move(violated));
  }
  return false;
}

std::vector<CutLp::Row> CutLp::full_nodes() const {
  std::vector<Row> rows;
  for (uint32_t vertex = 0; vertex < graph_.nodes().size(); ++vertex) {
    const NodeId node = graph_.nodes()[vertex];
    if (total(shares(), graph_.arcs_from(vertex)) > usable_room(node) + 10 * kNothing)
      rows.push_back({{}, node, graph_.arcs_from(vertex)});
  }
  return rows;
}

/// Looks first at points between the anchor and the solution. Their thin cuts are thin for the solution too, and lie
/// much nearer to those that matter in the end. A point with none becomes the anchor.
std::vector<CutLp::Row> CutLp::thin_cuts(double thinness) {
  std::vector<double> point(columns_.size());
  CutFinder& finder = finder_ ? *finder_ : finder_.emplace(graph_, terrain_.z());
  for (const double pull : {0.6, 0.4, 0.0}) {
    for (size_t arc = 0; arc < point.size(); ++arc) {
      point[arc] = (1 - pull) * std::max(shares()[arc], 0.0) + pull * (columns_[arc].anchor + kCreep);
    }
    const uint64_t work_before = finder.work();
    std::vector<Row> rows = rows_violated(finder.thin_cuts(point, 1 - thinness, kMostCutsAtOnce), thinness);
    work_ += finder.work() - work_before;
    if (!rows.empty()) return rows;
    for (size_t arc = 0; arc < point.size(); ++arc) columns_[arc].anchor = point[arc] - pull * kCreep;
  }
  return {};
}

std::vector<CutLp::Row> CutLp::rows_violated(std::vector<Cut> cuts, double thinness) const {
  std::vector<Row> rows;
  for (Cut& cut : cuts) {
    std::vector<uint32_t> crossing = crossing_arcs(graph_, cut);
    if (total(shares(), crossing) > 1 - thinness / 2 || std::ranges::count(rows, crossing, &Row::arcs) > 0) continue;
    Row& row = rows.emplace_back(
        Row{{std::move(cut.failed), std::vector(terrain_.node_count(), Side::kSource)}, {}, std::move(crossing)});
    for (size_t vertex = 0; vertex < cut.sides.size(); ++vertex) {
      row.cut.sides[index(graph_.nodes()[vertex])] = cut.sides[vertex];
    }
  }
  return rows;
}

bool CutLp::holds(const Row& row, LinkId link) const {
  if (row.cut.sides.empty()) return terrain_.tail(link) == row.sender;
  return row.cut.is_crossed(index(terrain_.tail(link)), index(terrain_.head(link)));
}

void CutLp::add_rows(std::vector<Row> rows) {
  for (Row& row : rows) {
    row.cut.sides.empty() ? model_.add_row(std::move(row.arcs), -kInfinite, usable_room(row.sender))
                          : model_.add_row(std::move(row.arcs), 1, kInfinite);
    rows_.push_back(std::move(row));
  }
}

void CutLp::add_columns(std::span<const LinkId> links) {
  std::vector<LinkId> all = graph_.links();
  std::vector<uint32_t> rows;
  for (LinkId link : links) {
    rows.clear();
    for (uint32_t row = 0; row < rows_.size(); ++row) {
      if (holds(rows_[row], link)) rows.push_back(row);
    }
    columns_.push_back({std::min(kAmpleShare, kUsableRoom * terrain_.room(link))});
    model_.add_column(rows, columns_.back().most, terrain_.price(link));
    all.push_back(link);
  }
  set_links(all);
}

void CutLp::set_links(std::span<const LinkId> links) {
  finder_.reset();
  graph_ = Subgraph(terrain_, links);
}

/// Any side for a new node leaves a cut valid. With the sides of its ends, changing over at its dearest link, a detour
/// crosses just the cuts that it was priced by.
void CutLp::add(std::span<const Detour> detours) {
  std::set<NodeId> placed(graph_.nodes().begin(), graph_.nodes().end());
  std::vector<LinkId> links;
  for (const Detour& detour : detours) {
    const auto dearest = dearest_link(terrain_, detour);
    const NodeId start = terrain_.tail(detour.front());
    const NodeId end = terrain_.head(detour.back());
    for (auto link = detour.begin(); link != detour.end(); ++link) {
      if (std::ranges::find(links, *link) == links.end()) links.push_back(*link);
      const NodeId node = terrain_.head(*link);
      if (placed.insert(node).second) link < dearest ? place(node, start, end) : place(node, end, start);
    }
  }
  add_columns(links);
}

void CutLp::place(NodeId node, NodeId like, NodeId or_else_like) {
  for (Row& row : rows_) {
    std::vector<Side>& sides = row.cut.sides;
    if (sides.empty()) continue;
    Side side = sides[index(like)];
    if (side == Side::kFailed) side = sides[index(or_else_like)];
    if (side == Side::kFailed) side = Side::kSource;
    sides[index(node)] = row.cut.fails(terrain_.unit(node)) ? Side::kFailed : side;
  }
}

void CutLp::drop_slack_rows() {
  // Thousands of cuts can be tight at one point, and a few hundred of them hold it there.
  const double margin = rows_.size() > kRowsForEachColumn * columns_.size() ? -kInfinite : kUnused;
  std::vector<uint32_t> slack;
  for (uint32_t row = 0; row < rows_.size(); ++row) {
    if (!rows_[row].cut.sides.empty() && model_.is_slack(row, margin)) slack.push_back(row);
  }
  model_.remove_rows(slack);
  erase_places(rows_, slack);
}

void CutLp::prune(uint32_t idle_rounds) {
  drop_slack_rows();
  std::vector<uint32_t> idle;
  for (uint32_t arc = 0; arc < columns_.size(); ++arc) {
    Column& column = columns_[arc];
    // An unused link with no reduced cost may be what holds the duals in place: dropped, it would be offered again.
    const bool matters = model_.reduced_cost(arc) < kNothing || column.anchor > kUnused;
    column.idle_rounds = matters ? 0 : column.idle_rounds + 1;
    const bool is_open = model_.most(arc) > 0;
    if (column.idle_rounds > idle_rounds && is_open && arc >= links_at_start_) idle.push_back(arc);
  }
  model_.remove_columns(idle);
  erase_places(columns_, idle);
  std::vector<LinkId> links = graph_.links();
  erase_places(links, idle);
  set_links(links);
}

std::vector<PricedCut> CutLp::priced_cuts() const {
  std::vector<PricedCut> priced;
  for (size_t row = 0; row < rows_.size(); ++row) {
    const double value = model_.dual(row);
    if (value > kNothing && !rows_[row].cut.sides.empty()) priced.push_back({value, &rows_[row].cut});
  }
  return priced;
}

}  // namespace relaymesh::planner::recoding
