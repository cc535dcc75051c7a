#pragma once

#include <optional>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/time.h"

namespace relaymesh::wire {

inline constexpr size_t kMaxFrameBytes = 4 * 1024 * 1024;

/// A bank of several machines has a connection for each. Zero is the one connection of any other node.
using Member = uint8_t;

/// One message to a neighbour: `head`, then `body`. It arrives as one buffer. The body is sealed and tagged
/// payload, which frames share rather than copy.
struct Frame {
  Bytes head;
  Buffer body;
  Member member = 0;  ///< The connection that takes it. It is dropped if that is not up.
  /// From a worker to its gateway's switch, which alone reads it.
  std::shared_ptr<void> label;

  [[nodiscard]] size_t size() const { return head.size() + body.size(); }
};

/// What a link adds to each frame, near enough to price a plan and keep the ledger.
inline constexpr size_t kLinkOverheadBytes = 11;

/// What a carrier counts for a frame of this size on an IPv4 path of 1,500-byte packets that loses none: the frame, its
/// length, the IP, UDP and link headers of its packets, and its share of the acknowledgements that come back.
constexpr size_t ip_bytes(size_t frame_bytes) {
  constexpr size_t kLengthBytes = 3;
  constexpr size_t kHeaderBytes = 20 + 8 + 12;
  constexpr size_t kPayloadBytes = 1500 - kHeaderBytes;
  constexpr size_t kAcknowledgementShare = 16;
  const size_t stream = frame_bytes + kLengthBytes;
  return stream + (stream + kPayloadBytes - 1) / kPayloadBytes * kHeaderBytes + kAcknowledgementShare;
}

/// What a node has measured of its link to a neighbour. All but the byte counts rest on the neighbour's
/// acknowledgements, so a bad neighbour can choose them: cap what they may cost.
struct LinkMeasures {
  /// Smoothed, and without the time for which the neighbour held its answer.
  std::optional<Duration> round_trip;
  /// The share of recent bytes that had to be sent again.
  std::optional<double> loss;
  /// The rate in IP bytes at which the link sends: the map's, or what was delivered when that proved too much.
  std::optional<double> mbps;
  /// For how long an answer has been overdue. A link stays up through 30 s of this, in case the neighbour is paused.
  Duration silent_for{};
  /// For how long frames have been waiting for this node's own core, without a break.
  Duration unread_for{};
  /// There is no connection, and dials are neither answered nor refused, so the neighbour may only have stalled.
  bool dials_unanswered = false;
  /// Since the process began, with headers, acknowledgements, repairs and handshakes.
  uint64_t sent_ip_bytes = 0;
  /// The part of those that was sent again.
  uint64_t repair_ip_bytes = 0;
  /// Of the last frames that were sent, how much the neighbour's core has yet to take.
  uint64_t held_bytes = 0;
  /// How much it has taken, on this connection.
  uint64_t taken_bytes = 0;
  /// How much has come from it with no hole, and how much more it is known to have sent.
  uint64_t arrived_bytes = 0;
  uint64_t awaited_bytes = 0;
};

/// A link that has been silent for so long no longer counts as up.
inline constexpr Duration kOutOfTouchAfter = 10s;

enum class LinkLoss : uint8_t {
  kClosed,
  /// The neighbour says that a newer process has connected under this node's key. That is only its word.
  kSuperseded,
};

enum class MemberLink : uint8_t { kUp, kSilent, kDown };

/// Authenticated, ordered connections to every neighbour in the map, kept open by whoever implements this.
/// No call here calls the listener before it returns.
class Links {
 public:
  virtual ~Links() = default;

  /// Whether a frame sent now would leave soon. After a "no", `on_writable` follows unless the link goes down.
  [[nodiscard]] virtual bool writable(NodeId neighbour) = 0;
  /// The same for one member's connection. `on_writable` does not say which has room.
  [[nodiscard]] virtual bool member_writable(NodeId neighbour, Member /*member*/) { return writable(neighbour); }
  /// Always takes the frame, and drops it if the link is down.
  virtual void send(NodeId neighbour, Frame frame) = 0;
  /// Drops the connection after a malformed frame. `on_link_down` follows, and a new connection later.
  virtual void close(NodeId neighbour, std::string_view reason) = 0;
  /// While it is off, frames wait in the link and hold the neighbour back. Those of a link that ends still come.
  virtual void set_reading(NodeId /*neighbour*/, bool /*is_on*/) {}
  /// For the lab: a connection has gone down, and symbols with these heads were still queued for it.
  virtual void note_unsent(NodeId /*neighbour*/, std::span<const ByteView> /*heads*/) {}
  /// Cheap enough to ask for each frame.
  [[nodiscard]] virtual LinkMeasures measures(NodeId /*neighbour*/) const { return {}; }
  /// The time that their incarnation was drawn with, if they have one. The core's must be in the same order.
  [[nodiscard]] virtual std::optional<WallTime> started() const { return std::nullopt; }
};

/// A protocol core, as its links see it. For each neighbour, up and down alternate.
class LinkListener {
 public:
  virtual ~LinkListener() = default;

  virtual void on_link_up(NodeId neighbour) = 0;
  virtual void on_link_down(NodeId neighbour, LinkLoss loss) = 0;
  virtual void on_frame(NodeId neighbour, Buffer frame) = 0;
  virtual void on_writable(NodeId neighbour) = 0;
  /// A link that is up has had no answer for about a second, or has one again. It loses no frame unless it goes down,
  /// which also ends the silence.
  virtual void on_link_silent(NodeId /*neighbour*/, bool /*silent*/) {}
  /// For members other than zero, whose silence is told only here. The link is up from before the first `kUp` until
  /// after the last `kDown`. A silence ends in `kUp` again.
  virtual void on_member(NodeId /*neighbour*/, Member /*member*/, MemberLink /*state*/) {}
};

}  // namespace relaymesh::wire
