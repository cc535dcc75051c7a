#include "ledger/days.h"

#include <fmt/core.h>

#include <charconv>

namespace relaymesh::node {

std::string to_text(Day day) {
  const std::chrono::year_month_day date(day);
  return fmt::format("{:04}-{:02}-{:02}", static_cast<int>(date.year()), static_cast<unsigned>(date.month()),
                     static_cast<unsigned>(date.day()));
}

std::string to_text(WallTime time) {
  const std::chrono::hh_mm_ss clock(std::chrono::floor<std::chrono::seconds>(time - day_of(time)));
  return fmt::format("{}T{:02}:{:02}:{:02}Z", to_text(day_of(time)), clock.hours().count(), clock.minutes().count(),
                     clock.seconds().count());
}

std::optional<Day> parse_day(std::string_view text) {
  if (text.size() != std::string_view("2027-01-31").size()) return std::nullopt;
  const auto number = [&](size_t start, size_t digits) {
    int value = 0;
    std::from_chars(text.data() + start, text.data() + start + digits, value);
    return value;
  };
  const std::chrono::year_month_day date = std::chrono::year(number(0, 4)) / number(5, 2) / number(8, 2);
  if (!date.ok() || to_text(Day(date)) != text) return std::nullopt;
  return date;
}

}  // namespace relaymesh::node
