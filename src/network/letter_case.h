#pragma once

#include <string>
#include <string_view>

namespace relaymesh::network {

/// Equal for names that differ only in letter case, in any script, or in how their accents are encoded.
std::string case_folded(std::string_view text);

}  // namespace relaymesh::network
