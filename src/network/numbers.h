#pragma once

#include <optional>
#include <string>

// Numbers as spreadsheets write them.

namespace relaymesh::network {

/// With a decimal point or comma, and no separator of thousands.
std::optional<double> parse_number(std::string_view text);

/// "1,250" and "1.250" are a fraction in one country and over a thousand in the next.
bool reads_two_ways(std::string_view number);

/// A quantity or a sum of money as a bill prints it.
struct Figure {
  double value = 0;
  int decimals = 0;  ///< The digits shown after the decimal mark.
  /// The mark that the text shows to be for decimals, or zero.
  char decimal_mark = 0;
  /// Its only mark could be for decimals, as `value` takes it, or for thousands.
  char doubtful_mark = 0;
};

/// Also takes a dollar sign or `USD` on either side, separators of thousands, and a credit written with a minus on
/// either side, with `CR` or in brackets.
std::optional<Figure> parse_figure(std::string_view text);

}  // namespace relaymesh::network
