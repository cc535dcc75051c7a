#pragma once

#include <deque>
#include <optional>

#include "base/random.h"
#include "base/time.h"
#include "lab/real_links.h"

namespace relaymesh::lab {

/// One direction of a link, as a router's queue and a length of fibre. It has no clock, and holds no packet.
class Line {
 public:
  /// A bank's members share its links. Their sockets are read one after another, so a shared line hears of packets out
  /// of order, and gives each the time that it had to spare when that one entered.
  explicit Line(const RealLink& link, bool is_shared = false) : link_(link), is_shared_(is_shared) {}

  /// When a packet that enters then arrives. Nothing if the queue is full, or it is lost.
  std::optional<Instant> carry(Instant entered, size_t ip_bytes, Random& random);

 private:
  struct Lull {
    double from_us = 0;
    double until_us = 0;
  };

  std::deque<Lull>::iterator first_lull_after(double time_us);
  /// When the first bit of a packet that entered then could leave.
  double first_free_us(double entered_us);
  /// Takes that much of the line's time, and returns when it ends.
  double occupy(double entered_us, double length_us);
  bool loses(Random& random);

  RealLink link_;
  bool is_shared_;
  std::deque<Lull> lulls_;  ///< Before `free_at_us_`, in order.
  Instant last_entered_;
  double free_at_us_ = 0;
  Instant last_arrival_;
  double until_loss_ = 0;  ///< Packets, with the lost one. Zero if it is yet to be drawn.
  bool in_burst_ = false;
};

}  // namespace relaymesh::lab
