#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace relaymesh::admin {

/// Codes and names of currencies other than the US dollar, in lower case, as a cell may hold one alone.
const std::vector<std::string>& foreign_currencies();

/// The first such word in the text, or such a sign, as it is written. One that is also a plain word, as TRY and "won"
/// are, counts only in capitals or where a currency would stand. No list is whole, so finding none proves nothing.
std::optional<std::string> foreign_currency_in(std::string_view text);

/// As "Amount (USD)" does. Many lands have dollars, so "Amount ($)" does not.
bool names_us_dollars(std::string_view header);
/// As "All amounts in USD" and "Currency: US$" do, but not a rate of exchange.
bool declares_us_dollars(std::string_view text);

}  // namespace relaymesh::admin
