#pragma once

#include <string>
#include <string_view>

namespace relaymesh {

/// For names that people typed, in UTF-8 and in any script.
std::string in_lower_case(std::string_view text);

}  // namespace relaymesh
