#pragma once

#include <functional>

#include "base/buffer.h"
#include "base/runtime.h"
#include "crypto/identity.h"

// What a session's transport offers to the custody of batches. A channel lasts from one confirmed handshake to
// the next, between one incarnation of each gateway. All that crosses it is sealed, and is delivered exactly.
// No call on a channel calls back before it returns. Each of the map's channels gets one of these, by way of lanes/.

namespace relaymesh::protocol {

inline constexpr size_t kMaxStatusBytes = 512;
inline constexpr size_t kMaxQuestionBytes = 32 * 1024;
inline constexpr size_t kMaxAnswerBytes = 32 * 1024;
/// What a sink may leave unconsumed until more of the stream comes, such as the start of a record.
inline constexpr size_t kMaxKeptBytes = 512;

/// What a question or an answer may grow by, when it is put in a lane.
inline constexpr size_t kMaxLaneOverheadBytes = 64;

/// One of the streams that share a transport. See protocol/lanes/lane_messages.h.
using Lane = uint32_t;

struct LaneFrame {
  Lane lane = 0;
  Buffer header;
  Buffer bytes;
  /// It is of a small batch in an instant channel, and leaves ahead of the other lanes' frames.
  bool is_instant = false;
};

class SendChannel {
 public:
  virtual ~SendChannel() = default;

  /// That signed its half of the handshake, if the channel had one.
  [[nodiscard]] virtual std::optional<crypto::PublicKey> receivers_key() const { return std::nullopt; }
  /// How much more the stream wants now. A write may overshoot it. `on_room` follows a zero.
  [[nodiscard]] virtual size_t room() const = 0;
  /// Appends to the ordered, reliable stream. `following` is how many more bytes are on their way from the
  /// disk, so that generations are cut evenly. Nothing is sent while the session is infeasible.
  virtual void write(Buffer bytes, uint64_t following) = 0;
  /// In place of those two, for a stream that lanes share evenly. A frame stays whole, and may pass the unsent frames
  /// of other lanes. No `write` follows the first.
  [[nodiscard]] virtual size_t room_in(Lane /*lane*/) const { return room(); }
  virtual void write_frame(LaneFrame frame, uint64_t following) {
    write(std::move(frame.header), frame.bytes.size() + following);
    write(std::move(frame.bytes), following);
  }
  /// Drops the lane's frames that have yet to leave. They are its last.
  virtual void drop_frames(Lane /*lane*/) {}
  /// By the map.
  [[nodiscard]] virtual bool is_instant(std::string_view /*channel*/) const { return false; }
  /// Calls `task` once, just before the next new bytes leave, so that what it writes goes with them. It replaces any
  /// earlier task. False if this channel cannot.
  virtual bool before_leaving(const Task& /*task*/) { return false; }
  /// What is written next skips the batching delay, since nothing more comes until it has an answer.
  virtual void hurry() {}
  /// Asks until the receiver answers, even while the session is infeasible. The receiver may hear a question
  /// more than once, and questions in any order. Keep 16 or fewer open. This bank's ledger counts no more of an answer
  /// than `answer_bytes`, the most that an honest one takes.
  virtual void ask(Bytes question, size_t answer_bytes, std::function<void(ByteView answer)> answered) = 0;
  /// The same for a question whose answer has batches' bytes. Like the stream, it waits while the session is
  /// infeasible.
  virtual void fetch(Bytes question, size_t answer_bytes, std::function<void(ByteView answer)> answered) {
    ask(std::move(question), answer_bytes, std::move(answered));
  }
  /// While true, the sender polls in case a status was lost. Otherwise it stays silent.
  virtual void await_status(bool waiting) = 0;
  /// The stream cannot go on. `on_close` follows, and a new channel after a back-off. The session reports the cause.
  virtual void abort(std::string_view cause) = 0;
  /// The same for a sound stream that holds what must no longer leave. The back-off is the shortest.
  virtual void reopen(std::string_view cause) { abort(cause); }
};

/// The sending side of one session, above the transport.
class StreamSource {
 public:
  virtual ~StreamSource() = default;

  /// A handshake is confirmed, and the stream starts afresh. The channel is valid until `on_close`.
  virtual void on_open(SendChannel& channel) = 0;
  /// What was written may or may not have arrived, and open questions are dropped.
  virtual void on_close() = 0;
  /// May come before `on_close`, with the receiver's reason, if the session will not report that itself.
  virtual void on_refused(std::string_view /*cause*/) {}
  virtual void on_room() = 0;
  /// The receiver's newest status on this channel. Some may be skipped, but none goes back.
  virtual void on_status(ByteView status) = 0;
};

/// How a status goes to the sender.
enum class Urgency : uint8_t {
  kRoutine,  ///< Within some seconds. The sender asks for it itself, 10 s after its last traffic.
  kUnasked,  ///< Within some seconds, and by every route.
  kUrgent,   ///< Within some milliseconds, so that a busy stream's statuses share acknowledgements.
  kAwaited,  ///< At once, since the sender has nothing more until it comes.
};

class ReceiveChannel {
 public:
  virtual ~ReceiveChannel() = default;

  /// As `SendChannel::receivers_key`.
  [[nodiscard]] virtual std::optional<crypto::PublicKey> senders_key() const { return std::nullopt; }
  /// This many more bytes of the stream have left memory. The sender's window waits on it.
  virtual void consumed(size_t bytes) = 0;
  /// The rest will not be consumed until something outside has changed, such as a bank's collecting.
  virtual void stall() {}
  /// Replaces the status that acknowledgements carry, and sends one.
  virtual void set_status(Bytes status, Urgency urgency) = 0;
  /// No more data or questions come. The sender is told the cause, and aborts too. `on_close` follows once it has.
  virtual void abort(std::string_view cause) = 0;
};

/// The receiving side of one session, above the transport.
class StreamSink {
 public:
  virtual ~StreamSink() = default;

  /// A handshake is confirmed, and nothing from an earlier one will follow. Valid until `on_close`.
  virtual void on_open(ReceiveChannel& channel) = 0;
  virtual void on_close() = 0;
  /// The next bytes of the stream, cut anywhere.
  virtual void on_data(Buffer bytes) = 0;
  /// Whole frames from further on, whose lanes lack nothing before them. If it takes them, `on_data` leaves them out.
  virtual bool on_frames(const Buffer& /*frames*/) { return false; }
  /// `answer` may be called later, or never. It does nothing once the channel has closed.
  virtual void on_question(ByteView question, std::function<void(Bytes)> answer) = 0;
};

}  // namespace relaymesh::protocol
