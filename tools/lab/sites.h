#pragma once

#include <cstdint>

namespace relaymesh::lab {

/// The data centres of each bank's members.
struct Sites {
  /// Members are dealt in turn to sites 1 to this. With zero they name none.
  uint32_t count = 0;
  /// If not zero, the number of the member that is a witness, in one more site.
  uint32_t witness = 0;
  double latency_ms = 0;  ///< One way.

  [[nodiscard]] uint32_t site_of(uint32_t member) const {
    if (count == 0) return 0;
    return member == witness ? count + 1 : (member - 1) % count + 1;
  }
};

}  // namespace relaymesh::lab
