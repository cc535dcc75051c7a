#pragma once

#include <deque>
#include <functional>
#include <map>

#include "protocol/channel.h"
#include "wire/messages.h"

namespace relaymesh::protocol {

struct Draft;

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

/// The bytes that have yet to be sent. Frames get their places in the stream only as they are taken, by fair queueing:
/// each lane that has some gets as many bytes as any other. Instant frames go first, as long as they are few.
class Unsent {
 public:
  /// Comes before any frame.
  void append(Buffer bytes) {
    placed_end_ += bytes.size();
    placed_.append(std::move(bytes));
  }
  void append_frame(Lane lane, Rope frame, bool is_instant = false);
  /// Those that wait for their turns, which are the lane's last.
  void drop_frames(Lane lane);
  Rope take(size_t bytes);

  [[nodiscard]] size_t size() const { return placed_.size() + instant_.size() + frame_bytes_; }
  /// How much must be taken for the instant frames to be through. Zero if there are none.
  [[nodiscard]] size_t instant_bytes() const { return instant_.size() > 0 ? placed_.size() + instant_.size() : 0; }
  /// Where they will then lie. Nothing if the first has been cut.
  [[nodiscard]] std::optional<wire::InstantFrames> instant_frames() const {
    return is_instant_cut_ ? std::nullopt : std::optional(wire::InstantFrames{placed_end_, usual_end_, instant_end_});
  }
  /// What the lane lacks of an even share of `most_bytes`.
  [[nodiscard]] size_t room_in(Lane lane, size_t most_bytes) const;

 private:
  struct Queue {
    size_t bytes = 0;
    uint64_t last_turn = 0;
  };

  Rope placed_;
  Rope instant_;  ///< Next after that.
  bool is_instant_cut_ = false;
  /// Offsets in the stream.
  uint64_t placed_end_ = 0;
  uint64_t instant_end_ = 0;
  uint64_t usual_end_ = 0;  ///< The highest of `usual_ends_` among the lanes that have had instant frames.
  std::map<Lane, uint64_t> usual_ends_;
  /// By their turns: how many bytes a lane that was always busy will have been given, when each is through.
  std::multimap<uint64_t, std::pair<Lane, Rope>> frames_;
  size_t frame_bytes_ = 0;
  uint64_t turn_ = 0;
  /// Only the lanes that have frames.
  std::map<Lane, Queue> queues_;
};

/// What was undecoded when a generation left, with itself.
struct Load {
  uint64_t session_bytes = 0;
  uint64_t gateway_bytes = 0;
};

/// A part of the stream that the receiver has not been heard to have.
struct Flight {
  Rope bytes;
  uint32_t sendings = 0;
  Instant first_sent;
  Instant first_expected;
  /// Of the last generation that carried these bytes, or these and more.
  std::shared_ptr<const Draft> draft;
  Instant sent;
  /// The latest that z bad relays can make its acknowledgement come.
  Instant expected;
  Instant usual;  ///< When that would come with no failure, queue or lost packet.
  wire::PlanId plan{};
  uint64_t generation = 0;
  Load load;                    ///< At its first sending.
  bool is_undecodable = false;  ///< The receiver says so.
  bool is_severed = false;      ///< As `SignedPlans::is_severed`, and it is cheap to repair.
  bool is_hasty = false;        ///< It went again for that, so its arrival shows nothing of the others.
  /// A later generation of the same plan has arrived, though links keep them in order, or a later resend was needed.
  bool is_passed_over = false;
  Instant moved_up;  ///< When something that left before it last arrived.
};

/// The times of the flights that one acknowledgement covers, of those that came by their first sending.
struct AckedFlights {
  Instant sent;  ///< These three are the newest's.
  Instant expected;
  Load load;
  Instant first_expected;
};

/// What a sender holds of one handshake's stream: not yet sent, in flight, and lost.
class SendStream {
 public:
  void write(Buffer bytes, uint64_t following, Instant now);
  void write_frame(LaneFrame frame, uint64_t following, Instant now);
  void drop_frames(Lane lane) { unsent_.drop_frames(lane); }

  [[nodiscard]] size_t room_in(Lane lane, size_t most_bytes) const { return unsent_.room_in(lane, most_bytes); }
  [[nodiscard]] size_t unsent_bytes() const { return unsent_.size(); }
  [[nodiscard]] size_t instant_bytes() const { return unsent_.instant_bytes(); }
  [[nodiscard]] std::optional<wire::InstantFrames> instant_frames() const { return unsent_.instant_frames(); }
  [[nodiscard]] uint64_t following_bytes() const { return following_; }
  [[nodiscard]] Instant unsent_since() const { return unsent_since_; }
  /// Sent, and not yet consumed.
  [[nodiscard]] uint64_t window_bytes() const { return sent_ - consumed_; }
  /// Sent, and neither heard of nor taken for lost.
  [[nodiscard]] uint64_t flight_bytes() const { return flight_bytes_; }
  /// The first part to resend, or null.
  [[nodiscard]] const Flight* first_lost() const { return lost_.empty() ? nullptr : &lost_.begin()->second; }
  /// The size of the first part to resend, or zero.
  [[nodiscard]] size_t lost_bytes() const { return lost_.empty() ? 0 : lost_.begin()->second.bytes.size(); }
  [[nodiscard]] const std::map<uint64_t, Flight>& flights() const { return flights_; }

  /// The plan and number of the last generation that was acknowledged.
  [[nodiscard]] const std::optional<std::pair<wire::PlanId, uint64_t>>& newest_arrived() const {
    return newest_arrived_;
  }

  /// How late the last part that was resent and then arrived would have been, had its first sending brought it.
  [[nodiscard]] Duration resent_late_by() const { return resent_late_by_; }

  /// The one that is first in the stream, or null.
  [[nodiscard]] const Flight* first_flight() const { return flights_.empty() ? nullptr : &flights_.begin()->second; }
  /// The same, unless something that was sent after its first sending has arrived.
  [[nodiscard]] const Flight* oldest_unanswered() const {
    const Flight* first = first_flight();
    return first != nullptr && first->first_sent >= newest_arrival_sent_ ? first : nullptr;
  }

  /// When the oldest part that has been taken for lost, and has yet to arrive, first left. Never, if there is none.
  [[nodiscard]] Instant failing_since() const;

  /// Whether something that was sent after this flight has arrived.
  [[nodiscard]] bool is_overtaken(const Flight& flight) const { return flight.sent < newest_arrival_sent_; }

  /// Puts this many bytes in flight, from the first lost part if there is one. The caller fills in the rest.
  std::pair<const uint64_t, Flight>& launch(size_t bytes);
  std::optional<AckedFlights> acknowledge(const wire::Ack& ack, Instant now, Duration least_round_trip);
  void on_undecodable(wire::PlanId plan, uint64_t generation);
  /// Marks the flights for which the test holds as lost.
  void lose_if(const std::function<bool(Flight&)>& is_lost);

 private:
  std::vector<Flight> take_arrived(const wire::Ack& ack);

  Unsent unsent_;
  uint64_t following_ = 0;
  Instant unsent_since_;
  uint64_t sent_ = 0;
  uint64_t consumed_ = 0;
  uint64_t flight_bytes_ = 0;
  std::map<uint64_t, Flight> flights_;  ///< By offset.
  std::map<uint64_t, Flight> lost_;
  Instant newest_arrival_sent_;
  Duration resent_late_by_{};
  std::optional<uint64_t> needed_resends_;  ///< None from a receiver before 0.4.1.
  std::optional<std::pair<wire::PlanId, uint64_t>> newest_arrived_;
};

}  // namespace relaymesh::protocol
