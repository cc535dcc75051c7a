#pragma once

#include <string>
#include <string_view>

namespace relaymesh::network {

/// Equal for names that differ only in letter case, in any script, in punctuation or spaces, or in how their letters
/// are encoded. Punctuation between two digits, and a plus sign, do tell names apart.
std::string plain_spelling(std::string_view name);

}  // namespace relaymesh::network
