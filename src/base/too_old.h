#pragma once

#include <string_view>

namespace relaymesh {

/// What is said of a node or a member whose release is older than any that this one works with.
inline constexpr std::string_view kTooOld = "runs a release before 0.6.0: upgrade it to 0.7.0 first";

}  // namespace relaymesh
