#pragma once

#include <variant>

#include "base/codec.h"
#include "protocol/channel.h"

// How a session's channels share one transport. Each opening of a channel is a *lane*, with a number that rises
// within the handshake. Lane zero is the unnamed channel's first, and until a named one opens it has the transport to
// itself, with none of these messages. docs/contributors/wire.md gives the layouts.

namespace relaymesh::protocol {

/// A frame of another lane waits for at most one of these.
inline constexpr size_t kMaxLaneFrameBytes = 64 * 1024;
inline constexpr size_t kMaxLaneHeaderBytes = 8;

struct LaneHeader {
  Lane lane = 0;
  size_t bytes = 0;
};

/// The first of a lane opens it, and closes any earlier lane of its channel.
struct LaneQuestion {
  /// The stream is lane zero's up to this offset, and frames follow.
  uint64_t framed_from = 0;
  Lane lane = 0;
  std::string channel;
  Bytes question;
};
/// Its answer.
struct LaneAnswer {
  bool is_refused = false;
  /// The answer itself, or the cause.
  Bytes bytes;
};

/// Answered with a Bulletin of all the news after this stamp.
struct NewsQuestion {
  uint64_t after = 0;
};

struct LaneNews {
  enum class State : uint8_t { kOpen, kStalled, kAborted };

  Lane lane = 0;
  /// Counts the changes of all lanes.
  uint64_t stamp = 0;
  State state = State::kOpen;
  /// Its status, if it has one, or the cause of its abort.
  Bytes bytes;
};

/// The transport's status. It has every lane that changed after one stamp and through the other.
struct Bulletin {
  uint64_t after = 0;
  uint64_t through = 0;
  std::vector<LaneNews> lanes;
};

/// Whether a question or a status is one of these, and not lane zero's own.
bool is_about_lanes(ByteView bytes);

Bytes encode(const LaneHeader& header);
Bytes encode(const LaneQuestion& question);
Bytes encode(const LaneAnswer& answer);
Bytes encode(const NewsQuestion& question);
Bytes encode(const Bulletin& bulletin);

LaneHeader read_lane_header(Reader& reader);
std::optional<std::variant<LaneQuestion, NewsQuestion>> decode_lane_question(ByteView bytes);
/// Anything but an answer is a refusal.
LaneAnswer decode_lane_answer(ByteView bytes);
std::optional<Bulletin> decode_bulletin(ByteView bytes);

}  // namespace relaymesh::protocol
