#pragma once

#include <boost/icl/interval_set.hpp>

#include "ledger/days.h"

namespace relaymesh::admin {

/// From its `lower()` up to, and not including, its `upper()`.
using TimeSpan = boost::icl::right_open_interval<WallTime>;
using TimeSpans = boost::icl::interval_set<WallTime, std::less, TimeSpan>;

/// Both days are included.
struct Period {
  node::Day first;
  node::Day last;

  [[nodiscard]] bool has(node::Day day) const { return day >= first && day <= last; }
  [[nodiscard]] TimeSpan span() const { return {first, last + std::chrono::days(1)}; }
};

inline Duration length_of(TimeSpan time) { return std::max(time.upper() - time.lower(), Duration()); }

inline TimeSpan whole_day(node::Day day) { return Period{day, day}.span(); }

inline std::string to_text(Period period) {
  return node::to_text(period.first) + (period.last > period.first ? " to " + node::to_text(period.last) : "");
}

}  // namespace relaymesh::admin
