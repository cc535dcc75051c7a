#pragma once

#include <deque>
#include <functional>
#include <map>

#include "protocol/sending/tardiness.h"
#include "wire/messages.h"

namespace relaymesh::protocol {

/// A run of a stream's bytes, held as the buffers that they came in.
class Rope {
 public:
  void append(Buffer bytes);
  /// Removes and returns the first bytes.
  Rope take(size_t bytes);

  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] const std::deque<Buffer>& pieces() const { return pieces_; }

 private:
  std::deque<Buffer> pieces_;
  size_t size_ = 0;
};

/// A part of the stream that the receiver has not been heard to have.
struct Flight {
  Rope bytes;
  uint32_t sendings = 0;
  Instant first_sent;
  /// The longest that z bad relays can make the answer to its first sending take.
  Duration first_planned{};
  Instant sent;
  wire::PlanId plan{};
  uint64_t generation = 0;
  /// An acknowledgement that arrives after this and lacks it shows that it is lost.
  Instant due;
};

/// The times of a flight that has arrived.
struct Landing {
  Instant first_sent;
  std::optional<Duration> late_by;  ///< Beyond what was planned. Only if it was sent once.
};

/// What a sender holds of one handshake's stream: not yet sent, in flight, and lost.
class SendStream {
 public:
  void write(Buffer bytes, uint64_t following, Instant now);

  [[nodiscard]] size_t unsent_bytes() const { return unsent_.size(); }
  [[nodiscard]] uint64_t following_bytes() const { return following_; }
  [[nodiscard]] Instant unsent_since() const { return unsent_since_; }
  /// Sent, and not yet consumed.
  [[nodiscard]] uint64_t window_bytes() const { return sent_ - consumed_; }
  /// Sent, and neither heard of nor taken for lost.
  [[nodiscard]] uint64_t flight_bytes() const { return flight_bytes_; }
  /// The size of the first part to resend, or zero.
  [[nodiscard]] size_t lost_bytes() const { return lost_.empty() ? 0 : lost_.begin()->second.bytes.size(); }
  [[nodiscard]] const std::map<uint64_t, Flight>& flights() const { return flights_; }

  /// The plan and number of the last generation that was acknowledged.
  [[nodiscard]] const std::optional<std::pair<wire::PlanId, uint64_t>>& newest_arrived() const {
    return newest_arrived_;
  }

  [[nodiscard]] const Tardiness& tardiness() const { return tardiness_; }

  /// Whether something that was sent after this flight has arrived.
  [[nodiscard]] bool is_overtaken(const Flight& flight) const { return flight.sent < newest_arrival_sent_; }

  /// Puts this many bytes in flight, from the first lost part if there is one. The caller fills in the rest.
  std::pair<const uint64_t, Flight>& launch(size_t bytes);
  /// Returns the newest part that it covers.
  std::optional<Landing> acknowledge(const wire::Ack& ack, Instant now, Duration least_round_trip);
  /// Marks the flights for which the test holds as lost, and returns how many.
  size_t lose_if(const std::function<bool(const Flight&)>& is_lost);

 private:
  Rope unsent_;
  uint64_t following_ = 0;
  Instant unsent_since_;
  uint64_t sent_ = 0;
  uint64_t consumed_ = 0;
  uint64_t flight_bytes_ = 0;
  std::map<uint64_t, Flight> flights_;  ///< By offset.
  std::map<uint64_t, Flight> lost_;
  Instant newest_arrival_sent_;
  Tardiness tardiness_;
  std::optional<std::pair<wire::PlanId, uint64_t>> newest_arrived_;
};

}  // namespace relaymesh::protocol
