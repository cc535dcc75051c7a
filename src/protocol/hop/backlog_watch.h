#pragma once

#include <utility>

#include "wire/link.h"

namespace relaymesh::protocol {

/// Tells a link that is working off a long backlog from one that loses what it takes, or takes nothing. A trace waits
/// behind the outgoing bytes, and its answer behind the incoming ones. It lasts for one connection.
class BacklogWatch {
 public:
  bool sees_one_move(const wire::LinkMeasures& link, Instant now) {
    if (outgoing_.has_crept(link.taken_bytes, link.held_bytes, now)) moves_until_ = now + kLongWait;
    if (incoming_.has_crept(link.arrived_bytes, link.awaited_bytes, now)) moves_until_ = now + kLongWait;
    return now < moves_until_;
  }

 private:
  static constexpr Duration kLongWait = 1s;

  class Stream {
   public:
    /// Whether it has moved since the last look, and yet bytes that were waiting long ago still are.
    bool has_crept(uint64_t done_bytes, uint64_t waiting_bytes, Instant now) {
      if (done_bytes >= mark_ || done_bytes + waiting_bytes < mark_) {
        mark_ = done_bytes + waiting_bytes;
        marked_ = now;
      }
      return std::exchange(done_bytes_, done_bytes) < done_bytes && now >= marked_ + kLongWait;
    }

   private:
    uint64_t done_bytes_ = 0;
    uint64_t mark_ = 0;  ///< Where the stream ended at `marked_`.
    Instant marked_;
  };

  Stream outgoing_;
  Stream incoming_;
  Instant moves_until_;
};

}  // namespace relaymesh::protocol
