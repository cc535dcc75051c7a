#pragma once

#include <optional>
#include <string>

namespace relaymesh::testing {

/// One run of a group of three to five under random faults within its budget, and then a calm in which it must become
/// whole. Returns the first violation, which starts with its checker's name. The seed decides all of it.
std::optional<std::string> run_storm(uint64_t seed, bool verbose);

}  // namespace relaymesh::testing
