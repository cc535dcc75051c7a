#include "planner/recoding/tableau.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/random.h"
#include "planner/lp_lines.h"
#include "planner/recoding/terrain.h"

namespace relaymesh::planner::recoding {
namespace {

/// A tableau that is changed at random, beside the same programme written plainly.
class Twins {
 public:
  /// With few prices, many bases tie.
  Twins(uint64_t seed, uint64_t prices) : random_(Random::from_seed(seed)), prices_(prices) {
    for (int column = 0; column < 30; ++column) add_column();
  }

  void change() {
    const auto column = static_cast<uint32_t>(random_.below(columns_.size()));
    switch (random_.below(8)) {
      case 0:
        return add_column();
      case 1:
        return tableau_.set_most(column, columns_[column].most = random_.below(3) == 0 ? 0 : 2);
      case 2:
        return tableau_.set_price(column, columns_[column].price = draw_price());
      case 3:
        return random_.below(4) == 0 ? remove_idle_lines() : add_column();
      default:
        return add_row();
    }
  }

  /// Gives whether the programme has a solution.
  bool expect_the_same() {
    ClpSimplex plain;
    plain.setLogLevel(0);
    LpLines columns;
    for (const Column& column : columns_) columns.end(0, column.most, column.price);
    columns.add_as_columns(plain);
    LpLines rows;
    for (const Row& row : rows_) {
      for (uint32_t column = 0; column < columns_.size(); ++column) {
        if (row.counts[column]) rows.put(static_cast<int>(column));
      }
      rows.end(std::max(row.least, -COIN_DBL_MAX), std::min(row.most, COIN_DBL_MAX));
    }
    rows.add_as_rows(plain);
    plain.dual();
    const bool solved = tableau_.solve(10'000);
    EXPECT_EQ(solved, plain.isProvenOptimal());
    if (solved) {
      EXPECT_NEAR(tableau_.cost(), plain.objectiveValue(), 1e-6);
      EXPECT_NEAR(bound_by_duals(), tableau_.cost(), 1e-6);
    }
    return solved;
  }

  void open_every_column() {
    for (uint32_t column = 0; column < columns_.size(); ++column) tableau_.set_most(column, columns_[column].most = 2);
  }

 private:
  struct Column {
    double most = 0;
    double price = 0;
  };
  struct Row {
    std::vector<bool> counts;
    double least = 0;
    double most = 0;
  };

  double draw_price() { return static_cast<double>(1 + random_.below(prices_)) / static_cast<double>(prices_); }

  void add_column() {
    std::vector<uint32_t> rows;
    for (uint32_t row = 0; row < rows_.size(); ++row) {
      rows_[row].counts.push_back(random_.below(8) == 0);
      if (rows_[row].counts.back()) rows.push_back(row);
    }
    columns_.push_back({random_.below(5) == 0 ? 0.25 : 2, draw_price()});
    tableau_.add_column(rows, columns_.back().most, columns_.back().price);
  }

  void add_row() {
    Row& row = rows_.emplace_back(random_.below(10) == 0 ? Row{{}, -kInfinite, 1.5} : Row{{}, 1, kInfinite});
    row.counts.resize(columns_.size());
    std::vector<uint32_t> terms;
    for (uint32_t column = 0; column < columns_.size(); ++column) {
      row.counts[column] = random_.below(columns_.size()) < 7;
      if (row.counts[column]) terms.push_back(column);
    }
    tableau_.add_row(terms, row.least, row.most);
  }

  void remove_idle_lines() {
    std::vector<uint32_t> idle;
    for (uint32_t row = 0; row < rows_.size(); ++row) {
      if (tableau_.is_slack(row, 0.3)) idle.push_back(row);
    }
    tableau_.remove_rows(idle);
    erase_places(rows_, idle);
    idle.clear();
    for (uint32_t column = 20; column < columns_.size(); ++column) {
      if (tableau_.reduced_cost(column) > 0.4) idle.push_back(column);
    }
    tableau_.remove_columns(idle);
    erase_places(columns_, idle);
    for (Row& row : rows_) erase_places(row.counts, idle);
  }

  /// By weak duality, from the programme as it was given.
  [[nodiscard]] double bound_by_duals() const {
    double bound = 0;
    std::vector<Column> left = columns_;
    for (uint32_t row = 0; row < rows_.size(); ++row) {
      const double dual = tableau_.dual(row);
      bound += dual * (rows_[row].least == 1 ? 1 : rows_[row].most);
      EXPECT_GT(rows_[row].least == 1 ? dual : -dual, -1e-6);
      for (size_t column = 0; column < left.size(); ++column)
        left[column].price -= rows_[row].counts[column] ? dual : 0;
    }
    for (const Column& column : left) bound += column.most * std::min(0.0, column.price);
    return bound;
  }

  Random random_;
  uint64_t prices_;
  Tableau tableau_;
  std::vector<Column> columns_;
  std::vector<Row> rows_;
};

TEST(Tableau, AgreesWithClpThroughEveryKindOfChange) {
  size_t solved = 0;
  size_t unsolvable = 0;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    Twins twins(seed, seed % 2 == 0 ? 2 : 1000);
    for (int round = 0; round < 50; ++round) {
      SCOPED_TRACE(::testing::Message() << "seed " << seed << ", round " << round);
      for (int change = 0; change < 8; ++change) twins.change();
      const bool has_solution = twins.expect_the_same();
      ++(has_solution ? solved : unsolvable);
      if (!has_solution) twins.open_every_column();
    }
  }
  EXPECT_GT(solved, 750);
  EXPECT_GT(unsolvable, 10);
}

TEST(Tableau, GivesUpAtItsLimitAndGoesOnFromThere) {
  Tableau tableau;
  for (uint32_t column = 0; column < 20; ++column) {
    tableau.add_column({}, 2, 1);
    tableau.add_row({column}, 1, kInfinite);
  }
  EXPECT_FALSE(tableau.solve(15));
  EXPECT_TRUE(tableau.solve(15));
  EXPECT_EQ(tableau.cost(), 20);
}

}  // namespace
}  // namespace relaymesh::planner::recoding
