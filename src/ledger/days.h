#pragma once

#include <optional>
#include <string>

#include "base/time.h"

namespace relaymesh::node {

/// A day in UTC.
using Day = std::chrono::sys_days;

inline Day day_of(WallTime time) { return std::chrono::floor<std::chrono::days>(time); }

/// As `2027-01-31`.
std::string to_text(Day day);
/// As `2027-01-31T18:00:05Z`.
std::string to_text(WallTime time);
std::optional<Day> parse_day(std::string_view text);

}  // namespace relaymesh::node
