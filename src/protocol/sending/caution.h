#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"
#include "wire/frames.h"

namespace relaymesh::protocol {

/// How far a session stretches its mixers' deadlines. It rises on lateness and loss, and fades.
class Patience {
 public:
  [[nodiscard]] uint8_t at(Instant now) const { return level_ - std::min<int64_t>(level_, (now - raised_) / kFade); }

  /// For a plan that a silent relay can already hold up this long.
  [[nodiscard]] uint8_t at(Instant now, Duration worst_delay) const {
    uint8_t level = at(now);
    while (!is_worn(now) && level > 0 && wire::stretch(worst_delay, level) > kLongestOnHearsay) --level;
    return level;
  }

  /// Only losses take it this far.
  [[nodiscard]] bool is_worn(Instant now) const { return at(now) > kMostOnHearsay; }

  void on_hearsay(Instant now, Duration round_trip) { raise(kMostOnHearsay, now, round_trip); }
  void on_loss(Instant now, Duration round_trip) { raise(16, now, round_trip); }

 private:
  /// A relay's word on lateness can lengthen the waits only this far.
  static constexpr uint8_t kMostOnHearsay = 4;
  /// It leaves time for one resend within two seconds.
  static constexpr Duration kLongestOnHearsay = 1200ms;
  static constexpr Duration kFade = 1s;

  void raise(uint8_t most, Instant now, Duration round_trip) {
    if (at(now) >= most || now - raised_ < round_trip) return;
    level_ = std::min<int>(most, at(now) + 2);
    raised_ = now;
  }

  uint8_t level_ = 0;
  Instant raised_;
};

/// Stays on for a while after any trouble. An attacker who waits for each alert to end makes the next one longer.
class Alert {
 public:
  Alert(Duration first, Duration longest) : first_(first), longest_(longest) {}

  [[nodiscard]] bool is_on(Instant now) const { return now < until_; }

  void raise(Instant now) {
    if (!is_on(now)) length_ = now - until_ < longest_ ? std::clamp(2 * length_, first_, longest_) : first_;
    until_ = now + length_;
  }
  /// The next is still longer.
  void end(Instant now) { until_ = std::min(until_, now); }

 private:
  Duration first_;
  Duration longest_;
  Instant until_;
  Duration length_{};
};

/// Keeps a session on stripes while its receiver is promised more top-ups than two bursts that meet now and then would
/// explain. A bad relay can make each promise cost twice what its edge carries.
class TopUpGuard {
 public:
  [[nodiscard]] bool is_on(Instant now) const { return alert_.is_on(now); }

  void on_recoded_generation() { allowance_ = std::min(allowance_ + kPerGeneration, kMostSaved); }
  void on_promises(uint64_t count, Instant now) {
    if (static_cast<double>(count) > allowance_) alert_.raise(now);
    allowance_ = std::max(0.0, allowance_ - static_cast<double>(count));
  }
  void end(Instant now) { alert_.end(now); }

 private:
  /// One late generation makes a promise on each of the receiver's links, of which there are three or more.
  static constexpr double kPerGeneration = 0.05;
  static constexpr double kMostSaved = 30;

  double allowance_ = kMostSaved;
  /// Stripes cost a tenth more, and a late relay is usually out of the plan within a second.
  Alert alert_{500ms, 1min};
};

}  // namespace relaymesh::protocol
