#pragma once

#include <boost/container/flat_set.hpp>
#include <deque>

#include "base/runtime.h"
#include "io/stream.h"
#include "lab/bad_link.h"
#include "lab/board.h"

namespace relaymesh::lab {

/// Linux's bounds on the retransmission timeout, which doubles at each loss.
inline constexpr Duration kFirstRetransmit = 200ms;
inline constexpr Duration kLongestRetransmit = 120s;

/// Something that sends at a fixed rate, one byte after another.
class Pacer {
 public:
  explicit Pacer(double mbps) : mbps_(std::max(mbps, 1e-6)) {}

  /// When the last of these bytes will have left.
  Instant take(Instant now, size_t bytes) {
    free_at_us_ = std::max(free_at_us_, static_cast<double>(now.time_since_epoch().count())) + us_for(bytes);
    return Instant(Duration(static_cast<int64_t>(free_at_us_)));
  }
  [[nodiscard]] double us_for(size_t bytes) const { return static_cast<double>(bytes) * 8 / mbps_; }

 private:
  double mbps_;
  double free_at_us_ = 0;
};

class ShapedStream;

/// What all of one node's links share.
struct Uplinks {
  Pacer pacer;
  /// The node was handed some bytes ahead of their time, so what it sends starts no earlier than this.
  Instant caught_up_at;
  /// Streams whose next piece may leave from this time on, if the node wakes for something else before it must.
  boost::container::flat_set<std::pair<Instant, ShapedStream*>> on_offer;
};

/// The emulated link from this node to one neighbour. It outlasts connections.
struct Path {
  Pacer link_pacer;
  Uplinks& node;
  Duration latency;
  const NodeSlot& self;
  const NodeSlot& neighbour;
  LinkSlot& outgoing;
  const LinkSlot& incoming;
  /// A relay misbehaves above the link's security. A site can do so only beneath it.
  bool self_is_site = false;
  bool neighbour_is_site = false;
  bool reading_stalled = false;
  bool writing_stalled = false;
};

/// One connection over a Path. It holds each written buffer, uncopied, until its last byte would have arrived,
/// then meters it and passes it to the socket. A node that is awake anyway hands a relay its bytes a little
/// early, and that relay's own sending is put back to match. A site never gets them early, so no route is quicker
/// than the map says.
class ShapedStream final : public io::Stream, private io::StreamListener {
 public:
  ShapedStream(Runtime& runtime, Path& path, std::unique_ptr<io::Stream> socket);
  ~ShapedStream() override { offer_from({}); }

  void set_listener(io::StreamListener& listener) override { listener_ = &listener; }
  void set_reading(bool on) override;
  Result<size_t> read(std::span<const MutableBytes> pieces) override;
  void write(Buffer bytes) override;
  bool writable() override;

  /// Stops reading and calling the listener. Returns when the bytes that have left will have arrived.
  Instant abandon();

 private:
  struct Piece {
    Buffer bytes;
    Instant due;
  };

  void on_readable() override;
  void on_writable() override { release(); }

  void enqueue(Buffer bytes, Duration extra_delay);
  void release();
  void pass_due_pieces(Instant now);
  void pass(Buffer bytes);
  void hold(Instant until);
  void schedule();
  void offer_from(std::optional<Instant> earliest);
  void take_up_offers();
  [[nodiscard]] bool has_room(Instant now) const;
  [[nodiscard]] std::optional<adversary::Misbehaviour> tampering() const;

  Runtime& runtime_;
  Path& path_;
  std::unique_ptr<io::Stream> socket_;
  io::StreamListener* listener_ = nullptr;
  BadLink bad_link_;
  /// How much sending may be queued up, as in a socket's buffer.
  Duration backlog_limit_;
  Duration lead_;

  std::deque<Piece> queue_;
  size_t queued_bytes_ = 0;
  uint64_t taken_bytes_ = 0;
  Instant last_write_;
  Instant last_departure_;
  std::optional<Instant> offered_from_;
  bool blocked_ = false;  ///< A piece is due and cannot go.
  bool frame_broken_ = false;
  bool owes_writable_ = false;
  bool reading_ = true;
  Duration retransmit_after_{};
  Timer release_timer_;
  Timer listen_timer_;
};

}  // namespace relaymesh::lab
