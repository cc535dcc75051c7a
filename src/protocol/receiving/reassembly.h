#pragma once

#include <map>

#include "wire/messages.h"

namespace relaymesh::protocol {

/// Puts a stream's segments back in order. They may repeat and overlap.
class Reassembly {
 public:
  /// Returns the bytes that now follow on from all that was returned before.
  std::vector<Buffer> add(wire::Segment segment);

  [[nodiscard]] uint64_t received() const { return received_; }
  /// Every byte that it has been given, counted once.
  [[nodiscard]] uint64_t distinct_bytes() const { return distinct_bytes_; }
  /// The first few ranges that wait behind a gap.
  [[nodiscard]] std::vector<wire::Range> beyond() const;

 private:
  uint64_t received_ = 0;
  uint64_t distinct_bytes_ = 0;
  std::map<uint64_t, Buffer> waiting_;  ///< By offset. They do not overlap.
};

}  // namespace relaymesh::protocol
