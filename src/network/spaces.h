#pragma once

#include <string>

namespace relaymesh::network {

/// Pasted text as it looks: each run of Unicode's spaces becomes one plain one, and characters that show nothing go.
/// It has no space at either end.
std::string with_plain_spaces(std::string_view text);

}  // namespace relaymesh::network
