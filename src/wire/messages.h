#pragma once

#include "base/random.h"
#include "base/time.h"
#include "wire/frames.h"

// What two gateways say to each other, inside envelopes and generations. Each message and note is its `kKind`, its
// fields and any extensions. A kind is never reused.

namespace relaymesh::wire {

inline constexpr size_t kMaxCauseBytes = 200;
/// A generation that has come whole speaks for those that are decoded this soon after it.
inline constexpr Duration kWholeFor = 150ms;

/// A kind that a later release has added. It is ignored.
struct Unknown {
  static constexpr uint8_t kKind = 0;
};

/// Tells a process from any other that has held its key. It is not zero.
enum class Incarnation : uint64_t {};
/// A later start gives a higher one, which is how two processes agree on which of them stops.
Incarnation draw_incarnation(WallTime started, Random& random);
/// The time that it was drawn with, to the microsecond. Zero for a member's.
WallTime start_of(Incarnation incarnation);
/// For one session of a group's member. These have no order, since the group decides between its members.
Incarnation draw_member_incarnation(Random& random);
/// Whether `own` may sign that it has taken the place of `other`. Of two lone processes, only one may.
bool may_succeed(Incarnation own, Incarnation other);

/// The sender opens a handshake.
struct Hello {
  static constexpr uint8_t kKind = 1;
  Incarnation sender{};
  crypto::Ephemeral::Share share{};
  crypto::Signature signature{};
  Incarnation last_peer{};  ///< The receiver's, in the last handshake that was confirmed. Zero if there was none.
  Bytes extensions;         ///< Signed, whether they are known or not.

  bool operator==(const Hello&) const = default;
};

/// The receiver answers. Its last fields are as in Hello.
struct Welcome {
  static constexpr uint8_t kKind = 2;
  Incarnation receiver{};
  crypto::Ephemeral::Share share{};
  crypto::Signature signature{};
  Incarnation last_peer{};
  /// The receiver's word that it has replaced the hello's `last_peer`.
  std::optional<crypto::Signature> succession;
  Bytes extensions;
};

/// A receiver that has no handshake asks for one.
struct Wake {
  static constexpr uint8_t kKind = 3;
  Incarnation receiver{};
  uint32_t unknown_epoch = 0;  ///< If it answers a sealed note that it could not open.
};

/// Tells an incarnation that a newer one has taken its place.
struct Displaced {
  static constexpr uint8_t kKind = 4;
  Incarnation retired{};
  crypto::Signature succession{};  ///< By the newer one, so under the retired one's own key.
};

/// A Note, under the keys of one handshake. Nonces rise by one, so they also order the notes.
struct Sealed {
  static constexpr uint8_t kKind = 5;
  bool from_receiver = false;
  uint32_t epoch = 0;
  uint64_t nonce = 0;
  Bytes bytes;
};

/// The sender's polls until one is answered. The receiver has kept nothing of the hello.
struct Confirm {
  static constexpr uint8_t kKind = 6;
  Hello hello;
  Sealed poll;
};

using Message = std::variant<Unknown, Hello, Welcome, Wake, Displaced, Sealed, Confirm>;

/// Asks for an Ack, and says where later ones should go. Routes run from the sender.
struct Poll {
  static constexpr uint8_t kKind = 1;
  std::vector<Route> ack_routes;
  std::optional<WallTime> clock;  ///< In whole seconds. Only so that a wrong clock can be named.
  /// In a Confirm: the sender's word that it has replaced the welcome's `last_peer`.
  std::optional<crypto::Signature> succession;
  /// From how soon an acknowledgement may go `alone`. Without it, never.
  std::optional<Duration> alone_after;
};

/// Bytes of a session's stream, from `begin` up to but not including `end`.
struct Range {
  uint64_t begin = 0;
  uint64_t end = 0;
};

/// A generation that did not arrive as planned.
struct Trouble {
  PlanId plan{};
  uint64_t generation = 0;
  bool undecodable = false;
  /// A bit for each of the plan's last edges, in order, that brought all it should, in time and unmarked.
  uint64_t sound_inputs = 0;
};

/// A generation of which the receiver holds all but so many symbols.
struct Partial {
  PlanId plan{};
  uint64_t generation = 0;
  uint32_t lacking = 0;
};

/// The newest generation of a plan of which nothing more will come.
struct Landed {
  PlanId plan{};
  uint64_t generation = 0;
};

/// Cumulative, apart from the troubles.
struct Ack {
  static constexpr uint8_t kKind = 2;
  uint64_t consumed = 0;
  uint64_t received = 0;
  uint64_t congestion_marks = 0;
  std::vector<Range> beyond;  ///< Received after a gap, in order.
  std::vector<Trouble> troubles;
  std::optional<Bytes> status;
  uint64_t credit = kMaxWindowBytes;  ///< How far beyond `consumed` the sender may go. It is reserved.
  uint64_t top_ups = 0;
  bool cut_off = false;                ///< More than z of the receiver's own relays are out, and too few are left.
  std::optional<WallTime> clock;       ///< In the answer to a poll.
  std::optional<std::string> aborted;  ///< Why the receiver takes no more of this stream.
  std::vector<Partial> partials;
  /// The answer to a poll has this, if only empty, unless its release tells of no landings.
  std::optional<std::vector<Landed>> landed;
  uint64_t needless_resends = 0;  ///< Those that brought nothing new.
  /// It takes one route only, since a generation has just come whole, by every route of its plan.
  bool alone = false;
  /// The resends that brought something new. The answer to a poll has this, if only zero, from 0.4.1 on.
  std::optional<uint64_t> needed_resends;
};

struct Question {
  static constexpr uint8_t kKind = 3;
  uint64_t id = 0;
  Bytes bytes;
};

struct Answer {
  static constexpr uint8_t kKind = 4;
  uint64_t id = 0;
  Bytes bytes;
};

using Note = std::variant<Unknown, Poll, Ack, Question, Answer>;

Bytes encode(const Message& message);
Bytes encode(const Note& note);
std::optional<Message> parse_message(ByteView bytes);
std::optional<Note> parse_note(ByteView bytes);

/// Cut to length and to printable ASCII, since the peer's logs and pages will show it.
std::string printable_cause(std::string_view cause);

/// The end of a segment, if that is whole frames of instant lanes. They may be delivered past a gap in the stream.
struct InstantFrames {
  uint64_t offset = 0;
  /// Where the last frame ends that their lanes had sent in the usual way, and where the last instant frames do.
  uint64_t usual_end = 0;
  uint64_t instant_end = 0;
};
inline constexpr size_t kMaxSegmentTrailerBytes = 32;
/// It begins the padding, which older releases skip. So the two together must be under `coding::kMaxSourceSymbols`.
Bytes encode_segment_trailer(uint64_t segment_end, const InstantFrames& frames);

/// A generation's plain text is this, then that part of the stream, then padding. `backlog` more bytes wait behind it.
Bytes encode_segment_header(Range range, uint64_t backlog = 0);
/// Or it is this, then the payloads that complete a partial generation, then padding.
Bytes encode_fill_in_header(PlanId plan, uint64_t generation, size_t bytes);
struct Segment {
  uint64_t offset = 0;
  Buffer bytes;
  uint64_t backlog = 0;
  /// The plan and number of the generation that the bytes fill in. They are then no part of the stream.
  std::optional<std::pair<PlanId, uint64_t>> fills_in;
  std::optional<InstantFrames> instant;
};
std::optional<Segment> parse_segment(const Buffer& plain);

}  // namespace relaymesh::wire
