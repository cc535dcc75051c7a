#pragma once

#include <algorithm>
#include <cmath>
#include <deque>
#include <optional>

#include "base/time.h"

namespace relaymesh::io {

/// An endless download by CUBIC, as RFC 9438 has it, in packets of 1,500 bytes and virtual time.
class TcpFlow {
 public:
  /// `carry` takes one packet, and gives the time of its acknowledgement, or nothing if it is lost.
  void run(Instant now, const auto& carry) {
    while (!flying_.empty() && wake_at() <= now) {
      const Packet packet = flying_.front();
      flying_.pop_front();
      packet.acknowledged ? grow(now) : shrink(packet.sent, now);
    }
    while (static_cast<double>(flying_.size()) < window_) flying_.push_back({now, carry()});
  }
  /// A loss shows when a later packet is acknowledged, or by a timeout.
  [[nodiscard]] Instant wake_at() const {
    for (const Packet& packet : flying_) {
      if (packet.acknowledged) return *packet.acknowledged;
    }
    return flying_.back().sent + 300ms;
  }

  uint64_t bytes = 0;

 private:
  struct Packet {
    Instant sent;
    std::optional<Instant> acknowledged;
  };

  void grow(Instant now) {
    bytes += 1460;
    reno_ += 0.53 / window_;
    const double cubic = top_ + 0.4 * std::pow(to_seconds(now - shrunk_) - std::cbrt(top_ * 0.3 / 0.4), 3);
    window_ += top_ == 0 ? 1 : std::clamp((std::max(cubic, reno_) - window_) / window_, 0.0, 0.5);
  }
  void shrink(Instant sent, Instant now) {
    if (sent <= shrunk_) return;
    shrunk_ = now;
    top_ = window_;
    reno_ = window_ = std::max(2.0, 0.7 * window_);
  }

  std::deque<Packet> flying_;
  double window_ = 10;
  double reno_ = 0;
  double top_ = 0;
  Instant shrunk_;
};

}  // namespace relaymesh::io
