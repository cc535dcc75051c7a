#pragma once

#include <optional>
#include <span>
#include <vector>

#include "planner/recoding/cut_finder.h"
#include "planner/recoding/tableau.h"

namespace relaymesh::planner::recoding {

/// A fractional plan: each link's share of the session's rate.
struct Shares {
  std::vector<LinkId> links;
  std::vector<double> amounts;
};

Shares shares_of(const network::Network& network, const Plan& plan);

/// A path whose ends are in the subgraph, and whose links and inner nodes are not.
using Detour = std::vector<LinkId>;

Detour::const_iterator dearest_link(const Terrain& terrain, const Detour& detour);

/// A cut with a positive dual value. Its sides are by node id, and mean something only for the subgraph's nodes.
struct PricedCut {
  double value = 0;
  const Cut* cut = nullptr;
};

/// How near a solution must come.
struct Accuracy {
  /// No cut may be thinner than 1 less this,
  double thinness = 1e-6;
  /// unless the cost is already within this of a point that is known to meet them all.
  double gap = -kInfinite;
};

/// The cut-set LP on a subgraph that grows and shrinks: one column for each link's share of the rate, and one row for
/// each cut that has proved too thin or node that has proved too full. Every solve starts from the last basis.
class CutLp {
 public:
  /// `start` meets every cut, and fits. `hints` are other links that are likely to be of use.
  CutLp(const Terrain& terrain, const Shares& start, std::span<const LinkId> hints = {});

  /// False if the open links allow no plan, or `work()` passes the limit.
  bool solve(Accuracy accuracy, uint64_t work_limit);

  void add(std::span<const Detour> detours);
  /// Drops links that have been idle for more than this many calls. Those of the start stay, as a way out of any
  /// cycle, and closed ones stay so that they are not offered again.
  void prune(uint32_t idle_rounds);
  void set_open(uint32_t arc, bool open);
  /// Adds this to the terrain's price of the arc. Only a solve with no `gap` heeds it.
  void set_surcharge(uint32_t arc, double surcharge);

  [[nodiscard]] const Subgraph& graph() const { return graph_; }
  [[nodiscard]] std::span<const double> shares() const;
  [[nodiscard]] Shares used_links() const;
  [[nodiscard]] double cost() const;
  /// Valid until the next change.
  [[nodiscard]] std::vector<PricedCut> priced_cuts() const;
  /// A measure of the time spent that is the same on every run, in steps of a few nanoseconds.
  [[nodiscard]] uint64_t work() const { return work_ + model_.work() / kEntriesInAStep; }

 private:
  static constexpr uint64_t kEntriesInAStep = 4;

  /// A cut with sides by node id or, if it has no sides, the room of `sender`.
  struct Row {
    Cut cut;
    NodeId sender{};
    std::vector<uint32_t> arcs;  ///< Until it is added.
  };
  struct Column {
    double most = 0;
    double anchor = 0;  ///< Its share at a point that meets every cut.
    uint32_t idle_rounds = 0;
  };

  [[nodiscard]] bool holds(const Row& row, LinkId link) const;
  [[nodiscard]] double anchor_cost() const;
  [[nodiscard]] double usable_room(NodeId node) const;
  void set_links(std::span<const LinkId> links);
  void place(NodeId node, NodeId like, NodeId or_else_like);
  void add_columns(std::span<const LinkId> links);
  void add_rows(std::vector<Row> rows);
  void drop_slack_rows();
  [[nodiscard]] std::vector<Row> full_nodes() const;
  std::vector<Row> thin_cuts(double thinness);
  [[nodiscard]] std::vector<Row> rows_violated(std::vector<Cut> cuts, double thinness) const;

  const Terrain& terrain_;
  Tableau model_;
  Subgraph graph_;
  size_t links_at_start_;
  std::vector<double> sent_at_start_;  ///< By node.
  std::optional<CutFinder> finder_;    ///< For `graph_` as it is.
  std::vector<Row> rows_;
  std::vector<Column> columns_;
  uint64_t work_ = 0;
};

}  // namespace relaymesh::planner::recoding
