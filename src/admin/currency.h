#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace relaymesh::admin {

/// Codes and names of currencies other than the US dollar, in lower case, as a cell may hold one alone.
const std::vector<std::string>& foreign_currencies();

/// The first such word in the text, or such a sign, as it is written. One that is also a plain word, as TRY and "won"
/// are, counts only in capitals or where a currency would stand.
std::optional<std::string> foreign_currency_in(std::string_view text);

}  // namespace relaymesh::admin
