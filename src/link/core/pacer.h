#pragma once

#include "link/core/allowance.h"

namespace relaymesh::io {

/// Spreads a link's datagrams over time. On average it is never faster than the rate that it is given, in IP bytes a
/// second. It allows for both ends' processors: this one may be late to send, and the other to read.
class Pacer {
 public:
  struct Conditions {
    double rate = 0;
    bool has_backlog = false;
    bool is_troubled = false;
  };

  /// `buffer_bytes` is what the sockets between the two ends hold.
  Pacer(double rate, size_t buffer_bytes);

  /// The conditions hold until the next call.
  void update(Instant now, const Conditions& conditions);
  void spend(Instant now, double bytes);

  /// What may leave now.
  [[nodiscard]] double level(Instant now) const { return allowance_.level(now); }
  [[nodiscard]] Instant holds_at(double bytes) const { return allowance_.holds_at(bytes); }
  /// The most that leaves at once after a pause.
  [[nodiscard]] double burst_bytes(double rate) const;
  /// The most that it has lately had to make up for.
  [[nodiscard]] double late_bytes() const { return late_bytes_; }
  [[nodiscard]] double most_late_bytes(double rate) const;

 private:
  [[nodiscard]] double bytes_in(Duration time, double rate) const;

  double buffer_bytes_;
  Allowance allowance_;
  double late_bytes_ = 0;
  Instant catches_up_from_;
  double load_bytes_ = 0;  ///< What it has sent, fading with time.
  Instant updated_;
};

}  // namespace relaymesh::io
