#include "planner/recoding/joint_bound.h"

#include <deque>

#include "planner/lp_lines.h"
#include "planner/recoding/cut_finder.h"
#include "planner/recoding/optimum.h"

namespace relaymesh::planner::recoding {
namespace {

constexpr size_t kMostColumns = 8'000;
/// In the steps of `CutLp::work`. A few seconds' worth.
constexpr double kWork = 2e9;
constexpr size_t kMostJointCutsAtOnce = 30;
constexpr double kThinness = 1e-5;
/// Capacity lent to every link while cuts are sought, so that among thin cuts those with few links are found.
constexpr double kJointCreep = 0.001;
constexpr int kRoundsBetweenRowDrops = 4;

/// One session's columns.
struct Block {
  Block(const network::Network& network, const Conditions& closed, const Carried& carried, const Room& capacity)
      : terrain(network, carried.session, closed, *carried.plan, capacity), graph(terrain, terrain.open_links()) {}

  Terrain terrain;
  Subgraph graph;
  int first_column = 0;
};

class JointLp {
 public:
  JointLp(const network::Network& network, const Conditions& closed, std::span<const Carried> sessions)
      : capacity_(idle_room(network)) {
    lp_.setLogLevel(0);
    lp_.scaling(0);
    LpLines columns;
    std::map<Place, std::vector<std::pair<int, double>>> users;
    for (const Carried& carried : sessions) {
      Block& block = blocks_.emplace_back(network, closed, carried, capacity_);
      block.first_column = columns.size();
      for (const LinkId link : block.graph.links()) {
        for (const Place place : {Place(link), Place(network.link(link).from)}) {
          users[place].emplace_back(columns.size(), carried.session.mbps);
        }
        columns.end(0, 1, carried.session.mbps * network.link(link).price_per_gb);
      }
    }
    columns.add_as_columns(lp_);
    LpLines limits;
    for (const auto& [place, uses] : users) {
      double most_mbps = 0;
      for (const auto& [column, mbps] : uses) most_mbps += mbps;
      if (most_mbps <= capacity_[place]) continue;
      for (const auto& [column, mbps] : uses) limits.put(column, mbps);
      limits.end(-COIN_DBL_MAX, capacity_[place] * kFitTolerance);
    }
    limits.add_as_rows(lp_);
    limit_rows_ = limits.size();
  }

  /// Any set of cuts gives a true bound, so it may stop after any round.
  double least() && {
    double bound = 0;
    double at_last_drop = 0;
    for (int round = 1; work_ < kWork; ++round) {
      LpLines cuts;
      for (const Block& block : blocks_) add_thin_cuts(block, cuts);
      if (cuts.size() == 0) break;
      cuts.add_as_rows(lp_);
      const double work_of_pivot = lp_.getNumElements() + lp_.numberColumns();
      lp_.setMaximumIterations(static_cast<int>(std::min(kWork / work_of_pivot, 1e9)));
      lp_.dual();
      work_ += work_of_pivot * (lp_.numberIterations() + 20);
      if (!lp_.isProvenOptimal()) break;
      bound = lp_.objectiveValue();
      if (round % kRoundsBetweenRowDrops == 0 && bound > at_last_drop * (1 + kThinness)) {
        at_last_drop = bound;
        drop_slack_cuts();
      }
    }
    return bound;
  }

 private:
  void add_thin_cuts(const Block& block, LpLines& rows) {
    const double* first = lp_.primalColumnSolution() + block.first_column;
    const std::span<const double> shares(first, block.graph.arcs().size());
    std::set<std::vector<uint32_t>> seen;
    for (const double creep : {kJointCreep, 0.0}) {
      std::vector<double> point(shares.size());
      std::ranges::transform(shares, point.begin(), [&](double share) { return std::max(share, 0.0) + creep; });
      CutFinder finder(block.graph, searchable_z(block.graph, block.terrain.z()));
      for (const Cut& cut : finder.thin_cuts(point, 1 - kThinness, kMostJointCutsAtOnce)) {
        seen.insert(crossing_arcs(block.graph, cut));
      }
      work_ += static_cast<double>(finder.work());
      if (!seen.empty()) break;
    }
    for (const std::vector<uint32_t>& arcs : seen) {
      for (const uint32_t arc : arcs) rows.put(block.first_column + static_cast<int>(arc));
      rows.end(1, COIN_DBL_MAX);
    }
  }

  void drop_slack_cuts() {
    std::vector<int> slack;
    for (int row = limit_rows_; row < lp_.numberRows(); ++row) {
      if (lp_.getRowStatus(row) == ClpSimplex::basic && lp_.primalRowSolution()[row] > 1 + kJointCreep)
        slack.push_back(row);
    }
    lp_.deleteRows(static_cast<int>(slack.size()), slack.data());
  }

  Room capacity_;
  std::deque<Block> blocks_;
  ClpSimplex lp_;
  int limit_rows_ = 0;
  double work_ = 0;
};

}  // namespace

double joint_bound(const network::Network& network, const Conditions& closed, std::span<const Carried> sessions) {
  if (sessions.empty() || sessions.size() * network.links().size() > kMostColumns) return 0;
  return JointLp(network, closed, sessions).least();
}

}  // namespace relaymesh::planner::recoding
