#include "planner/recoding/tableau.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <utility>

#include "base/check.h"

namespace relaymesh::planner::recoding {
namespace {

/// How far a bound or a reduced cost may be passed, which lets each step choose a large pivot.
constexpr double kTolerance = 1e-8;
constexpr double kLeastPivot = 1e-6;
constexpr double kNoise = 1e-11;
constexpr double kMostDrift = 1e-9;
/// After this many pivots for each line, one solve goes on by Bland's rule, which cannot cycle.
constexpr size_t kPatience = 10;
constexpr double kEndless = std::numeric_limits<double>::infinity();

}  // namespace

size_t Tableau::width() const { return (fixed_.size() + kLineStep - 1) / kLineStep * kLineStep; }

void Tableau::widen() {
  const size_t stride = stride_ + 4 * kLineStep;
  Lines wider(basic_.size() * stride);
  for (size_t place = 0; place < basic_.size(); ++place) std::ranges::copy(line(place), &wider[place * stride]);
  entries_ = std::move(wider);
  costs_.resize(stride);
  stride_ = stride;
}

/// A row at its bound stays there, so the other columns in it must give up what this one adds.
void Tableau::add_column(std::span<const uint32_t> rows, double most, double price) {
  if (fixed_.size() == stride_) widen();
  const auto id = static_cast<uint32_t>(columns_.size());
  const auto place = static_cast<uint32_t>(fixed_.size());
  columns_.push_back({0, most, price, false, place});
  fixed_.emplace_back(Slot{0, 0, most, id}).fix_at(0);
  values_.push_back(0);
  costs_[place] = price;
  for (const uint32_t row : rows) {
    terms_[row].push_back(id);
    const uint32_t other = rows_[row].place;
    if (rows_[row].is_basic) {
      line(other)[place] += 1;
      continue;
    }
    for (size_t at = 0; at < entries_.size(); at += stride_) entries_[at + place] -= entries_[at + other];
    costs_[place] -= costs_[other];
    work_ += basic_.size();
  }
}

void Tableau::add_row(std::vector<uint32_t> columns, double least, double most) {
  rows_.push_back({least, most});
  terms_.push_back(std::move(columns));
  write_line(rows_.size() - 1);
}

void Tableau::write_line(uint32_t row) {
  rows_[row].is_basic = true;
  rows_[row].place = basic_.size();
  Slot& slot = basic_.emplace_back(Slot{0, rows_[row].least, rows_[row].most, row, true});
  entries_.resize(basic_.size() * stride_);
  const std::span<double> sum = line(rows_[row].place);
  for (const uint32_t column : terms_[row]) {
    const Variable& term = columns_[column];
    slot.value += (term.is_basic ? basic_ : fixed_)[term.place].value;
    if (term.is_basic) add_multiple(sum, line(term.place).data(), 1);
    if (!term.is_basic) sum[term.place] += 1;
    work_ += term.is_basic ? sum.size() : 1;
  }
}

void Tableau::renumber(bool rows) {
  const std::vector<Variable>& all = rows ? rows_ : columns_;
  for (uint32_t id = 0; id < all.size(); ++id) (all[id].is_basic ? basic_ : fixed_)[all[id].place].id = id;
}

void Tableau::remove_rows(std::span<const uint32_t> rows) {
  for (const uint32_t row : rows) {
    RM_CHECK(rows_[row].is_basic);
    const uint32_t place = rows_[row].place;
    if (place + 1 < basic_.size()) std::ranges::copy(line(basic_.size() - 1), line(place).begin());
    basic_[place] = basic_.back();
    variable(basic_[place]).place = place;
    basic_.pop_back();
  }
  entries_.resize(basic_.size() * stride_);
  erase_places(rows_, rows);
  erase_places(terms_, rows);
  renumber(true);
}

void Tableau::remove_columns(std::span<const uint32_t> columns) {
  if (columns.empty()) return;
  for (const uint32_t column : columns) {
    RM_CHECK(!columns_[column].is_basic);
    const uint32_t place = columns_[column].place;
    const size_t last = fixed_.size() - 1;
    move(place, 0);
    const auto take_last = [&](double* entries) {
      entries[place] = entries[last];
      entries[last] = 0;
    };
    for (size_t at = 0; at < entries_.size(); at += stride_) take_last(&entries_[at]);
    take_last(costs_.data());
    fixed_[place] = fixed_.back();
    variable(fixed_[place]).place = place;
    fixed_.pop_back();
  }
  constexpr uint32_t kGone = UINT32_MAX;
  std::vector<uint32_t> new_ids(columns_.size());
  for (uint32_t id = 0, gone = 0; id < new_ids.size(); ++id) {
    const bool goes = gone < columns.size() && columns[gone] == id;
    new_ids[id] = goes ? kGone : id - gone;
    gone += goes ? 1 : 0;
  }
  for (std::vector<uint32_t>& terms : terms_) {
    for (uint32_t& term : terms) term = new_ids[term];
    std::erase(terms, kGone);
  }
  erase_places(columns_, columns);
  erase_places(values_, columns);
  renumber(false);
}

void Tableau::set_most(uint32_t column, double most) {
  Variable& changed = columns_[column];
  Slot& slot = (changed.is_basic ? basic_ : fixed_)[changed.place];
  changed.most = slot.most = most;
  if (!changed.is_basic) move(changed.place, slot.value > 0 ? most : 0);
}

void Tableau::set_price(uint32_t column, double price) { columns_[column].price = price; }

double Tableau::cost() const {
  double sum = 0;
  for (size_t column = 0; column < values_.size(); ++column) sum += values_[column] * columns_[column].price;
  return sum;
}

bool Tableau::is_slack(uint32_t row, double margin) const {
  return rows_[row].is_basic && basic_[rows_[row].place].value > rows_[row].least + margin;
}

void Tableau::move(uint32_t fixed, double to) {
  const double step = to - fixed_[fixed].value;
  fixed_[fixed].fix_at(to);
  for (size_t place = 0; place < basic_.size() && step != 0; ++place)
    basic_[place].value += step * entries_[place * stride_ + fixed];
}

/// The basic variable leaves at `bound`.
void Tableau::pivot(uint32_t basic, uint32_t fixed, double bound) {
  const std::span<double> solved = line(basic);
  move(fixed, fixed_[fixed].value + (bound - basic_[basic].value) / solved[fixed]);
  basic_[basic].fix_at(bound);
  const double scale = -1 / solved[fixed];
  solved[fixed] = -1;
  for (double& entry : solved) entry *= scale;
  work_ += solved.size() * substitute(entries_, stride_, solved, fixed, kNoise);
  substitute(costs_, stride_, solved, fixed, 0);
  work_ += 8 * (basic_.size() + fixed_.size());
  std::swap(basic_[basic], fixed_[fixed]);
  variable(basic_[basic]).is_basic = true;
  variable(basic_[basic]).place = basic;
  variable(fixed_[fixed]).is_basic = false;
  variable(fixed_[fixed]).place = fixed;
}

void Tableau::price_afresh() {
  for (size_t place = 0; place < fixed_.size(); ++place) costs_[place] = variable(fixed_[place]).price;
  for (const Variable& column : columns_) {
    if (!column.is_basic) continue;
    add_multiple(std::span(costs_).first(width()), line(column.place).data(), column.price);
    work_ += width();
  }
}

/// Lists the places under `count` whose `rate` is over `least`. No branch depends on a rate, since none could be
/// predicted.
template <typename Rate>
std::span<Tableau::Candidate> Tableau::gather(size_t count, double least, Rate rate) {
  if (candidates_.size() <= count) candidates_.resize(count + 1);
  Candidate* next = candidates_.data();
  for (uint32_t place = 0; place < count; ++place) {
    next->place = place;
    next->rate = rate(place);
    next += static_cast<size_t>(next->rate > least);
  }
  return {candidates_.data(), next};
}

/// The candidate with the highest rate for the length of its edge, whose square is at least 1.
template <typename Square>
const Tableau::Candidate* Tableau::steepest(std::span<const Candidate> candidates, const std::vector<Slot>& slots,
                                            Square square) const {
  const Candidate* best = nullptr;
  double slope = 0;
  for (const Candidate& one : candidates) {
    if (in_order_) {
      if (best == nullptr || slots[one.place].rank() < slots[best->place].rank()) best = &one;
    } else if (const double rise = one.rate * one.rate; rise > slope) {
      const double own = rise / square(one.place);
      best = own > slope ? &one : best;
      slope = std::max(slope, own);
    }
  }
  return best;
}

/// Harris's ratio test. A step uses up each candidate's room at its rate. Of those that are about the first to run out,
/// this gives the fastest.
const Tableau::Candidate* Tableau::first_to_block(std::span<const Candidate> candidates,
                                                  const std::vector<Slot>& slots) const {
  double reach = kEndless;
  for (const Candidate& one : candidates) reach = std::min(reach, (one.room + kTolerance) / one.rate);
  const Candidate* best = nullptr;
  for (const Candidate& one : candidates) {
    if (one.room > reach * one.rate || reach == kEndless) continue;
    if (best == nullptr || (in_order_ ? slots[one.place].rank() < slots[best->place].rank() : one.rate > best->rate))
      best = &one;
  }
  return best;
}

/// Brings a variable back within its bounds. A reduced cost of the wrong sign counts as zero, and is left for the
/// primal steps.
Tableau::Step Tableau::dual_step() {
  const auto outside = gather(basic_.size(), kTolerance, [&](uint32_t at) { return basic_[at].excess(); });
  const Candidate* worst = steepest(outside, basic_, [&](uint32_t at) { return 1 + sum_of_squares(line(at)); });
  if (worst == nullptr) return Step::kDone;
  work_ += outside.size() * width();
  const uint32_t out = worst->place;
  const bool is_over = basic_[out].value > basic_[out].most;
  const std::span<const double> entries = line(out);
  const double sign = is_over ? -1 : 1;
  const auto helpers =
      gather(fixed_.size(), kLeastPivot, [&](uint32_t at) { return sign * entries[at] * fixed_[at].way; });
  for (Candidate& one : helpers) one.room = std::max(0.0, costs_[one.place] * fixed_[one.place].way);
  const Candidate* in = first_to_block(helpers, fixed_);
  if (in == nullptr) return Step::kStuck;
  if (in->room == 0) costs_[in->place] = 0;
  pivot(out, in->place, is_over ? basic_[out].most : basic_[out].least);
  return Step::kMoved;
}

Tableau::Step Tableau::primal_step() {
  const auto gainful = gather(fixed_.size(), kTolerance, [&](uint32_t at) { return -costs_[at] * fixed_[at].way; });
  if (gainful.empty()) return Step::kDone;
  weights_.assign(width(), 1);
  for (size_t place = 0; place < basic_.size() && gainful.size() > 1; ++place)
    add_squares(weights_, line(place).data());
  work_ += basic_.size() * width();
  const uint32_t in = steepest(gainful, fixed_, [&](uint32_t at) { return weights_[at]; })->place;
  const auto rise = [&, way = fixed_[in].way](uint32_t at) { return way * entries_[at * stride_ + in]; };
  const auto moved = gather(basic_.size(), kLeastPivot, [&](uint32_t at) { return std::abs(rise(at)); });
  for (Candidate& one : moved) {
    const Slot& slot = basic_[one.place];
    const std::array rooms{slot.value - slot.least, slot.most - slot.value};
    one.room = std::max(0.0, rooms[rise(one.place) > 0 ? 1 : 0]);
  }
  const Candidate* out = first_to_block(moved, basic_);
  const double range = fixed_[in].most - fixed_[in].least;
  if (out != nullptr && out->room < range * out->rate) {
    pivot(out->place, in, rise(out->place) > 0 ? basic_[out->place].most : basic_[out->place].least);
  } else if (range < kEndless) {
    move(in, fixed_[in].way > 0 ? fixed_[in].most : fixed_[in].least);
  } else {
    return Step::kStuck;
  }
  return Step::kMoved;
}

/// Holds the solution against the rows and prices as they were given, which no rounding has touched.
bool Tableau::has_drifted() {
  for (size_t column = 0; column < columns_.size(); ++column)
    values_[column] = (columns_[column].is_basic ? basic_ : fixed_)[columns_[column].place].value;
  weights_.assign(columns_.size(), 0);
  for (uint32_t row = 0; row < rows_.size(); ++row) {
    if (rows_[row].is_basic) continue;
    double sum = 0;
    for (const uint32_t column : terms_[row]) {
      sum += values_[column];
      weights_[column] += dual(row);
    }
    work_ += 4 * terms_[row].size();
    if (std::abs(sum - fixed_[rows_[row].place].value) > kMostDrift) return true;
  }
  for (uint32_t column = 0; column < columns_.size(); ++column) {
    const double price = columns_[column].price;
    if (std::abs(price - weights_[column] - reduced_cost(column)) > kMostDrift * (1 + price)) return true;
  }
  return false;
}

/// Writes the tableau anew from the rows, and pivots to the same basis, or as near to it as sound pivots lead.
void Tableau::rebuild() {
  const std::vector<Variable> columns = columns_;
  const std::vector<Variable> rows = rows_;
  const std::vector<Slot> fixed = std::exchange(fixed_, {});
  for (uint32_t id = 0; id < columns_.size(); ++id) {
    fixed_.emplace_back(Slot{0, 0, columns[id].most, id})
        .fix_at(columns[id].is_basic ? 0 : fixed[columns[id].place].value);
    columns_[id].is_basic = false;
    columns_[id].place = id;
  }
  basic_.clear();
  entries_.clear();
  for (uint32_t row = 0; row < rows_.size(); ++row) {
    if (!rows[row].is_basic) write_line(row);
  }
  for (uint32_t place = 0; place < basic_.size(); ++place) {
    const auto size = [&](uint32_t id) {
      return columns[id].is_basic && !fixed_[id].is_row ? std::abs(line(place)[id]) : 0;
    };
    uint32_t best = 0;
    for (uint32_t id = 1; id < columns.size(); ++id) best = size(id) > size(best) ? id : best;
    if (size(best) >= kLeastPivot) pivot(place, best, fixed[rows[basic_[place].id].place].value);
  }
  for (uint32_t row = 0; row < rows_.size(); ++row) {
    if (rows[row].is_basic) write_line(row);
  }
}

bool Tableau::solve(size_t most_pivots) {
  const size_t patience = kPatience * (basic_.size() + fixed_.size());
  size_t pivots = 0;
  const auto run = [&](Step (Tableau::*step)()) {
    price_afresh();
    Step last = Step::kMoved;
    while (last == Step::kMoved && pivots < most_pivots) {
      in_order_ = ++pivots > patience;
      last = (this->*step)();
    }
    return last == Step::kDone;
  };
  for (bool is_fresh = false; pivots < most_pivots;) {
    const bool solved = run(&Tableau::dual_step) && run(&Tableau::primal_step);
    if (solved && std::ranges::any_of(basic_, [](const Slot& slot) { return slot.excess() > 4 * kTolerance; }))
      continue;
    if ((solved && !has_drifted()) || std::exchange(is_fresh, true)) return solved;
    rebuild();
  }
  return false;
}

}  // namespace relaymesh::planner::recoding
