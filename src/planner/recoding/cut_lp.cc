#include "planner/recoding/cut_lp.h"

#include <ClpSimplex.hpp>
#include <ClpDualRowDantzig.hpp>
#include <ClpFactorization.hpp>
#include <algorithm>
#include <set>
#include <utility>
#include "planner/recoding/knob.h"

namespace relaymesh::planner::recoding {
namespace {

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
  [[nodiscard]] std::vector<double> ones() const { return std::vector<double>(places.size(), 1.0); }
};

template <typename T>
void erase_places(std::vector<T>& list, const std::vector<int>& ascending) {
  for (auto place = ascending.rbegin(); place != ascending.rend(); ++place) list.erase(list.begin() + *place);
}

}  // namespace

CutLp::CutLp(const Terrain& terrain, std::span<const LinkId> links, std::span<const double> shares)
    : terrain_(terrain),
      model_(std::make_unique<ClpSimplex>()),
      graph_(std::make_unique<Subgraph>(terrain, std::span<const LinkId>())) {
  model_->setLogLevel(0);
  model_->scaling(0);
  model_->setPerturbation(KNOB("PERT", 100));
  model_->setSpecialOptions(KNOB("SPEC", 0));
  if (KNOB("DANTZIG", 0)) { ClpDualRowDantzig d; model_->setDualRowPivotAlgorithm(d); }
  if (KNOB("FACT", 0)) model_->factorization()->forceOtherFactorization(KNOB("FACT", 0));
  if (KNOB("PERSIST", 0)) model_->setPersistenceFlag(KNOB("PERSIST", 0));
  add_columns(links);
  for (size_t arc = 0; arc < shares.size(); ++arc) columns_[arc].feasible_share = shares[arc];
  Row first{{{}, std::vector(terrain.node_count(), Side::kSink)}};
  first.cut.sides[index(terrain.source())] = Side::kSource;
  add_rows({first});
  new_columns_ = false;
}

CutLp::~CutLp() = default;

std::span<const double> CutLp::shares() const { return {model_->primalColumnSolution(), columns_.size()}; }

double CutLp::cost() const { return model_->objectiveValue(); }

void CutLp::set_bounds(uint32_t arc, double least, double most) {
  model_->setColumnBounds(static_cast<int>(arc), least, most);
}

void CutLp::set_usable_room(double part) {
  usable_room_ = part;
  for (size_t row = 0; row < rows_.size(); ++row) {
    if (rows_[row].cut.sides.empty()) model_->setRowUpper(static_cast<int>(row), part * terrain_.room(rows_[row].sender));
  }
}

bool CutLp::solve(double slack, uint64_t work_limit) {
  while (work_ < work_limit) {
    // New columns leave the basis feasible, and new rows or bounds leave it optimal.
    std::exchange(new_columns_, false) && KNOB("PRIMAL", 1) ? model_->primal(0, KNOB("SF", 0)) : model_->dual(0, KNOB("SF", 0));
    ++solves;
    pivots += model_->numberIterations();
    work_ += static_cast<uint64_t>(model_->numberIterations() + 20) * model_->getNumElements();
    if (!model_->isProvenOptimal()) return false;
    if (slack > 1e-5 && KNOB("GAP", 1e-4) > 0) {
      double feasible = 0;
      for (size_t arc = 0; arc < columns_.size(); ++arc) feasible += columns_[arc].feasible_share * terrain_.price(graph_->links()[arc]);
      if (cost() > feasible - KNOB("GAP", 1e-4)) return true;
    }
    std::vector<Row> violated = violated_rows(slack);
    if (violated.empty()) {
      for (size_t arc = 0; arc < columns_.size(); ++arc) columns_[arc].feasible_share = shares()[arc];
      return true;
    }
    if (rows_.size() > KNOB("ROWS", 2) * columns_.size() && solves % 4 == 0) {
      std::vector<int> slack_rows;
      for (int row = 0; row < model_->numberRows(); ++row) {
        if (model_->getRowStatus(row) == ClpSimplex::basic && model_->primalRowSolution()[row] > 1.001) slack_rows.push_back(row);
      }
      model_->deleteRows(static_cast<int>(slack_rows.size()), slack_rows.data());
      erase_places(rows_, slack_rows);
    }
    add_rows(std::move(violated));
  }
  return false;
}

/// Looks first at a point between the LP's solution and the last feasible one. Its thin cuts are thin for the solution
/// too, and lie much nearer to those that matter in the end.
std::vector<CutLp::Row> CutLp::violated_rows(double slack) {
  CutFinder finder(*graph_, terrain_.z());
  std::vector<double> point(columns_.size());
  std::vector<Cut> cuts;
  for (const double pull : {KNOB("PULL", 0.8), KNOB("PULL2", 0.4), 0.0}) {
    for (size_t arc = 0; arc < point.size(); ++arc) {
      point[arc] = (1 - pull) * std::max(shares()[arc], 0.0) + pull * (columns_[arc].feasible_share + KNOB("CREEP", 0.002));
    }
    cuts = finder.thin_cuts(point, 1 - slack, KNOB("MOST", 200));
    std::erase_if(cuts, [&](const Cut& cut) {
      double carried = 0;
      for (uint32_t arc = 0; arc < columns_.size(); ++arc) {
        const auto [tail, head] = graph_->arcs()[arc];
        if (cut.sides[tail] == Side::kSource && cut.sides[head] == Side::kSink) carried += shares()[arc];
      }
      return carried > 1 - slack / 2;
    });
    if (!cuts.empty()) break;
    if (KNOB("MOVE", 0) && pull > 0 && slack > 1e-5) for (size_t arc = 0; arc < point.size(); ++arc) columns_[arc].feasible_share = point[arc] - pull * KNOB("CREEP", 0.002);
  }
  work_ += 4 * finder.work();

  std::vector<Row> rows;
  std::set<std::vector<uint32_t>> seen;
  for (Cut& cut : cuts) {
    std::vector<uint32_t> crossing;
    for (uint32_t arc = 0; arc < columns_.size(); ++arc) {
      const auto [tail, head] = graph_->arcs()[arc];
      if (cut.sides[tail] == Side::kSource && cut.sides[head] == Side::kSink) crossing.push_back(arc);
    }
    if (!seen.insert(std::move(crossing)).second) continue;
    Row& row = rows.emplace_back(Row{{std::move(cut.failed), std::vector<Side>(terrain_.node_count())}});
    for (size_t vertex = 0; vertex < cut.sides.size(); ++vertex) {
      row.cut.sides[index(graph_->nodes()[vertex])] = cut.sides[vertex];
    }
  }
  for (uint32_t vertex = 0; vertex < graph_->nodes().size(); ++vertex) {
    double sent = 0;
    for (uint32_t arc : graph_->arcs_from(vertex)) sent += shares()[arc];
    const NodeId node = graph_->nodes()[vertex];
    if (sent > usable_room_ * terrain_.room(node) + 10 * kNothing) rows.push_back({{}, node});
  }
  return rows;
}

bool CutLp::holds(const Row& row, LinkId link) const {
  const std::vector<Side>& sides = row.cut.sides;
  if (sides.empty()) return terrain_.tail(link) == row.sender;
  return sides[index(terrain_.tail(link))] == Side::kSource && sides[index(terrain_.head(link))] == Side::kSink;
}

void CutLp::add_rows(std::vector<Row> rows) {
  Lines lines;
  for (Row& row : rows) {
    for (size_t arc = 0; arc < columns_.size(); ++arc) {
      if (holds(row, graph_->links()[arc])) lines.places.push_back(static_cast<int>(arc));
    }
    row.cut.sides.empty() ? lines.end_line(-COIN_DBL_MAX, usable_room_ * terrain_.room(row.sender)) : lines.end_line(1, COIN_DBL_MAX);
    rows_.push_back(std::move(row));
  }
  model_->addRows(lines.count(), lines.least.data(), lines.most.data(), lines.starts.data(), lines.places.data(),
                  lines.ones().data());
}

void CutLp::add_columns(std::span<const LinkId> links) {
  Lines lines;
  std::vector<double> prices;
  std::vector<LinkId> all = graph_->links();
  for (LinkId link : links) {
    for (size_t row = 0; row < rows_.size(); ++row) {
      if (holds(rows_[row], link)) lines.places.push_back(static_cast<int>(row));
    }
    lines.end_line(0, std::min(1.0, terrain_.room(link)));
    prices.push_back(terrain_.price(link));
    all.push_back(link);
  }
  model_->addColumns(lines.count(), lines.least.data(), lines.most.data(), prices.data(), lines.starts.data(),
                     lines.places.data(), lines.ones().data());
  columns_.resize(all.size());
  graph_ = std::make_unique<Subgraph>(terrain_, all);
  new_columns_ = true;
}

void CutLp::add(std::span<const Detour> detours) {
  std::vector<bool> placed(terrain_.node_count());
  for (NodeId node : graph_->nodes()) placed[index(node)] = true;
  std::vector<LinkId> links;
  for (const Detour& detour : detours) {
    const auto dearest = std::ranges::max_element(detour, {}, [&](LinkId link) { return terrain_.price(link); });
    const size_t start = index(terrain_.tail(detour.front()));
    const size_t end = index(terrain_.head(detour.back()));
    for (auto link = detour.begin(); link != detour.end(); ++link) {
      if (std::ranges::find(links, *link) == links.end()) links.push_back(*link);
      const NodeId node = terrain_.head(*link);
      if (placed[index(node)]) continue;
      placed[index(node)] = true;
      // Any side gives a valid cut. This one makes a detour cross only the cuts that its ends do, at its dearest link.
      for (Row& row : rows_) {
        std::vector<Side>& sides = row.cut.sides;
        if (sides.empty()) continue;
        const bool crosses = sides[start] == Side::kSource && sides[end] == Side::kSink;
        const Side idle = sides[start] == Side::kSource ? Side::kSource : sides[end] == Side::kSink ? Side::kSink : sides[start] == Side::kSink && link < dearest ? Side::kSink : sides[end] == Side::kSource && link >= dearest ? Side::kSource : sides[start] == Side::kFailed ? Side::kSource : Side::kSink;
        sides[index(node)] = std::ranges::count(row.cut.failed, terrain_.unit(node)) > 0 ? Side::kFailed
                             : !crosses                                                   ? idle
                             : link < dearest                                             ? Side::kSource
                                                                                          : Side::kSink;
      }
    }
  }
  add_columns(links);
}

void CutLp::prune(uint32_t idle_rounds) {
  std::vector<int> slack_rows;
  for (int row = 0; row < model_->numberRows(); ++row) {
    if (model_->getRowStatus(row) == ClpSimplex::basic && model_->primalRowSolution()[row] > KNOB("SLACKROW", 1.001)) slack_rows.push_back(row);
  }
  std::vector<int> idle_columns;
  for (int arc = 0; arc < model_->numberColumns(); ++arc) {
    Column& column = columns_[arc];
    column.idle_rounds = shares()[arc] > kNothing || column.feasible_share > KNOB("KEEP", 1e-3) ? 0 : column.idle_rounds + 1;
    if (column.idle_rounds > idle_rounds) idle_columns.push_back(arc);
  }
  model_->deleteRows(static_cast<int>(slack_rows.size()), slack_rows.data());
  erase_places(rows_, slack_rows);
  model_->deleteColumns(static_cast<int>(idle_columns.size()), idle_columns.data());
  erase_places(columns_, idle_columns);
  std::vector<LinkId> links = graph_->links();
  erase_places(links, idle_columns);
  graph_ = std::make_unique<Subgraph>(terrain_, links);
}

std::vector<PricedCut> CutLp::priced_cuts() const {
  std::vector<PricedCut> priced;
  for (size_t row = 0; row < rows_.size(); ++row) {
    const double value = model_->dualRowSolution()[row];
    if (value > kNothing && !rows_[row].cut.sides.empty()) priced.push_back({value, rows_[row].cut.sides});
  }
  return priced;
}

}  // namespace relaymesh::planner::recoding
