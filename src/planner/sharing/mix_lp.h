#pragma once

#include <functional>
#include <memory>
#include <stop_token>

#include "planner/room.h"

class ClpSimplex;

namespace relaymesh::planner {

/// The congestion price of each full place, in dollars for each GB.
using Prices = std::map<Place, double>;

/// One way to carry a session.
struct Option {
  size_t session = 0;
  Plan plan;
  Load load_per_mbps;
  double cost_per_gb = 0;
};

/// The linear programme that splits each session's rate among the options known so far, at the least cost within
/// capacity. A place gets its row only once it is overfull, since few ever are.
///
/// Every session that is not frozen carries the same share of its declared rate: the level. It starts fixed at one,
/// and capacity may be overrun at a penalty, so that there is always a solution and no price passes the penalty.
class MixLp {
 public:
  MixLp(const Room& capacity, std::vector<double> declared_mbps, double headroom_price, std::stop_token stop);
  MixLp(const MixLp&) = delete;
  MixLp& operator=(const MixLp&) = delete;
  ~MixLp();

  void add(std::vector<Option> options);
  void set_overrun_penalty(double per_gb);
  /// Forbids any overrun. The level may fall instead, and earns `reward` for each unit.
  void free_level(double reward);
  void freeze(size_t session, double mbps);

  /// False if the solver gave up, was stopped or has used all its work, which leaves the last solution in place.
  bool solve();

  [[nodiscard]] double objective() const { return objective_; }
  [[nodiscard]] double level() const { return values_.front(); }
  /// True until there is a solution within capacity.
  [[nodiscard]] bool overrun() const;
  [[nodiscard]] const std::vector<Option>& options() const { return options_; }
  [[nodiscard]] double mbps_on(size_t option) const;
  /// What one more Mbit/s of the session would add to the objective.
  [[nodiscard]] double marginal_cost(size_t session) const { return duals_[session]; }
  [[nodiscard]] Prices prices() const;

 private:
  struct Limit {
    int row = 0;
    int overrun_column = 0;
  };

  bool pivot(const std::function<void()>& method);
  bool limit_overfull_places();

  const Room& capacity_;
  std::vector<double> declared_mbps_;
  double headroom_price_;
  double overrun_penalty_ = 0;
  bool level_is_free_ = false;
  bool solved_ = false;
  double work_left_;
  std::unique_ptr<ClpSimplex> simplex_;
  std::vector<Option> options_;
  std::vector<int> option_columns_;
  std::map<Place, Limit> limits_;
  double objective_ = 0;
  std::vector<double> values_{0};
  std::vector<double> duals_;
};

}  // namespace relaymesh::planner
