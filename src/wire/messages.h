#pragma once

#include "wire/frames.h"

// What two gateways say to each other, inside envelopes and generations.

namespace relaymesh::wire {

/// Drawn at random each time a gateway starts.
enum class Incarnation : uint64_t {};

/// The sender opens a handshake.
struct Hello {
  Incarnation sender{};
  crypto::Ephemeral::Share share{};
  crypto::Signature signature{};

  bool operator==(const Hello&) const = default;
};

/// The receiver answers. The sender's first sealed message confirms it.
struct Welcome {
  Incarnation receiver{};
  crypto::Ephemeral::Share share{};
  crypto::Signature signature{};
};

/// A receiver that has no handshake asks for one.
struct Wake {
  Incarnation receiver{};
  uint32_t unknown_epoch = 0;  ///< If it answers a sealed note that it could not open.
};

/// Tells an incarnation that a newer one has taken its place.
struct Displaced {
  Incarnation retired{};
};

/// A Note, under the keys of one handshake. Nonces rise by one, so they also order the notes.
struct Sealed {
  bool from_receiver = false;
  uint32_t epoch = 0;
  uint64_t nonce = 0;
  Bytes bytes;
};

using Message = std::variant<Hello, Welcome, Wake, Displaced, Sealed>;

/// Asks for an Ack, and says where later ones should go. Routes run from the sender.
struct Poll {
  std::vector<Route> ack_routes;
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
};

/// Cumulative, apart from the troubles.
struct Ack {
  uint64_t consumed = 0;
  uint64_t received = 0;
  uint64_t congestion_marks = 0;
  std::vector<Range> beyond;  ///< Received after a gap, in order.
  std::vector<Trouble> troubles;
  std::optional<Bytes> status;
  uint64_t credit = kMaxWindowBytes;  ///< How far beyond `consumed` the sender may go. One generation always may.
  uint64_t top_ups = 0;
  /// The most by which queued symbols have come after the first of their generation, since the last acknowledgement.
  uint64_t straggled_ms = 0;
  bool cut_off = false;  ///< More than z of the receiver's own relays are out, and too few are left.
};

struct Question {
  uint64_t id = 0;
  Bytes bytes;
};

struct Answer {
  uint64_t id = 0;
  Bytes bytes;
};

using Note = std::variant<Poll, Ack, Question, Answer>;

Bytes encode(const Message& message);
Bytes encode(const Note& note);
std::optional<Message> parse_message(ByteView bytes);
std::optional<Note> parse_note(ByteView bytes);

/// A generation's plain text is this, then that part of the stream, then padding.
Bytes encode_segment_header(Range range);
struct Segment {
  uint64_t offset = 0;
  Buffer bytes;
};
std::optional<Segment> parse_segment(const Buffer& plain);

}  // namespace relaymesh::wire
