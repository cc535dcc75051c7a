#pragma once

#include <functional>
#include <map>

#include "wire/messages.h"

namespace relaymesh::protocol {

/// Puts a stream's segments back in order. They may repeat and overlap.
class Reassembly {
 public:
  /// Returns the bytes that now follow on from all that was returned before.
  std::vector<Buffer> add(wire::Segment segment);
  /// Offers the instant frames of a segment that has just been added, if only other lanes' bytes are missing before
  /// them. Those that are taken are not returned later.
  void pass_gap(const wire::Segment& segment, const std::function<bool(const Buffer&)>& take);

  [[nodiscard]] uint64_t received() const { return received_; }
  /// Every byte that it has been given, counted once.
  [[nodiscard]] uint64_t distinct_bytes() const { return distinct_bytes_; }
  /// Those that have passed a gap which is still there.
  [[nodiscard]] uint64_t passed_bytes() const { return passed_bytes_; }
  /// The first few ranges that wait behind a gap.
  [[nodiscard]] std::vector<wire::Range> beyond() const;

 private:
  void release(Buffer next, std::vector<Buffer>& ready);

  uint64_t received_ = 0;
  uint64_t distinct_bytes_ = 0;
  std::map<uint64_t, Buffer> waiting_;   ///< By offset. They do not overlap.
  std::map<uint64_t, uint64_t> passed_;  ///< Where each such range ends, by its start.
  uint64_t passed_bytes_ = 0;
};

}  // namespace relaymesh::protocol
