#include "planner/sharing/mix_lp.h"

#include <ClpEventHandler.hpp>
#include <algorithm>

#include "planner/lp_lines.h"

namespace relaymesh::planner {
namespace {

constexpr int kLevelColumn = 0;
constexpr double kNegligibleMbps = 1e-7;
/// Pivots times entries of the matrix, which unlike the clock is the same on every run. Some seconds' worth.
constexpr double kWork = 4e9;

/// Clp keeps a clone, and asks it after each pivot whether to go on.
class Stopper : public ClpEventHandler {
 public:
  explicit Stopper(std::stop_token stop) : stop_(std::move(stop)) {}

  int event(Event what) override { return what == endOfIteration && stop_.stop_requested() ? 0 : -1; }
  [[nodiscard]] ClpEventHandler* clone() const override { return new Stopper(*this); }

 private:
  std::stop_token stop_;
};

}  // namespace

MixLp::MixLp(const Room& capacity, std::vector<double> declared_mbps, double headroom_price, std::stop_token stop)
    : capacity_(capacity),
      declared_mbps_(std::move(declared_mbps)),
      headroom_price_(headroom_price),
      work_left_(kWork),
      simplex_(std::make_unique<ClpSimplex>()),
      duals_(declared_mbps_.size()) {
  const Stopper stopper(std::move(stop));
  simplex_->passInEventHandler(&stopper);
  simplex_->setLogLevel(0);
  simplex_->scaling(0);
  simplex_->setDualTolerance(1e-9);
  LpLines rows;
  LpLines level;
  for (const double mbps : declared_mbps_) {
    level.put(rows.size(), -mbps);
    rows.end(0, 0);
  }
  level.end(1, 1);
  rows.add_as_rows(*simplex_);
  level.add_as_columns(*simplex_);
}

MixLp::~MixLp() = default;

void MixLp::add(std::vector<Option> options) {
  LpLines columns;
  for (Option& option : options) {
    option_columns_.push_back(simplex_->numberColumns() + columns.size());
    columns.put(static_cast<int>(option.session), 1);
    for (const auto& [place, share] : option.load_per_mbps) {
      if (const auto limit = limits_.find(place); limit != limits_.end()) columns.put(limit->second.row, share);
    }
    columns.end(0, COIN_DBL_MAX, option.cost_per_gb);
    options_.push_back(std::move(option));
  }
  columns.add_as_columns(*simplex_);
}

void MixLp::set_overrun_penalty(double per_gb) {
  overrun_penalty_ = per_gb;
  for (const auto& [place, limit] : limits_) simplex_->setObjectiveCoefficient(limit.overrun_column, per_gb);
}

void MixLp::free_level(double reward) {
  level_is_free_ = true;
  for (const auto& [place, limit] : limits_) simplex_->setColumnUpper(limit.overrun_column, 0);
  simplex_->setColumnLower(kLevelColumn, 0);
  simplex_->setObjectiveCoefficient(kLevelColumn, -reward);
}

void MixLp::freeze(size_t session, double mbps) {
  const auto row = static_cast<int>(session);
  simplex_->modifyCoefficient(row, kLevelColumn, 0);
  simplex_->setRowBounds(row, mbps, mbps);
}

bool MixLp::pivot(const std::function<void()>& method) {
  const double work_of_pivot = simplex_->getNumElements() + 1.0;
  simplex_->setMaximumIterations(static_cast<int>(std::clamp(work_left_ / work_of_pivot, 0.0, 1e9)));
  method();
  work_left_ -= work_of_pivot * simplex_->numberIterations();
  return simplex_->isProvenOptimal();
}

bool MixLp::solve() {
  if (!pivot([&] { simplex_->primal(); })) return false;
  while (limit_overfull_places()) {
    if (!pivot([&] { simplex_->dual(); })) return false;
  }
  solved_ = true;
  objective_ = simplex_->objectiveValue();
  values_.assign(simplex_->primalColumnSolution(), simplex_->primalColumnSolution() + simplex_->numberColumns());
  duals_.assign(simplex_->dualRowSolution(), simplex_->dualRowSolution() + simplex_->numberRows());
  return true;
}

bool MixLp::limit_overfull_places() {
  Room used{std::vector<double>(capacity_.link_mbps.size()), std::vector<double>(capacity_.node_mbps.size())};
  std::map<Place, std::vector<std::pair<int, double>>> overfull;
  for (size_t option = 0; option < options_.size(); ++option) {
    const double mbps = simplex_->primalColumnSolution()[option_columns_[option]];
    if (mbps <= 0) continue;
    for (const auto& [place, share] : options_[option].load_per_mbps) {
      used[place] += share * mbps;
      if (used[place] > capacity_[place] * (1 - kHeadroom) && !limits_.contains(place)) overfull[place];
    }
  }
  if (overfull.empty()) return false;
  for (size_t option = 0; option < options_.size(); ++option) {
    for (const auto& [place, share] : options_[option].load_per_mbps) {
      if (const auto row = overfull.find(place); row != overfull.end())
        row->second.emplace_back(option_columns_[option], share);
    }
  }

  LpLines rows;
  LpLines slacks;
  for (const auto& [place, users] : overfull) {
    const int row = simplex_->numberRows() + rows.size();
    for (const auto& [column, share] : users) rows.put(column, share);
    rows.end(-COIN_DBL_MAX, capacity_[place] * (1 - kHeadroom));
    slacks.put(row, -1);
    slacks.end(0, capacity_[place] * kHeadroom, headroom_price_);
    limits_[place] = {row, simplex_->numberColumns() + slacks.size()};
    slacks.put(row, -1);
    slacks.end(0, level_is_free_ ? 0 : COIN_DBL_MAX, overrun_penalty_);
  }
  rows.add_as_rows(*simplex_);
  slacks.add_as_columns(*simplex_);
  return true;
}

bool MixLp::overrun() const {
  return !solved_ || std::ranges::any_of(limits_, [&](const auto& limit) {
    const auto column = static_cast<size_t>(limit.second.overrun_column);
    return column < values_.size() && values_[column] > kNegligibleMbps;
  });
}

double MixLp::mbps_on(size_t option) const {
  const auto column = static_cast<size_t>(option_columns_[option]);
  return column < values_.size() ? std::max(0.0, values_[column]) : 0;
}

Prices MixLp::prices() const {
  Prices prices;
  for (const auto& [place, limit] : limits_) {
    const auto row = static_cast<size_t>(limit.row);
    if (row < duals_.size() && duals_[row] < 0) prices[place] = -duals_[row];
  }
  return prices;
}

}  // namespace relaymesh::planner
