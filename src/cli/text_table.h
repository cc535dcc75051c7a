#pragma once

#include <string>
#include <vector>

namespace relaymesh::cli {

using TextRow = std::vector<std::string>;

/// Prints rows of equal length to stdout, in aligned columns.
void print_table(const std::vector<TextRow>& rows);

}  // namespace relaymesh::cli
