#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace relaymesh::admin {

/// Codes and names of currencies other than the US dollar, in lower case. None is also a common word or name.
const std::vector<std::string>& foreign_currencies();

/// The first such word in the text, or such a sign, as it is written.
std::optional<std::string> foreign_currency_in(std::string_view text);

}  // namespace relaymesh::admin
