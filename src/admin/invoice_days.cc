#include "admin/invoice_days.h"

#include <algorithm>
#include <ctime>

namespace relaymesh::admin {
namespace {

using network::Row;
using node::Day;

/// With `/` for any separator. A time may follow.
std::optional<Day> parse_as(const std::string& text, const char* format) {
  std::tm parts{};
  const char* rest = ::strptime(text.c_str(), format, &parts);
  if (rest == nullptr) return std::nullopt;
  const std::string_view time(rest);
  const bool is_time = time.size() > 1 && (time[0] == '/' || time[0] == 'T') && time.find(':') <= 3;
  const auto date = std::chrono::year(parts.tm_year + 1900) / (parts.tm_mon + 1) / parts.tm_mday;
  constexpr int kEarliestYear = 2000 - 1900;
  return (time.empty() || is_time) && date.ok() && parts.tm_year >= kEarliestYear ? std::optional<Day>(date)
                                                                                  : std::nullopt;
}

std::optional<Day> parse_day(std::string_view cell, DateOrder order) {
  // A spreadsheet's own number for a day, which counts from the last days of 1899.
  if (const auto serial = network::parse_number(cell); serial && *serial > 36'500 && *serial < 100'000) {
    return Day(std::chrono::year(1899) / 12 / 30) + std::chrono::days(static_cast<int>(*serial));
  }
  std::string text;
  for (const char c : cell) {
    const bool separates = std::string_view("-./, ").find(c) != std::string_view::npos;
    if (!separates || !text.ends_with('/')) text += separates ? '/' : c;
  }
  const bool day_first = order == DateOrder::kDayFirst;
  for (const char* format : {"%Y/%m/%d", "%Y%m%d", "%d/%b/%Y", "%d/%b/%y", "%b/%d/%Y",
                             day_first ? "%d/%m/%Y" : "%m/%d/%Y", day_first ? "%d/%m/%y" : "%m/%d/%y"}) {
    if (std::string_view(format) == "%Y%m%d" && text.size() != 8) continue;
    if (const auto day = parse_as(text, format)) return day;
  }
  return std::nullopt;
}

/// Stops at the first row that has no day in the period.
Status read_in_order(std::span<const Row> rows, Period period, DateOrder order, std::vector<Day>& days) {
  for (const Row& row : rows) {
    const std::optional<Day> day = parse_day(row.text("day"), order);
    if (!day) return row.fault("day is '{:.40}'; write it as YYYY-MM-DD", row.text("day"));
    if (!period.has(*day)) return row.fault("{} is outside the period; set --from and --to", row.text("day"));
    days.push_back(*day);
  }
  return {};
}

}  // namespace

Result<std::vector<Day>> read_days(std::span<const Row> rows, Period period, DateOrder order) {
  std::vector<Day> days;
  const Status read = read_in_order(rows, period, order == DateOrder::kUnknown ? DateOrder::kDayFirst : order, days);
  if (order != DateOrder::kUnknown) return read.map([&] { return days; });
  std::vector<Day> other_days;
  const Status other = read_in_order(rows, period, DateOrder::kMonthFirst, other_days);
  if (read && other && days != other_days) {
    const Row& row = rows[std::ranges::mismatch(days, other_days).in1 - days.begin()];
    return row.fault("day is '{}', which reads two ways; give --dates dmy or --dates mdy", row.text("day"));
  }
  if (days.size() >= other_days.size()) return read.map([&] { return days; });
  return other.map([&] { return other_days; });
}

}  // namespace relaymesh::admin
