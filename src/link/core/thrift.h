#pragma once

#include <algorithm>

#include "wire/link.h"

namespace relaymesh::io {

/// Says whether a link may save bytes now, by abridging frames and by sending acknowledgements with data. A gateway's
/// ledger counts each frame as `wire::ip_bytes`. So a link saves only while it costs about that much, or the ledger
/// would overstate what carriers may invoice.
class Thrift {
 public:
  void on_frame_sent(size_t bytes) { add(-kLeastShare * (static_cast<double>(wire::ip_bytes(bytes)) - kAnswerBytes)); }
  void on_frame_taken() { add(-kLeastShare * kAnswerBytes); }
  /// Frames that wait have been counted and not yet paid for.
  void on_ip_bytes(size_t bytes, bool frames_wait) {
    add(static_cast<double>(bytes));
    if (!frames_wait) over_bytes_ = std::max(over_bytes_, -kMemoryBytes);
  }

  [[nodiscard]] bool may_save(uint64_t waiting_bytes) const {
    return over_bytes_ + static_cast<double>(waiting_bytes) >= 0;
  }

 private:
  static constexpr double kLeastShare = 0.99;
  static constexpr double kMemoryBytes = 2000;
  /// The other end sends this part of a frame's count.
  static constexpr double kAnswerBytes = 16;

  void add(double bytes) { over_bytes_ = std::min(over_bytes_ + bytes, kMemoryBytes); }

  double over_bytes_ = 0;
};

}  // namespace relaymesh::io
