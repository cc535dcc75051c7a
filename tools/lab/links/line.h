#pragma once

#include <optional>

#include "base/random.h"
#include "base/time.h"
#include "lab/real_links.h"

namespace relaymesh::lab {

/// One direction of a link, as a router's queue and a length of fibre. It has no clock, and holds no packet.
class Line {
 public:
  explicit Line(const RealLink& link) : link_(link) {}

  /// When a packet that enters then arrives. Nothing if the queue is full, or it is lost.
  std::optional<Instant> carry(Instant entered, size_t ip_bytes, Random& random);

 private:
  bool loses(Random& random);

  RealLink link_;
  double free_at_us_ = 0;
  Instant last_arrival_;
  double until_loss_ = 0;  ///< Packets, with the lost one. Zero if it is yet to be drawn.
  bool in_burst_ = false;
};

}  // namespace relaymesh::lab
