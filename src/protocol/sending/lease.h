#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"

namespace relaymesh::protocol {

/// For how long a session may accept and send batches. The time runs from the *sending* of the last round of traces
/// that passed, or of the last traffic that showed as much. So an answer that was held up, in a queue or by a pause
/// of the gateway, proves no more than it should.
///
/// A relay that spoils symbols may still let traces and acknowledgements through. So from the first sign of trouble
/// only what accounts for it renews the lease: probes, a generation that arrives whole, or answers that are themselves
/// late. Probes would only add to the overload that makes them so.
class Lease {
 public:
  /// The promised 3 s, less a tenth for a clock that runs slow.
  static constexpr Duration kShortestTerm = 2700ms;
  static constexpr Duration kLongestTerm = 12s;

  struct Pass {
    Instant sent;
    /// When its last route answered. The wait for a trace to fail says nothing of the routes.
    Instant answered;
    /// Only a round that the gateway ran all through can show that the routes are slow.
    bool is_timed = true;
    /// It had to wait for traces to stop, and so will the next.
    bool is_short = false;
  };

  void on_round_passed(const Pass& round, Instant now) {
    if (round.is_timed || round.answered - round.sent < round_trip()) measure(round.sent, round.answered);
    extend(round.sent, term());
    wait_for_stops_ = round.is_short ? std::min(now - round.sent, term() / 2) : Duration{};
    released_until_ = now + kRelease;
  }

  /// A generation has arrived whole, or z+1 routes have answered one.
  void on_traffic(Instant sent, Instant now) {
    if (now - sent < round_trip()) measure(sent, now);
    extend(sent, kShortestTerm);
  }

  /// A generation or a round that left then was short, late or lost.
  void on_trouble(Instant sent) { troubled_since_ = std::min(troubled_since_, std::max(sent, cleared_)); }
  /// What left then accounts for the trouble before it.
  void clear_trouble(Instant sent) {
    cleared_ = std::max(cleared_, sent);
    if (sent >= troubled_since_) troubled_since_ = Instant::max();
  }
  [[nodiscard]] bool is_troubled() const { return troubled_since_ != Instant::max(); }

  /// What has passed so far may have missed something, so it takes a new round.
  void call_for_a_new_round(Instant now) {
    until_ = std::min(until_, now);
    valid_from_ = now;
    on_trouble(now);
  }

  /// Long enough for the next round to come back.
  [[nodiscard]] Duration term() const { return std::clamp(2 * round_trip(), kShortestTerm, kLongestTerm); }
  [[nodiscard]] Instant until() const { return is_troubled() ? std::min(until_, troubled_since_ + term()) : until_; }
  /// From then on, a session that is in use starts its next round.
  [[nodiscard]] Instant renew_from() const {
    return until() - std::max(kLeastLead, 3 * std::max(round_trip(), wait_for_stops_) / 2);
  }

  /// Relays can answer traces and drop data, so no round counts from when generations began to fail.
  [[nodiscard]] bool lets_accept(Instant now, Instant failing_since) const {
    return now < until() && now - term() < failing_since;
  }
  /// Any pass, however late, lets some of the backlog go. So what was accepted is delivered in the end.
  [[nodiscard]] bool lets_send(Instant now) const { return now < std::max(until(), released_until_); }

 private:
  static constexpr Duration kLeastLead = 800ms;
  static constexpr Duration kRelease = 500ms;

  void extend(Instant sent, Duration term) {
    if (sent >= valid_from_) until_ = std::max(until_, sent + term);
  }
  /// The least of the last few, since a stall says nothing of the routes.
  [[nodiscard]] Duration round_trip() const { return std::ranges::min(round_trips_); }
  void measure(Instant sent, Instant now) {
    // Rounds that were out together may all have sat out one stall, so they count once.
    if (sent >= measured_) {
      std::shift_right(round_trips_.begin(), round_trips_.end(), 1);
      round_trips_.front() = Duration::max();
      measured_ = now;
    }
    round_trips_.front() = std::min(round_trips_.front(), now - sent);
  }

  Instant valid_from_;
  Instant until_;
  Instant released_until_;
  Instant cleared_;
  Instant troubled_since_ = Instant::max();
  std::array<Duration, 3> round_trips_{};
  Duration wait_for_stops_{};
  Instant measured_;
};

}  // namespace relaymesh::protocol
