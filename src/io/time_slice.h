#pragma once

#include <cstdint>

namespace relaymesh::io {

enum class TimeSlice : uint8_t {
  kUsual,
  /// On a busy machine it gets a processor sooner when it wakes, and no larger a share of one.
  kShort,
};

/// For this thread, and those that it starts. It needs no privilege. It does nothing before Linux 6.12, or if the
/// operator has chosen another scheduling policy.
void ask_for(TimeSlice slice);

}  // namespace relaymesh::io
