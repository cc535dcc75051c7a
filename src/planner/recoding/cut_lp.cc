#include "planner/recoding/cut_lp.h"

#include <ClpSimplex.hpp>
#include <algorithm>
#include <set>
#include <utility>

namespace relaymesh::planner::recoding {
namespace {

/// The rest of the room is left for the spare symbol and for rounding.
constexpr double kUsableRoom = 0.98;
/// No link needs more than 1, but a bound that binds would take dual value from the cuts.
constexpr double kAmpleShare = 2;
constexpr size_t kMostCutsAtOnce = 30;
/// Capacity lent to every link while cuts are sought, so that among thin cuts those with few links are found.
constexpr double kCreep = 0.002;
constexpr double kUnused = 1e-3;
constexpr int kSolvesBetweenRowDrops = 4;
constexpr int kMostPivotsInOneSolve = 20'000;
constexpr int kClpKeepWorkAreas = 1;
constexpr int kClpNoPerturbation = 100;

/// Ones in a sparse matrix, gathered line by line as Clp takes them.
struct Lines {
  std::vector<CoinBigIndex> starts{0};
  std::vector<int> places;
  std::vector<double> least;
  std::vector<double> most;

  void end_line(double lower, double upper) {
    starts.push_back(static_cast<CoinBigIndex>(places.size()));
    least.push_back(lower);
    most.push_back(upper);
  }
  [[nodiscard]] int count() const { return static_cast<int>(least.size()); }
  /// Never empty, since Clp reads a null pointer as "no matrix".
  [[nodiscard]] std::vector<double> ones() const { return std::vector<double>(places.size() + 1, 1.0); }
};

template <typename T>
void erase_places(std::vector<T>& list, const std::vector<int>& ascending) {
  for (auto place = ascending.rbegin(); place != ascending.rend(); ++place) list.erase(list.begin() + *place);
}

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
      model_(std::make_unique<ClpSimplex>()),
      graph_(terrain, {}),
      links_at_start_(start.links.size()),
      sent_at_start_(terrain.node_count()) {
  model_->setLogLevel(0);
  model_->scaling(0);
  model_->setPerturbation(kClpNoPerturbation);
  model_->setMaximumIterations(kMostPivotsInOneSolve);
  add_columns(start.links);
  for (uint32_t arc = 0; arc < columns_.size(); ++arc) {
    columns_[arc] = {std::max(columns_[arc].most, start.amounts[arc]), start.amounts[arc]};
    sent_at_start_[index(terrain.tail(start.links[arc]))] += start.amounts[arc];
    set_open(arc, true);
  }
  if (!hints.empty()) add_columns(hints);
  Row uplinks{{{}, std::vector(terrain.node_count(), Side::kSink)}};
  uplinks.cut.sides[index(terrain.source())] = Side::kSource;
  add_rows({uplinks});
}

CutLp::~CutLp() = default;

std::span<const double> CutLp::shares() const { return {model_->primalColumnSolution(), columns_.size()}; }

Shares CutLp::used_links() const {
  Shares used;
  for (size_t arc = 0; arc < shares().size(); ++arc) {
    if (shares()[arc] <= kNothing) continue;
    used.links.push_back(graph_.links()[arc]);
    used.amounts.push_back(shares()[arc]);
  }
  return used;
}

double CutLp::cost() const { return model_->objectiveValue(); }

double CutLp::anchor_cost() const {
  double cost = 0;
  for (size_t arc = 0; arc < columns_.size(); ++arc) cost += columns_[arc].anchor * terrain_.price(graph_.links()[arc]);
  return cost;
}

double CutLp::usable_room(NodeId node) const {
  return std::max(kUsableRoom * terrain_.room(node), sent_at_start_[index(node)]);
}

void CutLp::set_open(uint32_t arc, bool open) {
  model_->setColumnUpper(static_cast<int>(arc), open ? columns_[arc].most : 0);
}

void CutLp::set_surcharge(uint32_t arc, double surcharge) {
  model_->setObjectiveCoefficient(static_cast<int>(arc), terrain_.price(graph_.links()[arc]) + surcharge);
  new_columns_ = true;
}

bool CutLp::solve(Accuracy accuracy, uint64_t work_limit) {
  double cost_at_drop = 0;
  for (int solves = 1; work_ < work_limit; ++solves) {
    // New columns leave the basis feasible, and new rows or bounds leave it optimal.
    std::exchange(new_columns_, false) ? model_->primal(0, kClpKeepWorkAreas) : model_->dual(0, kClpKeepWorkAreas);
    work_ += static_cast<uint64_t>(model_->numberIterations() + 20) * (model_->getNumElements() + 1000);
    if (!model_->isProvenOptimal()) return false;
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
    if (total(shares(), graph_.arcs_from(vertex)) > usable_room(node) + 10 * kNothing) rows.push_back({{}, node});
  }
  return rows;
}

/// Looks first at points between the anchor and the solution. Their thin cuts are thin for the solution too, and lie
/// much nearer to those that matter in the end. A point with none becomes the anchor.
std::vector<CutLp::Row> CutLp::thin_cuts(double thinness) {
  std::vector<double> point(columns_.size());
  for (const double pull : {0.6, 0.4, 0.0}) {
    for (size_t arc = 0; arc < point.size(); ++arc) {
      point[arc] = (1 - pull) * std::max(shares()[arc], 0.0) + pull * (columns_[arc].anchor + kCreep);
    }
    CutFinder finder(graph_, terrain_.z());
    std::vector<Row> rows = rows_violated(finder.thin_cuts(point, 1 - thinness, kMostCutsAtOnce), thinness);
    work_ += finder.work();
    if (!rows.empty()) return rows;
    for (size_t arc = 0; arc < point.size(); ++arc) columns_[arc].anchor = point[arc] - pull * kCreep;
  }
  return {};
}

std::vector<CutLp::Row> CutLp::rows_violated(std::vector<Cut> cuts, double thinness) const {
  std::vector<Row> rows;
  std::set<std::vector<uint32_t>> seen;
  for (Cut& cut : cuts) {
    std::vector<uint32_t> crossing = crossing_arcs(graph_, cut);
    if (total(shares(), crossing) > 1 - thinness / 2 || !seen.insert(std::move(crossing)).second) continue;
    Row& row = rows.emplace_back(Row{{std::move(cut.failed), std::vector<Side>(terrain_.node_count())}});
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
  Lines lines;
  for (Row& row : rows) {
    for (size_t arc = 0; arc < columns_.size(); ++arc) {
      if (holds(row, graph_.links()[arc])) lines.places.push_back(static_cast<int>(arc));
    }
    row.cut.sides.empty() ? lines.end_line(-COIN_DBL_MAX, usable_room(row.sender)) : lines.end_line(1, COIN_DBL_MAX);
    rows_.push_back(std::move(row));
  }
  model_->addRows(lines.count(), lines.least.data(), lines.most.data(), lines.starts.data(), lines.places.data(),
                  lines.ones().data());
}

void CutLp::add_columns(std::span<const LinkId> links) {
  Lines lines;
  std::vector<double> prices;
  std::vector<LinkId> all = graph_.links();
  for (LinkId link : links) {
    for (size_t row = 0; row < rows_.size(); ++row) {
      if (holds(rows_[row], link)) lines.places.push_back(static_cast<int>(row));
    }
    columns_.push_back({std::min(kAmpleShare, kUsableRoom * terrain_.room(link))});
    lines.end_line(0, columns_.back().most);
    prices.push_back(terrain_.price(link));
    all.push_back(link);
  }
  model_->addColumns(lines.count(), lines.least.data(), lines.most.data(), prices.data(), lines.starts.data(),
                     lines.places.data(), lines.ones().data());
  graph_ = Subgraph(terrain_, all);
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
  new_columns_ = true;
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
  std::vector<int> slack;
  for (int row = 0; row < model_->numberRows(); ++row) {
    const bool is_cut = !rows_[row].cut.sides.empty();
    if (is_cut && model_->getRowStatus(row) == ClpSimplex::basic && model_->primalRowSolution()[row] > 1 + kUnused) {
      slack.push_back(row);
    }
  }
  model_->deleteRows(static_cast<int>(slack.size()), slack.data());
  erase_places(rows_, slack);
}

void CutLp::prune(uint32_t idle_rounds) {
  drop_slack_rows();
  std::vector<int> idle;
  for (int arc = 0; arc < model_->numberColumns(); ++arc) {
    Column& column = columns_[arc];
    // An unused link with no reduced cost may be what holds the duals in place: dropped, it would be offered again.
    const bool matters = model_->dualColumnSolution()[arc] < kNothing || column.anchor > kUnused;
    column.idle_rounds = matters ? 0 : column.idle_rounds + 1;
    const bool is_open = model_->columnUpper()[arc] > 0;
    if (column.idle_rounds > idle_rounds && is_open && static_cast<size_t>(arc) >= links_at_start_) idle.push_back(arc);
  }
  model_->deleteColumns(static_cast<int>(idle.size()), idle.data());
  erase_places(columns_, idle);
  std::vector<LinkId> links = graph_.links();
  erase_places(links, idle);
  graph_ = Subgraph(terrain_, links);
}

std::vector<PricedCut> CutLp::priced_cuts() const {
  std::vector<PricedCut> priced;
  for (size_t row = 0; row < rows_.size(); ++row) {
    const double value = model_->dualRowSolution()[row];
    if (value > kNothing && !rows_[row].cut.sides.empty()) priced.push_back({value, &rows_[row].cut});
  }
  return priced;
}

}  // namespace relaymesh::planner::recoding
