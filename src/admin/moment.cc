#include "admin/moment.h"

#include <fmt/format.h>

#include <regex>

#include "custody/receipts/receipt.h"

namespace relaymesh::admin {

std::optional<Moment> parse_moment(std::string_view text) {
  constexpr size_t kLongestMoment = 64;
  // It only finds what was left out. Spreadsheets also drop leading zeros.
  static const std::regex form(R"((\d{4})-(\d\d?)-(\d\d?)(?:[Tt ](\d\d?):(\d\d?)(:[\d.]+)?([Zz+-].*)?)?)");
  std::cmatch parts;
  if (text.size() > kLongestMoment || !std::regex_match(text.begin(), text.end(), parts, form)) return std::nullopt;
  const auto time = custody::parse_rfc3339(
      fmt::format("{}-{:0>2}-{:0>2}T{:0>2}:{:0>2}{}{}", parts.str(1), parts.str(2), parts.str(3), parts.str(4),
                  parts.str(5), parts[6].matched ? parts.str(6) : ":00", parts[7].matched ? parts.str(7) : "Z"));
  if (!time) return std::nullopt;
  const auto from = std::chrono::floor<std::chrono::seconds>(*time);
  if (!parts[4].matched) return Moment{from, from + std::chrono::days(1), true};
  return Moment{from, std::chrono::ceil<std::chrono::seconds>(*time)};
}

}  // namespace relaymesh::admin
