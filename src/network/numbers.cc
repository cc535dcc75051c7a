#include "network/numbers.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <charconv>
#include <cmath>

#include "network/spaces.h"

namespace relaymesh::network {
namespace {

/// Takes any one of these off either end, with the spaces around it.
bool strip(std::string_view& text, std::initializer_list<std::string_view> affixes) {
  for (const std::string_view affix : affixes) {
    if (boost::istarts_with(text, affix)) {
      text.remove_prefix(affix.size());
    } else if (boost::iends_with(text, affix)) {
      text.remove_suffix(affix.size());
    } else {
      continue;
    }
    text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
    text = text.substr(0, text.find_last_not_of(' ') + 1);
    return true;
  }
  return false;
}

/// The digits of a whole number in groups of three, with one kind of separator.
std::optional<std::string> without_separators(std::string_view whole) {
  const size_t first = whole.find_first_not_of("0123456789");
  if (first == std::string_view::npos) return std::string(whole);
  const char separator = whole[first];
  if (first < 1 || first > 3 || whole[0] == '0' || std::string_view(",.' ").find(separator) == std::string_view::npos) {
    return std::nullopt;
  }
  std::string digits(whole.substr(0, first));
  for (whole.remove_prefix(first); !whole.empty(); whole.remove_prefix(4)) {
    if (whole.size() < 4 || whole[0] != separator) return std::nullopt;
    digits += whole.substr(1, 3);
  }
  return digits.find_first_not_of("0123456789") == std::string::npos ? std::optional(digits) : std::nullopt;
}

std::optional<Figure> parse_unsigned(std::string_view text) {
  const size_t exponent = std::min(text.find_first_of("eE"), text.size());
  size_t mark = text.substr(0, exponent).find_last_of(".,");
  if (mark != std::string_view::npos && text.find(text[mark]) != mark) mark = std::string_view::npos;
  const size_t whole_end = std::min(mark, exponent);
  const std::optional<std::string> whole = without_separators(text.substr(0, whole_end));
  const auto value = whole ? parse_number(*whole + std::string(text.substr(whole_end))) : std::nullopt;
  if (!value) return std::nullopt;
  Figure figure{*value};
  if (mark != std::string_view::npos) {
    figure.decimals = static_cast<int>(exponent - mark - 1);
    (reads_two_ways(text) ? figure.doubtful_mark : figure.decimal_mark) = text[mark];
  }
  if (exponent < text.size()) {
    figure.decimals -= static_cast<int>(std::clamp(parse_number(text.substr(exponent + 1)).value_or(0), -99.0, 99.0));
  }
  return figure;
}

}  // namespace

std::optional<double> parse_number(std::string_view text) {
  std::string digits(text.substr(text.starts_with('+') ? 1 : 0));
  std::ranges::replace(digits, ',', '.');
  double value = 0;
  const char* end = digits.data() + digits.size();
  const auto [stop, error] = std::from_chars(digits.data(), end, value);
  return error == std::errc() && stop == end && std::isfinite(value) ? std::optional(value) : std::nullopt;
}

bool reads_two_ways(std::string_view number) {
  const size_t mark = number.find_first_of(".,");
  return mark >= 1 && mark <= 3 && number.size() == mark + 4 && number.front() != '0' &&
         number.find_first_of("eE") == std::string_view::npos;
}

std::optional<Figure> parse_figure(std::string_view text) {
  std::string plain = with_plain_spaces(text);
  boost::replace_all(plain, "\u2019", "'");
  boost::replace_all(plain, "\u2212", "-");
  text = plain;
  const auto strip_currency = [&] { return strip(text, {"US$", "USD", "$"}); };
  const bool had_currency = strip_currency();
  const bool is_credit = text.starts_with('(') && text.ends_with(')') ? strip(text, {"("}) && strip(text, {")"})
                                                                      : strip(text, {"-", "CR"});
  if (!is_credit && text.starts_with('+')) text.remove_prefix(1);
  if (!had_currency) strip_currency();
  std::optional<Figure> figure = parse_unsigned(text);
  if (figure && is_credit) figure->value = -figure->value;
  return figure;
}

}  // namespace relaymesh::network
