#pragma once

#include <array>

#include "base/time.h"

namespace relaymesh {

using UtcText = std::array<char, 24>;

/// As `2027-01-31T23:59:59.999Z`. A time outside the years 1970 to 9999 gives the nearest within them.
UtcText utc_text(std::chrono::sys_time<std::chrono::milliseconds> time);
inline UtcText utc_text(WallTime time) { return utc_text(std::chrono::floor<std::chrono::milliseconds>(time)); }

}  // namespace relaymesh
