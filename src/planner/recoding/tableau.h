#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "planner/recoding/line_math.h"

namespace relaymesh::planner::recoding {

template <typename T>
void erase_places(std::vector<T>& list, std::span<const uint32_t> ascending) {
  if (ascending.empty()) return;
  size_t kept = ascending.front();
  for (size_t place = kept, gone = 0; place < list.size(); ++place) {
    if (gone < ascending.size() && ascending[gone] == place) {
      ++gone;
    } else {
      list[kept++] = std::move(list[place]);
    }
  }
  list.resize(kept);
}

/// Minimises a cost over bounded columns, under bounds on sums of them. It is the simplex method on a dense tableau,
/// for programmes of a few hundred lines that are changed and solved again thousands of times: no change needs a new
/// factorisation. Every machine takes the same steps.
class Tableau {
 public:
  /// From 0 to a finite `most`. It counts in these rows.
  void add_column(std::span<const uint32_t> rows, double most, double price);
  /// The sum of these columns. One bound may be infinite.
  void add_row(std::vector<uint32_t> columns, double least, double most);
  /// Only rows that are `is_slack`, in ascending order. Later ones move down.
  void remove_rows(std::span<const uint32_t> rows);
  /// The same for columns whose reduced cost is over zero.
  void remove_columns(std::span<const uint32_t> columns);
  void set_most(uint32_t column, double most);
  void set_price(uint32_t column, double price);

  /// False if nothing meets the bounds, or it has not ended after this many pivots.
  bool solve(size_t most_pivots);

  [[nodiscard]] std::span<const double> values() const { return values_; }
  [[nodiscard]] double cost() const;
  [[nodiscard]] double most(uint32_t column) const { return columns_[column].most; }
  [[nodiscard]] double reduced_cost(uint32_t column) const { return reduced_cost(columns_[column]); }
  [[nodiscard]] double dual(uint32_t row) const { return reduced_cost(rows_[row]); }
  /// Whether the row could go with no change to the solution, and is more than this over its lower bound.
  [[nodiscard]] bool is_slack(uint32_t row, double margin) const;
  /// Entries read or written so far.
  [[nodiscard]] uint64_t work() const { return work_; }

 private:
  /// A column, or a row's sum.
  struct Variable {
    double least = 0;
    double most = 0;
    double price = 0;
    bool is_basic = false;
    uint32_t place = 0;  ///< In `basic_` or `fixed_`.
  };
  /// What a pivot needs of a variable, in the tableau's order.
  struct Slot {
    double value = 0;
    double least = 0;
    double most = 0;
    uint32_t id = 0;
    bool is_row = false;
    double way = 0;  ///< In which one that is fixed can move: 1, -1, or 0 for neither.

    [[nodiscard]] double excess() const { return std::max(least - value, value - most); }
    [[nodiscard]] std::pair<bool, uint32_t> rank() const { return {is_row, id}; }
    void fix_at(double bound) {
      value = bound;
      way = least == most ? 0 : value == least ? 1 : -1;
    }
  };
  struct Candidate {
    uint32_t place = 0;
    double rate = 0;
    double room = 0;
  };
  enum class Step : uint8_t { kDone, kMoved, kStuck };

  [[nodiscard]] double reduced_cost(const Variable& of) const { return of.is_basic ? 0 : costs_[of.place]; }
  [[nodiscard]] Variable& variable(const Slot& slot) { return (slot.is_row ? rows_ : columns_)[slot.id]; }
  [[nodiscard]] std::span<double> line(size_t place) { return {&entries_[place * stride_], width()}; }
  [[nodiscard]] size_t width() const;
  void widen();
  void write_line(uint32_t row);
  void renumber(bool rows);
  void move(uint32_t fixed, double to);
  void pivot(uint32_t basic, uint32_t fixed, double bound);
  void price_afresh();
  template <typename Rate>
  std::span<Candidate> gather(size_t count, double least, Rate rate);
  template <typename Square>
  const Candidate* steepest(std::span<const Candidate> candidates, const std::vector<Slot>& slots, Square square) const;
  [[nodiscard]] const Candidate* first_to_block(std::span<const Candidate> candidates,
                                                const std::vector<Slot>& slots) const;
  Step dual_step();
  Step primal_step();
  [[nodiscard]] bool has_drifted();
  void rebuild();

  std::vector<Variable> columns_;
  std::vector<Variable> rows_;
  std::vector<std::vector<uint32_t>> terms_;  ///< Each row's columns.
  std::vector<double> values_;                ///< Each column's, at the last solve.

  std::vector<Slot> basic_;
  std::vector<Slot> fixed_;  ///< Each is at one of its bounds.
  /// A line for each basic variable, which is the sum of its entries times the fixed ones. Padding is zero.
  Lines entries_;
  size_t stride_ = 0;
  Lines costs_;  ///< Of raising each fixed variable. As wide as a line.
  Lines weights_;
  std::vector<Candidate> candidates_;
  bool in_order_ = false;  ///< By Bland's rule.
  uint64_t work_ = 0;
};

}  // namespace relaymesh::planner::recoding
