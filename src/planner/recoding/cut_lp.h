#pragma once

#include <memory>
#include <span>
#include <vector>

#include "planner/recoding/cut_finder.h"

class ClpSimplex;

namespace relaymesh::planner::recoding {

/// A path whose ends are in the subgraph, and whose links and inner nodes are not.
using Detour = std::vector<LinkId>;

/// A cut with a positive dual value. Sides are by node id, and mean something only for the subgraph's nodes.
struct PricedCut {
  double value = 0;
  std::span<const Side> sides;
};

/// The cut-set LP on a subgraph that grows and shrinks: one column for each link's share of the rate, and one row for
/// each cut that has proved too thin. Every solve starts from the last basis.
class CutLp {
 public:
  /// `links` must hold a feasible plan, and `shares` be that plan.
  CutLp(const Terrain& terrain, std::span<const LinkId> links, std::span<const double> shares);
  ~CutLp();

  /// Adds cuts until none is thinner than `1 - slack`. False if the bounds allow no plan or `work()` passes the limit.
  bool solve(double slack, uint64_t work_limit);

  void add(std::span<const Detour> detours);
  /// Drops links that have been idle for this many calls, and cuts that are slack.
  void prune(uint32_t idle_rounds);
  void set_bounds(uint32_t arc, double least, double most);
  /// Lets each node send only this part of its room.
  void set_usable_room(double part);

  [[nodiscard]] const Subgraph& graph() const { return *graph_; }
  [[nodiscard]] std::span<const double> shares() const;
  [[nodiscard]] double cost() const;
  [[nodiscard]] std::vector<PricedCut> priced_cuts() const;
  /// A measure of the time spent, which is the same on every run. About a nanosecond each.
  [[nodiscard]] uint64_t work() const { return work_; }

  size_t solves = 0, pivots = 0;
 private:
  /// A cut with sides by node id, or the capacity of `sender` if it has no sides.
  struct Row {
    Cut cut;
    NodeId sender{};
  };
  struct Column {
    uint32_t idle_rounds = 0;
    double feasible_share = 0;  ///< In the last solution that met every cut.
  };

  [[nodiscard]] bool holds(const Row& row, LinkId link) const;
  void place_inner_nodes(const Detour& detour, Cut& cut) const;
  void add_columns(std::span<const LinkId> links);
  void add_rows(std::vector<Row> rows);
  std::vector<Row> violated_rows(double slack);

  const Terrain& terrain_;
  std::unique_ptr<ClpSimplex> model_;
  std::unique_ptr<Subgraph> graph_;
  std::vector<Row> rows_;
  std::vector<Column> columns_;
  double usable_room_ = 1;
  bool new_columns_ = false;
  uint64_t work_ = 0;
};

}  // namespace relaymesh::planner::recoding
